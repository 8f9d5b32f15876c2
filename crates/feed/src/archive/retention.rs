//! How much of the past fits, which decides both what is pruned and what is copied from peers.

use std::io;

use rootbook_host::Disk;

use crate::ArchiveSettings;

/// What the deltas take, and what the disk has left.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    stored_bytes: u64,
    free_bytes: u64,
}

impl Usage {
    /// Blocks.
    pub(super) fn of(disk: &dyn Disk, stored_bytes: u64) -> io::Result<Self> {
        Ok(Self { stored_bytes, free_bytes: disk.free_bytes()? })
    }

    /// For a disk that does not say what it has left, so that the limits on the archive still hold.
    pub(super) fn unbounded(stored_bytes: u64) -> Self {
        Self { stored_bytes, free_bytes: u64::MAX }
    }

    pub(super) fn after_storing(self, bytes: u64) -> Self {
        Self {
            stored_bytes: self.stored_bytes + bytes,
            free_bytes: self.free_bytes.saturating_sub(bytes),
        }
    }

    /// How much must go.
    pub(super) fn excess_bytes(self, settings: &ArchiveSettings) -> u64 {
        (self.stored_bytes.saturating_sub(settings.keep_bytes))
            .max(settings.leave_free_bytes.saturating_sub(self.free_bytes))
            // Holding no more than is left free also shares a disk fairly among archives.
            .max(self.stored_bytes.saturating_sub(self.free_bytes) / 2)
    }
}
