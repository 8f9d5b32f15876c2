//! Keeps a running Raft in line with what the state machine has asked for.

use std::io;
use std::pin::pin;

use openraft::async_runtime::WatchReceiver;
use rootbook_io::reached;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::adapter::{Metrics, Raft, Vote};
use crate::node::{Controls, Node};
use crate::transfer::{
    far_leader, give_way, hand_over, slow_disk, slow_leader, until_another_is_unhindered,
};
use crate::{Phase, Status, Term, election, membership};

/// Returns when this node leads and should not, or its term has been ended, and fails if Raft has.
pub async fn supervise(node: &Node, raft: &Raft) -> io::Result<()> {
    // The vote, and not the metrics, which would wake this task several times for each entry.
    let mut votes = raft.watch_vote_progress();
    let mut controls = node.controls.subscribe();
    let mut ticks = interval(2 * node.settings.heartbeat());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silence = Silence::default();
    let mut elections = pin!(election::take_part(node, raft));
    let mut slow_disk = pin!(slow_disk::until_disk_is_slower(node, raft));
    let mut much_slower = pin!(slow_leader::until_much_slower(node));
    let mut farther = pin!(far_leader::until_another_is_nearer(node));
    let mut hindered = pin!(until_another_is_unhindered(node, raft));
    let mut membership = pin!(membership::keep_moving(node, raft));
    let target = loop {
        let Controls { may_lead, least_term, .. } = *controls.borrow_and_update();
        if node.log.look(|state| state.term) < least_term {
            return Ok(());
        }
        let leading = publish_status(node, votes.get());
        if leading && !may_lead && !hand_over(node, raft).await {
            return Ok(());
        }
        tokio::select! {
            biased;
            _ = votes.next() => check(raft)?,
            Err(error) = &mut elections => return check(raft).and(Err(error)),
            _ = ticks.tick() => {
                check(raft)?;
                let now = raft.metrics().borrow_watched().clone();
                if node.members().voters().count() > 1 && silence.is_too_long(node, &now) {
                    tracing::warn!("no majority answers this leader, so it steps down");
                    return Ok(());
                }
                trim(node, raft, &now).await?;
            }
            target = &mut slow_disk => break target,
            target = &mut much_slower => break target,
            target = &mut farther => break target,
            target = &mut hindered => break target,
            never = &mut membership => match never {},
            _ = controls.changed() => {}
        }
    };
    give_way(node, raft, target).await;
    Ok(())
}

fn check(raft: &Raft) -> io::Result<()> {
    raft.metrics().borrow_watched().running_state.clone().map_err(io::Error::other)
}

/// True if this node leads.
fn publish_status(node: &Node, vote: Option<Vote>) -> bool {
    let term = vote.map_or_else(|| node.log.look(|state| state.term), |it| Term(it.leader_id.term));
    let winner = vote.filter(|vote| vote.committed).map(|vote| vote.leader_id.voted_for);
    let mut leader = winner.and_then(|id| node.members().named(id).map(str::to_owned));
    let leading = leader.as_deref() == Some(node.name());
    // A follower that is cut off from every election would name its last leader for ever.
    if leading {
        *node.last_led.lock() = Instant::now();
    } else if node.last_led.lock().elapsed() > node.settings.stall() {
        leader = None;
    }
    if leading && !node.status.borrow().leading {
        reached!("lead: the node has won a term");
    }
    node.publish(|status| *status = Status { phase: Phase::Voting, term, leading, leader });
    leading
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
        2 * node.settings.heartbeat() * self.ticks > 2 * node.links.patience()
    }
}

/// Tells openraft of a new checkpoint, and once it knows, purges.
async fn trim(node: &Node, raft: &Raft, metrics: &Metrics) -> io::Result<()> {
    let purge_index = *node.backlog.purge_index.borrow();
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
