//! Giving a slice another engine, or its leaves another depth.
//!
//! The slice is built again from its own files and memory, so no source is asked for anything.
//! Batches wait meanwhile.

use std::time::Duration;

use rootbook_io::{Lane, reached};
use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

use crate::Replica;
use crate::refits::Refits;
use crate::replay::Mismatch;
use crate::slice::Slice;
use crate::totals::StoredRecord;

/// A slice that was too crowded for leaves is tried again after this many batches.
const CROWDED_BATCHES: u64 = 1000;
/// For each thread, at one time: about a second's work.
const ENTRIES_AT_ONCE: u64 = 4_000_000;
/// Between two refits, batches get this many times as long as the first took, and at least this long.
const REST: u32 = 4;
const LEAST_REST: Duration = Duration::from_secs(2);

impl<R: StoredRecord> Replica<R> {
    /// Leaves can only agree. Where they did not, the records are to replay `batch`.
    pub(crate) fn doubt_leaves(&mut self, batch: BatchNumber, mismatches: &[(usize, Mismatch)]) {
        for (slice, mismatch) in mismatches {
            let until = match mismatch {
                Mismatch::Crowded => batch + CROWDED_BATCHES,
                Mismatch::Differs if self.slices[slice].has_leaves() => batch,
                Mismatch::Differs | Mismatch::Damaged(_) => continue,
            };
            self.refits.records_until.insert(*slice, until);
        }
    }

    /// The slices that have grown or shrunk, or as many as are refitted at one time.
    pub(crate) fn unsuited(&mut self) -> Vec<usize> {
        let Refits { records_until, rests_until } = &mut self.refits;
        if self.leaf_settings.is_none() || rests_until.is_some_and(|until| Instant::now() < until) {
            return Vec::new();
        }
        let slices = &self.slices;
        records_until.retain(|slice, until| slices.get(slice).is_none_or(|it| it.batch() < *until));
        let is_free = |slice: &&Slice<R>| !records_until.contains_key(&slice.number());
        let mut room = ENTRIES_AT_ONCE * self.host.workers.compute_threads() as u64;
        let unsuited = slices.values().filter(is_free).filter(|slice| !slice.suits_its_size());
        let fitting = unsuited.take_while(|slice| {
            let left = room.saturating_sub(slice.subtree().count);
            std::mem::replace(&mut room, left) > 0
        });
        fitting.map(Slice::number).collect()
    }

    /// Nothing may be staged. Returns whether all went well. If not, a slice is missing, and has been
    /// reported as damaged. Dropping this future loses the slices until the next restore.
    pub(crate) async fn refit(&mut self, numbers: &[usize]) -> bool {
        reached!("replica: it refits a slice");
        let began = Instant::now();
        let due = self.slices.extract_if(.., |number, _| numbers.contains(number));
        let due = Vec::from_iter(due.map(|(number, slice)| (slice, self.refits.choice(number))));
        self.upkeep.maintain_only(self.slices.values().map(Slice::handle).collect()).await;
        let workers = self.host.workers.clone();
        let job =
            move || workers.map(due, |(slice, choice)| (slice.number(), slice.refitted(choice)));
        let mut is_whole = true;
        for (number, refitted) in self.host.workers.run(Lane::Compute, job).await {
            match refitted {
                Ok(slice) => {
                    if !slice.has_leaves() && !slice.suits_its_size() {
                        self.refits.records_until.insert(number, slice.batch() + CROWDED_BATCHES);
                    }
                    self.slices.insert(number, slice);
                }
                Err(error) => {
                    self.reader.found_damage(number, &error);
                    is_whole = false;
                }
            }
        }
        self.upkeep.maintain_only(self.slices.values().map(Slice::handle).collect()).await;
        let took = began.elapsed();
        tracing::info!(slices = numbers.len(), ms = took.as_millis() as u64, "refitted slices");
        self.refits.rests_until = Some(Instant::now() + LEAST_REST.max(REST * took));
        is_whole
    }

    pub(crate) fn has_leaves(&self) -> bool {
        self.slices.values().any(Slice::has_leaves)
    }
}

/// The slices of `mismatches`, if all that is wrong with them is that they are crowded.
pub fn only_crowded(mismatches: &[(usize, Mismatch)]) -> Option<Vec<usize>> {
    let crowded = |(slice, mismatch): &(usize, Mismatch)| {
        matches!(mismatch, Mismatch::Crowded).then_some(*slice)
    };
    mismatches.iter().map(crowded).collect()
}
