//! Making sure that the old ledger has stopped, or can do no harm.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use rootbook_admin::addresses::is_stopped_here;
use rootbook_io::Retry;
use rootbook_ledger::{LEASE, Slot, Why};
use rootbook_protocol::BatchNumber;
use rootbook_raft::Term;
use rootbook_rpc::{Member, NodeStatus, Role, State};
use tokio::time::{Instant, timeout};

use super::{RETRY_PAUSE, Restore};
use crate::anchored::AnchoredBatches;

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
/// Ledger nodes notice a marker within 4 s, and then need an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(7);
/// For an old node's stopwatch that runs slower than this machine's.
const LEASE_SLACK: Duration = Duration::from_secs(1);

impl Restore<'_> {
    /// Fails if anything answers at the member's port.
    pub(super) async fn require_no_answer(
        &self,
        Member { name, role, address, .. }: &Member,
    ) -> Result<()> {
        let (network, address) = (self.platform().network(), address.as_deref());
        match timeout(CONNECT_PATIENCE, network.connect(address.unwrap_or_default())).await {
            Ok(Ok(_)) if *role == Role::Worker => {
                bail!(
                    "{name} is still running, and holds the old tree: stop it, and run this again"
                )
            }
            Ok(Ok(_)) => {
                bail!(
                    "{name} is still running, and could go on signing: stop it, and run this again"
                )
            }
            Ok(Err(_)) | Err(_) => Ok(()),
        }
    }

    /// The old ledger nodes that may be running, for all that this machine or the operator can tell.
    fn perhaps_running(&self) -> Vec<&str> {
        let may_run = |it: &&Member| {
            it.role == Role::Ledger && !self.gone_ledgers.contains(&it.name) && !is_stopped_here(it)
        };
        self.ledgers.iter().filter(may_run).map(|it| &*it.name).collect()
    }

    /// For just after the marker: when no old node vouches for freshness any more.
    pub(super) fn end_of_old_leases(&self) -> Instant {
        // A run that was cut short may have taken them off the roster.
        let is_unlisted = |name: &String| self.ledgers.iter().all(|it| it.name != *name);
        let is_any = !self.perhaps_running().is_empty()
            || self.survivors.iter().flat_map(|it| &it.lost).any(is_unlisted);
        Instant::now() + if is_any { LEASE + LEASE_SLACK } else { Duration::ZERO }
    }

    /// A majority that is only cut off from this machine may be in a lull, so it is asked through the
    /// anchor. One that is paused, or cut off from that too, cannot be told from a lost one.
    pub(super) async fn require_no_leader(&self, before: &Slot) -> Result<()> {
        self.require_no_new_batch(before).await?;
        if 2 * self.perhaps_running().len() < self.cluster.roster()?.with_role(Role::Ledger).count()
        {
            return Ok(());
        }
        let anchor = self.cluster.anchor()?.patient();
        let heard = self.survivors.as_ref().map_or(Term(0), |survivors| survivors.term);
        let call = anchor.call_for_leader(before.number, heard).await?;
        let mut retry = Retry::every(RETRY_PAUSE).within(LEADER_PATIENCE);
        while retry.again().await {
            ensure!(
                anchor.last(call.number).await?.committed == call.committed,
                "the old ledger is still saving batches, or ready to, out of this machine's reach: mend that, or stop its nodes and run this again"
            );
        }
        self.require_no_new_batch(before).await
    }

    async fn require_no_new_batch(&self, before: &Slot) -> Result<()> {
        ensure!(
            self.cluster.anchor()?.patient().last(before.number).await?.newest() == before.newest(),
            "the old ledger is still saving batches: stop whatever submits to it, and run this again"
        );
        Ok(())
    }

    /// A relay may reach a node that this machine cannot. One that is out of reach does no harm if it
    /// needs the same anchor, but it may have a copy of a folder.
    pub(super) async fn require_old_ledger_stopped(
        &self,
        newest: BatchNumber,
        anchored: &AnchoredBatches,
    ) -> Result<()> {
        // Beside survivors, one that hangs is given up like one that is silent. Nothing needs its port.
        if self.survivors.is_none() {
            let answers = join_all(self.ledgers.iter().map(|it| self.require_no_answer(it))).await;
            answers.into_iter().collect::<Result<()>>()?;
        }
        let silent = self.perhaps_running();
        ensure!(
            silent.is_empty() || anchored.is_all,
            "nothing answers at the address of {}. A ledger node that is only cut off is still running, and could go on signing. Name with --absent those that you know to be stopped for good",
            silent.join(", ")
        );
        self.require_no_old_site(&silent, newest).await?;
        if self.survivors.is_some() {
            return Ok(());
        }
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        // One that reads another relay is ready for as long as that runs, and shows nothing.
        let roster = self.cluster.roster()?;
        let is_relay = |name: &str| roster.named(name).is_some_and(|it| it.role == Role::Relay);
        let is_fed = |node: &&NodeStatus| {
            (node.role, node.state) == (Role::Relay, State::Ready)
                && !node.source.as_deref().is_some_and(is_relay)
        };
        while let Some(relay) = self.gather(newest).await?.positions.iter().find(is_fed) {
            ensure!(
                retry.again().await,
                "a ledger node is still running, since {} hears from it: stop it, and run this again",
                relay.name
            );
        }
        Ok(())
    }

    /// Ledger nodes that reach neither this machine nor the anchor can sign nothing. But if they are a
    /// majority, a proof server beside them would go on calling their last root fresh.
    async fn require_no_old_site(&self, silent: &[&str], newest: BatchNumber) -> Result<()> {
        let roster = self.cluster.roster()?;
        // Half may be enough, since a node that is being added has no vote yet.
        if 2 * silent.len() < roster.with_role(Role::Ledger).count() {
            return Ok(());
        }
        let awaited = self.gather(newest).await?.awaited.0;
        let provers = roster.with_role(Role::Prover).map(|prover| &*prover.name);
        let provers =
            Vec::from_iter(provers.filter(|name| awaited.get(*name) == Some(&Why::Silent)));
        ensure!(
            provers.is_empty(),
            "nothing answers from {} or from {}. If they are only cut off, they go on calling old proofs fresh. Name with --absent the ledger nodes that you know to be stopped for good, or the proof servers that users cannot reach",
            silent.join(", "),
            provers.join(", ")
        );
        Ok(())
    }
}
