//! What a node's tasks share.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_feed::LiveTrust;
use rootbook_io::{Host, reached};
use rootbook_protocol::{BatchNumber, Keyring, SignedHeader, Trust};
use rootbook_raft::{Consensus, LogId, Phase};
use rootbook_rpc::{Refusal, Transport};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::clocks::PeerClocks;
use crate::command::Command;
use crate::fence_ages::FenceAges;
use crate::halt::Halt;
use crate::history::History;
use crate::leadership::Leadership;
use crate::machine::Progress;
use crate::quorum::Report;
use crate::record::Seal;
use crate::reports::Reports;
use crate::result::CommandResult;
use crate::split::WorkerStates;
use crate::state::State;
use crate::timings::{Stage, Timings};
use crate::witness::{Memory, Witnesses};
use crate::{Keys, Settings};

/// How many results a node keeps for the requests that await them.
const KEPT_APPLIED: usize = 64;

/// The machine's [`Progress`], as the node's other tasks see it.
pub struct View {
    pub applied: LogId,
    pub settled: LogId,
    pub state: Arc<State>,
    /// The tree's newest published batch.
    pub newest: SignedHeader,
}

/// A command that has taken effect.
#[derive(Clone, Copy)]
pub struct Applied {
    pub position: LogId,
    pub command: Command,
    pub result: CommandResult,
}

pub struct Node {
    pub host: Host,
    pub transport: Transport,
    pub keys: Keys,
    pub settings: Settings,
    pub log: Consensus,
    pub history: History,
    pub reports: Reports,
    pub leadership: Leadership,
    /// One permit for each request that is arriving or waiting for room.
    pub doorway: Arc<Semaphore>,
    pub timings: Timings,
    pub peer_clocks: PeerClocks,
    pub fence_ages: FenceAges,
    pub witnesses: Witnesses,
    pub workers: WorkerStates,
    trust: LiveTrust,
    newest_applied: Mutex<VecDeque<Applied>>,
    /// `None` while the tree is being restored.
    view: watch::Sender<Option<Arc<View>>>,
    halted: watch::Sender<Option<String>>,
}

impl Node {
    pub fn new(
        host: Host,
        transport: Transport,
        keys: Keys,
        trust: LiveTrust,
        settings: Settings,
        log: Consensus,
        (history, memory): (History, Memory),
    ) -> Arc<Self> {
        let doorway =
            Arc::new(Semaphore::new(settings.max_waiting.clamp(1, Semaphore::MAX_PERMITS)));
        let (reports, leadership, newest_applied, view, halted) = Default::default();
        let timings = Timings::new(&host.metrics);
        let archived = history.archive.head().map(|head| head.batch());
        let witnesses = Witnesses::new(memory, archived, &settings.consensus.absent_voters);
        let workers = WorkerStates::new(&settings.workers, &host.metrics);
        Arc::new(Self {
            host,
            transport,
            keys,
            settings,
            log,
            history,
            reports,
            leadership,
            doorway,
            timings,
            peer_clocks: PeerClocks::default(),
            fence_ages: FenceAges::default(),
            witnesses,
            workers,
            trust,
            newest_applied,
            view,
            halted,
        })
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.view.borrow().clone()
    }

    /// Whether `signed` is the newest header here.
    pub fn is_at(&self, signed: &SignedHeader) -> bool {
        self.view().is_some_and(|view| view.newest == *signed)
    }

    pub async fn view_when(&self, holds: impl Fn(&View) -> bool) -> Arc<View> {
        let mut views = self.view.subscribe();
        let view = views.wait_for(|view| view.as_deref().is_some_and(&holds)).await;
        view.ok().and_then(|view| view.clone()).expect("the node holds the sender")
    }

    pub fn show(&self, Progress { applied, settled, state }: Progress, newest: SignedHeader) {
        self.view.send_replace(Some(Arc::new(View { applied, settled, state, newest })));
    }

    /// Tells the other nodes of a result, unless it has just done so.
    pub fn report(&self, report: Report) {
        if self.reports.push(report) {
            reached!("batch: a result is reported");
            self.timings.reach(report.position, Stage::Computed);
        }
    }

    pub fn note_applied(&self, applied: Applied) {
        let mut newest = self.newest_applied.lock();
        newest.truncate(KEPT_APPLIED - 1);
        newest.push_front(applied);
    }

    /// Oldest first.
    pub fn newest_applied(&self) -> Vec<Applied> {
        self.newest_applied.lock().iter().rev().copied().collect()
    }

    /// Waits until the log is applied past `position`. `None` if another entry took its place.
    pub async fn result_at(&self, position: LogId) -> Option<CommandResult> {
        self.view_when(|view| view.applied >= position).await;
        let newest = self.newest_applied.lock();
        newest.iter().find(|it| it.position == position).map(|it| it.result)
    }

    pub fn hide_view(&self) -> Option<Arc<View>> {
        self.view.send_replace(None)
    }

    /// A view with everything that was committed before the call.
    pub async fn catch_up(&self) -> Result<Arc<View>, Refusal> {
        let barrier = self.log.barrier().await.map_err(Refusal::unavailable)?;
        let caught_up = self.view_when(|view| view.settled.index >= barrier.index);
        let waited = timeout(self.settings.queue_wait(), caught_up).await;
        waited.map_err(|_| Refusal::unavailable("the node is still replaying the log"))
    }

    /// The newest batch whose seal is in this node's log, committed or not. Any published batch is
    /// in a majority's. `None` until the node knows that its log is not an old one.
    pub fn newest_seal(&self) -> Option<BatchNumber> {
        let (head, checkpoint) = self.log.newest_flagged()?;
        head.and_then(|head| Seal::published_batch(&head)).max(State::batch_of(&checkpoint.state))
    }

    /// Whether the node is no further behind its own log than a busy pipeline explains.
    pub fn is_near_log_head(&self, state: &State) -> bool {
        let slack = 2 * self.settings.max_unsealed as u64;
        self.newest_seal().is_some_and(|newest| newest <= state.batch + slack)
    }

    pub fn trust(&self) -> Arc<Trust> {
        self.trust.borrow().clone()
    }

    /// The trust file's keys, and those that the operator has given this node.
    pub fn keyring(&self) -> Keyring {
        let mut keyring = self.trust.borrow().keyring();
        self.keys.signing.iter().for_each(|key| keyring.learn(key.public()));
        keyring
    }

    pub fn halt(&self, halt: &Halt) {
        if self.halted.borrow().is_none() {
            let mut reason = halt.to_string();
            // The fault may be in a worker's memory, which outlasts a restart of its head.
            if matches!(halt, Halt::Disagreed { .. }) && self.workers.is_split() {
                reason += ". Restart its workers too";
            }
            tracing::error!("this ledger node has halted: {reason}");
            self.halted.send_replace(Some(reason.clone()));
            self.log.halt(&reason);
        }
    }

    /// Why the node has halted, if it has.
    pub fn halted(&self) -> Option<String> {
        self.halted.borrow().clone()
    }

    /// Ends if the log stops by itself, which it does after a failed write or sync.
    pub async fn until_log_fails(&self) -> String {
        let mut status = self.log.status();
        loop {
            if let Phase::Halted { reason } = &status.borrow_and_update().phase
                && self.halted().is_none()
            {
                return reason.clone();
            }
            status.changed().await.expect("the log lives as long as the node");
        }
    }

    pub async fn until_halted(&self) {
        drop(self.halted.subscribe().wait_for(Option::is_some).await);
    }
}
