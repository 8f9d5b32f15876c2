//! Crossing many old batches in one step.
//!
//! Nobody will read the versions before the window, so a restore need not make them. It applies
//! only the last change to each path, which hashes each touched node once and not once a batch,
//! and holds the result against the last batch's signed table, as it would a piece of that batch.

use rootbook_feed::Batch;
use rootbook_protocol::decode_slice;

use crate::Replica;
use crate::books::Kept;
use crate::replay::{Mismatch, require};
use crate::slice::Slice;

/// How many slices it takes to earn a whole stride.
const FULL_SLICES: u64 = 64;

/// Batches in a row that have yet to be applied.
#[derive(Default)]
pub struct Stride {
    pub batches: Vec<Batch>,
    bytes: u64,
}

impl Stride {
    pub fn push(&mut self, batch: Batch) {
        self.bytes += batch.bytes();
        self.batches.push(batch);
    }

    /// A leap works in many times its slice's bytes, so a few slices may not take the whole limit.
    pub fn is_full(&self, limit_bytes: u64) -> bool {
        let slices = self.batches.last().map_or(0, |batch| batch.slices.len() as u64);
        self.bytes >= limit_bytes / FULL_SLICES * slices.min(FULL_SLICES)
    }
}

impl<R: Kept> Replica<R> {
    /// Stages the last of `batches` in every slice that is before it. If any differs, none keeps it.
    pub(super) async fn leap(&mut self, batches: Vec<Batch>) -> Result<(), Vec<(usize, Mismatch)>> {
        let to = batches.last().expect("a leap has a batch to land on").number();
        let is_due = move |slice: &Slice<R>| slice.batch() < to;
        let staged = self.stage_each(is_due, move |slice| leap_slice(slice, &batches)).await;
        staged.inspect_err(|_| self.discard_after(0))
    }
}

fn leap_slice<R: Kept>(slice: &mut Slice<R>, batches: &[Batch]) -> Result<(), Mismatch> {
    let due = &batches[batches.partition_point(|batch| batch.number() <= slice.batch())..];
    let (mut records, mut blinder) = (Vec::new(), None);
    for batch in due {
        let bytes = batch.slice(slice.number()).expect("every slice that is due was fetched");
        let (head, changes) = decode_slice::<R>(bytes).map_err(|_| Mismatch::Differs)?;
        records.extend(changes);
        blinder = head.blinder;
    }
    let last = due.last().expect("the slice is before the last batch");
    slice.leap(last.number(), &last.assets, blinder, &records)?;
    require(slice.matches(&last.published.table[slice.number()]))
}
