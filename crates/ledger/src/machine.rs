//! What every node does with its log: judge each motion as it arrives, and let it take effect once
//! its seal is committed.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rootbook_consensus::{Checkpoint, Entry, Event, Events, LogId};
use rootbook_feed::Batch;
use rootbook_host::{Lane, reached};
use rootbook_protocol::{Header, HeaderHash, Published, SignedHeader, SliceSummary};
use rootbook_replica::{Reader, Replica};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::docket::Docket;
use crate::halt::Halt;
use crate::judge::{Candidate, Damaged, Judge, Judgement, id_in};
use crate::node::{Node, View};
use crate::record::{Motion, Record};
use crate::state::State;
use crate::tally::{KEPT_VERDICTS, Report};
use crate::timings::Stage;
use crate::verdict::Verdict;

/// After a restart the log may hold many motions that are not yet known to be committed.
const MAX_DRAFTS: usize = KEPT_VERDICTS / 2;
/// A node that has had nothing to do for this long has caught up as far as it can.
const IDLE: Duration = Duration::from_millis(50);

/// A judged motion that has not taken effect.
struct Draft {
    position: LogId,
    judgement: Judgement,
    /// The state after it.
    state: Arc<State>,
}

struct Machine {
    node: Arc<Node>,
    /// Locked only so that a compute job can own it for a while.
    replica: Arc<Mutex<Replica>>,
    reader: Reader,
    docket: Docket,
    /// One for each of the docket's first live motions, each built on the one before.
    drafts: VecDeque<Draft>,
    /// Published, but still staged in the replica, which a compute job may have.
    unshown: Vec<SignedHeader>,
    view: View,
    committed: LogId,
    may_lead: bool,
}

/// Runs until the node must halt.
pub async fn run(node: Arc<Node>, replica: Replica, mut events: Events) -> Result<(), Halt> {
    let Some(Event::Restore(checkpoint)) = events.next().await else { return Ok(()) };
    let mut machine = Machine::restore(node, Arc::new(Mutex::new(replica)), checkpoint).await?;
    reached!("start: the ledger's books are restored");
    loop {
        // Reading stops at a decided motion, so a long backlog stays on disk.
        while machine.docket.decided().is_none()
            && let Some(Some(event)) = events.next().now_or_never()
        {
            machine.take_in(event).await?;
        }
        if machine.advance(&mut events).await? {
            continue;
        }
        tokio::select! {
            biased;
            () = machine.reader.damaged() => machine.repair().await?,
            () = machine.node.throne.offered() => machine.set_may_lead(false),
            event = events.next() => match event {
                Some(event) => machine.take_in(event).await?,
                None => return Ok(()),
            },
            () = sleep(IDLE), if !machine.may_lead => machine.set_may_lead(true),
        }
    }
}

impl Machine {
    async fn take_in(&mut self, event: Event) -> Result<(), Halt> {
        match event {
            Event::Appended(Entry { id, command }) => {
                let record =
                    Record::decode(command).ok_or(Halt::UnreadableEntry { position: id })?;
                if let Record::Motion(Motion::Submit { .. }) = &record {
                    self.node.timings.reach(id, Stage::Logged);
                }
                self.docket.append(id, record);
            }
            Event::Truncated { from } => self.docket.truncate(from),
            Event::Committed(id) => {
                self.docket.commit(id.index);
                self.committed = id;
            }
            Event::Durable(_) => {}
            Event::Restore(checkpoint) => {
                *self = Self::restore(self.node.clone(), self.replica.clone(), checkpoint).await?;
            }
        }
        Ok(())
    }

    /// Does the next piece of work, and says whether there was any.
    async fn advance(&mut self, events: &mut Events) -> Result<bool, Halt> {
        self.drop_void_drafts().await;
        match self.docket.decided() {
            Some((position, sealed)) if self.is_tree_ahead() || !self.drafts.is_empty() => {
                self.enact(position, sealed).await?;
                self.show_replica().await;
                return Ok(true);
            }
            None if self.view.settled != self.committed => {
                self.view.settled = self.committed;
                self.node.show(&self.view);
            }
            _ => {}
        }
        let may_judge = !self.is_tree_ahead() && self.drafts.len() < MAX_DRAFTS;
        let next = self.docket.live().nth(self.drafts.len()).filter(|_| may_judge);
        let Some((position, motion)) = next.map(|(position, motion)| (position, motion.clone()))
        else {
            return Ok(false);
        };
        self.judge(position, motion, events).await?;
        Ok(true)
    }

    async fn judge(
        &mut self,
        position: LogId,
        motion: Motion,
        events: &mut Events,
    ) -> Result<(), Halt> {
        self.node.timings.reach(position, Stage::Started);
        let state = self.drafts.back().map_or(&self.view.state, |draft| &draft.state).clone();
        let previous = *self.headers().last().expect("there is always the newest published one");
        let saved = match id_in(&motion) {
            Some(id) if id <= state.last_id => self.header_with_id(id).await,
            _ => None,
        };
        let (node, before) = (self.node.clone(), state.clone());
        let asked = motion.clone();
        let mut replica = self.replica.clone().lock_owned().await;
        let job = move || {
            let (workers, secret) = (&*node.host.workers, &node.keys.secret);
            let reach = &|stage| node.timings.reach(position, stage);
            let (replica, state, previous) = (&mut *replica, &*before, &previous);
            Judge { workers, secret, replica, state, previous, saved, reach }.judge(&asked)
        };
        let mut judging = pin!(self.node.host.workers.run(Lane::Compute, job));
        let log = self.node.log.clone();
        let (judged, restore) = loop {
            // In a backlog the seal of the batch before commits meanwhile, and must not wait.
            while let Some((position, sealed)) = self.decided_draft() {
                self.enact(position, sealed).await?;
            }
            // A majority has finished this batch, so what keeps this node is its own machine.
            let _waiting = (self.docket.decided())
                .map(|_| log.waiting_for_disk("its tree to take a batch that is sealed already"));
            tokio::select! {
                biased;
                judged = &mut judging => break (judged, None),
                Some(event) = events.next(), if self.docket.decided().is_none() => match event {
                    Event::Restore(_) => break (judging.await, Some(event)),
                    _ => self.take_in(event).await?,
                },
            }
        };
        self.show_replica().await;
        if let Some(restore) = restore {
            return self.take_in(restore).await;
        }
        let judgement = match judged {
            Ok(judgement) => judgement,
            Err(Damaged { slice }) => {
                tracing::warn!(slice, "a batch met a damaged slice");
                return self.repair().await;
            }
        };
        let verdict = judgement.verdict;
        self.node.reports.send_modify(|reports| reports.push(Report { position, verdict }));
        self.node.timings.reach(position, Stage::Computed);
        self.drafts.push_back(Draft {
            position,
            judgement,
            state: state.after(position.index, &motion, verdict),
        });
        Ok(())
    }

    /// The oldest motion, if its seal is committed and this node has judged it.
    fn decided_draft(&self) -> Option<(LogId, Verdict)> {
        let oldest = self.drafts.front()?;
        self.docket.decided().filter(|(position, _)| *position == oldest.position)
    }

    /// Gives effect to the oldest motion, whose seal is committed.
    async fn enact(&mut self, position: LogId, sealed: Verdict) -> Result<(), Halt> {
        self.node.timings.reach(position, Stage::Sealed);
        if let Some(Draft { judgement, .. }) = self.drafts.pop_front() {
            if judgement.verdict != sealed {
                return Err(Halt::disagreed(position, sealed, judgement.verdict));
            }
            if let Some(candidate) = judgement.candidate {
                self.publish(candidate).await?;
                self.node.timings.publish(position, self.view.newest.header.batch);
            }
        } else if let Verdict::Publish { batch, header, .. } = sealed {
            self.check_restored(batch, header).await?;
        }
        let (_, motion) = self.docket.live().next().expect("a decided motion is live");
        self.view.state = self.view.state.after(position.index, motion, sealed);
        let logged = self.docket.close_decided();
        if let Verdict::Fence { .. } | Verdict::Reject { .. } = sealed {
            self.node.fence_ages.note(position, logged);
        }
        self.view.sealed = position;
        self.node.show(&self.view);
        if !self.may_lead && self.node.is_near_log_head(&self.view) {
            self.set_may_lead(true);
        }
        Ok(())
    }

    /// The only place where a header is signed, so no batch number ever has two.
    async fn publish(
        &mut self,
        Candidate { header, assets, staged }: Candidate,
    ) -> Result<(), Halt> {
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
        self.node.history.archive.append(Batch::whole(published, assets, staged.open)).await?;
        self.view.newest = signed;
        self.unshown.push(signed);
        Ok(())
    }

    /// Brings the replica's readers up to what is published. No root waits for this.
    async fn show_replica(&mut self) {
        let mut replica = self.replica.lock().await;
        self.unshown.drain(..).for_each(|signed| drop(replica.publish(signed)));
    }

    /// Holds a batch that came from an archive, not from judging, against its seal.
    async fn check_restored(&self, batch: u64, sealed: HeaderHash) -> Result<(), Halt> {
        let held = self.node.history.header(batch).await.header.hash();
        if held == sealed { Ok(()) } else { Err(Halt::OtherHistory { batch, sealed, held }) }
    }

    /// A restore may land past the checkpoint. The log then has seals for batches already held.
    fn is_tree_ahead(&self) -> bool {
        self.view.newest.header.batch > self.view.state.batch
    }

    /// The newest published header, then the drafted ones.
    fn headers(&self) -> impl Iterator<Item = &Header> {
        let drafted = self.drafts.iter().flat_map(|draft| &draft.judgement.candidate);
        [&self.view.newest.header].into_iter().chain(drafted.map(|candidate| &candidate.header))
    }

    async fn header_with_id(&self, id: u64) -> Option<Header> {
        if id >= self.view.newest.header.id {
            return self.headers().find(|header| header.id == id).copied();
        }
        let _waiting = self.node.log.waiting_for_disk("an old header to be read");
        self.node.history.header_with_id(id).await.map(|signed| signed.header)
    }

    /// Drops the drafts of motions that were truncated or voided, and all that were built on them.
    async fn drop_void_drafts(&mut self) {
        let pairs = self.drafts.iter().zip(self.docket.live());
        let standing =
            pairs.take_while(|(draft, (position, _))| draft.position == *position).count();
        if standing < self.drafts.len() {
            self.drafts.truncate(standing);
            let tip = self.headers().last().map_or(0, |header| header.batch);
            self.replica.lock().await.discard_after(tip);
        }
    }

    async fn restore(
        node: Arc<Node>,
        replica: Arc<Mutex<Replica>>,
        checkpoint: Checkpoint,
    ) -> Result<Self, Halt> {
        let Checkpoint { applied, state } = checkpoint;
        let state = State::decode(&state).ok_or(Halt::UnreadableEntry { position: applied })?;
        node.hide_view();
        node.fence_ages.note(applied, Instant::now());
        let newest = node.history.restore(&mut *replica.lock().await, state.batch).await?;
        let view = View { sealed: applied, settled: applied, state: Arc::new(state), newest };
        node.show(&view);
        let (reader, docket, drafts) =
            (replica.lock().await.reader(), Docket::default(), VecDeque::new());
        Ok(Self {
            node,
            replica,
            reader,
            docket,
            drafts,
            unshown: Vec::new(),
            view,
            committed: applied,
            may_lead: false,
        })
    }

    /// Replaces damaged slices from this node's disk or its peers', while another node leads.
    async fn repair(&mut self) -> Result<(), Halt> {
        self.set_may_lead(false);
        self.node.hide_view();
        self.drafts.clear();
        let (mut replica, batch) = (self.replica.lock().await, self.view.newest.header.batch);
        self.view.newest = self.node.history.restore(&mut replica, batch).await?;
        self.node.show(&self.view);
        Ok(())
    }

    fn set_may_lead(&mut self, may_lead: bool) {
        self.may_lead = may_lead;
        self.node.log.set_may_lead(may_lead);
    }
}
