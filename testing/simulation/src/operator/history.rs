//! Changing what the store keeps. [The chronicle](crate::chronicle) holds it to what is granted here.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rootbook_admin::Way;
use rootbook_io::Clock;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Term};

use super::shell::Operator;
use crate::clock::now;
use crate::notebook::Tending::{self, *};
use crate::past;
use crate::proofs::require_let_go;

const KEEP_SECONDS: [u64; 7] = [1, 1, 3, 6, 12, 20, 86_400];

impl Operator<'_> {
    pub(super) fn some_tending(&mut self) -> Tending {
        let chores = [Pin, Pin, Unpin, ChangeRetention, ChangeRetention, ReadPast];
        *chores.choose(&mut self.random).expect("there is a chore")
    }

    pub(super) async fn tend(&mut self, chore: Tending) -> Result<()> {
        match chore {
            Pin => self.pin_some().await,
            Unpin => self.unpin_some().await,
            ChangeRetention => self.change_retention().await,
            ReadPast => self.read_past().await,
        }
    }

    async fn change_retention(&mut self) -> Result<()> {
        let seconds = *KEEP_SECONDS.choose(&mut self.random).expect("there is a choice");
        self.keep_for(Duration::from_secs(seconds)).await?;
        // The floor gets its chance.
        self.pause(0..2000).await;
        Ok(())
    }

    pub async fn keep_for(&self, keep: Duration) -> Result<()> {
        let asked_at = now();
        self.world.chronicle().ask_for_keep(keep);
        self.cluster.change_policy(&Command::Keep { ms: keep.as_millis() as u64 }).await?;
        self.world.chronicle().grant_keep(keep, asked_at);
        Ok(())
    }

    /// Some pins are for a moment, and some of those are extended afterwards.
    async fn pin_some(&mut self) -> Result<()> {
        let batch = self.some_batch();
        let way = self.random.random_range(0..3);
        if way > 0 {
            let term = Duration::from_millis(self.random.random_range(500..12_000));
            self.pin(batch, Some(term)).await?;
            self.pause(0..1500).await;
        }
        if way < 2 { self.pin(batch, None).await } else { Ok(()) }
    }

    pub async fn pin(&self, batch: u64, time: Option<Duration>) -> Result<()> {
        let asked_at = now();
        let until = time.map_or(Duration::MAX, |time| asked_at + time);
        let now_ms = self.shell.machine.unix_ms();
        let term = time.map(|time| Term::between(now_ms, now_ms + time.as_millis() as u64));
        let granted =
            self.cluster.change_policy(&Command::Hold { batch: BatchNumber(batch), term }).await;
        if granted.as_ref().is_err_and(|refusal| refusal.to_string().contains("no longer kept")) {
            require_let_go(self.world, "`pin`", batch);
        }
        granted?;
        self.world.chronicle().grant_hold(batch, until, asked_at);
        Ok(())
    }

    /// Half of the time the operator thinks better of it, whether or not the command has failed.
    async fn unpin_some(&mut self) -> Result<()> {
        let held = self.world.chronicle().holds.keys().copied().choose(&mut self.random);
        let Some(batch) = held else { return Ok(()) };
        let released = self.unpin(batch).await;
        if self.random.random_bool(0.5) { self.pin(batch, None).await } else { released }
    }

    pub async fn unpin(&self, batch: u64) -> Result<()> {
        self.world.chronicle().holds.remove(&batch);
        self.cluster.change_policy(&Command::Release(BatchNumber(batch))).await.map(drop)
    }

    async fn read_past(&mut self) -> Result<()> {
        let way = if self.random.random_bool(0.3) { Way::Offline } else { Way::ThroughNodes };
        past::rebuild(self.world, &self.cluster.past_by(way).await?, self.some_batch()).await
    }

    /// Mostly one that the floor has just passed, or is about to.
    fn some_batch(&mut self) -> u64 {
        let floor = self.world.chronicle().policy.floor();
        let head = self.world.observer.lock().head();
        let last = if self.random.random_bool(0.7) { floor + 30 } else { head.max(floor) };
        self.random.random_range(floor.saturating_sub(3)..=last).min(head)
    }
}
