//! Keeps a running Raft in line with what the state machine has asked for.

use std::cmp::Reverse;
use std::io;
use std::pin::pin;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::members::id_of;
use crate::node::{Node, Orders};
use crate::raft::{Metrics, Raft, Vote};
use crate::rpc::ask;
use crate::rpc::messages::{MayLead, Standing};
use crate::{Phase, Seat, Status, cost, election, pace, seating};

/// Returns when this node leads and should not, and fails if Raft has.
pub async fn steer(node: &Node, raft: &Raft) -> io::Result<()> {
    // The vote, and not the metrics, which would wake this task several times for each entry.
    let mut votes = raft.watch_vote_progress();
    let mut orders = node.orders.subscribe();
    let mut ticks = interval(2 * node.settings.heartbeat());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silence = Silence::default();
    let mut elections = pin!(election::take_part(node, raft));
    let mut slow_disk = pin!(pace::until_outpaced(node, raft));
    let mut much_slower = pin!(cost::until_much_slower(node));
    let mut seating = pin!(seating::keep_moving(node, raft));
    let heir = loop {
        let Orders { may_lead, purge_index, .. } = *orders.borrow_and_update();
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
                trim(node, raft, &now, purge_index).await?;
            }
            heir = &mut slow_disk => break heir,
            heir = &mut much_slower => break heir,
            never = &mut seating => match never {},
            _ = orders.changed() => {}
        }
    };
    give_way(node, raft, heir).await;
    Ok(())
}

fn check(raft: &Raft) -> io::Result<()> {
    raft.metrics().borrow_watched().running_state.clone().map_err(io::Error::other)
}

/// True if this node leads.
fn publish_status(node: &Node, vote: Option<Vote>) -> bool {
    let term = vote.map_or_else(|| node.log.look(|state| state.term), |it| it.leader_id.term);
    let winner = vote.filter(|vote| vote.committed).map(|vote| vote.leader_id.voted_for);
    let mut leader = winner.and_then(|id| node.members().named(id).map(str::to_owned));
    let leading = leader.as_deref() == Some(node.name());
    // A follower that is cut off from every election would name its last leader for ever.
    if leading {
        *node.last_led.lock() = Instant::now();
    } else if node.last_led.lock().elapsed() > node.settings.stall() {
        leader = None;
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
    let (Some(progress), members) = (metrics.replication, node.members()) else { return true };

    let heirs = members.seats().filter(|&(name, seat)| seat.votes() && name != node.name());
    let mut heirs =
        Vec::from_iter(heirs.map(|(name, seat)| (seat == Seat::Leaving, id_of(name), name)));
    heirs.sort_by_key(|(is_leaving, id, _)| (*is_leaving, Reverse(progress.get(id).copied())));
    let willing = join_all(heirs.iter().map(async |&(_, id, name)| {
        let peer = node.transport.peer(name);
        ask(&peer, MayLead, node.links.patience() / 2).await.unwrap_or(false).then_some(id)
    }));
    let Some(heir) = willing.await.into_iter().flatten().next() else { return false };
    pass_to(node, raft, heir).await
}

/// Leaves the lead to a majority of other voters, that are quicker than this node.
async fn give_way(node: &Node, raft: &Raft, heir: u64) {
    // Raft itself will say so only once the slow disk holds the heir's term.
    node.publish(|status| (status.leading, status.leader) = (false, None));
    let two_syncs = 2 * pace::patience(node);
    if !pass_to(node, raft, heir).await {
        // The heir may be slow too. While it is elected, this node must neither egg on a rival nor,
        // if only its archive or tree is stuck, win the lead back.
        node.stand(Standing::default());
        let _may_have_died = raft.shutdown().await;
        sleep(two_syncs).await;
    }
}

/// This node stays until the heir has won, because the heir may need its vote.
async fn pass_to(node: &Node, raft: &Raft, heir: u64) -> bool {
    let succeeded = |now: &Metrics| now.current_leader.is_some_and(|leader| leader != now.id);
    raft.trigger().transfer_leader(heir).await.is_ok()
        && raft.wait(Some(node.links.patience())).metrics(succeeded, "hand-over").await.is_ok()
}
