//! Making sure that the old ledger has stopped, or can do no harm.

use std::io::ErrorKind;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use rootbook_io::Retry;
use rootbook_ledger::{Slot, Why};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Member, NodeStatus, Role, State};
use tokio::time::timeout;

use super::{RETRY_PAUSE, Restore};
use crate::backup::anchored::AnchoredBatches;
use crate::backup::machine::CONNECT_PATIENCE;

impl Restore<'_> {
    /// Fails if anything has the member's port. False if its machine is silent, since only one that is
    /// in reach says that nothing has.
    pub(super) async fn require_stopped(
        &self,
        Member { name, role, address, .. }: &Member,
    ) -> Result<bool> {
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
            Ok(Err(error)) => Ok(error.kind() == ErrorKind::ConnectionRefused),
            Err(_no_answer) => Ok(false),
        }
    }

    pub(super) async fn require_no_new_batch(&self, before: &Slot) -> Result<()> {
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
        let answers = join_all(self.ledgers.iter().map(|it| self.require_stopped(it))).await;
        let mut silent = Vec::new();
        for (Member { name, role, .. }, is_in_reach) in self.ledgers.iter().zip(answers) {
            // One that hangs is given up like one that is silent. Nothing will need its port.
            let is_in_reach =
                if self.survivors.is_some() { is_in_reach.unwrap_or(false) } else { is_in_reach? };
            if !is_in_reach && *role != Role::Worker && !self.gone_ledgers.contains(name) {
                silent.push(&**name);
            }
        }
        ensure!(
            silent.is_empty() || anchored.is_all,
            "nothing answers at the address of {}. A ledger node that is only cut off is still running, and could go on signing. Name those that are off for good with --absent",
            silent.join(", ")
        );
        self.require_no_old_site(&silent, newest).await?;
        if self.survivors.is_some() {
            return Ok(());
        }
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        // One that reads another relay is ready for as long as that runs, and shows nothing.
        let roster = self.cluster.roster()?;
        let reads_a_relay = |detail: &str| {
            let source = detail.strip_prefix("following ").and_then(|it| it.split(',').next());
            source.and_then(|name| roster.named(name)).is_some_and(|it| it.role == Role::Relay)
        };
        let is_fed = |node: &&NodeStatus| {
            (node.role, node.state) == (Role::Relay, State::Ready)
                && !node.detail.as_deref().is_some_and(reads_a_relay)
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
            "nothing answers from {} or from {}. If they are only cut off, they go on calling old proofs fresh. Name with --absent the ledger nodes that are off for good, or the proof servers that users cannot reach",
            silent.join(", "),
            provers.join(", ")
        );
        Ok(())
    }
}
