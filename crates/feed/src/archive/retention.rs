//! How old a delta may be before it is pruned.

use std::io;
use std::ops::Range;

use rootbook_io::{Lane, reached};
use rootbook_protocol::BatchNumber;

use super::Archive;
use super::handle::HOLD;

impl Archive {
    /// The time that ages are counted back from, once there is a head and a floor.
    async fn retention_ms(&self) -> Option<u64> {
        let reading_ms = {
            let state = self.0.state.lock();
            state.floor.and(state.head.as_ref()).map(|head| head.header().time_ms)
        };
        let unread = |error: &_| tracing::debug!(%error, "no delta expires by age for now");
        self.0.clock.now_ms(reading_ms?).await.inspect_err(unread).ok()
    }

    /// The time of the oldest batch that is not too old to keep.
    pub(crate) async fn oldest_kept_ms(&self) -> u64 {
        self.retention_ms().await.map_or(0, |now_ms| now_ms.saturating_sub(self.0.settings.keep_ms))
    }

    /// The retention's time, if another feed server may take it for its own.
    pub(crate) async fn known_time_ms(&self) -> Option<u64> {
        let is_known = !self.0.state.lock().awaits_time;
        self.retention_ms().await.filter(|_| is_known)
    }

    /// Changes nothing unless the archive joined late, and has yet to learn the time.
    pub async fn learn_time(&self, now_ms: u64) {
        let saved = {
            let mut state = self.0.state.lock();
            if !std::mem::take(&mut state.awaits_time) {
                return;
            }
            reached!("archive: took the retention's time from other feed servers");
            self.0.clock.set(now_ms)
        };
        saved.await;
    }

    /// The deltas that outlast their retention, since a pin has yet to be made from them.
    pub fn hold(&self) -> Option<Range<BatchNumber>> {
        self.0.state.lock().hold.clone()
    }

    /// Lets none of these deltas, nor any later one, go for its age. The limits on size still apply.
    /// After an error it holds only until the next start.
    pub async fn set_hold(&self, hold: Option<Range<BatchNumber>>) -> io::Result<()> {
        let Range { start, end } = hold.clone().unwrap_or_default();
        let (data, line) = (self.0.data.clone(), format!("{start} {end}\n"));
        self.0.state.lock().hold = hold;
        self.0.to_write.notify_one();
        self.0.workers.run(Lane::Disk, move || data.replace(HOLD, line.as_bytes())).await
    }
}
