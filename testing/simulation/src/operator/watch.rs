//! The operator of a run that is left to the faults, who acts only where those call for it.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, join3};
use rootbook_rpc::Role;
use tokio::time::{sleep, timeout};

use super::shell::Operator;
use crate::clock::{CALM, now};

/// How long after the faults a ledger may stand still before it is restored.
const STANDSTILL: Duration = Duration::from_secs(6);

impl Operator<'_> {
    pub(super) async fn keep_watch(&mut self) -> Result<()> {
        let watcher = Operator::new(self.world, self.shell)?;
        let mut keeper = Operator::new(self.world, self.shell)?;
        let mut tender = Operator::new(self.world, self.shell)?;
        tokio::select! {
            biased;
            () = watcher.until_needed() => {}
            _may_fail = join3(self.keep_changing(), keeper.back_up_once(), tender.keep_tending()) => {}
        }
        loop {
            self.replace_anchor_if_due().await?;
            self.restore_if_lost().await?;
            self.world.members().iter().for_each(|process| process.start());
            self.until_needed().await;
            if !self.is_new_anchor_due() && !self.give_up_ledger().await {
                return Ok(());
            }
        }
    }

    /// Or until the storm is over.
    async fn until_needed(&self) {
        while now() < self.world.shape.storm && !self.is_new_anchor_due() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Only one kind of change, since a second that waited for the folder's lock would block the one thread.
    async fn keep_changing(&mut self) -> Result<()> {
        if !self.world.shape.has_limits {
            return self.change_signing_key_once().await;
        }
        loop {
            tracing::warn!("CHORE ChangeLimits");
            let _may_fail = timeout(self.until_interrupted(), self.change_limits()).await;
            self.pause(200..3000).await;
        }
    }

    async fn keep_tending(&mut self) {
        while self.world.shape.tends_history {
            self.pause(0..1000).await;
            let chore = self.some_tending();
            tracing::warn!("CHORE {chore:?}");
            let _may_fail = timeout(self.until_interrupted(), self.tend(chore)).await;
        }
    }

    async fn back_up_once(&mut self) {
        while self.world.shape.may_lose_most && self.notebook().backed_up.is_none() {
            self.pause(500..2000).await;
            let _tried_again = self.back_up().await;
        }
    }

    /// Stops a ledger that has lost most disks and stands still, if the anchor knows where it ended.
    async fn give_up_ledger(&mut self) -> bool {
        let has_backup = self.notebook().backed_up.is_some();
        let (stands_still, has_anchor, head) = {
            let observer = self.world.observer.lock();
            (observer.stands_still(), observer.anchor_lost_at.is_none(), observer.head())
        };
        if !(has_backup && stands_still && has_anchor) {
            return false;
        }
        sleep(CALM + STANDSTILL).await;
        if self.world.observer.lock().head() > head {
            return false;
        }
        tracing::warn!("CHORE the ledger is given up");
        self.world.exchange().kill_and_hold();
        let machines = [self.nodes(Role::Ledger), self.nodes(Role::Worker)].concat();
        join_all(machines.iter().map(|node| node.stop())).await;
        self.world.observer.lock().vacant.extend(machines.iter().map(|node| node.name.clone()));
        self.world.read_ledger_disks();
        self.notebook().remedies = Some(Default::default());
        true
    }
}
