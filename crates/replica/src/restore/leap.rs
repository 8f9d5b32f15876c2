//! Crossing many old batches in one step.
//!
//! Nobody will read the versions before the window, so a restore need not make them. It applies
//! only the last change to each path, which hashes each touched node once and not once a batch,
//! and holds the result against the last batch's signed table, as it would a piece of that batch.
//!
//! A leap touches most pages of its segment. Where those are not in memory, each leap costs a read
//! of the whole ledger. So leaps are long, and the first comes while the slice has just been read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use rootbook_feed::Batch;
use rootbook_protocol::{BatchNumber, SignedHeader, decode_slice};

use crate::books::Kept;
use crate::edition::{Edition, require_link};
use crate::replay::{Mismatch, require};
use crate::slice::Slice;

/// How many slices it takes to earn a whole stride.
const FULL_SLICES: u64 = 64;

/// A slice's deltas are copied into blocks of its own, of up to this size. So the memory that its
/// leap frees is whole, and can hold the changes that the next slice's leap makes.
const BLOCK_BYTES: usize = 1 << 20;

/// Batches in a row that have yet to be applied, as a leap for each slice that lacks any.
#[derive(Default)]
pub struct Stride {
    pub leaps: BTreeMap<usize, Leap>,
    bytes: u64,
}

pub struct Leap {
    first: SignedHeader,
    pub landing: Arc<Edition>,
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
        edition: &Arc<Edition>,
        slices: impl Iterator<Item = (usize, BatchNumber)>,
    ) {
        for (slice, _) in slices.filter(|&(_, at)| at < batch.number()) {
            let bytes = batch.slice(slice).expect("every slice that is due was fetched");
            let (first, landing) = (edition.signed(), edition.clone());
            let leap = Leap { first, landing, deltas: Vec::new(), block: BytesMut::new() };
            let leap = self.leaps.entry(slice).or_insert(leap);
            if leap.block.capacity() < bytes.len() {
                let so_far = leap.deltas.len() * bytes.len();
                leap.block = BytesMut::with_capacity(so_far.min(BLOCK_BYTES).max(bytes.len()));
                self.bytes += leap.block.capacity() as u64;
            }
            leap.block.extend_from_slice(bytes);
            leap.deltas.push(leap.block.split().freeze());
            leap.landing = edition.clone();
            self.bytes += size_of::<Bytes>() as u64;
        }
    }

    /// A leap works in several times its slice's bytes, so a few slices may not take the whole limit.
    pub fn is_full(&self, limit_bytes: u64) -> bool {
        self.bytes >= limit_bytes / FULL_SLICES * (self.leaps.len() as u64).min(FULL_SLICES)
    }
}

impl Leap {
    /// Publishes the last batch in `slice`, or else leaves it as it was.
    pub fn take<R: Kept>(self, slice: &mut Slice<R>) -> Result<(), Mismatch> {
        require(require_link(slice.edition().signed(), self.first).is_ok())?;
        let Self { landing, deltas, block, .. } = self;
        drop(block);
        let bytes: usize = deltas.iter().map(Bytes::len).sum();
        let (mut records, mut blinder) = (Vec::with_capacity(bytes / R::BYTES), None);
        for bytes in deltas {
            let (head, changes) = decode_slice::<R>(&bytes).map_err(|_| Mismatch::Differs)?;
            records.extend(changes);
            blinder = head.blinder;
        }
        slice.leap(landing.batch(), &landing.assets, blinder, &records)?;
        let is_as_signed = slice.matches(&landing.published.table[slice.number()]);
        if is_as_signed {
            slice.publish(&landing)
        } else {
            slice.discard_after(0)
        }
        require(is_as_signed)
    }
}
