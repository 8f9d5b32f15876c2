//! Runs the [`Machine`]: brings it the log, the peers' reports and the tree's work, and carries out
//! its actions.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use rootbook_feed::{Batch, Follower};
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, HeaderHash, Published, SignedHeader, SliceSummary};
use rootbook_raft::{self as raft, Checkpoint, Entry, Events, LogId};
use rootbook_replica::{Hurry, Replica};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::commit::tree::{Job, Tree, Worked};
use crate::commit::{reports, signing};
use crate::halt::Halt;
use crate::leader::term::Leader;
use crate::node::timings::Stage;
use crate::node::{Applied, Node};
use crate::rules::chain::{Standing, Tip};
use crate::rules::command::Command;
use crate::rules::execute::{Candidate, Damaged};
use crate::rules::format::Format;
use crate::rules::machine::{Action, Event, Machine};
use crate::rules::record::{Record, Seal};
use crate::rules::result::CommandResult;
use crate::rules::slot::Effect;
use crate::rules::state::State;
use crate::split::{gather_ahead, have_workers_rebuild};

/// A node that has had nothing to do for this long has caught up as far as it can.
const IDLE: Duration = Duration::from_millis(50);

/// The newest published header, and the stream that the next may come by.
type Borrowed = Result<(SignedHeader, Option<Follower>), Halt>;

struct Driver {
    node: Arc<Node>,
    machine: Machine,
    reports: BoxStream<'static, Event>,
    hurry: Hurry,
    /// The tree is here, or else with the job.
    tree: Option<Tree>,
    job: Option<Job>,
    /// On a head: the job is to gather its workers.
    is_gathering: bool,
    /// On a head: the command that it is behind on, and its batch on the way from a peer.
    borrowing: Option<(LogId, BoxFuture<'static, Borrowed>)>,
    peers_stream: Option<Follower>,
    newest: SignedHeader,
    /// Published, but still staged in the tree. `take_tree` empties it, and `show` does not.
    unshown: Vec<Arc<Published>>,
    /// When each pending command was read, since it may raise a fence.
    read_at: BTreeMap<LogId, Instant>,
    may_lead: bool,
    job_began: Instant,
    /// How long jobs have taken since the last report.
    worked: Duration,
}

/// Runs until the node must halt.
pub async fn run(node: Arc<Node>, replica: Replica, mut events: Events) -> Result<(), Halt> {
    let mut next = tokio::select! {
        biased;
        first = events.next() => first,
        never = gather_ahead(node.clone()) => match never {},
    };
    let hurry = replica.hurry();
    let discarding_caches = replica.discarding_caches();
    let mut replica = (!node.workers.is_split()).then(|| Box::new(replica));
    while let Some(raft::Event::Restore(checkpoint)) = next {
        let mut driver =
            Driver::restore(node.clone(), replica.take(), hurry.clone(), checkpoint).await?;
        reached!("start: the ledger's books are restored");
        let ended = driver.follow(&mut events).await;
        if let Err(halt @ Halt::Disagreed { .. }) = ended {
            discarding_caches.await;
            have_workers_rebuild(&node).await;
            return Err(halt);
        }
        next = ended?;
        if node.workers.is_split() {
            node.workers.note_loss();
        } else {
            replica = Some(driver.take_replica().await);
        }
    }
    Ok(())
}

impl Driver {
    /// A head has no `replica`.
    async fn restore(
        node: Arc<Node>,
        mut replica: Option<Box<Replica>>,
        hurry: Hurry,
        checkpoint: Checkpoint,
    ) -> Result<Self, Halt> {
        let position = checkpoint.applied;
        let state = State::decode(&checkpoint).ok_or(Halt::UnreadableEntry { position })?;
        let tip = Tip::within(node.anchor.id(), state.anchored)?;
        let log_end = node.log.last();
        node.views.hide();
        node.fence_ages.note(position, Instant::now());
        let newest = match &mut replica {
            Some(replica) => node.history.restore(replica, state.batch).await?,
            None => node.history.reach(state.batch).await?,
        };
        // A peer's checkpoint stands in for entries that this node never had. Until the archive has
        // synced what they led to, a crash would leave it with neither.
        node.history.until_durable(state.batch).await;
        // Another secret would credit entries that are nobody's, which no auditor could tell.
        if replica.as_ref().is_some_and(|replica| !replica.is_made_with(&node.keys.secret)) {
            return Err(Halt::WrongSecret);
        }
        let reports = reports::of_all_voters(&node);
        let mut driver = Self {
            node,
            machine: Machine::new(position, log_end, state, newest.header, tip),
            reports,
            hurry,
            tree: replica.map(Tree::Own),
            job: None,
            is_gathering: false,
            borrowing: None,
            peers_stream: None,
            newest,
            unshown: Vec::new(),
            read_at: BTreeMap::new(),
            may_lead: false,
            job_began: Instant::now(),
            worked: Duration::ZERO,
        };
        if driver.tree.is_none() {
            driver.gather();
        }
        driver.show();
        Ok(driver)
    }

    /// The main loop. Gives `None` once the log has stopped, or a `Restore` event if the node must
    /// start again from a checkpoint.
    async fn follow(&mut self, events: &mut Events) -> Result<Option<raft::Event>, Halt> {
        let node = self.node.clone();
        let (mut status, mut waiting) = (node.log.status(), None);
        status.mark_changed();
        let mut slots = node.anchor.news();
        loop {
            while let Some(action) = self.next_action()? {
                self.perform(action).await?;
            }
            self.show_standing();
            if self.tree.is_some() && !self.unshown.is_empty() {
                // Taking the tree publishes its staged batches. The yield lets the exchange's
                // answer and the feed go ahead of that work.
                yield_now().await;
                self.tree = Some(self.take_tree());
            }
            // A majority has finished a sealed batch, so a node that is behind on one is itself slow.
            // That counts as a slow disk, for which a leader hands over.
            let (is_behind, is_idle) = (self.machine.is_behind(), self.job.is_none());
            let cause = "its tree to take a batch that is sealed already";
            waiting =
                is_behind.then(|| waiting.unwrap_or_else(|| node.log.waiting_for_disk(cause)));

            self.borrow_if_behind();
            if self.may_lead && self.machine.must_step_down() {
                self.set_may_lead(false);
            }

            let job = or_never(self.job.as_mut());
            let borrowed = or_never(self.borrowing.as_mut().map(|(_, borrowed)| borrowed));
            let failed = or_never(self.tree.as_mut().map(Tree::failed));
            tokio::select! {
                biased;
                worked = job => self.finish_job(worked).await?,
                borrowed = borrowed => self.finish_borrowing(borrowed)?,
                Ok(()) = slots.changed() => {}
                Some(event) = self.reports.next() => self.machine.handle(event),
                Ok(()) = status.changed() => {
                    let status = status.borrow_and_update();
                    self.machine.handle(Event::Leading(status.leading.then_some(status.term)));
                }
                cause = failed => self.repair(&cause).await?,
                () = node.leadership.offered() => self.set_may_lead(false),
                () = node.anchor.overtaken.notified() => {
                    events.start_over();
                    return Ok(events.next().await);
                }
                mut next = events.next(), if self.machine.wants_more_log() => loop {
                    // All that is waiting is read, so that it makes one step.
                    match next {
                        None | Some(raft::Event::Restore(_)) => return Ok(next),
                        Some(event) => self.read(event)?,
                    }
                    let more = self.machine.wants_more_log().then(|| events.next().now_or_never());
                    let Some(more) = more.flatten() else { break };
                    next = more;
                },
                () = sleep(IDLE), if is_idle && !self.may_lead => self.set_may_lead(true),
            }
        }
    }

    /// Hands the machine whatever it can use of the anchor first.
    fn next_action(&mut self) -> Result<Option<Action>, Halt> {
        while let Some(slot) = self.machine.wanted_slot().and_then(|it| self.node.anchor.slot(it)) {
            if slot.gives_up(self.node.transport.name()) {
                reached!("anchor: a restore has given this node up");
                return Err(Halt::GivenUp);
            }
            let epoch = slot.epoch;
            self.machine.take_slot(slot)?;
            self.node.log.end_terms_before(epoch);
        }
        self.machine.next_action()
    }

    /// Tells the keeper what to read or write.
    fn show_standing(&self) {
        let standing = self.machine.standing();
        if let Standing::Level(level) = &standing {
            let sealed = level.waiting.len() - usize::from(level.early_seal.is_some());
            level.waiting[..sealed]
                .iter()
                .for_each(|it| self.node.timings.reach_once(it.position, Stage::Sealed));
        }
        self.node.anchor.set_standing(standing);
    }

    fn read(&mut self, event: raft::Event) -> Result<(), Halt> {
        let event = match event {
            raft::Event::Appended(Entry { id, command }) => {
                let format = command.as_ref().and_then(|it| Format::of_entry(&it.head));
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
                    self.node.log.sync_now();
                    self.read_at.insert(id, Instant::now());
                    self.node.timings.reach(id, Stage::Logged);
                }
                self.machine.handle(Event::Appended(id, record));
                let Some(format) = format else { return Ok(()) };
                Event::AppendedIn(format)
            }
            raft::Event::Truncated { from } => Event::Truncated { from },
            raft::Event::Committed(id) => {
                if let Some(newest) = self.node.log.committed_in_term() {
                    self.machine.handle(Event::CommittedInTerm(newest));
                }
                Event::Committed(id)
            }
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
                let (node, tree) = (node.clone(), self.take_tree());
                self.job_began = Instant::now();
                self.job = Some(tree.apply(node, kind, chunks));
            }
            Action::Execute { position, execution, look_up } => {
                node.timings.reach(position, Stage::Started);
                let (node, tree) = (node.clone(), self.take_tree());
                self.job_began = Instant::now();
                self.job = Some(tree.execute(node, position, execution, look_up));
            }
            Action::Hurry => self.hurry.ask(),
            Action::Discard { after } => {
                let mut tree = self.take_tree();
                tree.discard_after(after);
                self.tree = Some(tree);
            }
            Action::Report(report) => {
                node.report(report);
                let total = std::mem::take(&mut self.worked);
                if let Some(read_at) = self.read_at.get(&report.position) {
                    node.log.note_work(raft::Work { total, delay: read_at.elapsed() });
                }
            }
            Action::Seal { term, seal } => {
                node.timings.reach(seal.position, Stage::Agreed);
                // Only the end of the term refuses a seal, and the next leader then logs it.
                drop(node.log.propose(term, Record::Seal(seal).encode()));
            }
            Action::Cancel { term } => {
                node.leadership.current().filter(|it| it.term == term).inspect(|it| it.close());
                drop(node.log.propose(term, Record::Cancel.encode()));
            }
            Action::Apply { seal, command, candidate } => {
                self.apply(seal, command, candidate).await?
            }
            Action::Recall(results) => {
                for result in results {
                    if let Effect::Saved(saved) = result.effect {
                        require_header(node, saved.batch, saved.header).await?;
                    }
                }
                self.show();
            }
            Action::Show => self.show(),
            Action::Lead { term, inherited } => {
                let (log, views) = (node.log.clone(), node.views.clone());
                node.leadership.begin(Leader::new(log, views, &node.settings, term, inherited));
            }
        }
        Ok(())
    }

    async fn apply(
        &mut self,
        Seal { position, result, .. }: Seal,
        command: Command,
        candidate: Option<Box<Candidate>>,
    ) -> Result<(), Halt> {
        let node = self.node.clone();
        node.timings.reach_once(position, Stage::Sealed);
        node.timings.reach(position, Stage::Anchored);
        self.read_at = self.read_at.split_off(&position);
        // Before the batch is published, from when on the uploader may take it.
        if let Some(saved) = result.saved_note(&command) {
            node.notes.add(saved.batch, saved.note);
        }
        match (result, candidate) {
            (_, Some(candidate)) => {
                self.publish(*candidate).await?;
                node.timings.publish(position, &self.newest.header);
            }
            // The batch came from an archive, so it is held against its seal.
            (CommandResult::Publish { batch, header, .. }, None) => {
                require_header(&node, batch, header).await?;
            }
            (CommandResult::Fence { .. } | CommandResult::Reject { .. }, None) => {
                node.fence_ages.note(position, self.read_at[&position]);
            }
            _ => {}
        }
        node.views.note_applied(Applied { position, command, result });
        self.show();
        node.leadership.current().inspect(|leader| leader.free_room());
        if !self.may_lead
            && !self.is_gathering
            && node.is_near_log_head(&self.machine.progress().state)
        {
            self.set_may_lead(true);
        }
        Ok(())
    }

    /// The only place where a running node signs a header, so no batch number ever has two.
    async fn publish(&mut self, Candidate { header, staged }: Candidate) -> Result<(), Halt> {
        assert_eq!(header.previous, self.newest.header.hash(), "only the next header is signed");
        let signed = signing::sign(&self.node, header).await?;
        let published = Arc::new(Published { signed, table: staged.table });
        assert!(
            header.table == SliceSummary::table_digest(&published.table) && published.is_coherent()
        );
        // Followers can read it at once. It is written behind, and until then the log covers it.
        let batch = Batch::whole(published.clone(), staged.assets, staged.open);
        self.node.history.archive.append(Batch { inserts: staged.inserts, ..batch }).await?;
        reached!("batch: its header is signed");
        self.node.log.note_root();
        self.newest = signed;
        self.unshown.push(published);
        Ok(())
    }

    /// Tells the node's other tasks how far it has got, which wakes requests that await a result.
    fn show(&self) {
        self.node.views.show(self.machine.progress().clone(), self.newest);
    }

    /// Brings the tree up to what is published, and gives it.
    fn take_tree(&mut self) -> Tree {
        let mut tree = self.tree.take().expect("the machine asks for the tree only between jobs");
        self.unshown.drain(..).for_each(|published| tree.publish(published));
        tree
    }

    /// On a node that is not split: waits for any job, and takes the tree.
    async fn take_replica(&mut self) -> Box<Replica> {
        if let Some(job) = self.job.take() {
            self.tree = Some(match job.await {
                Worked::Done(tree, _) => tree,
                Worked::Damaged(replica, _) => Tree::Own(replica),
                Worked::Lost(_) | Worked::Gathered(_) => unreachable!("it has no workers"),
            });
        }
        let Tree::Own(replica) = self.take_tree() else { unreachable!("it has no workers") };
        replica
    }

    async fn finish_job(&mut self, worked: Worked) -> Result<(), Halt> {
        self.job = None;
        match worked {
            Worked::Done(tree, executed) => {
                self.tree = Some(tree);
                self.worked += self.job_began.elapsed();
                self.machine.handle(Event::Worked(executed.map(|it| *it)));
            }
            Worked::Damaged(replica, Damaged { slice }) => {
                self.tree = Some(Tree::Own(replica));
                self.repair(&format!("a batch met damage in slice {slice}")).await?;
            }
            Worked::Lost(error) => self.repair(&error.to_string()).await?,
            Worked::Gathered(gathered) => {
                let (tree, newest) = gathered?;
                tracing::info!(batch = newest.header.batch.0, "its workers are level");
                (self.is_gathering, self.borrowing, self.peers_stream) = (false, None, None);
                self.unshown.clear();
                self.node.workers.note_level();
                self.resume(tree, *newest);
            }
        }
        Ok(())
    }

    /// Replaces damaged slices or lost workers, while another node leads.
    async fn repair(&mut self, cause: &str) -> Result<(), Halt> {
        if self.node.workers.is_split() {
            self.lose_workers(cause);
            return Ok(());
        }
        tracing::warn!(cause, "the tree must be repaired");
        self.set_may_lead(false);
        self.node.views.hide();
        let mut replica = self.take_replica().await;
        let newest = self.node.history.restore(&mut replica, self.newest.header.batch).await?;
        self.resume(Tree::Own(replica), newest);
        Ok(())
    }

    fn resume(&mut self, tree: Tree, newest: SignedHeader) {
        (self.tree, self.newest) = (Some(tree), newest);
        self.machine.handle(Event::Repaired(newest.header));
        self.show();
    }

    fn lose_workers(&mut self, cause: &str) {
        reached!("head: it loses its workers");
        tracing::warn!(cause, "this node gives no results until all its workers are level");
        self.node.workers.note_loss();
        self.gather();
    }

    /// Ends any links to workers, and begins new ones. The log is followed meanwhile.
    fn gather(&mut self) {
        self.set_may_lead(false);
        (self.tree, self.is_gathering) = (None, true);
        self.job = Some(Tree::gather(self.node.clone(), self.newest));
        self.machine.handle(Event::TreeLost);
    }

    /// A head that is behind on a sealed command races its workers against its peers. So it needs no
    /// time-out for a paused worker, and never gives up on a slow one that it cannot do without.
    fn borrow_if_behind(&mut self) {
        let awaited = self.machine.awaited().filter(|_| self.node.workers.is_split());
        self.borrowing.take_if(|(position, _)| Some(*position) != awaited.map(|it| it.position));
        let Some(Seal { position, result, .. }) = awaited.filter(|_| self.borrowing.is_none())
        else {
            return;
        };
        let (node, newest, mut stream) = (self.node.clone(), self.newest, self.peers_stream.take());
        // Workers that are nearly level get the time to become so, or under load they never would.
        let leveling =
            if self.is_gathering { node.workers.time_to_level() } else { Some(Duration::ZERO) };
        let borrow = async move {
            if let Some(leveling) = leveling {
                sleep(leveling + Duration::from_millis(node.settings.worker_patience_ms)).await;
            }
            let newest = match result {
                CommandResult::Publish { .. } => node.history.after(newest, &mut stream).await?,
                _ => newest,
            };
            Ok((newest, stream))
        };
        self.borrowing = Some((position, borrow.boxed()));
    }

    fn finish_borrowing(&mut self, borrowed: Borrowed) -> Result<(), Halt> {
        reached!("head: it takes a result from its peers");
        self.borrowing = None;
        (self.newest, self.peers_stream) = borrowed?;
        if !self.is_gathering {
            self.lose_workers("its workers are late with a command that is sealed");
        }
        self.machine.handle(Event::Borrowed(self.newest.header));
        Ok(())
    }

    fn set_may_lead(&mut self, may_lead: bool) {
        self.may_lead = may_lead && !self.machine.must_step_down();
        self.node.log.set_may_lead(self.may_lead);
    }
}

async fn require_header(node: &Node, batch: BatchNumber, sealed: HeaderHash) -> Result<(), Halt> {
    let held = node.history.header(batch).await.header.hash();
    if held == sealed { Ok(()) } else { Err(Halt::OtherHistory { batch, sealed, held }) }
}

async fn or_never<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
