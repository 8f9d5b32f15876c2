//! Keeping the store's reserve as large as the ledger's next snapshot.

use std::convert::Infallible;
use std::future::pending;

use rootbook_io::Retry;
use tokio::time::{Instant, sleep};

use super::{Keeper, LOOK, MINUTE, SECOND};
use crate::reserve::Reserve;

impl Keeper {
    pub(super) async fn hold_room_back(&self) -> Infallible {
        let Some(reserve) = &self.history.reserve else { return pending().await };
        let mut seen_whole: Option<(u64, Instant)> = None;
        let mut retry = Retry::doubling(5 * SECOND, 10 * MINUTE);
        loop {
            sleep(LOOK).await;
            let count = Reserve::pieces_for(self.owner.entries());
            if self.history.last_known().is_none()
                || seen_whole.is_some_and(|(seen, at)| seen >= count && at.elapsed() < 10 * MINUTE)
            {
                continue;
            }
            sleep(2 * SECOND * self.owner.rank()).await;
            match reserve.grow(count).await {
                Ok(true) => seen_whole = Some((count, Instant::now())),
                Err(error) => {
                    tracing::warn!("cannot hold room back for the floor's next snapshot: {error}");
                    retry.pause().await;
                }
                Ok(false) => sleep(5 * SECOND).await,
            }
        }
    }
}
