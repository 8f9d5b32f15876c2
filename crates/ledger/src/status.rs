//! The answer to `GET /v1/status`.

use std::collections::{BTreeMap, BTreeSet};

use rootbook_books::without_amounts;
use rootbook_protocol::{BatchId, BatchNumber, PublicKey};
use rootbook_raft::{MemberState, Phase, Term};
use rootbook_rpc::{Lack, NodeStatus, Role, State};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node::timings::BatchTimings;
use crate::rollback::{Reach, Why};
use crate::storing::queue;

/// The detail of a node that would otherwise be ready.
const LACKS_SIGNING_KEY: &str = "it lacks the signing key in force: copy the signing keys from \
    another ledger node, and restart it";

/// What every node reports, and what only a ledger node has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    #[serde(flatten)]
    pub node: NodeStatus,
    pub term: Term,
    /// The newest batch that the archive has synced.
    pub archived: Option<BatchNumber>,
    /// Why it cannot store batches, if it cannot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_trouble: Option<String>,
    /// Until the store has answered: a batch that it had some time before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_earlier: Option<BatchNumber>,
    /// Whether it takes no batch, since those that wait for the store have used up its inodes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub queue_lacks_inodes: bool,
    /// The public halves of the keys that the node can sign with.
    pub signing_keys: Vec<PublicKey>,
    /// Whether somebody has vouched, since it started, that its history is not an old one.
    pub witnessed: bool,
    /// No command of this term or an earlier one is sealed, since most ledger nodes restarted in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubted_term: Option<Term>,
    /// Until then, whom it waits for and why.
    #[serde(default)]
    pub awaited: BTreeMap<String, Why>,
    /// Why it cannot use the anchor, if it cannot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor_trouble: Option<String>,
    /// From the leader: the ids that have an approval.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved: Option<BTreeSet<BatchId>>,
    /// Whether it knows that this ledger has had a follower.
    pub relayed: bool,
    /// Its workers if it is split, each with why it is awaited if it is.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub workers: BTreeMap<String, Option<String>>,
    /// To other members, since the node started.
    pub sent_bytes: u64,
    /// The newest batches first.
    pub timings: Vec<BatchTimings>,
}

impl Status {
    /// Auditors learn nothing of a batch until it is published. Bytes and times would tell them when
    /// in its interval its rows came.
    pub(crate) fn shown_to(mut self, role: Role) -> Self {
        if role.is_auditor() {
            (self.sent_bytes, self.timings, self.node.rejected) = (0, Vec::new(), None);
            self.approved = None;
        }
        self
    }
}

pub fn status(node: &Node) -> Status {
    let (log, view) = (node.log.status().borrow().clone(), node.view());
    let (state, detail) = match (&log.phase, &view) {
        _ if let Some(reason) = node.halted() => (State::Halted, Some(reason)),
        (Phase::Joining { waiting_for }, _) => {
            (State::Joining, Some(format!("waiting for {waiting_for}")))
        }
        (Phase::Halted { reason }, _) => (State::Stale, Some(format!("stopping: {reason}"))),
        (Phase::DiskFull, _) => (
            State::Stale,
            node.history.archive.want_of_inodes().or(Some("its disk is full".into())),
        ),
        (_, None) => (State::Joining, Some("restoring its tree".into())),
        _ if let Some(reason) = node.workers.why_waiting() => (State::Joining, Some(reason)),
        _ if let Some(reason) = node.reports.upgrades_needed() => (State::Stale, Some(reason)),
        // Until its first commit, any node that has restarted is behind the anchor.
        (_, Some(view))
            if log.leader.is_none()
                && view.settled > view.applied
                && let Some(awaited) = node.anchor.lacked() =>
        {
            (State::Stale, Some(format!("it knows of no leader, and waits for {awaited}")))
        }
        _ if log.leader.is_none() => (State::Stale, Some("it knows of no leader".into())),
        (_, Some(view)) if view.settled.term < log.term || !node.is_near_log_head(&view.state) => {
            (State::Joining, Some("replaying the log".into()))
        }
        _ => (State::Ready, node.history.archive.trouble().or_else(|| queue::trouble(node))),
    };
    // A leader says so while it waits for witnesses: the spool may be the only one, and makes no call
    // until it sees a leader.
    let leader = state == State::Ready && node.leadership.current().is_some();
    let approved = view.as_ref().filter(|_| leader).map(|view| view.state.approvals.ids());
    let member = node.log.members().borrow().state_of(node.transport.name());
    let witnessed = node.witnesses.have_vouched();
    let store = node.stored.standing();
    let anchor_trouble = node.anchor.trouble();
    let mut lacks = None;
    let (state, detail) = match state {
        State::Ready | State::Joining if log.phase == Phase::Voting && anchor_trouble.is_some() => {
            (State::Stale, anchor_trouble.clone())
        }
        State::Ready if member == Some(MemberState::Learner) => {
            (State::Joining, Some("it has no vote yet".into()))
        }
        State::Ready | State::Stale
            if !member.is_some_and(|member| member == MemberState::Learner || member.votes())
                && log.phase == Phase::Voting =>
        {
            (State::Stale, Some("it votes no more: finish `rootbook ledger remove`".into()))
        }
        State::Ready if !witnessed => (State::Joining, Some(node.witnesses.why_waiting())),
        State::Ready if let Some(what) = node.history.uncopied() => {
            (State::Joining, Some(format!("copying {what}")))
        }
        // Until then it cannot tell which deltas it must copy.
        State::Ready if store.newest.is_none() && store.hindrance().is_none() => {
            (State::Joining, Some("asking the store which batches it has".into()))
        }
        // It keeps up on its peers' signatures, but could not stand in for them.
        State::Ready
            if let Some(key) = view.as_ref().map(|view| view.newest.header.next_key)
                && !node.keys.public().contains(&key) =>
        {
            lacks = Some(Lack::SigningKey);
            (State::Stale, Some(LACKS_SIGNING_KEY.into()))
        }
        State::Ready if let Some(cause) = node.trouble_with_signing() => {
            (State::Stale, Some(format!("it cannot sign: {cause}")))
        }
        State::Ready if leader && detail.is_none() => {
            (state, node.anchor.lack_in_note().map(String::from))
        }
        _ => (state, detail),
    };
    let archived = node.history.archive.head().map(|head| head.signed.header);
    let rejected =
        view.as_ref().and_then(|it| it.state.fences.first_rejected_after(it.state.last_id));
    let stop = node.leadership.current().and_then(|it| it.exchange_stop.lock().clone());
    let applied = view.map(|view| view.newest.header);
    let newest = match state {
        // It may have halted while it replayed the log, and will get no further.
        State::Halted => archived.into_iter().chain(applied).max_by_key(|header| header.batch),
        _ => applied.or(archived),
    };
    Status {
        node: NodeStatus {
            batch: newest.map(|header| header.batch),
            root: newest.map(|header| header.post_root.to_hex()),
            id: newest.map(|header| header.id),
            time_ms: newest.map(|header| header.time_ms),
            stored: store.newest.map(|(batch, _)| batch),
            stored_id: store.newest.map(|(_, id)| id),
            leader,
            detail,
            lacks,
            rejected: stop
                .or(rejected
                    .map(|(id, why)| without_amounts(&format!("id {id} was rejected: {why}")))),
            largest_batch: node
                .settings
                .workers
                .is_empty()
                .then_some(node.settings.replica.store.largest_batch),
            ..NodeStatus::new(node.transport.name(), Role::Ledger, state)
        },
        term: log.term,
        archived: node.history.durable(),
        stored_earlier: store.presumed,
        queue_lacks_inodes: store.lacks_inodes,
        store_trouble: store.hindrance(),
        signing_keys: node.keys.usable(),
        witnessed,
        doubted_term: node.witnesses.doubted_term(),
        awaited: node.witnesses.awaited().0,
        anchor_trouble,
        approved,
        relayed: node.witnesses.reach() > Reach::Unfollowed,
        workers: node.workers.all(),
        sent_bytes: node.transport.vitals().sent_bytes(),
        timings: node.timings.batches(),
    }
}
