//! The backfill: a feed server copies from the other feed servers whatever it would keep and does
//! not have.
//!
//! It goes in rounds, and each starts from what the disks hold. So an empty disk, an old one,
//! damage, an outage and a crash in the middle of a copy are all one case.

mod deltas;
mod inventory;
mod round;

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Host, reached};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Refusal, Transport};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub(super) use deltas::serve as serve_delta;
use inventory::Inventory;
use round::Copier;

use super::{FeedServer, unreadable};
use crate::feed_server::{BACKFILL_PATIENCE, Backfilled};
use crate::{ClientSettings, LiveTrust};

/// A round that falls short is tried again after twice the last pause, up to this many doublings.
const MOST_DOUBLINGS: u32 = 8;

/// How far the rounds have got.
#[derive(Default)]
pub(super) struct Rounds {
    begun: Mutex<u64>,
    /// The last to have ended: its number, and what it came to.
    ended: watch::Sender<(u64, Backfilled)>,
    wanted: Notify,
    /// The batch whose delta is being copied.
    copying: Mutex<Option<BatchNumber>>,
}

impl FeedServer {
    /// Copies older headers, deltas, cosignatures and evidence from the other feed servers. Drop
    /// the future to stop it.
    pub async fn backfill(
        &self,
        host: &Host,
        transport: &Transport,
        trust: LiveTrust,
        settings: ClientSettings,
    ) -> Infallible {
        let (archive, rounds) = (&self.0.shelf.archive, &self.0.rounds);
        let mut copier = Copier::new(self, host, transport, trust, settings);
        let (retry_ms, pause_ms) =
            (archive.settings().retry_ms, archive.settings().backfill_pause_ms);
        let mut failures = 0;
        archive.until_started().await;
        for number in 1.. {
            *rounds.begun.lock() = number;
            let outcome = copier.round().await;
            if let Some(lack) = outcome.lack.as_ref().filter(|_| failures == MOST_DOUBLINGS / 2) {
                tracing::warn!("this feed server {lack}");
            }
            let is_done = outcome.lack.is_none() && outcome.unheard.is_empty();
            failures = if is_done { 0 } else { MOST_DOUBLINGS.min(failures + 1) };
            rounds.ended.send_replace((number, outcome));
            let pause_ms =
                if is_done { pause_ms } else { pause_ms.min(retry_ms << (failures - 1)) };
            tokio::select! {
                biased;
                () = rounds.wanted.notified() => {}
                () = archive.until_gap() => reached!("backfill: a new gap starts a round"),
                () = sleep(Duration::from_millis(pause_ms)) => {}
            }
        }
        unreachable!("the rounds never run out")
    }

    /// What the backfill is busy with, for a node's status.
    pub fn backfill_progress(&self) -> Option<String> {
        self.0.rounds.copying.lock().map(|batch| format!("copying older batches, now at {batch}"))
    }

    /// The outcome of a round that begins after this call, since an earlier one says nothing of
    /// what the peers hold now.
    pub(super) async fn backfilled(&self) -> Backfilled {
        let rounds = &self.0.rounds;
        let (begun, mut ended) = (*rounds.begun.lock(), rounds.ended.subscribe());
        rounds.wanted.notify_one();
        if let Ok(Ok(ended)) = timeout(BACKFILL_PATIENCE, ended.wait_for(|it| it.0 > begun)).await {
            return ended.1.clone();
        }
        let work = self.backfill_progress().unwrap_or("copying from its peers".into());
        Backfilled { lack: Some(format!("is still {work}")), ..Backfilled::default() }
    }

    pub(super) async fn inventory(&self) -> Result<Inventory, Refusal> {
        Ok(Inventory {
            deltas: self.0.shelf.archive.stretches().await,
            cosignatures: self.0.cosignature_store.group_sums().await.map_err(unreadable)?,
            evidence: self.0.desk.evidence_names().await?,
            retention_ms: self.0.shelf.archive.known_time_ms().await,
            keep_ms: self.0.shelf.archive.settings().keep_ms,
            keep_bytes: self.0.shelf.archive.settings().keep_bytes,
        })
    }
}
