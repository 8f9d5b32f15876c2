//! What a node's tasks share. [`Node`] holds one of each part in this folder, and no part knows it.

mod breaches;
pub mod clocks;
mod fence_ages;
mod history;
mod keys;
mod notes;
mod reports;
mod shortfalls;
mod stored;
pub mod timings;
mod views;

use std::sync::Arc;

use rootbook_feed::LiveTrust;
use rootbook_io::trace::Meter;
use rootbook_io::{Host, reached};
use rootbook_protocol::{BatchNumber, Keyring, SignedHeader, Trust};
use rootbook_raft::{Consensus, NewestFlagged, Phase};
use rootbook_rpc::{Refusal, StatusCode, Transport};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use self::breaches::RecentBreaches;
use self::clocks::Clocks;
pub use self::fence_ages::{FenceAge, FenceAges};
pub use self::history::PublishedBatches;
pub use self::keys::Keys;
use self::notes::RecentNotes;
use self::reports::Reports;
use self::shortfalls::RecentShortfalls;
pub use self::stored::Crowding;
use self::stored::Stored;
use self::timings::{Stage, Timings};
pub use self::views::{Applied, View, Views};
use crate::Settings;
use crate::anchor::KnownAnchor;
use crate::anchor::lease::Lease;
use crate::halt::Halt;
use crate::leader::leadership::Leadership;
use crate::leader::term::Leader;
use crate::rollback::{Memory, Witnesses};
use crate::rules::quorum::Report;
use crate::rules::record::Seal;
use crate::rules::state::State;
use crate::split::WorkerStates;

pub struct Node {
    pub host: Host,
    pub transport: Transport,
    pub keys: Keys,
    pub settings: Settings,
    pub log: Consensus,
    pub anchor: Arc<KnownAnchor>,
    pub lease: Lease,
    pub history: PublishedBatches,
    pub stored: Stored,
    pub notes: RecentNotes,
    pub shortfalls: RecentShortfalls,
    pub breaches: RecentBreaches,
    pub reports: Reports,
    pub leadership: Leadership,
    /// One permit for each request that is arriving or waiting for room.
    pub admissions: Arc<Semaphore>,
    pub timings: Timings,
    pub clocks: Clocks,
    pub views: Arc<Views>,
    pub fence_ages: FenceAges,
    pub witnesses: Witnesses,
    pub workers: WorkerStates,
    trust: LiveTrust,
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
        (history, memory, anchor): (PublishedBatches, Memory, Arc<KnownAnchor>),
    ) -> Arc<Self> {
        let admissions =
            Arc::new(Semaphore::new(settings.max_waiting.clamp(1, Semaphore::MAX_PERMITS)));
        let (reports, leadership, views, halted) = Default::default();
        let clocks = Clocks::new(host.clone(), transport.clone(), log.clone());
        let fence_ages = FenceAges::new(log.last().index, log.status());
        let timings = Timings::new(&host);
        let archived = history.archive.head().map(|head| head.batch());
        let witnesses = Witnesses::new(memory, archived, &settings);
        let workers = WorkerStates::new(&settings.workers, &host.metrics);
        let lease = Lease::new(anchor.clone(), host.clock.clone());
        let stored = Stored::new(&host.metrics);
        Arc::new(Self {
            host,
            transport,
            keys,
            settings,
            log,
            anchor,
            lease,
            history,
            stored,
            notes: RecentNotes::default(),
            shortfalls: RecentShortfalls::default(),
            breaches: RecentBreaches::default(),
            reports,
            leadership,
            admissions,
            timings,
            clocks,
            fence_ages,
            witnesses,
            workers,
            trust,
            views,
            halted,
        })
    }

    /// `None` while the tree is being restored.
    pub fn view(&self) -> Option<Arc<View>> {
        self.views.current()
    }

    /// This node's term as leader and its view, or why it takes no requests.
    pub fn require_leader(&self) -> Result<(Arc<Leader>, Arc<View>), Refusal> {
        if let Some(reason) = self.reports.upgrades_needed().or_else(|| self.anchor.hindrance()) {
            return Err(Refusal::unavailable(reason));
        }
        self.leadership.current().zip(self.view()).ok_or_else(|| {
            let status = self.log.status().borrow().clone();
            let why = match (status.phase, status.leader) {
                (Phase::Joining { waiting_for }, _) => {
                    format!("joining, and waiting for {waiting_for}")
                }
                (Phase::DiskFull, _) => "its disk is full".into(),
                (_, Some(leader)) if !status.leading => format!("the leader is {leader}"),
                _ if let Some(full) = self.workers.want_of_room() => {
                    // Among several, another node may yet lead, so the caller must try them.
                    if self.log.peers().is_empty() {
                        return Refusal::new(StatusCode::INSUFFICIENT_STORAGE, full);
                    }
                    full
                }
                _ => "there is no leader yet".into(),
            };
            // A client that gives up reports the last refusal, which is seldom the leader's.
            Refusal::unavailable(match self.witnesses.doubt() {
                Some(doubt) => format!("{why}; {doubt}"),
                None => why,
            })
        })
    }

    /// How many nodes come before this one in writing to the store. The first does the work, and the
    /// others step in when it is overdue. A leader comes last, since roots wait for it most.
    ///
    /// It takes no account of who is alive, and two nodes may briefly have the same turn.
    pub fn turn(&self) -> usize {
        let leader = self.log.status().borrow().leader.clone();
        let members = self.log.members().borrow().clone();
        let mut voters = Vec::from_iter(members.voters());
        voters.sort_by_key(|&name| Some(name) == leader.as_deref());
        voters.iter().position(|&name| name == self.transport.name()).unwrap_or(voters.len())
    }

    /// Whether `signed` is the newest header here.
    pub fn is_at(&self, signed: &SignedHeader) -> bool {
        self.view().is_some_and(|view| view.newest == *signed)
    }

    /// Tells the other nodes of a result, unless it has just done so.
    pub fn report(&self, report: Report) {
        if self.reports.push(report) {
            reached!("batch: a result is reported");
            self.timings.reach(report.position, Stage::Computed);
        }
    }

    /// A view with everything that was committed before the call.
    pub async fn catch_up(&self) -> Result<Arc<View>, Refusal> {
        let _waiting = self.host.metrics.tracer().spend(Meter::Majority);
        let barrier = self.log.barrier().await.map_err(Refusal::unavailable)?;
        let caught_up = self.views.when(|view| view.settled.index >= barrier.index);
        let waited = timeout(self.settings.queue_wait(), caught_up).await;
        waited.map_err(|_| Refusal::unavailable("the node is still replaying the log"))
    }

    /// The newest batch whose seal is in this node's log, committed or not. Any published batch is
    /// in a majority's. `None` until the node knows that its log is not an old one.
    pub fn newest_seal(&self) -> Option<BatchNumber> {
        sealed_batch(self.log.newest_flagged()?)
    }

    /// Whether the node is no further behind its own log than a busy pipeline explains.
    pub fn is_near_log_head(&self, state: &State) -> bool {
        let slack = 2 * self.settings.max_unsealed as u64;
        self.newest_seal().is_some_and(|newest| newest <= state.batch + slack)
    }

    /// Why its HSM cannot sign the next header.
    pub fn trouble_with_signing(&self) -> Option<String> {
        self.keys.with_id(self.view()?.newest.header.next_key.id())?.trouble()
    }

    pub fn trust(&self) -> Arc<Trust> {
        self.trust.borrow().clone()
    }

    /// The trust file's keys, and those that the operator has given this node.
    pub fn keyring(&self) -> Keyring {
        let mut keyring = self.trust.borrow().keyring();
        self.keys.public().into_iter().for_each(|key| keyring.learn(key));
        keyring
    }

    pub fn halt(&self, halt: &Halt) {
        match halt {
            Halt::Fenced => return self.log.halt(&halt.to_string()),
            Halt::Contradicted { .. } | Halt::UnreadableContradiction | Halt::PutBack { .. } => {
                self.log.set_log_old();
            }
            _ => {}
        }
        if self.halted.borrow().is_none() {
            let reason = halt.to_string();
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

/// The newest batch whose seal is in a log.
pub fn sealed_batch((head, checkpoint): NewestFlagged) -> Option<BatchNumber> {
    head.and_then(|head| Seal::published_batch(&head)).max(State::batch_of(&checkpoint.state))
}
