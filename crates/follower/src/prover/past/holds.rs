//! The held batches, as `GET /v1/pins` lists them.

use std::sync::Arc;

use futures::future::try_join_all;
use rootbook_protocol::{BatchNumber, Header, Root};
use rootbook_rpc::Refusal;
use rootbook_store::Kept;
use serde::Serialize;

use super::Past;

const HOLDS_PER_TURN: usize = 32;

#[derive(Serialize)]
pub struct Holds {
    pins: Vec<Hold>,
}

#[derive(Serialize)]
struct Hold {
    batch: BatchNumber,
    root: Root,
    time_ms: u64,
    until_ms: u64,
}

impl Past {
    /// Only those that this server has accepted.
    pub async fn holds(self: &Arc<Self>) -> Result<Holds, Refusal> {
        let kept = self.in_turn(|past| async move { past.kept_now().await }).await?;
        let newest = self.reader.window().map(|window| *window.end());
        let held =
            Vec::from_iter(kept.policy.hold_dates().filter(|&(batch, _)| Some(batch) <= newest));
        let mut pins = Vec::new();
        for some in held.chunks(HOLDS_PER_TURN) {
            let kept = kept.clone();
            let some = some.to_vec();
            let described = self.in_turn(|past| async move {
                try_join_all(some.into_iter().map(|hold| past.describe(&kept, hold))).await
            });
            pins.extend(described.await?);
        }
        Ok(Holds { pins })
    }

    async fn describe(
        &self,
        kept: &Kept,
        (batch, until_ms): (BatchNumber, u64),
    ) -> Result<Hold, Refusal> {
        let recent = self.reader.pin(batch).map(|recent| *recent.published().header());
        let Header { post_root: root, time_ms, .. } = match recent {
            Ok(header) => header,
            Err(_) => self.header_in(kept, batch).await?.header,
        };
        Ok(Hold { batch, root, time_ms, until_ms })
    }
}
