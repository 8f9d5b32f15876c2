//! Keeps a running Raft in line with what the state machine has asked for.

use std::cmp::Reverse;
use std::ops::Range;
use std::pin::pin;
use std::{io, mem};

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, join_all};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::node::{Node, Orders};
use crate::raft::{Metrics, Raft};
use crate::rpc::ask;
use crate::rpc::messages::MayLead;
use crate::{Phase, Status, pace};

/// Returns when this node leads and should not, and fails if Raft has.
pub async fn steer(node: &Node, raft: &Raft, voters: &[String]) -> io::Result<()> {
    let mut metrics = raft.metrics();
    let mut orders = node.orders.subscribe();
    let mut ticks = interval(node.settings.heartbeat());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silence = Silence::default();
    let mut stalemate = Stalemate::new(node);
    let mut outpaced = pin!(pace::until_outpaced(node, raft, voters));
    loop {
        let Orders { may_lead, purge_index } = *orders.borrow_and_update();
        let may_campaign =
            !stalemate.holds_back(&metrics.borrow_watched()) && may_lead && !node.awaits_heir();
        if raft.runtime_config().is_elect_enabled() != may_campaign {
            raft.runtime_config().elect(may_campaign);
        }
        let mut status = status(&metrics.borrow_and_update(), voters)?;
        let leading = status.leading;
        // A follower that cannot win a trial vote would name its last leader for ever.
        if leading {
            *node.last_led.lock() = Instant::now();
        } else if node.last_led.lock().elapsed() > node.settings.stall() {
            status.leader = None;
        }
        node.publish(|published| *published = status);
        if leading && !may_lead && !hand_over(node, raft).await {
            return Ok(());
        }
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                let now = metrics.borrow_watched().clone();
                if voters.len() > 1 && silence.is_too_long(node, &now) {
                    tracing::warn!("no majority answers this leader, so it steps down");
                    return Ok(());
                }
                trim(node, raft, &now, purge_index).await?;
            }
            heir = &mut outpaced => {
                give_way(node, raft, heir).await;
                return Ok(());
            }
            () = &mut stalemate.syncs => {}
            _ = orders.changed() => {}
            changed = metrics.changed() => changed.map_err(io::Error::other)?,
        }
    }
}

fn status(metrics: &Metrics, voters: &[String]) -> io::Result<Status> {
    metrics.running_state.clone().map_err(io::Error::other)?;
    Ok(Status {
        phase: Phase::Voting,
        term: metrics.current_term,
        leading: metrics.state.is_leader(),
        leader: metrics.current_leader.and_then(|id| voters.get(id as usize).cloned()),
    })
}

pub fn is_in_touch(node: &Node) -> bool {
    let heard = node.raft().ok().and_then(|raft| raft.metrics().borrow_watched().last_quorum_acked);
    heard.is_some_and(|heard| heard.into_inner().elapsed() < node.settings.election())
}

/// How long a leader has gone without hearing from a majority. Left alone it would lead for ever,
/// and if it can still send, keep the others from electing anyone.
///
/// It counts ticks and not time, so that a stall of the whole machine does not cost an election.
#[derive(Default)]
struct Silence {
    last_heard: Option<openraft::TokioInstant>,
    ticks: u32,
}

impl Silence {
    fn is_too_long(&mut self, node: &Node, metrics: &Metrics) -> bool {
        let heard = metrics.last_quorum_acked.map(|instant| instant.into_inner());
        let silent = metrics.state.is_leader() && heard == self.last_heard;
        *self = Self { last_heard: heard, ticks: if silent { self.ticks + 1 } else { 0 } };
        node.settings.heartbeat() * self.ticks > 2 * node.settings.election()
    }
}

/// Keeps a node from campaigning until the election that it has just joined can have ended.
///
/// An election takes the candidate's sync and then the voters', and the election timer runs on
/// through both. With slow disks the loser would depose the winner at once, and two candidates
/// that began together would stay together. The wait is made of real syncs, not of a guess from
/// earlier ones, so it costs a quick disk nothing and ends as soon as a slow one recovers.
struct Stalemate<'a> {
    node: &'a Node,
    term: u64,
    syncs: Fuse<BoxFuture<'a, ()>>,
}

impl<'a> Stalemate<'a> {
    /// The two of the election and one to spare, and then a spread that parts two candidates.
    const SYNCS: Range<u64> = 3..11;

    fn new(node: &'a Node) -> Self {
        Self { node, term: node.log.look(|state| state.term), syncs: Fuse::terminated() }
    }

    fn holds_back(&mut self, metrics: &Metrics) -> bool {
        let node = self.node;
        // The log has a term before it is synced, and the metrics only afterwards.
        let term = node.log.look(|state| state.term);
        if metrics.current_leader.is_some() && metrics.current_term == term {
            *self = Self::new(node);
        } else if mem::replace(&mut self.term, term) != term {
            let Range { start, end } = Self::SYNCS;
            let count = start + node.entropy.next_u64() % (end - start);
            let syncs = async move {
                for _ in 0..count {
                    let _a_failure_is_handled_elsewhere = node.log.try_the_disk().await;
                }
            };
            self.syncs = syncs.boxed().fuse();
        }
        !self.syncs.is_terminated()
    }
}

/// Tells openraft of a new checkpoint, and once it knows, purges.
async fn trim(node: &Node, raft: &Raft, metrics: &Metrics, purge_index: u64) -> io::Result<()> {
    let checkpoint = node.log.look(|state| state.applied()).map(Into::into);
    if metrics.snapshot < checkpoint {
        raft.trigger().snapshot().await.map_err(io::Error::other)?;
    }
    let [covered, purged] =
        [metrics.snapshot, metrics.purged].map(|id| id.map_or(0, |id| id.index()));
    if purged < purge_index.min(covered) {
        raft.trigger().purge_log(purge_index).await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Offers the lead to the willing follower that has the most. False if this node still leads.
pub async fn hand_over(node: &Node, raft: &Raft) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let manifest = node.log.look(|state| state.manifest.clone());
    let (Some(progress), Some(manifest)) = (metrics.replication, manifest) else { return true };
    let patience = node.settings.election();

    let mut followers: Vec<_> = progress.into_iter().filter(|(id, _)| *id != metrics.id).collect();
    followers.sort_by_key(|(_, matched)| Reverse(*matched));
    let willing = join_all(followers.iter().map(async |&(id, _)| {
        let peer = node.transport.peer(&manifest.voters[id as usize]);
        ask(&peer, MayLead, patience / 2).await.unwrap_or(false).then_some(id)
    }));
    let Some(heir) = willing.await.into_iter().flatten().next() else { return false };
    pass_to(node, raft, heir).await
}

/// Leaves the lead to a majority of other voters, whose disks are quicker than this node's.
async fn give_way(node: &Node, raft: &Raft, heir: u64) {
    // Raft itself will say so only once the slow disk holds the heir's term.
    node.publish(|status| (status.leading, status.leader) = (false, None));
    raft.runtime_config().elect(false);
    let two_syncs = 2 * pace::patience(node);
    if !pass_to(node, raft, heir).await {
        // The heir may be slow too. While it is elected, this node must neither egg on a rival nor,
        // if only its archive or tree is stuck, win the lead back.
        let _may_have_died = raft.shutdown().await;
        sleep(two_syncs).await;
    }
}

/// This node stays until the heir has won, because the heir may need its vote.
async fn pass_to(node: &Node, raft: &Raft, heir: u64) -> bool {
    let succeeded = |now: &Metrics| now.current_leader.is_some_and(|leader| leader != now.id);
    raft.trigger().transfer_leader(heir).await.is_ok()
        && raft.wait(Some(node.settings.election())).metrics(succeeded, "hand-over").await.is_ok()
}
