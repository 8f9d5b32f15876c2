//! Merged replay: applying many old batches in one step.
//!
//! Nobody will read the versions before the window, so a restore need not make them. It applies
//! only the last change to each path, which hashes each touched node once and not once a batch, and
//! checks the result against the last batch's signed table, as it would a piece of that batch.
//!
//! A merged replay touches most pages of its segment. Where those are not in memory, each costs a
//! read of the whole ledger. So they are long, and the first comes while the slice has just been
//! read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use rootbook_feed::Batch;
use rootbook_protocol::{BatchNumber, SignedHeader, decode_slice};

use crate::batch_info::{BatchInfo, require_link};
use crate::replay::{Mismatch, require};
use crate::slice::Slice;
use crate::totals::StoredRecord;

/// A stride of fewer slices than this gets only their share of the memory limit.
const FULL_SLICES: u64 = 64;

/// A slice's deltas are copied into blocks of its own, of up to this size. So the memory that its
/// merged replay frees is whole, and can hold the changes that the next slice's merged replay
/// makes.
const BLOCK_BYTES: usize = 1 << 20;

/// Batches in a row that have yet to be applied, as a merged replay for each slice that lacks any.
#[derive(Default)]
pub struct Stride {
    pub by_slice: BTreeMap<usize, MergedDeltas>,
    bytes: u64,
}

pub struct MergedDeltas {
    first: SignedHeader,
    pub landing: Arc<BatchInfo>,
    /// The slice's part of each delta.
    deltas: Vec<Bytes>,
    /// Room for the next.
    block: BytesMut,
}

impl Stride {
    /// Adds the next batch, for those of `slices` that are at an earlier one.
    pub fn push(
        &mut self,
        batch: &Batch,
        info: &Arc<BatchInfo>,
        slices: impl Iterator<Item = (usize, BatchNumber)>,
    ) {
        for (slice, _) in slices.filter(|&(_, at)| at < batch.number()) {
            let bytes = batch.slice(slice).expect("every slice that is due was fetched");
            let (first, landing) = (info.signed(), info.clone());
            let merged =
                MergedDeltas { first, landing, deltas: Vec::new(), block: BytesMut::new() };
            let merged = self.by_slice.entry(slice).or_insert(merged);
            if merged.block.capacity() < bytes.len() {
                let so_far = merged.deltas.len() * bytes.len();
                merged.block = BytesMut::with_capacity(so_far.min(BLOCK_BYTES).max(bytes.len()));
                self.bytes += merged.block.capacity() as u64;
            }
            merged.block.extend_from_slice(bytes);
            merged.deltas.push(merged.block.split().freeze());
            merged.landing = info.clone();
            self.bytes += size_of::<Bytes>() as u64;
        }
    }

    /// A merged replay works in several times its slice's bytes, so a few slices may not take the
    /// whole limit.
    pub fn is_full(&self, limit_bytes: u64) -> bool {
        self.bytes >= limit_bytes / FULL_SLICES * (self.by_slice.len() as u64).min(FULL_SLICES)
    }
}

impl MergedDeltas {
    /// Publishes the last batch in `slice`, or else leaves it as it was.
    pub fn take<R: StoredRecord>(self, slice: &mut Slice<R>) -> Result<(), Mismatch> {
        require(require_link(slice.info().signed(), self.first).is_ok())?;
        let Self { landing, deltas, block, .. } = self;
        drop(block);
        let bytes: usize = deltas.iter().map(Bytes::len).sum();
        let (mut records, mut blinder) = (Vec::with_capacity(bytes / R::BYTES), None);
        for bytes in deltas {
            let (head, changes) = decode_slice::<R>(&bytes).map_err(|_| Mismatch::Differs)?;
            records.extend(changes);
            blinder = head.blinder;
        }
        slice.apply_merged(landing.batch(), &landing.assets, blinder, &records)?;
        let is_as_signed = slice.matches(&landing.published.table[slice.number()]);
        if is_as_signed {
            slice.publish(0, &landing)
        } else {
            slice.discard_after(BatchNumber::GENESIS)
        }
        require(is_as_signed)
    }
}
