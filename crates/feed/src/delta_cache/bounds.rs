//! Which deltas the cache drops. Each is in the store, so no choice here can lose one.

use std::io;
use std::ops::Range;

use rootbook_io::Disk;
use rootbook_protocol::BatchNumber;

use super::bundle;
use super::state::State;

/// Half an hour of batches. A start opens each file.
pub(super) const MOST_FILES: u64 = 4096;
/// On a disk that is too small for it, the cache leaves this to what a node cannot do without.
pub const LEAVE_FREE_BYTES: u64 = 512 << 20;
const LEAVE_FREE_FILES: u64 = 1024;
/// Larger deltas fill any disk before they use up its inodes.
const MOST_BUNDLE_BYTES: u64 = 256 << 20;
/// Files removed between two writes, so that a lowered limit does not hold the writes up.
const DROPPED_AT_ONCE: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Free {
    pub(super) bytes: u64,
    files: u64,
}

impl Free {
    pub(super) const NOTHING: Self = Self { bytes: 0, files: 0 };
    pub(super) const PLENTY: Self = Self { bytes: u64::MAX, files: u64::MAX };

    /// Blocks.
    pub(super) fn on(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { bytes: disk.free_bytes()?, files: disk.free_files()? })
    }
}

impl State {
    pub(super) fn bytes_in(&self, batches: Range<BatchNumber>) -> u64 {
        self.stored.range(batches.start.min(batches.end)..batches.end).map(|(_, size)| size).sum()
    }

    /// On a disk that is short of inodes: batches `before` one that must stay, and can share a file.
    pub(super) fn next_bundle(
        &self,
        before: BatchNumber,
        free: Free,
    ) -> Option<Range<BatchNumber>> {
        if free.files >= LEAVE_FREE_FILES {
            return None;
        }
        let mut next = self.floor?;
        loop {
            let batches = bundle::around(*self.stored.range(next..).next()?.0);
            if batches.end > before {
                return None;
            } else if !self.bundles.contains(&batches.start)
                && self.stored.range(batches.clone()).count() as u64 == bundle::BATCHES
                && self.bytes_in(batches.clone()) <= MOST_BUNDLE_BYTES.min(free.bytes / 2)
            {
                return Some(batches);
            }
            next = batches.end;
        }
    }

    /// Of the files `before` a batch: the damaged ones, and the oldest while there are too many.
    pub(super) fn surplus(
        &self,
        before: BatchNumber,
        keep_bytes: u64,
        free: Free,
    ) -> Vec<BatchNumber> {
        let mut bytes = (self.stored_bytes.saturating_sub(keep_bytes))
            .max(LEAVE_FREE_BYTES.saturating_sub(free.bytes));
        let mut files = ((self.stored.len() as u64).saturating_sub(MOST_FILES))
            .max(LEAVE_FREE_FILES.saturating_sub(free.files));
        let mut surplus = Vec::from_iter(self.suspects.range(..before).copied());
        surplus.truncate(DROPPED_AT_ONCE);
        for (&batch, &size) in self.stored.range(..before).take(DROPPED_AT_ONCE) {
            if bytes == 0 && files == 0 {
                break;
            }
            bytes = bytes.saturating_sub(size);
            files = files.saturating_sub(1);
            surplus.push(batch);
        }
        surplus.sort_unstable();
        surplus.dedup();
        surplus
    }
}
