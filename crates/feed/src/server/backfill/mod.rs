//! The backfill: a feed server copies from the other feed servers whatever it would keep and does
//! not have.
//!
//! It goes in rounds, and each starts from what the disks hold. So an empty disk, an old one,
//! damage, an outage and a crash in the middle of a copy are all one case. Headers are checked
//! against the chain down from the archive's head, deltas against those headers, and cosignatures
//! against the trust file. New batches never wait for it.

mod deltas;
mod inventory;
mod round;

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rootbook_io::{Host, Retry, reached};
use rootbook_rpc::{Refusal, Transport};
use tokio::time::{sleep, timeout};

pub(super) use deltas::serve as serve_delta;
use inventory::Inventory;
use round::Copier;

use super::{FeedServer, unreadable};
use crate::calls::{BACKFILL_PATIENCE, Backfilled};
use crate::{ClientSettings, LiveTrust};

/// Between rounds, while nothing is lacking.
const PERIOD: Duration = Duration::from_secs(30);
/// The pause after a round that falls short starts at `retry_ms`, and doubles up to this multiple.
const LONGEST_RETRY: u32 = 128;
/// Rounds in a row that may fall short before one is logged.
const QUIET_FAILURES: u64 = 4;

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
        let (archive, rounds) = (&self.0.source.archive, &self.0.rounds);
        let mut copier = Copier::new(self, host, transport, trust, settings);
        let shortest = Duration::from_millis(archive.settings().retry_ms);
        let mut retry = Retry::doubling(shortest, PERIOD.min(shortest * LONGEST_RETRY));
        let mut failures = 0;
        archive.until_started().await;
        for number in 1.. {
            *rounds.begun.lock() = number;
            if rounds.is_asked.swap(false, Ordering::SeqCst) {
                self.0.cosignatures.reread_files().await;
            }
            let outcome = copier.round().await;
            if let Some(lack) = outcome.lack.as_ref().filter(|_| failures == QUIET_FAILURES) {
                tracing::warn!("this feed server {lack}");
            }
            let is_done = outcome.lack.is_none() && outcome.unheard.is_empty();
            failures = if is_done { 0 } else { failures + 1 };
            rounds.ended.send_replace((number, outcome));
            let pause = if is_done {
                retry.reset();
                PERIOD
            } else {
                retry.next_pause()
            };
            tokio::select! {
                biased;
                () = rounds.wanted.notified() => {}
                () = archive.until_gap() => reached!("backfill: a new gap starts a round"),
                () = sleep(pause) => {}
            }
        }
        unreachable!("the rounds never run out")
    }

    /// What the backfill is busy with, for a node's status.
    pub fn backfill_progress(&self) -> Option<String> {
        self.0.rounds.copying.lock().map(|batch| format!("copying older batches, now at {batch}"))
    }

    /// The outcome of a round that begins after this call, since an earlier one says nothing of
    /// what the peers hold now, nor of damage since.
    pub(super) async fn backfilled(&self) -> Backfilled {
        let rounds = &self.0.rounds;
        rounds.is_asked.store(true, Ordering::SeqCst);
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
            deltas: self.0.source.archive.delta_ranges().await,
            unread: self.0.source.archive.unread_deltas(),
            cosignatures: self.0.cosignatures.group_sums().await.map_err(unreadable)?,
            evidence: self.0.inbox.evidence_names().await?,
            retention_ms: self.0.source.archive.known_time_ms().await,
            keep_ms: self.0.source.archive.settings().keep_ms,
            keep_bytes: self.0.source.archive.settings().keep_bytes,
            room_bytes: self.0.source.archive.room_bytes().await,
        })
    }
}
