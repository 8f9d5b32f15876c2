//! Runs the [`Machine`]: brings it the log, the peers' reports and the tree's work, and carries out
//! its actions.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use rootbook_consensus::{self as consensus, Checkpoint, Entry, Events, LogId};
use rootbook_feed::Batch;
use rootbook_host::{Lane, reached};
use rootbook_protocol::{Published, SignedHeader, SliceSummary};
use rootbook_replica::{Hurry, Reader, Replica};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::command::Command;
use crate::execute::{Candidate, Damaged, Executed, Execution, Executor};
use crate::halt::Halt;
use crate::machine::{Action, Event, Machine};
use crate::node::{Applied, Node};
use crate::record::{Record, Seal};
use crate::reports;
use crate::result::CommandResult;
use crate::state::State;
use crate::timings::Stage;

/// A node that has had nothing to do for this long has caught up as far as it can.
const IDLE: Duration = Duration::from_millis(50);

type Worked = Result<Option<Executed>, Damaged>;

struct Driver {
    node: Arc<Node>,
    machine: Machine,
    reports: BoxStream<'static, Event>,
    reader: Reader,
    hurry: Hurry,
    /// The replica is here, or else with the job.
    replica: Option<Box<Replica>>,
    job: Option<BoxFuture<'static, (Box<Replica>, Worked)>>,
    newest: SignedHeader,
    /// Published, but still staged in the replica.
    unshown: Vec<SignedHeader>,
    /// When each pending command was read, since it may raise a fence.
    read_at: BTreeMap<LogId, Instant>,
    may_lead: bool,
    job_began: Instant,
    /// How long jobs have taken since the last report.
    worked: Duration,
}

/// Runs until the node must halt.
pub async fn run(node: Arc<Node>, replica: Replica, mut events: Events) -> Result<(), Halt> {
    let (mut replica, mut next) = (Box::new(replica), events.next().await);
    while let Some(consensus::Event::Restore(checkpoint)) = next {
        let mut driver = Driver::restore(node.clone(), replica, checkpoint).await?;
        reached!("start: the ledger's books are restored");
        next = driver.follow(&mut events).await?;
        replica = driver.take_replica().await;
    }
    Ok(())
}

impl Driver {
    async fn restore(
        node: Arc<Node>,
        mut replica: Box<Replica>,
        checkpoint: Checkpoint,
    ) -> Result<Self, Halt> {
        let position = checkpoint.applied;
        let state = State::decode(&checkpoint).ok_or(Halt::UnreadableEntry { position })?;
        let found = node.log.last();
        node.hide_view();
        node.fence_ages.note(position, Instant::now());
        let newest = node.history.restore(&mut replica, state.batch).await?;
        let (voters, reports) = reports::of_all_voters(&node);
        let driver = Self {
            node,
            machine: Machine::new(position, found, state, newest.header, voters),
            reports,
            reader: replica.reader(),
            hurry: replica.hurry(),
            replica: Some(replica),
            job: None,
            newest,
            unshown: Vec::new(),
            read_at: BTreeMap::new(),
            may_lead: false,
            job_began: Instant::now(),
            worked: Duration::ZERO,
        };
        driver.show();
        Ok(driver)
    }

    /// Ends with the log, or with the event that it must be restored again.
    async fn follow(&mut self, events: &mut Events) -> Result<Option<consensus::Event>, Halt> {
        let node = self.node.clone();
        let (mut status, mut waiting) = (node.log.status(), None);
        status.mark_changed();
        loop {
            while let Some(action) = self.machine.next_action()? {
                self.perform(action).await?;
            }
            if self.replica.is_some() && !self.unshown.is_empty() {
                // The answer and the feed go first.
                yield_now().await;
                self.replica = Some(self.take_replica().await);
            }
            // A majority has finished this batch, so what keeps this node is its own machine.
            let (is_behind, is_idle) = (self.machine.is_behind(), self.job.is_none());
            let cause = "its tree to take a batch that is sealed already";
            waiting =
                is_behind.then(|| waiting.unwrap_or_else(|| node.log.waiting_for_disk(cause)));

            let job = async {
                match &mut self.job {
                    Some(job) => job.await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                (replica, worked) = job => self.finish_job(replica, worked).await?,
                Some(event) = self.reports.next() => self.machine.handle(event),
                Ok(()) = status.changed() => {
                    let status = status.borrow_and_update();
                    self.machine.handle(Event::Leading(status.leading.then_some(status.term)));
                }
                () = self.reader.damaged(), if is_idle => self.repair().await?,
                () = node.leadership.offered() => self.set_may_lead(false),
                mut next = events.next(), if !is_behind => loop {
                    // All that is waiting is read, so that it makes one step.
                    match next {
                        None | Some(consensus::Event::Restore(_)) => return Ok(next),
                        Some(event) => self.read(event)?,
                    }
                    let more = (!self.machine.is_behind()).then(|| events.next().now_or_never());
                    let Some(more) = more.flatten() else { break };
                    next = more;
                },
                () = sleep(IDLE), if is_idle && !self.may_lead => self.set_may_lead(true),
            }
        }
    }

    fn read(&mut self, event: consensus::Event) -> Result<(), Halt> {
        let event = match event {
            consensus::Event::Appended(Entry { id, command }) => {
                let record =
                    Record::decode(command).ok_or(Halt::UnreadableEntry { position: id })?;
                match record {
                    Record::Rows { close: None, .. } => reached!("batch: rows are in the log"),
                    Record::Rows { .. } => reached!("batch: its close is in the log"),
                    Record::Abort => reached!("batch: its abort is in the log"),
                    Record::Seal(_) => reached!("batch: a seal is in the log"),
                    _ => {}
                }
                if record.is_command() {
                    self.read_at.insert(id, Instant::now());
                    self.node.timings.reach(id, Stage::Logged);
                }
                Event::Appended(id, record)
            }
            consensus::Event::Truncated { from } => Event::Truncated { from },
            consensus::Event::Committed(id) => Event::Committed(id),
            _ => return Ok(()),
        };
        self.machine.handle(event);
        Ok(())
    }

    async fn perform(&mut self, action: Action) -> Result<(), Halt> {
        let node = &self.node;
        match action {
            Action::ApplyRows { kind, chunks } => {
                reached!("batch: a step begins");
                let (node, replica) = (node.clone(), self.take_replica().await);
                let apply = move |it: &mut Executor<'_>| {
                    it.apply(kind, &chunks);
                    Ok(None)
                };
                self.job_began = Instant::now();
                self.job = Some(compute(node, replica, None, apply).boxed());
            }
            Action::Execute { position, execution, look_up } => {
                node.timings.reach(position, Stage::Started);
                let (node, replica) = (node.clone(), self.take_replica().await);
                self.job_began = Instant::now();
                self.job = Some(execute(node, replica, position, execution, look_up));
            }
            Action::Hurry => self.hurry.ask(),
            Action::Discard { after } => {
                let mut replica = self.take_replica().await;
                replica.discard_after(after);
                self.replica = Some(replica);
            }
            Action::Report(report) => {
                reached!("batch: a result is reported");
                node.reports.push(report);
                let total = std::mem::take(&mut self.worked);
                if let Some(read_at) = self.read_at.get(&report.position) {
                    node.log.note_work(consensus::Work { total, delay: read_at.elapsed() });
                }
                node.timings.reach(report.position, Stage::Computed);
            }
            Action::Seal { term, seal } => {
                node.timings.reach(seal.position, Stage::Agreed);
                // Only the end of the term refuses a seal, and the next leader then logs it.
                drop(node.log.propose(term, Record::Seal(seal).encode()));
            }
            Action::Cancel { term } => drop(node.log.propose(term, Record::Cancel.encode())),
            Action::Apply { seal, command, candidate } => {
                self.apply(seal, command, candidate).await?
            }
            Action::Show => self.show(),
            Action::Lead { term, inherited } => node.leadership.begin(node, term, inherited),
        }
        Ok(())
    }

    async fn apply(
        &mut self,
        Seal { position, result }: Seal,
        command: Command,
        candidate: Option<Box<Candidate>>,
    ) -> Result<(), Halt> {
        let node = self.node.clone();
        node.timings.reach(position, Stage::Sealed);
        self.read_at = self.read_at.split_off(&position);
        match (result, candidate) {
            (_, Some(candidate)) => {
                self.publish(*candidate).await?;
                node.timings.publish(position, self.newest.header.batch);
            }
            // The batch came from an archive, so it is held against its seal.
            (CommandResult::Publish { batch, header: sealed, .. }, None) => {
                let held = node.history.header(batch).await.header.hash();
                if held != sealed {
                    return Err(Halt::OtherHistory { batch, sealed, held });
                }
            }
            (CommandResult::Fence { .. } | CommandResult::Reject { .. }, None) => {
                node.fence_ages.note(position, self.read_at[&position]);
            }
            _ => {}
        }
        node.note_applied(Applied { position, command, result });
        self.show();
        node.leadership.current().inspect(|leader| leader.free_room());
        if !self.may_lead && node.is_near_log_head(&self.machine.progress().state) {
            self.set_may_lead(true);
        }
        Ok(())
    }

    /// The only place where a header is signed, so no batch number ever has two.
    async fn publish(&mut self, Candidate { header, staged }: Candidate) -> Result<(), Halt> {
        let key = self.node.keys.signing.iter().find(|key| key.public().id() == header.key_id);
        let signed = match key {
            Some(key) => header.sign(key),
            None => self.node.history.signed_earlier(&header).await?,
        };
        let published = Arc::new(Published { signed, table: staged.table });
        assert!(
            header.table == SliceSummary::table_digest(&published.table) && published.is_coherent()
        );
        // Followers can read it at once. It is written behind, and until then the log covers it.
        let batch = Batch::whole(published, staged.assets, staged.open);
        self.node.history.archive.append(Batch { inserts: staged.inserts, ..batch }).await?;
        reached!("batch: its header is signed");
        self.newest = signed;
        self.unshown.push(signed);
        Ok(())
    }

    fn show(&self) {
        self.node.show(self.machine.progress().clone(), self.newest);
    }

    /// Waits for any job, and brings the replica's readers up to what is published.
    async fn take_replica(&mut self) -> Box<Replica> {
        let mut replica = match self.job.take() {
            Some(job) => job.await.0,
            None => self.replica.take().expect("no job has the replica"),
        };
        self.unshown.drain(..).for_each(|signed| drop(replica.publish(signed)));
        replica
    }

    async fn finish_job(&mut self, replica: Box<Replica>, worked: Worked) -> Result<(), Halt> {
        (self.job, self.replica) = (None, Some(replica));
        self.worked += self.job_began.elapsed();
        match worked {
            Ok(executed) => self.machine.handle(Event::Worked(executed)),
            Err(Damaged { slice }) => {
                tracing::warn!(slice, "a batch met a damaged slice");
                self.repair().await?;
            }
        }
        Ok(())
    }

    /// Replaces damaged slices from this node's disk or its peers', while another node leads.
    async fn repair(&mut self) -> Result<(), Halt> {
        self.set_may_lead(false);
        self.node.hide_view();
        let mut replica = self.take_replica().await;
        self.newest = self.node.history.restore(&mut replica, self.newest.header.batch).await?;
        self.replica = Some(replica);
        self.machine.handle(Event::Repaired(self.newest.header));
        self.show();
        Ok(())
    }

    fn set_may_lead(&mut self, may_lead: bool) {
        self.may_lead = may_lead;
        self.node.log.set_may_lead(may_lead);
    }
}

fn execute(
    node: Arc<Node>,
    replica: Box<Replica>,
    position: LogId,
    mut execution: Box<Execution>,
    look_up: Option<u64>,
) -> BoxFuture<'static, (Box<Replica>, Worked)> {
    async move {
        if let Some(id) = look_up {
            let _waiting = node.log.waiting_for_disk("an old header to be read");
            execution.saved = node.history.header_with_id(id).await.map(|signed| signed.header);
        }
        compute(node, replica, Some(position), move |it| it.execute(&execution).map(Some)).await
    }
    .boxed()
}

/// Starts `work` on the compute threads. `position` is that of its command, if it has one.
fn compute(
    node: Arc<Node>,
    mut replica: Box<Replica>,
    position: Option<LogId>,
    work: impl FnOnce(&mut Executor<'_>) -> Worked + Send + 'static,
) -> impl Future<Output = (Box<Replica>, Worked)> {
    node.host.workers.clone().run(Lane::Compute, move || {
        let (workers, secret) = (&*node.host.workers, &node.keys.secret);
        let on_applied =
            &|| position.into_iter().for_each(|it| node.timings.reach(it, Stage::Tagged));
        let worked = work(&mut Executor { workers, secret, replica: &mut replica, on_applied });
        (replica, worked)
    })
}
