//! What a voter's tasks share, and what it answers from that alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use rootbook_io::{Counter, Entropy, Host, Labelled, reached};
use rootbook_rpc::{Refusal, Transport};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::adapter::{self, Data, Raft};
use crate::backlog::Backlog;
use crate::health::lives::Lives;
use crate::health::{Costs, DiskWaits, Distances, Links};
use crate::log::{Kind, Log};
use crate::rpc::messages::{Readiness, VoterStatus};
use crate::rpc::spares::Spares;
use crate::{Anchor, Command, LogId, MemberState, Members, Phase, Settings, Status, Term};

pub struct Node {
    pub transport: Transport,
    pub entropy: Arc<dyn Entropy>,
    pub settings: Settings,
    pub log: Arc<Log>,
    pub backlog: Arc<Backlog>,
    pub anchor: Option<Arc<dyn Anchor>>,
    pub disk_waits: DiskWaits,
    pub status: watch::Sender<Status>,
    pub controls: watch::Sender<Controls>,
    /// The peers whose log an empty disk may copy.
    pub refill_sources: watch::Sender<BTreeSet<String>>,
    pub stopping: CancellationToken,
    pub links: Arc<Links>,
    pub spares: Arc<Spares>,
    pub costs: Costs,
    pub distances: Distances,
    pub lives: Lives,
    /// What this node tells the other voters.
    pub voter_status: watch::Sender<VoterStatus>,
    /// The streams that peers have open, by name and route. Dropping a guard closes one.
    pub streams: Mutex<BTreeMap<(String, String), DropGuard>>,
    /// When a leader last sent a heartbeat or entries.
    pub last_led: Mutex<Instant>,
    elections: Labelled<Counter, 1>,
    /// Present only between recovery and the next trouble.
    raft: Mutex<Option<Raft>>,
}

/// What the state machine has asked for. They outlast a restart of Raft.
#[derive(Clone, Copy, Default)]
pub struct Controls {
    pub may_lead: bool,
    pub is_hindered: bool,
    pub is_dependable: bool,
    pub is_log_old: bool,
    pub least_term: Term,
}

impl Node {
    pub async fn open(
        host: &Host,
        transport: &Transport,
        settings: Settings,
        anchor: Option<Arc<dyn Anchor>>,
    ) -> io::Result<Self> {
        adapter::config(&settings)?;
        let log = Log::open(host, &settings).await?;
        reached!("start: the log is open");

        let phase =
            Phase::Joining { waiting_for: "its peers to say how far the log reaches".into() };
        let status = Status { phase, term: log.look(|it| it.term), leading: false, leader: None };
        Ok(Self {
            transport: transport.clone(),
            entropy: host.entropy.clone(),
            links: Arc::new(Links::new(&settings, &host.metrics)),
            backlog: Arc::new(Backlog::new(&log, &settings)),
            spares: Arc::default(),
            costs: Costs::new(),
            distances: Distances::new(anchor.is_some()),
            lives: Lives::default(),
            voter_status: watch::Sender::default(),
            settings,
            log,
            anchor,
            disk_waits: DiskWaits::new(),
            status: watch::Sender::new(status),
            controls: watch::Sender::default(),
            refill_sources: watch::Sender::default(),
            stopping: CancellationToken::new(),
            streams: Mutex::default(),
            last_led: Mutex::new(Instant::now()),
            elections: host.metrics.counters("elections", "Campaigns of this node", ["cause"]),
            raft: Mutex::default(),
        })
    }

    pub fn set_voter_status(&self, status: VoterStatus) {
        self.voter_status.send_if_modified(|it| mem::replace(it, status) != status);
    }

    pub fn count_election(&self, cause: &str) {
        tracing::info!(cause, "campaigning");
        self.elections.of([cause]).inc();
    }

    /// For recovery, which comes before the state machine has seen any checkpoint.
    pub fn reminded_anchor(&self) -> Option<&dyn Anchor> {
        let anchor = self.anchor.as_deref()?;
        if let Some(manifest) = self.log.look(|state| state.manifest.clone()) {
            anchor.recall(&manifest.checkpoint);
        }
        Some(anchor)
    }

    pub fn name(&self) -> &str {
        self.transport.name()
    }

    pub fn raft(&self) -> Result<Raft, Refusal> {
        self.raft.lock().clone().ok_or_else(|| Refusal::unavailable("this node is not voting"))
    }

    pub fn set_raft(&self, raft: Option<Raft>) {
        *self.raft.lock() = raft;
    }

    pub fn may_lead(&self) -> bool {
        self.controls.borrow().may_lead && self.raft().is_ok() && !self.stopping.is_cancelled()
    }

    pub fn accepts_lead(&self) -> bool {
        self.may_lead() && !self.controls.borrow().is_hindered
    }

    pub fn readiness(&self) -> Readiness {
        // Its recovery may have copied an entry that admits it, and that was never committed.
        let is_stranded =
            matches!(self.members().state_of(self.name()), None | Some(MemberState::Learner))
                && self.status.borrow().leader.is_none();
        match self.raft().is_err() || is_stranded {
            true if !self.stopping.is_cancelled() => Readiness::Outside,
            _ if self.may_lead() && self.controls.borrow().is_dependable => Readiness::Ready,
            _ => Readiness::CatchingUp,
        }
    }

    pub fn members(&self) -> Members {
        self.log.members().borrow().clone()
    }

    pub fn set_may_lead(&self, may_lead: bool) {
        self.controls.send_if_modified(|it| mem::replace(&mut it.may_lead, may_lead) != may_lead);
    }

    /// Always a round of heartbeats, never a lease: voters keep none.
    pub async fn read_index(&self) -> Result<LogId, Refusal> {
        let (raft, mut status) = (self.raft()?, self.status.subscribe());
        // A heartbeat may be under way, and the one that counts goes out only after its answer.
        let fresh = LinearizerOption::new(Some(Duration::ZERO), true);
        let fresh = fresh.with_wait_timeout(self.links.patience());
        let confirmed = tokio::select! {
            biased;
            confirmed = raft.get_read_linearizer(fresh) => confirmed,
            // A deposed leader's Raft answers nothing until its disk holds the new term.
            _ = status.wait_for(|status| !status.leading) => {
                return Err(Refusal::unavailable("this node does not lead"));
            }
        };
        Ok((*confirmed.map_err(Refusal::unavailable)?.read_log_id().log_id()).into())
    }

    /// Commits a fresh entry, as the floor of the member `name`.
    pub async fn vouch_for(&self, name: &str) -> Result<LogId, Refusal> {
        if self.members().polled().all(|member| member != name) {
            return Err(Refusal::unavailable("the caller is not a member"));
        }
        let filler = Data::Whole { kind: Kind::Filler, command: Command::default(), receipt: None };
        let written = self.raft()?.client_write(filler).await.map_err(Refusal::unavailable)?;
        Ok(written.log_id.into())
    }

    pub fn halt(&self, reason: &str) {
        if !self.stopping.is_cancelled() {
            tracing::error!(reason, "the replicated log has halted");
        }
        self.stop(reason);
    }

    /// The next start recovers, as from any old disk.
    pub fn halt_as_put_back(&self) {
        self.halt("a peer has heard a later start of this node, so its machine was put back with its memory");
    }

    pub fn boot(&self) -> u64 {
        self.log.look(|state| state.boot)
    }

    pub fn stop(&self, reason: &str) {
        self.set_phase(Phase::Halted { reason: reason.to_owned() });
        self.stopping.cancel();
    }

    pub fn note_waiting(&self, waiting_for: String) {
        self.set_phase(Phase::Joining { waiting_for });
    }

    pub fn set_phase(&self, phase: Phase) {
        self.publish(|status| *status = Status { phase, leading: false, leader: None, ..*status });
    }

    /// Changes the status, unless the node has halted.
    pub fn publish(&self, change: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let before = status.clone();
            if !matches!(status.phase, Phase::Halted { .. }) {
                change(status);
            }
            if before.leading && !status.leading {
                self.distances.note_lead_lost(self.name());
            }
            if let Some(leader) = status.leader.as_ref().filter(|_| status.leader != before.leader)
            {
                self.distances.note_leader(leader, self.name());
            }
            if let (true, Phase::Joining { waiting_for }) = (*status != before, &status.phase) {
                tracing::info!("waiting for {waiting_for}");
            } else if let Some(leader) = status.leader.as_ref().filter(|_| *status != before) {
                tracing::info!("{leader} leads term {}", status.term);
            }
            *status != before
        });
    }
}
