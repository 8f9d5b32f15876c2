//! How much of the past fits on the disk, which decides what is pruned and what is backfilled.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use rootbook_io::Disk;
use tokio::time::Instant;

use crate::ArchiveSettings;

/// For how long others must hold room before deltas make way. A full disk stops a node for as long.
const PATIENCE: Duration = Duration::from_secs(600);
/// Measurements within this are remembered as one.
const STEP: Duration = Duration::from_secs(10);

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
        let (bytes, files) = (self.bytes, self.files);
        Self { bytes: bytes.saturating_add(more.bytes), files: files.saturating_add(more.files) }
    }

    fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), files: self.files.max(other.files) }
    }

    pub(super) fn less(self, other: Self) -> Self {
        let (bytes, files) = (self.bytes, self.files);
        Self { bytes: bytes.saturating_sub(other.bytes), files: files.saturating_sub(other.files) }
    }

    pub(super) fn is_zero(self) -> bool {
        self == Self::default()
    }
}

/// The room that others have lately left to the archive: what it stores, and what is free.
///
/// Its own writes do not change that sum. So they count at once, and what others take counts only
/// once it has lasted. Erasing is for good, and a disk is often full for just a moment.
#[derive(Default)]
pub(super) struct RecentRoom(VecDeque<(Instant, Space)>);

impl RecentRoom {
    /// For an archive that finds deltas, and cannot know since when its disk has been short. It
    /// counts no inodes, since a node needs some to start.
    pub(super) fn after_a_restart() -> Self {
        Self([(Instant::now(), Space { bytes: u64::MAX, files: 0 })].into())
    }

    /// For what the archive has written besides deltas, and never erases.
    pub(super) fn spend(&mut self, bytes: u64) {
        self.0.iter_mut().for_each(|(_, room)| *room = room.less(Space { bytes, files: 0 }));
    }

    /// Notes a measurement, and gives what would be free if others took their least of late.
    pub(super) fn free(&mut self, stored: Space, free: Space) -> Space {
        let now = Instant::now();
        self.0.retain(|(since, _)| now - *since < PATIENCE);
        // The log has no reserve of inodes, so while they are short the deltas must not multiply.
        let room = stored.plus(Space { files: free.files.min(stored.files), ..free });
        match self.0.back_mut() {
            Some((since, most)) if now - *since < STEP => *most = most.max(room),
            _ => self.0.push_back((now, room)),
        }
        self.0.iter().map(|(_, room)| room.less(stored)).fold(free, Space::max)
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
