//! One voter's life: rejoin, take part, and after trouble with its disk, start over or halt.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use rootbook_io::{Counter, Entropy, Host, Labelled, reached};
use rootbook_rpc::{Refusal, Transport};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::cost::Costs;
use crate::links::{self, Links};
use crate::log::{Failure, Kind, Log};
use crate::pace::{self, Pace};
use crate::proposals::{Proposal, propose_all};
use crate::raft::{self, Data, Raft};
use crate::rejoin::rejoin;
use crate::rpc::messages::{Readiness, Standing};
use crate::rpc::spares::Spares;
use crate::{Command, LogId, Members, Phase, Seat, Settings, Status, steering};

pub struct Node {
    pub transport: Transport,
    pub entropy: Arc<dyn Entropy>,
    pub settings: Settings,
    pub log: Arc<Log>,
    pub pace: Pace,
    pub status: watch::Sender<Status>,
    pub orders: watch::Sender<Orders>,
    pub stopping: CancellationToken,
    pub links: Arc<Links>,
    pub spares: Arc<Spares>,
    pub costs: Costs,
    /// What this node tells the other voters.
    pub standing: watch::Sender<Standing>,
    /// The streams that peers have open, by name and route. Dropping a guard closes one.
    pub streams: Mutex<BTreeMap<(String, String), DropGuard>>,
    /// When a leader last sent a heartbeat or entries.
    pub last_led: Mutex<Instant>,
    elections: Labelled<Counter, 1>,
    /// Present only between the roll call and the next trouble.
    raft: Mutex<Option<Raft>>,
}

/// What the state machine has asked for. They outlast a restart of Raft.
#[derive(Clone, Copy, Default)]
pub struct Orders {
    pub may_lead: bool,
    pub is_dependable: bool,
    pub purge_index: u64,
}

impl Node {
    pub async fn open(host: &Host, transport: &Transport, settings: Settings) -> io::Result<Self> {
        raft::config(&settings)?;
        let log = Log::open(host, &settings).await?;
        reached!("start: the log is open");

        let phase = Phase::Joining { waiting_for: "the roll call".into() };
        let status = Status { phase, term: log.look(|it| it.term), leading: false, leader: None };
        Ok(Self {
            transport: transport.clone(),
            entropy: host.entropy.clone(),
            links: Arc::new(Links::new(&settings, &host.metrics)),
            spares: Arc::default(),
            costs: Costs::new(),
            standing: watch::Sender::default(),
            settings,
            log,
            pace: Pace::new(),
            status: watch::Sender::new(status),
            orders: watch::Sender::default(),
            stopping: CancellationToken::new(),
            streams: Mutex::default(),
            last_led: Mutex::new(Instant::now()),
            elections: host.metrics.counters("elections", "Campaigns of this node", ["cause"]),
            raft: Mutex::default(),
        })
    }

    pub async fn run(&self, proposals: mpsc::UnboundedReceiver<Proposal>) {
        tokio::select! {
            biased;
            () = self.stopping.cancelled() => {}
            () = propose_all(self, proposals) => {}
            reason = self.take_part_while_possible() => self.halt(&reason),
            never = pace::watch(self) => match never {},
        }
        self.stop("it was shut down");
        if let Ok(raft) = self.raft() {
            steering::hand_over(self, &raft).await;
        }
        self.stop_raft().await;
        self.log.until(|state| state.is_idle().then_some(())).await;
    }

    /// Ends with the reason to halt.
    async fn take_part_while_possible(&self) -> String {
        let mut excused = self.settings.absent_voters.clone();
        loop {
            let failure = tokio::select! {
                biased;
                failure = self.log.until(|state| state.failure.clone()) => failure,
                Err(error) = self.take_part(&mut excused) => {
                    let Some(failure) = self.log.look(|state| state.failure.clone()) else {
                        return error.to_string();
                    };
                    failure
                }
            };
            if let Err(reason) = self.recover_from(failure).await {
                return reason;
            }
        }
    }

    async fn take_part(&self, excused: &mut Vec<String>) -> io::Result<Infallible> {
        rejoin(self, excused).await?;
        excused.clear();
        tokio::select! {
            biased;
            never = links::keep(self) => match never {},
            failed = self.run_raft() => failed,
        }
    }

    async fn run_raft(&self) -> io::Result<Infallible> {
        loop {
            let manifest = self.log.look(|state| state.manifest.clone());
            let manifest = manifest.expect("a log that reached its floor has a checkpoint");
            let raft = raft::start(self, &manifest).await?;
            *self.raft.lock() = Some(raft.clone());
            reached!("start: the node votes");

            steering::steer(self, &raft).await?;
            // openraft cannot be told to step down, but it always starts as a follower.
            self.stop_raft().await;
        }
    }

    /// Does all that a restart would, and no more: the roll call then repairs what was lost.
    async fn recover_from(&self, mut failure: Failure) -> Result<(), String> {
        loop {
            tracing::warn!(%failure, "leaving the cluster");
            match &failure {
                Failure::Broken(_) => return Err(failure.to_string()),
                Failure::Full => self.set_phase(Phase::DiskFull),
                Failure::Unreadable(_) => self.note_waiting(format!("a repair: {failure}")),
            }
            self.stop_raft().await;
            let loaded = self.log.load().await;
            if failure == Failure::Full {
                // Room is awaited after loading, so that roll calls are answered meanwhile.
                sleep(self.settings.election()).await;
                while self.log.room().await < self.settings.message_bytes {
                    sleep(self.settings.election()).await;
                }
            }
            match loaded {
                Ok(()) => return Ok(()),
                Err(error) => failure = (&error).into(),
            }
        }
    }

    async fn stop_raft(&self) {
        self.publish(|status| (status.leading, status.leader) = (false, None));
        self.stand(Standing::default());
        if let Ok(raft) = self.raft() {
            let _may_have_died = raft.shutdown().await;
        }
        *self.raft.lock() = None;
    }

    pub fn stand(&self, standing: Standing) {
        self.standing.send_if_modified(|it| mem::replace(it, standing) != standing);
    }

    pub fn count_election(&self, cause: &str) {
        tracing::info!(cause, "campaigning");
        self.elections.of([cause]).inc();
    }

    pub fn name(&self) -> &str {
        self.transport.name()
    }

    pub fn raft(&self) -> Result<Raft, Refusal> {
        self.raft.lock().clone().ok_or_else(|| Refusal::unavailable("this node is not voting"))
    }

    pub fn may_lead(&self) -> bool {
        self.orders.borrow().may_lead && self.raft().is_ok() && !self.stopping.is_cancelled()
    }

    pub fn readiness(&self) -> Readiness {
        // Its roll call may have copied an entry that admits it, and that was never committed.
        let is_stranded = matches!(self.members().seat(self.name()), None | Some(Seat::Learner))
            && self.status.borrow().leader.is_none();
        match self.raft().is_err() || is_stranded {
            true if !self.stopping.is_cancelled() => Readiness::Outside,
            _ if self.may_lead() && self.orders.borrow().is_dependable => Readiness::Ready,
            _ => Readiness::CatchingUp,
        }
    }

    pub fn members(&self) -> Members {
        self.log.members().borrow().clone()
    }

    pub fn set_may_lead(&self, may_lead: bool) {
        self.orders.send_if_modified(|it| mem::replace(&mut it.may_lead, may_lead) != may_lead);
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
        if self.members().called().all(|member| member != name) {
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

    pub fn stop(&self, reason: &str) {
        self.set_phase(Phase::Halted { reason: reason.to_owned() });
        self.stopping.cancel();
    }

    pub fn note_waiting(&self, waiting_for: String) {
        self.set_phase(Phase::Joining { waiting_for });
    }

    fn set_phase(&self, phase: Phase) {
        self.publish(|status| *status = Status { phase, leading: false, leader: None, ..*status });
    }

    /// Changes the status, unless the node has halted.
    pub fn publish(&self, change: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let before = status.clone();
            if !matches!(status.phase, Phase::Halted { .. }) {
                change(status);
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
