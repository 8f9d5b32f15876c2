//! What every node does with its log, as a state machine. It is handed [`Event`]s and asked for
//! [`Action`]s, which `commit/driver.rs` carries out.
//!
//! 1. Rows go into the tree's open batch as they reach the log, ahead of the sync.
//! 2. A command is executed at once, and its result is reported. Until its seal commits the result is
//!    a *draft*, and the next command is executed on top of it.
//! 3. The leader seals the result that a majority reports. A crash up to here leaves the command in
//!    the log for the next leader to seal, or in too few logs to count.
//! 4. The seal commits. It follows the command in the log, so a majority then holds both durably.
//! 5. The result is written to the anchor, [if possible](anchoring) during step 4. Once it knows of both, each
//!    node applies its draft, or halts if that differs.

mod anchoring;

use std::collections::VecDeque;
use std::sync::Arc;

use rootbook_io::reached;
use rootbook_protocol::{BatchId, BatchNumber, Header};
use rootbook_raft::{LogId, Term};
use rootbook_submit::{Kind, RowsChunk};

use crate::halt::Halt;
use crate::rules::chain::{Chain, MAX_UNANCHORED, Tip};
use crate::rules::command::{Command, Open};
use crate::rules::execute::{Candidate, Executed, Execution};
use crate::rules::format::{Format, Rises};
use crate::rules::pending::{Cleared, Item, Pending};
use crate::rules::quorum::{KEPT_REPORTS, Quorum, Report};
use crate::rules::record::{Record, Seal};
use crate::rules::result::CommandResult;
use crate::rules::slot::Anchored;
use crate::rules::state::State;

/// After a restart the log may hold many commands that are not yet known to be committed.
pub const MAX_DRAFTS: usize = KEPT_REPORTS / 2;

pub enum Event {
    Appended(LogId, Record),
    /// That of the entry which was just appended, unless it is a leader's first and so has none.
    AppendedIn(Format),
    Truncated {
        from: u64,
    },
    Committed(LogId),
    /// The log knew this entry to be committed while it was still in that entry's term.
    CommittedInTerm(LogId),
    /// The term that this node has won, for as long as it may still lead it.
    Leading(Option<Term>),
    Reported {
        voter: usize,
        report: Report,
    },
    /// Whose reports count from now on.
    Voters(Vec<usize>),
    /// Most voters have restarted, perhaps on old disks, under a node that had reached this term.
    Doubted(Term),
    /// That voter's reports no longer count, until it repeats them.
    Lost {
        voter: usize,
    },
    /// The job is done: `None` for [`Action::ApplyRows`].
    Worked(Option<Executed>),
    /// The tree was rebuilt at this published header, and has nothing unpublished.
    Repaired(Header),
    /// The tree takes no job until it is [repaired](Self::Repaired), and its last will not end.
    /// Drafts stand, since each has all that publishing needs.
    TreeLost,
    /// The [awaited](Machine::awaited) command is to take effect with no result of this node's. This
    /// is the newest published header, which is its batch or a later one if it has a batch.
    Borrowed(Header),
}

pub enum Action {
    /// A job for the tree, which takes one at a time. Answer with [`Event::Worked`].
    ApplyRows {
        kind: Kind,
        chunks: Vec<RowsChunk>,
    },
    /// Likewise. If the id is older than any header here, `look_up` asks for `saved` to be found.
    Execute {
        position: LogId,
        execution: Box<Execution>,
        look_up: Option<BatchId>,
    },
    /// The rows' job is holding up a command, so it should leave what it can to that.
    Hurry,
    /// Drop the tree's open batch, and its versions after this batch.
    Discard {
        after: BatchNumber,
    },
    Report(Report),
    Seal {
        term: Term,
        seal: Seal,
    },
    /// Log a [`Record::Cancel`], and no more requests if the term has begun to take them.
    Cancel {
        term: Term,
    },
    /// The command has taken effect. A new batch comes with its candidate, unless the tree was
    /// restored past it or it was borrowed.
    Apply {
        seal: Seal,
        command: Command,
        candidate: Option<Box<Candidate>>,
    },
    /// The anchor has taken results that took effect here before it was founded.
    Recall(Vec<Anchored>),
    /// [`Machine::progress`] has moved without a command.
    Show,
    /// Everything that earlier leaders committed has taken effect, so requests may be taken.
    Lead {
        term: Term,
        inherited: Inherited,
    },
}

/// What earlier terms have left undecided.
#[derive(Default)]
pub struct Inherited {
    pub commands: Vec<(LogId, Command)>,
    pub open: Option<(Open, Vec<RowsChunk>)>,
}

/// How far the log has taken effect.
#[derive(Clone)]
pub struct Progress {
    /// Every command up to this entry has taken effect, and no later one needs an entry up to it.
    /// So a checkpoint may lie here.
    pub applied: LogId,
    /// Every seal up to this committed entry has taken effect.
    pub settled: LogId,
    /// The oldest command or open batch that has yet to take effect.
    pub next: Option<LogId>,
    /// As of `applied`.
    pub state: Arc<State>,
}

/// An executed command that has not taken effect.
struct DraftResult {
    position: LogId,
    executed: Executed,
    /// The state after it.
    state: Arc<State>,
}

/// The tree's open batch has the chunks up to this entry.
#[derive(Clone, Copy)]
struct Working {
    position: LogId,
    chunks: usize,
}

enum Job {
    ApplyRows { is_hurried: bool },
    Execute { position: LogId, command: Command },
    Repair,
}

struct Leading {
    term: Term,
    /// It has proposed the seal of every command up to here, or cancelled it.
    sealed: LogId,
    takes_requests: bool,
    /// It has cancelled this command after it began to take requests. A pipelined batch counts on the
    /// one before staying in the log for the whole term, so the term must end.
    cancelled: Option<LogId>,
}

pub struct Machine {
    pending: Pending,
    rises: Rises,
    chain: Chain,
    /// A marker may undo a commit that the anchor lacks, so no checkpoint passes these before it has them.
    cleared: VecDeque<Cleared>,
    /// The commits after `progress.settled`.
    unsettled: VecDeque<LogId>,
    /// Unsealed commands up to here may come from an old disk, so a leader cancels them. At first it
    /// is the end of the log.
    doubted_up_to: LogId,
    last_appended: LogId,
    committed: LogId,
    committed_in_term: LogId,
    progress: Progress,
    /// The newest published header.
    newest: Header,
    /// One for each of the first live items, each built on the one before.
    drafts: VecDeque<DraftResult>,
    /// Of the live item after the drafts.
    working: Option<Working>,
    job: Option<Job>,
    /// The tree holds work that the log no longer backs.
    is_tree_stale: bool,
    /// The oldest command needs no draft.
    is_borrowed: bool,
    unreported: VecDeque<Report>,
    quorum: Quorum,
    leading: Option<Leading>,
}

impl Machine {
    /// From a checkpoint at `applied`, with the tree at `newest`, which may be a later batch.
    pub fn new(
        applied: LogId,
        doubted_up_to: LogId,
        state: State,
        newest: Header,
        tip: Tip,
    ) -> Self {
        assert!(newest.batch >= state.batch, "a restore reaches the checkpoint");
        Self {
            pending: Pending::default(),
            rises: Rises::default(),
            chain: Chain::new(tip),
            cleared: VecDeque::new(),
            unsettled: VecDeque::new(),
            doubted_up_to,
            last_appended: applied,
            committed: applied,
            committed_in_term: LogId::GENESIS,
            progress: Progress { applied, settled: applied, next: None, state: Arc::new(state) },
            newest,
            drafts: VecDeque::new(),
            working: None,
            job: None,
            is_tree_stale: false,
            is_borrowed: false,
            unreported: VecDeque::new(),
            quorum: Quorum::default(),
            leading: None,
        }
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// Whether a command is sealed and anchored that has not taken effect here.
    pub fn is_behind(&self) -> bool {
        self.awaited().is_some()
    }

    /// That command's seal.
    pub fn awaited(&self) -> Option<Seal> {
        self.pending.decided().filter(|_| self.chain.admits(self.pending.all_decided()))
    }

    /// A long backlog stays on disk. But all that can be waiting for the anchor is read, and what
    /// follows it, since the next batch is computed meanwhile.
    pub fn wants_more_log(&self) -> bool {
        !self.is_behind() && self.pending.all_decided().count() <= self.most_waiting()
    }

    /// Whether this node leads a term that takes no more requests, and whose cancel is committed.
    pub fn must_step_down(&self) -> bool {
        let cancelled = self.leading.as_ref().and_then(|leading| leading.cancelled);
        cancelled.is_some_and(|position| !self.pending.has(position))
    }

    /// Only takes note. What follows from it comes out of [`Self::next_action`].
    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Appended(id, record) => {
                self.last_appended = id;
                self.pending.append(id, record);
            }
            Event::AppendedIn(format) => self.rises.append(self.last_appended, format),
            Event::Truncated { from } => {
                self.pending.truncate(from);
                self.rises.truncate(from);
            }
            Event::Committed(id) => {
                assert!(id >= self.committed, "a commit is never undone");
                self.committed = id;
                self.unsettled.push_back(id);
                self.cleared.extend(self.pending.commit(id.index));
                let format = self.rises.commit(id.index);
                if let Some(format) = format.filter(|it| *it > self.progress.state.format) {
                    reached!("ledger: the log's format rises");
                    Arc::make_mut(&mut self.progress.state).format = format;
                }
            }
            Event::CommittedInTerm(id) => self.committed_in_term = id,
            Event::Leading(term) if term != self.leading.as_ref().map(|it| it.term) => {
                let sealed = LogId::GENESIS;
                self.leading = term.map(|term| Leading {
                    term,
                    sealed,
                    takes_requests: false,
                    cancelled: None,
                });
            }
            Event::Leading(_) => {}
            Event::Reported { voter, report } => {
                self.quorum.hear(voter, report);
                if self.leading.is_some() && self.quorum.results_differ(report.position) {
                    tracing::warn!(position = %report.position, "the results so far differ, so more are awaited");
                }
            }
            Event::Voters(voters) => self.quorum.set_voters(&voters),
            Event::Doubted(term) => {
                self.doubted_up_to = self.doubted_up_to.max(LogId { term, index: u64::MAX });
            }
            Event::Lost { voter } => self.quorum.forget(voter),
            Event::Worked(executed) => self.finish_job(executed),
            Event::Repaired(newest) => {
                assert!(newest.batch >= self.newest.batch, "a published batch is never lost");
                (self.newest, self.working, self.job) = (newest, None, None);
                self.drafts.clear();
            }
            Event::TreeLost => (self.working, self.job) = (None, Some(Job::Repair)),
            Event::Borrowed(newest) => {
                assert!(matches!(self.job, Some(Job::Repair)) && self.drafts.is_empty());
                assert!(newest.batch >= self.newest.batch, "a published batch is never lost");
                (self.newest, self.is_borrowed) = (newest, true);
            }
        }
    }

    /// Call it until it gives `None`, after any events.
    pub fn next_action(&mut self) -> Result<Option<Action>, Halt> {
        self.drop_stale_work();
        self.hold_unnamed_seal();
        Ok(match self.unreported.pop_front().map(Action::Report).or_else(|| self.seal()) {
            Some(action) => Some(action),
            None => self
                .apply()?
                .or_else(|| self.work())
                .or_else(|| self.settle())
                .or_else(|| self.lead()),
        })
    }

    fn work(&mut self) -> Option<Action> {
        if let Some(Job::ApplyRows { is_hurried: is_hurried @ false }) = &mut self.job {
            *is_hurried = self.pending.live().nth(self.drafts.len())?.command.is_some();
            return is_hurried.then_some(Action::Hurry);
        } else if self.job.is_some() {
            return None;
        } else if std::mem::take(&mut self.is_tree_stale) {
            return Some(Action::Discard { after: self.tip().batch });
        } else if self.is_tree_ahead() || self.drafts.len() == MAX_DRAFTS {
            return None;
        }
        let item = self.pending.live().nth(self.drafts.len())?;
        let (position, state) = (item.position(), self.drafted_state().clone());
        let applied = self.working.map_or(0, |working| working.chunks);
        let Some(command) = item.command.clone() else {
            // A repeat of a saved id needs no tree, and waits for its close.
            let open = item.still_open().expect("a live item is open or a command");
            let chunks = item
                .chunks
                .get(applied..)
                .filter(|new| !new.is_empty() && open.id > state.last_id)?;
            self.working = Some(Working { position, chunks: item.chunks.len() });
            self.job = Some(Job::ApplyRows { is_hurried: false });
            return Some(Action::ApplyRows { kind: open.kind, chunks: chunks.to_vec() });
        };
        let saved = self.headers().find(|header| Some(header.id) == command.id()).copied();
        let (chunks, previous) = (item.chunks.clone(), *self.tip());
        let look_up = command.id().filter(|id| *id < self.newest.id);
        (self.working, self.job) =
            (None, Some(Job::Execute { position, command: command.clone() }));
        let execution = Box::new(Execution { command, chunks, applied, state, previous, saved });
        Some(Action::Execute { position, execution, look_up })
    }

    fn finish_job(&mut self, executed: Option<Executed>) {
        match (self.job.take().expect("a job was running"), executed) {
            // It was built on drafts that have gone since.
            _ if self.is_tree_stale => {}
            (Job::Execute { position, command }, Some(executed)) => {
                let state = self.drafted_state().after(position.index, &command, executed.result);
                self.unreported.push_back(Report { position, result: executed.result });
                self.drafts.push_back(DraftResult { position, executed, state });
            }
            (Job::ApplyRows { .. }, None) => {}
            _ => unreachable!("only a command has a result"),
        }
    }

    /// Seals go in the order of their commands, whichever term those are from.
    fn seal(&mut self) -> Option<Action> {
        // Until it has read its own first entry, it may not have read all earlier seals.
        let leading = self.leading.as_ref().filter(|it| it.term == self.last_appended.term)?;
        let term = leading.term;
        let position = self.next_to_seal(leading)?;
        let result = if let Some(early) = self.early_seal_of(position) {
            reached!("ledger: a leader seals a batch that an earlier one anchored");
            early.result
        } else if position <= self.doubted_up_to {
            return self.cancel(position);
        } else if self.pending.sealed_count(leading.sealed) < self.count_anchored() + MAX_UNANCHORED
        {
            self.quorum.agreed(position)?
        } else {
            return None;
        };
        if position.term < term {
            reached!("ledger: a leader seals a command of an earlier term");
        }
        assert!(position.term <= term, "a leader has no entry of a later term");
        self.leading.as_mut()?.sealed = position;
        let seal = Seal { position, result, anchor: self.chain.generation() };
        Some(Action::Seal { term, seal })
    }

    fn next_to_seal(&self, leading: &Leading) -> Option<LogId> {
        self.pending.unsealed().find(|it| *it > leading.sealed && leading.cancelled.is_none())
    }

    /// Old disks may hold a close that lost its batch number to another. Only the exchange may know
    /// of that, and it shows its header when it sends the batch again. A node that stayed
    /// up may hold or yet read such a close too, if the others have since gone back to old disks.
    fn cancel(&mut self, oldest: LogId) -> Option<Action> {
        let leading = self.leading.as_mut()?;
        // The leader that logged it may be writing its slot, until a slot names this term.
        let is_named = self.chain.slot().is_some_and(|slot| slot.committed.term >= leading.term);
        if oldest.term < leading.term && !is_named {
            return None;
        }
        reached!("ledger: a leader cancels commands from before a start");
        leading.cancelled = leading.takes_requests.then_some(oldest);
        leading.sealed = self.last_appended;
        Some(Action::Cancel { term: leading.term })
    }

    fn apply(&mut self) -> Result<Option<Action>, Halt> {
        let Progress { applied, state, .. } = &self.progress;
        if let Some(results) = self.chain.recall(state.ticket.0, |it| state.is_past(it, *applied)) {
            Arc::make_mut(&mut self.progress.state).anchored = Some(self.chain.tip());
            return Ok(Some(Action::Recall(results)));
        }
        let Some(seal @ Seal { position, result, .. }) = self.awaited() else {
            if self.awaits_early_seal() {
                return Ok(None);
            }
            let next = self.pending.decided();
            return self.chain.require_earlier_results(self.committed, next).map(|()| None);
        };
        let candidate = match self.drafts.pop_front() {
            Some(DraftResult { position: drafted, executed, .. }) => {
                assert_eq!(drafted, position, "the oldest draft is of the oldest command");
                if executed.result != result {
                    return Err(Halt::disagreed(position, result, executed.result));
                }
                executed.candidate
            }
            None if std::mem::take(&mut self.is_borrowed) || self.is_tree_ahead() => None,
            None => return Ok(None),
        };
        let (command, _) = self.pending.pop_decided();
        self.chain.pass(&seal, &command, self.committed.term)?;
        assert!(position > self.progress.applied, "commands take effect in the order of the log");
        if let CommandResult::Publish { id, batch, .. } = result {
            assert!(id > self.progress.state.last_id, "saved ids increase");
            assert_eq!(batch, self.progress.state.batch + 1, "batches are sealed in order");
        }
        if let Some(Candidate { header, .. }) = candidate.as_deref() {
            assert_eq!(header.previous, self.newest.hash(), "a header follows the one before");
            self.newest = *header;
        }
        self.progress.state = self.progress.state.after(position.index, &command, result);
        Arc::make_mut(&mut self.progress.state).anchored = Some(self.chain.tip());
        self.progress.applied = position;
        self.progress.next = self.pending.live().next().map(Item::position);
        Ok(Some(Action::Apply { seal, command, candidate }))
    }

    fn settle(&mut self) -> Option<Action> {
        let before = (self.progress.settled, self.progress.applied);
        self.progress.next = self.pending.live().next().map(Item::position);
        let first_waiting = self.pending.decided_at();
        let is_settled = |id: &mut LogId| first_waiting.is_none_or(|seal| *id < seal);
        while let Some(id) = self.unsettled.pop_front_if(is_settled) {
            self.progress.settled = id;
        }
        // A later term's entry need not lie on this log.
        let anchored = self.chain.slot().map(|slot| slot.committed);
        let anchored = anchored.filter(|id| id.term <= self.committed.term);
        while let Some(cleared) = self.cleared.pop_front_if(|it| Some(it.at) <= anchored) {
            self.progress.applied = self.progress.applied.max(cleared.position);
        }
        (before != (self.progress.settled, self.progress.applied)).then_some(Action::Show)
    }

    fn lead(&mut self) -> Option<Action> {
        let settled = self.progress.settled;
        let leading =
            self.leading.as_mut().filter(|it| !it.takes_requests && it.term == settled.term)?;
        if self.pending.unsealed().any(|position| position <= self.doubted_up_to) {
            return None;
        }
        leading.takes_requests = true;
        let live = || self.pending.live();
        let inherited = Inherited {
            commands: live()
                .filter_map(|item| Some((item.position(), item.command.clone()?)))
                .collect(),
            open: live().find_map(|item| Some((item.still_open()?, item.chunks.clone()))),
        };
        Some(Action::Lead { term: leading.term, inherited })
    }

    /// Forgets the work on entries that were truncated or dropped, and all that was built on it.
    fn drop_stale_work(&mut self) {
        let pairs = self.drafts.iter().zip(self.pending.live());
        let kept = pairs.take_while(|(draft, item)| draft.position == item.position()).count();
        let next = self.pending.live().nth(kept);
        let is_backed =
            |working: Working| next.is_some_and(|item| item.has_entry(working.position));
        if kept < self.drafts.len() || !self.working.is_none_or(is_backed) {
            reached!("ledger: work on the tree is discarded");
            self.drafts.truncate(kept);
            (self.working, self.is_tree_stale) = (None, true);
        }
    }

    /// A restore may land past the checkpoint. The log then has seals for batches already held.
    fn is_tree_ahead(&self) -> bool {
        self.newest.batch > self.progress.state.batch
    }

    fn drafted_state(&self) -> &Arc<State> {
        self.drafts.back().map_or(&self.progress.state, |draft| &draft.state)
    }

    /// The newest published header, then the drafted ones.
    fn headers(&self) -> impl Iterator<Item = &Header> {
        let drafted = self.drafts.iter().flat_map(|draft| &draft.executed.candidate);
        [&self.newest].into_iter().chain(drafted.map(|candidate| &candidate.header))
    }

    fn tip(&self) -> &Header {
        self.headers().last().expect("there is always the newest published one")
    }
}

#[cfg(test)]
mod tests;
