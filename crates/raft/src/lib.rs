//! A replicated log that survives old and empty disks.
//!
//! It is Raft, by `openraft`, with our own log files and calls, and a recovery at every start. The
//! state machine [proposes](Consensus::propose) opaque commands, and reads what becomes of them from
//! [`Events`]. Nothing that must be right rests on a clock: openraft's timer and leases are not used.
//!
//! | Where | What |
//! |---|---|
//! | `lifecycle.rs`, `supervise.rs` | A voter's main loops. Start here. |
//! | `proposals.rs`, `events.rs` | The ways into the log and out of it. |
//! | `log/` | The files. |
//! | `backlog.rs`, `full_disk.rs` | What keeps them from filling the disk. |
//! | `rpc/` | The calls between voters. |
//! | `adapter/` | Both, as openraft wants them. |
//! | `recovery/`, `anchor.rs` | Why an old disk is safe. |
//! | `members.rs`, `membership.rs` | Who votes, and changing that. |
//! | `succession.rs` | Going on once most voters are lost. |
//! | `health/`, `election.rs`, `transfer/` | Who should lead. |

mod adapter;
mod anchor;
mod backlog;
mod election;
mod events;
mod full_disk;
mod health;
mod lifecycle;
mod log;
mod members;
mod membership;
mod node;
mod proposals;
mod recovery;
mod rpc;
mod settings;
mod succession;
mod supervise;
mod transfer;
mod types;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

pub use rootbook_io::Damage;
use rootbook_io::Host;
use rootbook_rpc::{Caller, Refusal, Request, Response, Transport};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::TaskTracker;
use tracing::Instrument;

pub use self::anchor::{Anchor, Marker};
pub use self::events::Events;
pub use self::health::{DiskWait, SubmitterRoundTrips};
use self::log::{Manifest, State};
pub use self::log::{
    StoredLog, bootstrap, bootstrap_at, check, check_files, has_log_files, read_checkpoint,
};
pub use self::members::{MemberState, Members};
use self::node::Node;
use self::proposals::Proposal;
use self::rpc::messages::Barrier;
pub use self::rpc::messages::LogSummary;
pub use self::settings::Settings;
pub use self::succession::{Basis, Succession};
pub use self::types::{
    Checkpoint, Command, Entry, Event, LogId, NewestFlagged, NoQuorum, Phase, Refused, Status,
    Term, Work,
};

#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::log::{Kind, Logged, Manifest, record};
    pub use crate::rpc::{frame, messages};
}

/// One node's handle on the log. Clones are cheap, and the node stops when the last is dropped.
#[derive(Clone)]
pub struct Consensus {
    node: Arc<Node>,
    proposals: mpsc::UnboundedSender<Proposal>,
    orders: mpsc::Sender<succession::Order>,
    running: TaskTracker,
}

impl Consensus {
    /// Reads the log from disk and returns; recovery goes on in the background. From now on,
    /// and whatever becomes of the node, pass requests for Raft's routes to [`Self::handle`].
    pub async fn start(
        host: &Host,
        transport: &Transport,
        settings: Settings,
    ) -> io::Result<(Self, Events)> {
        Self::start_anchored(host, transport, settings, None).await
    }

    /// [`Self::start`]. With an `anchor`, recovery needs only that and a majority.
    pub async fn start_anchored(
        host: &Host,
        transport: &Transport,
        settings: Settings,
        anchor: Option<Arc<dyn Anchor>>,
    ) -> io::Result<(Self, Events)> {
        let node = Arc::new(Node::open(host, transport, settings, anchor).await?);
        let events = Events::new(node.clone());
        let (proposals, queued) = mpsc::unbounded_channel();
        let (orders, ordered) = mpsc::channel(1);
        let (running, runner) = (TaskTracker::new(), node.clone());
        running
            .spawn(async move { lifecycle::run(&runner, queued, ordered).await }.in_current_span());
        running.close();
        Ok((Self { node, proposals, orders, running }, events))
    }

    pub async fn handle(&self, caller: Caller, request: Request) -> Result<Response, Refusal> {
        self.handle_checking_copies(caller, request, |_| true).await
    }

    /// If the caller's recovery has taken this log for the newest, it may copy it only if `may_copy`.
    /// Such a log has all that was committed before the caller started, unless most disks are old.
    pub async fn handle_checking_copies(
        &self,
        caller: Caller,
        request: Request,
        may_copy: impl FnOnce(NewestFlagged) -> bool,
    ) -> Result<Response, Refusal> {
        self.node.handle(&caller, request, may_copy).await
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    /// Queues `command` now, behind earlier proposals, to be appended only if this node still
    /// leads `term`. The future, which may be dropped, is ready once the entry has its place in
    /// this node's log. Whether it is ever committed shows only in [`Events`].
    ///
    /// After [`Refused::NotLeader`], no later proposal is appended in that term either.
    pub fn propose(
        &self,
        term: Term,
        command: Command,
    ) -> impl Future<Output = Result<LogId, Refused>> + Send + use<> {
        let (outcome, decided) = oneshot::channel();
        let _may_have_stopped = self.proposals.send(Proposal { term, command, outcome });
        async { decided.await.unwrap_or(Err(Refused::NotLeader)) }
    }

    /// An entry at or after everything committed before the call. Works on any voter.
    pub async fn barrier(&self) -> Result<LogId, NoQuorum> {
        let node = &self.node;
        let Status { leading, leader, .. } = node.status.borrow().clone();
        if leading {
            return node.read_index().await.map_err(|_| NoQuorum);
        }
        let leader = node.transport.peer(&leader.ok_or(NoQuorum)?);
        rpc::ask(&leader, Barrier, 2 * node.links.patience()).await.map_err(|_| NoQuorum)
    }

    /// The measured round trip to the farthest voter.
    pub fn round_trip(&self) -> Duration {
        self.node.links.longest_round_trip()
    }

    /// A leader that is much slower than a follower hands over.
    pub fn note_work(&self, work: Work) {
        self.node.costs.note_work(work);
    }

    /// Says that a submit has come. A leader hands over to a follower from which roots would come
    /// sooner.
    pub fn note_submit(&self, round_trips: SubmitterRoundTrips) {
        self.node.distances.note_submitter(round_trips);
    }

    /// `None` while it is unknown. Only for a node that was started with an anchor.
    pub fn set_anchor_round_trip(&self, round_trip: Option<Duration>) {
        *self.node.distances.anchor.lock() = round_trip;
    }

    /// Says that a root is out, so that a hand-over now would hold up nothing.
    pub fn note_root(&self) {
        self.node.distances.root_published.notify_waiters();
    }

    /// Starts the sync of whatever [is waiting for one](Settings::body_sync_delay).
    pub fn sync_now(&self) {
        self.node.log.sync_now();
    }

    /// `None` until recovery is over, and while not voting.
    pub fn newest_flagged(&self) -> Option<NewestFlagged> {
        let newest = self.node.log.look(|state| state.trusted().and(state.newest_flagged()));
        newest.filter(|_| !self.node.stopping.is_cancelled())
    }

    /// A random number that changes whenever the log is read from its disk anew.
    pub fn boot(&self) -> u64 {
        self.node.boot()
    }

    /// The newest entry in this node's log, synced or not.
    pub fn last(&self) -> LogId {
        self.node.log.look(|state| state.chain.last()).unwrap_or(LogId::GENESIS)
    }

    /// The newest entry that this node knows to be committed, if it is of the current term.
    pub fn committed_in_term(&self) -> Option<LogId> {
        self.node.log.look(|state| {
            state.trusted().and(state.committed).filter(|committed| committed.term == state.term)
        })
    }

    /// Moves this node on to `term`, which a marker has given out, and so deposes any earlier leader.
    pub fn end_terms_before(&self, term: Term) {
        self.node.controls.send_if_modified(|controls| {
            let is_later = term > controls.least_term;
            controls.least_term = controls.least_term.max(term);
            is_later
        });
    }

    /// Whether this node has no log at all, as on a new or emptied disk.
    pub fn is_empty(&self) -> bool {
        self.node.log.look(State::is_empty)
    }

    pub async fn until_empty(&self) {
        self.node.log.until(|state| state.is_empty().then_some(())).await;
    }

    /// Says that the disk has what these peers keep beside their logs. See
    /// [`Settings::awaits_leave_to_refill`].
    pub fn allow_refill_from(&self, peers: BTreeSet<String>) {
        self.node.refill_sources.send_replace(peers);
    }

    /// The members by this node's newest entry, committed or not. They may be none, or old ones,
    /// until the first [`Event::Restore`].
    pub fn members(&self) -> watch::Receiver<Members> {
        self.node.log.members()
    }

    /// The other voters' roster names, as in [`Self::members`].
    pub fn peers(&self) -> Vec<String> {
        let members = self.members().borrow().clone();
        members.voters().filter(|name| *name != self.node.name()).map(Into::into).collect()
    }

    /// Has the leader take `name` out of the members. Call it until it says that this is done.
    pub async fn remove(&self, name: &str) -> Result<bool, Refusal> {
        membership::remove(&self.node, name).await
    }

    pub async fn summary(&self) -> io::Result<LogSummary> {
        self.node.log.look_durably(recovery::summary).await
    }

    /// Makes this node the heir of a lost majority. Ends once its log durably has the new members.
    pub async fn succeed(&self, succession: Succession) -> Result<(), Refusal> {
        let (done, outcome) = oneshot::channel();
        let _may_have_stopped = self.orders.send((succession, done)).await.is_ok();
        let outcome =
            outcome.await.map_err(|_| Refusal::unavailable("this node's log has stopped"))?;
        outcome.map_err(Refusal::unavailable)
    }

    /// Waits until this node's log holds all that was committed before the call.
    pub async fn catch_up(&self) -> Result<(), NoQuorum> {
        let (barrier, node) = (Some(self.barrier().await?), &self.node);
        let held = node.log.until(|state| (state.chain.last() >= barrier).then_some(()));
        tokio::time::timeout(node.links.patience(), held).await.map_err(|_| NoQuorum)
    }

    /// Durably records a checkpoint. One that is no newer than the current one is ignored. After
    /// an error the node carries on from the current one.
    pub async fn save_checkpoint(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let members = self.node.log.look(|state| {
            let committed = Some(checkpoint.applied) <= state.committed.max(state.applied());
            state
                .trusted()
                .filter(|_| committed)
                .map(|_| state.members_at(checkpoint.applied.index))
        });
        let unknown = || io::Error::other("this node does not know that the entry is committed");
        let members = members.ok_or_else(unknown)?;
        self.node.log.save_manifest(Arc::new(Manifest { members, checkpoint })).await
    }

    /// Drops the entries up to `index`, but none after the checkpoint, in the background.
    pub fn purge(&self, index: u64) {
        self.node.backlog.purge_index.send_replace(index);
    }

    /// Purges all but `entries` or `bytes` behind the checkpoint, whichever is less.
    pub fn keep_behind_checkpoint(&self, entries: u64, bytes: u64) {
        self.purge(self.node.log.look(|state| state.surplus(entries, bytes)));
    }

    /// Lets this node campaign, or stops it and hands over any lead that it has. It is off at
    /// start, and every [`Event::Restore`] turns it off again.
    pub fn set_may_lead(&self, may_lead: bool) {
        self.node.set_may_lead(may_lead);
    }

    /// While it is hindered, this node declines the lead and gives it to any other that is willing. It
    /// still campaigns, last of all, since its log may be the only one that can win.
    pub fn set_hindered(&self, is_hindered: bool) {
        let controls = &self.node.controls;
        controls
            .send_if_modified(|it| mem::replace(&mut it.is_hindered, is_hindered) != is_hindered);
    }

    /// For a state machine that cannot get through its log. Says whether a peer had a checkpoint that
    /// `helps`, which is then this node's too. See [`Events::start_over`].
    pub async fn take_peers_checkpoint(&self, helps: impl Fn(&Checkpoint) -> bool) -> bool {
        for name in self.peers() {
            let offered = recovery::checkpoint_of(&self.node, &name).await;
            if let Some(checkpoint) = offered.filter(&helps)
                && self.reaches(checkpoint.applied).await
                && helps(&checkpoint)
                && self.save_checkpoint(checkpoint).await.is_ok()
            {
                return true;
            }
        }
        false
    }

    /// Whether a peer's committed entry lies on this log, which may have stopped short of it for its backlog.
    async fn reaches(&self, id: LogId) -> bool {
        let Node { backlog, log, settings, .. } = &*self.node;
        backlog.want_up_to(id.index);
        let committed = || log.look(|state| state.committed);
        loop {
            let before = committed();
            let has_moved = |state: &State| (state.committed != before).then_some(());
            if before >= Some(id) {
                return log.look(|state| state.chain.holds(id));
            } else if tokio::time::timeout(3 * settings.stall(), log.until(has_moved))
                .await
                .is_err()
            {
                return false;
            }
        }
    }

    /// Says that batches can count on this node whenever it may lead. Until then a learner gets no
    /// vote, and no voter is let go on its account.
    pub fn set_dependable(&self) {
        self.node.controls.send_modify(|controls| controls.is_dependable = true);
    }

    /// Says that this node's log is from an old disk. It may since have gained a later term than the
    /// newer disks have, so in a peer's recovery it now ranks below every other log.
    pub fn set_log_old(&self) {
        self.node.controls.send_modify(|controls| controls.is_log_old = true);
    }

    /// Counts against this node's disk while it is held. A leader that waits for
    /// [`Settings::slow_disk_ms`] hands over, if the others' disks are quicker.
    pub fn waiting_for_disk(&self, what: &'static str) -> DiskWait<'_> {
        self.node.disk_waits.waiting_for(what)
    }

    /// Stops voting and replicating until the process is restarted. Polls for recovery are still answered.
    pub fn halt(&self, reason: &str) {
        self.node.halt(reason);
    }

    /// Hands over the lead if this node has it, and stops. Keep serving until this returns.
    pub async fn shutdown(&self) {
        self.node.stopping.cancel();
        self.running.wait().await;
    }
}
