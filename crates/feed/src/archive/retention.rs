//! How old a delta may be before it is pruned.

use futures::future::OptionFuture;
use rootbook_io::reached;

use super::Archive;
use super::state::Start;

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
