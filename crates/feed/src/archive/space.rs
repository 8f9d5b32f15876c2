//! How much of the past fits on the disk, which decides what is pruned and what is backfilled.

use std::io;

use rootbook_io::Disk;

use crate::ArchiveSettings;

/// A disk can run out of either first.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Space {
    pub(super) bytes: u64,
    pub(super) files: u64,
}

impl Space {
    /// For a disk that does not say what it has left, so that the limits on the archive still hold.
    pub(super) const ENDLESS: Self = Self { bytes: u64::MAX, files: u64::MAX };

    /// Blocks.
    pub(super) fn free_on(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { bytes: disk.free_bytes()?, files: disk.free_files()? })
    }

    pub(super) fn plus(self, more: Self) -> Self {
        Self { bytes: self.bytes + more.bytes, files: self.files + more.files }
    }

    pub(super) fn less(self, other: Self) -> Self {
        let (bytes, files) = (self.bytes, self.files);
        Self { bytes: bytes.saturating_sub(other.bytes), files: files.saturating_sub(other.files) }
    }

    pub(super) fn is_zero(self) -> bool {
        self == Self::default()
    }
}

/// How much of the `stored` deltas must go. [`lent`](super::Archive::lend_room) bytes count as free.
pub(super) fn excess(stored: Space, free: Space, lent: u64, settings: &ArchiveSettings) -> Space {
    // Holding no more than is left free also shares a disk fairly among archives.
    let past_half = stored.less(free);
    let bytes = (past_half.bytes.saturating_sub(lent) / 2)
        .max(stored.bytes.saturating_sub(settings.keep_bytes))
        .max(settings.leave_free_bytes.saturating_sub(free.bytes));
    Space { bytes, files: past_half.files.div_ceil(2) }
}

/// How many bytes of deltas the disk has room for, those that are `stored` included.
pub(super) fn room_bytes(stored: Space, free: Space, lent: u64, settings: &ArchiveSettings) -> u64 {
    let both = stored.bytes.saturating_add(free.bytes);
    let half = both.saturating_add(lent) / 2;
    half.min(both.saturating_sub(settings.leave_free_bytes)).min(settings.keep_bytes)
}
