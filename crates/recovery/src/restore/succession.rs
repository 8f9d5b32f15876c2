//! A restore after a lost majority, while the other ledger nodes still run.
//!
//! They keep their keys, trees and processes, and the rest are given up. No entry passes through this
//! machine. `journal/lost-majority.md` has the argument.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_client::status::status;
use rootbook_io::{Retry, reached};
use rootbook_ledger::{NewLog, Slot, Status, SuccessionOrder, Survivors};
use rootbook_protocol::{BatchNumber, Encoded, Published};
use rootbook_rpc::{NodeStatus, Peer, Role, Route, State, Transport};
use rootbook_store::Name;
use tokio::time::sleep_until;

use super::{RETRY_PAUSE, Restore, Restored, RestoredAs};
use crate::Backup;
use crate::anchored::AnchoredBatches;
use crate::chain::Chain;
use crate::survivors::stays;

/// An empty node joins for as long as it fetches its tree.
const OTHERS_PATIENCE: Duration = Duration::from_secs(5);
/// A survivor that has restarted must first load its tree.
const START_PATIENCE: Duration = Duration::from_secs(120);

impl Restore<'_> {
    /// Whether the store has a batch that the anchor lacks, as one does that was rebuilt from a member
    /// that lagged. The survivors and their followers may have lagged with it.
    pub(super) async fn is_store_past(&self, last: &Slot) -> Result<bool> {
        let newest = Name::Batch(last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch));
        let store = self.cluster.history()?.patient();
        let later =
            store.objects().list(newest.folder(), Some(&newest.to_string()), usize::MAX).await;
        let later = later.context("only the store can show that the anchor has not gone back")?;
        Ok(later.iter().any(|text| Name::parse(text).and_then(Name::batch) > newest.batch()))
    }

    /// For an heir whose log has all that is anchored. It knows every rejection too, so the exchange
    /// keeps its key and its tickets.
    pub(super) async fn continue_log(&self, survivors: &Survivors, last: Slot) -> Result<Restored> {
        let cluster = self.cluster;
        let anchor = cluster.anchor()?.patient();
        let newest = last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        let anchored = AnchoredBatches::read(&anchor, &last, newest, 0).await?;
        ensure!(
            !(survivors.can_refill && anchored.is_all),
            "enough ledger nodes answer, and {} has every batch, so they go on by themselves: see `rootbook status`",
            survivors.heir
        );
        let witnesses = self.hear_everyone(newest, anchored).await?;
        self.require_anchor_reaches(&last, witnesses.furthest_heard().unwrap_or_default())?;
        self.require_old_ledger_stopped(newest, &witnesses.anchored).await?;
        self.require_no_leader(&last).await?;

        let roster = cluster.roster()?;
        let staying = roster.members().iter().filter(|member| stays(survivors, member));
        cluster
            .publish(&roster.with_members(staying.cloned().collect())?, &cluster.trust()?)
            .await?;
        // A proof server that still counts the lost nodes could take their word for what is fresh.
        let needs_it = |name: &String| {
            let is_prover = |node: &NodeStatus| node.role == Role::Prover && node.name == *name;
            survivors.include(name) || witnesses.positions.iter().any(is_prover)
        };
        self.require_roster_at(needs_it).await?;
        reached!("restore: the lost nodes are shut out, and the anchor is not yet marked");
        let marker = anchor.mark_succession(last.number, survivors).await?;
        sleep_until(self.end_of_old_leases()).await;
        let newest = marker.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        let leader = self.hand_over(survivors, marker, None).await?;
        let call = leader.get(&Route::Batch.with(&[&newest])).timeout(self.restoring.patience);
        let published = call.bytes(1 << 20).await;
        let published = published.context("the ledger is restored, but its leader gave no root")?;
        let at = Backup::at(&Published::decode(&published)?);
        Ok(self.restored(at, newest, RestoredAs::SameLog))
    }

    /// Comes before the marker. A node that refuses may have taken the roster of a restore from another
    /// copy of this folder, whose survivors a second marker could halt.
    pub(super) async fn require_roster_at(&self, needs_it: impl Fn(&String) -> bool) -> Result<()> {
        let untold = Vec::from_iter(self.cluster.spread().await?.into_iter().filter(needs_it));
        ensure!(
            untold.is_empty(),
            "{} did not take the new roster: run this again",
            untold.join(", ")
        );
        Ok(())
    }

    /// Survivors go by the anchor alone, so they cannot make up for one that is behind.
    pub(super) fn require_anchor_reaches(
        &self,
        last: &Slot,
        (batch, who): (BatchNumber, &str),
    ) -> Result<()> {
        let newest = last.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        ensure!(
            batch <= newest,
            "{who} knows of batch {batch}, which the anchor lacks. Stop every ledger node and whatever submits, and run this again"
        );
        Ok(())
    }

    /// The heir replays every batch after its own last, and has only the store to take them from.
    pub(super) async fn require_heir_can_catch_up(&self, heir: &str, chain: &Chain) -> Result<()> {
        let call = self.cluster.transport()?.peer(heir).get(Route::Status.path());
        let status = call.timeout(self.restoring.patience).json::<Status>().await;
        let status = status.with_context(|| format!("{heir} no longer answers: run this again"))?;
        let hindrance = match status.archived {
            None => Some("it has lost its archive".to_owned()),
            Some(own) => (own + 1)
                .through(chain.newest().batch())
                .find(|&batch| !chain.kept.policy.has_delta(batch))
                .map(|batch| format!("the store no longer keeps batch {batch}")),
        };
        match hindrance {
            Some(why) => bail!(
                "{heir} is still running, but cannot catch up, since {why}: stop every ledger node, and run this again"
            ),
            None => Ok(()),
        }
    }

    /// Orders the heir to go on, and gives the leader once that takes batches.
    pub(super) async fn hand_over(
        &self,
        survivors: &Survivors,
        marker: Slot,
        new_log: Option<NewLog>,
    ) -> Result<Peer> {
        let transport = self.cluster.transport()?;
        let newest = marker.newest().map(|saved| saved.batch);
        let order = SuccessionOrder { slot: marker.number, new_log };
        reached!("restore: about to give the heir its order");
        let heir = self.cluster.admin_transport()?.peer(&survivors.heir);
        let call = heir.post_json(Route::Succession.path(), &order);
        let obeyed = call.repeatable().timeout(SuccessionOrder::PATIENCE).send().await;
        obeyed.with_context(|| {
            format!(
                "{} cannot go on yet: run this again, and if it gets no further, stop every ledger node first",
                survivors.heir
            )
        })?;

        let mut retry =
            Retry::every(RETRY_PAUSE).within(START_PATIENCE.max(self.restoring.patience));
        loop {
            let nodes = status(&transport).await.nodes;
            let takes_batches = |node: &&NodeStatus| {
                node.leader && node.state == State::Ready && node.batch >= newest
            };
            if let Some(leader) = nodes.iter().find(takes_batches) {
                self.dismiss_at_the_others(&transport).await;
                return Ok(transport.peer(&leader.name));
            } else if !self.restoring.absent.is_empty() {
                // The operator has given this word already.
                let _none_is_awaited = self.cluster.dismiss(&self.restoring.absent).await;
            }
            if !retry.again().await {
                bail!(
                    "the lost nodes are given up, but the others take no batch yet: `rootbook status` says what they wait for"
                );
            }
        }
    }

    /// A node takes a dismissal only while it waits for that witness, which may be later than the leader did.
    async fn dismiss_at_the_others(&self, transport: &Transport) {
        let is_joining = |it: &NodeStatus| it.role == Role::Ledger && it.state == State::Joining;
        let mut retry = Retry::every(RETRY_PAUSE).within(OTHERS_PATIENCE);
        while !self.restoring.absent.is_empty()
            && status(transport).await.nodes.iter().any(is_joining)
        {
            let _none_is_awaited = self.cluster.dismiss(&self.restoring.absent).await;
            if !retry.again().await {
                break;
            }
        }
    }
}
