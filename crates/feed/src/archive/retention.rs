//! How much of the past fits, which decides both what is pruned and what is copied from peers.

use std::io;

use futures::future::OptionFuture;
use rootbook_io::{Disk, reached};

use super::Archive;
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

/// How much of the `stored` deltas must go.
pub(super) fn excess(stored: Space, free: Space, settings: &ArchiveSettings) -> Space {
    // Holding no more than is left free also shares a disk fairly among archives.
    let past_half = stored.less(free);
    let bytes = (past_half.bytes / 2)
        .max(stored.bytes.saturating_sub(settings.keep_bytes))
        .max(settings.leave_free_bytes.saturating_sub(free.bytes));
    Space { bytes, files: past_half.files.div_ceil(2) }
}

/// Where the retention's clock gets its first time. The newest header's will not do for an archive
/// that joins late: that time may have leapt, and the other feed servers still keep what came
/// before.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Start {
    /// From its own past, or from the other feed servers.
    #[default]
    Known,
    Joined,
    /// It runs from 1970, so that nothing expires, even after a restart.
    AwaitsPeers,
}

impl Archive {
    /// The time that ages are counted back from, once there is a head and a floor.
    async fn retention_ms(&self) -> Option<u64> {
        let (saved, reading_ms) = {
            let mut state = self.0.state.lock();
            let saved = (state.start == Start::Joined).then(|| {
                state.start = Start::AwaitsPeers;
                self.0.clock.set(0)
            });
            (saved, state.floor.and(state.head.as_ref()).map(|head| head.header().time_ms))
        };
        OptionFuture::from(saved).await;
        let unread = |error: &_| tracing::debug!(%error, "no delta expires by age for now");
        self.0.clock.now_ms(reading_ms?).await.inspect_err(unread).ok()
    }

    /// The time of the oldest batch that is not too old to keep.
    pub(super) async fn oldest_kept_ms(&self) -> u64 {
        self.retention_ms().await.map_or(0, |now_ms| now_ms.saturating_sub(self.0.settings.keep_ms))
    }

    /// The retention's time, if another feed server may take it for its own.
    pub(crate) async fn known_time_ms(&self) -> Option<u64> {
        let is_known = self.0.state.lock().start == Start::Known;
        self.retention_ms().await.filter(|_| is_known)
    }

    /// Changes nothing unless the archive joined late, and has yet to learn the time.
    pub async fn learn_time(&self, now_ms: u64) {
        let saved = {
            let mut state = self.0.state.lock();
            if std::mem::replace(&mut state.start, Start::Known) == Start::Known {
                return;
            }
            reached!("archive: took the retention's time from other feed servers");
            self.0.clock.set(now_ms)
        };
        saved.await;
    }
}
