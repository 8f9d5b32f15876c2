//! A node's tasks at the anchor: getting its results in, watching for what it lacks, and timing it.

mod hindrance;

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::trace::Meter;
use rootbook_io::{LeastTime, Retry, reached};
use rootbook_rpc::Refusal;
use tokio::time::{Instant, sleep, timeout};

use super::way::Writing;
use crate::halt::Halt;
use crate::node::{Node, View};
use crate::rules::chain::{Standing, Tip};
use crate::rules::record::Seal;
use crate::rules::slot::Slot;

/// The least that the others leave a write to the leader. Any node may do it, but a race costs a request.
const LEADERS_HEAD_START: Duration = Duration::from_millis(500);
/// A store holds up one write now and then, whoever sends it. A change of leader would only add to that.
const OVERTAKEN_IN_A_ROW: u32 = 2;
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// This only finds trouble sooner. Nothing is released on the strength of it.
const WATCH_EVERY: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_millis(4300);
const REPORT_UPKEEP_EVERY: Duration = Duration::from_secs(60);
const NOTE_SERVERS_EVERY: Duration = Duration::from_secs(10);

pub async fn keep(node: &Node) -> Infallible {
    tokio::select! {
        biased;
        never = advance(node) => never,
        never = watch(node) => never,
        never = hindrance::watch(node) => never,
        never = measure(node), if node.anchor.is_outside() => never,
        never = report_upkeep(node), if node.anchor.is_outside() => never,
        never = follow_servers(node) => never,
    }
}

async fn report_upkeep(node: &Node) -> Infallible {
    loop {
        sleep(REPORT_UPKEEP_EVERY).await;
        if let Some(refusal) = node.anchor.refused_upkeep() {
            tracing::warn!("{refusal}");
        }
    }
}

/// So that neither a folder's new files nor etcd's new members have the anchor taken for a copy.
async fn follow_servers(node: &Node) -> Infallible {
    node.witnesses.until_vouched().await;
    loop {
        if node.leadership.current().is_some() {
            node.anchor.note_servers().await;
        }
        sleep(NOTE_SERVERS_EVERY).await;
    }
}

/// Tells the log how far away the anchor is, which bears on who should lead.
async fn measure(node: &Node) -> Infallible {
    let mut times = LeastTime::default();
    loop {
        match timeout(WATCH_EVERY, node.anchor.round_trip()).await {
            Ok(Some(took)) => times.note(took),
            Ok(None) | Err(_) => times = LeastTime::default(),
        }
        node.log.set_anchor_round_trip(times.settled());
        let is_settling = times.so_far() != times.settled();
        sleep(if is_settling { LONGEST_PAUSE } else { MEASURE_EVERY }).await;
    }
}

/// Gets each slot that the node comes to need, unless a peer tells of it first.
async fn advance(node: &Node) -> Infallible {
    let mut standing = node.anchor.standing.subscribe();
    let mut overtaken = 0;
    loop {
        let wanted = wanted_slot(&standing.borrow_and_update());
        let mut began = None;
        tokio::select! {
            biased;
            _ = standing.wait_for(|now| wanted_slot(now) != wanted) => {}
            never = get(node, wanted, &mut began) => match never {},
        }
        node.anchor.forget_failed_writes();
        let was_overtaken = began.is_some_and(|began| began.elapsed() >= LEADERS_HEAD_START)
            && !wanted.is_some_and(|slot| node.anchor.has_made_unsynced(slot));
        if was_overtaken && node.leadership.current().is_some() {
            overtaken += 1;
        } else if wanted.is_some() {
            overtaken = 0;
        }
        if overtaken >= OVERTAKEN_IN_A_ROW && was_overtaken {
            reached!("anchor: a peer has written what the leader could not");
            if node.leadership.offer() {
                tracing::warn!("peers wrote the last slots before this leader could: handing over");
            }
        }
    }
}

fn wanted_slot(standing: &Standing) -> Option<u64> {
    match standing {
        Standing::Unread { slot } => Some(*slot),
        Standing::Behind { .. } => None,
        Standing::Level(level) => Some(level.last.number + 1),
    }
}

/// `began` says since when it has been trying, until it succeeds.
async fn get(node: &Node, wanted: Option<u64>, began: &mut Option<Instant>) -> Infallible {
    if let Some(number) = wanted {
        let _due = until_due(node, number).await;
        *began = Some(Instant::now());
        let mut retry = Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE);
        while !try_to_get(node, number).await {
            retry.pause().await;
        }
        *began = None;
    }
    pending().await
}

/// Where readers hold up a writer, this node's give way from when the slot is needed, whoever writes it.
async fn until_due(node: &Node, number: u64) -> Option<Writing<'_>> {
    let mut standing = node.anchor.standing.subscribe();
    let mut wanted_commit = node.anchor.wanted_commit.subscribe();
    let mut news = node.anchor.news();
    let needed = async {
        loop {
            match &*standing.borrow_and_update() {
                Standing::Level(level) => {
                    let commit = Some(*wanted_commit.borrow_and_update()).max(level.dropped_at);
                    if level.is_awaited() || commit > Some(level.last.last_entry()) {
                        break;
                    }
                }
                _ => return None,
            }
            tokio::select! {
                biased;
                _ = standing.changed() => {}
                _ = wanted_commit.changed() => {}
            }
        }
        let its_turn = |now: &Standing| matches!(now, Standing::Level(it) if it.is_its_turn);
        let due = node.anchor.locks_names().then(|| node.anchor.way.expect(number));
        let head_start = node.anchor.way.time_for_a_write(LEADERS_HEAD_START);
        drop(timeout(head_start, standing.wait_for(its_turn)).await);
        due
    };
    tokio::select! {
        biased;
        due = needed => due,
        // No peer tells of a slot after it has told of a later one.
        _ = news.wait_for(|slots| slots.range(number + 1..).next().is_some()) => None,
    }
}

/// Whether the slot is now known. A failure is noted, for the status.
async fn try_to_get(node: &Node, number: u64) -> bool {
    let is_known = || node.anchor.slot(number).is_some();
    if !is_known() && !to_write(node).is_some_and(|(_, is_its_turn)| is_its_turn) {
        let known = node.anchor.standing.borrow().slot();
        let was_written =
            matches!(&*node.anchor.standing.borrow(), Standing::Level(it) if it.was_written);
        if node.anchor.read_from(known).await.is_ok() && was_written && !is_known() {
            node.anchor.note_lost(number);
        }
    }
    if let Some((slot, _)) = to_write(node).filter(|_| !is_known()) {
        reached!("anchor: about to write");
        if slot.early_seal.is_some() {
            reached!("anchor: a slot is written beside its seal");
        }
        let _writing = node.host.metrics.tracer().spend(Meter::AnchorWrite);
        _ = node.anchor.write(slot).await;
    }
    is_known()
}

/// The next slot, if this node may write it, and whether it is the first who should.
///
/// A slot names an entry that was committed in its own term, since only a log that reaches such an
/// entry is sure to keep all before it. The results must have been read from the log of that term.
fn to_write(node: &Node) -> Option<(Slot, bool)> {
    let Standing::Level(level) = node.anchor.standing.borrow().clone() else { return None };
    let committed = node.log.committed_in_term().filter(|id| id.term == level.term)?;
    let is_fenced = committed.term <= level.last.epoch;
    if is_fenced || level.was_written || level.adopts_up_to.is_some_and(|it| it < committed) {
        return None;
    }
    let is_its_turn = level.is_its_turn;
    let slot = level.next_slot(committed);
    let slot = if node.witnesses.have_vouched() { slot.vouched_for() } else { slot };
    Some((slot, is_its_turn))
}

/// Notices an anchor that is away, a marker, and results that the log lacks, while nothing is asked.
async fn watch(node: &Node) -> Infallible {
    let slot = || node.anchor.standing.borrow().slot();
    let mut lately = slot();
    loop {
        let before = node.anchor.standing.borrow().clone();
        // Each write finds those itself, and some stores make it wait behind a read of its name.
        let read = if lately < before.slot() {
            node.anchor.read_again(lately).await
        } else {
            node.anchor.read_from(before.slot()).await
        };
        let pause = if read.is_err() { LONGEST_PAUSE } else { WATCH_EVERY };
        sleep(pause / 2).await;
        lately = slot();
        sleep(pause / 2).await;
        let is_stuck =
            matches!(before, Standing::Behind { .. }) && *node.anchor.standing.borrow() == before;
        // Until then the rollback check does this.
        if is_stuck && node.witnesses.have_vouched() {
            _ = confirm(node).await;
        }
    }
}

/// Gives the anchor's last slot, once all its results have taken effect here. Stops the node if the
/// log lacks one. It also fails if it cannot tell yet.
pub async fn confirm(node: &Node) -> Result<Arc<Slot>, Refusal> {
    let last = node.anchor.last_past_gaps().await.map_err(Refusal::unavailable)?;
    let has_all = |view: &View| {
        Tip::within(last.anchor, view.state.anchored).is_ok_and(|tip| tip.has_passed(&last))
            && last.newest().is_none_or(|newest| newest.batch <= view.state.batch)
    };
    if node.view().is_some_and(|view| has_all(&view)) {
        return Ok(last);
    }
    // A result is anchored only after its command is committed, so an honest one is behind this.
    let view = node.catch_up().await?;
    if has_all(&view) {
        return Ok(last);
    } else if Seal::early_in(&last).is_some_and(|seal| view.next == Some(seal.position)) {
        return Err(Refusal::unavailable("the anchor's last batch has yet to be sealed"));
    }
    // The driver halts by itself if that is another result than its own.
    if last.last_result().is_some_and(|it| view.state.is_past(&it, view.applied)) {
        return Err(Refusal::unavailable("the node has yet to find its results in the anchor"));
    }
    reached!("anchor: it holds a result that the log lacks");
    let halt = Halt::parted(&last, view.settled.term);
    node.halt(&halt);
    Err(Refusal::unavailable(format!("the node has halted: {halt}")))
}
