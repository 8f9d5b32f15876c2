//! The ledger's rules: the result of one command, given all that came before it.
//!
//! Every node must reach the same one, so nothing here reads a clock, a setting or the network.

use std::sync::Arc;

use rootbook_client::submit::{ChunkTable, Kind, Malformed, Reason, RowsChunk};
use rootbook_host::{Workers, reached};
use rootbook_protocol::{Header, Secret};
use rootbook_replica::{Replica, RowsDigest, StageError, Staged, Tagger};

use crate::command::{Command, Open, Submit};
use crate::fences::Rejection;
use crate::result::CommandResult;
use crate::state::State;

/// A command, and the ledger as it will stand if every earlier one is sealed as this node expects.
pub struct Execution {
    pub command: Command,
    pub chunks: Vec<RowsChunk>,
    /// How many of them the tree's open batch has taken.
    pub applied: usize,
    pub state: Arc<State>,
    pub previous: Header,
    /// The header that already has the command's id, if one does.
    pub saved: Option<Header>,
}

pub struct Executed {
    pub result: CommandResult,
    /// Present if the result is to publish.
    pub candidate: Option<Box<Candidate>>,
}

/// A batch that is in the tree as an unpublished version.
pub struct Candidate {
    pub header: Header,
    pub staged: Staged,
}

impl From<CommandResult> for Executed {
    fn from(result: CommandResult) -> Self {
        Self { result, candidate: None }
    }
}

/// The node's own tree is at fault, so it has no result until that is repaired.
pub struct Damaged {
    pub slice: usize,
}

/// Why a submit gets no batch.
enum Failure {
    Rejected(Reason),
    Garbled,
    Damaged(Damaged),
}

/// Its calls block, on all the compute threads.
pub struct Executor<'a> {
    pub workers: &'a (dyn Workers + 'static),
    pub secret: &'a Secret,
    pub replica: &'a mut Replica,
    /// Called when a closed batch's last rows have their tags.
    pub on_applied: &'a dyn Fn(),
}

impl Executor<'_> {
    /// Adds rows to the tree's open batch, or opens one with them.
    pub fn apply(&mut self, kind: Kind, chunks: &[RowsChunk]) {
        // The close repeats any error.
        _ = self.opened(kind).apply(chunks, reader(kind));
    }

    fn opened(&mut self, kind: Kind) -> &mut Replica {
        if self.replica.open_rows().is_none() {
            self.replica.open(self.secret, kind);
        }
        self.replica
    }

    /// Leaves the tree with no open batch.
    pub fn execute(&mut self, execution: &Execution) -> Result<Executed, Damaged> {
        assert_eq!(self.replica.open_rows().is_some(), execution.applied > 0);
        let executed = match execution.command {
            Command::Submit(submit) => self.submit(&submit, execution),
            Command::Fence { id } => Ok(fence(id, execution).into()),
            Command::ChangeKey { key } => Ok(CommandResult::ChangeKey { key }.into()),
        };
        self.replica.discard_open();
        executed
    }

    fn submit(&mut self, submit: &Submit, execution: &Execution) -> Result<Executed, Damaged> {
        let Execution { chunks, state, saved, .. } = execution;
        let (id, last_id) = (submit.open.id, state.last_id);
        let is_fenced = state.fences.stops(id, submit.close.ticket);
        let executed = match saved {
            _ if !submit.is_completed_by(ChunkTable::default(), chunks) => Err(Failure::Garbled),
            Some(saved) => match repeat(self.workers, self.secret, submit.open, chunks, saved) {
                CommandResult::Stopped { reason } => Err(Failure::Rejected(reason)),
                result => Ok(result.into()),
            },
            None if id < last_id => Err(Failure::Rejected(Reason::IdTooLow { last_id })),
            None if is_fenced => Err(Failure::Rejected(state.fences.reason_for(submit))),
            None => match state.out_of_turn(submit) {
                Some(reason) => Err(Failure::Rejected(reason)),
                None => self.close(submit, execution),
            },
        };
        let result = match executed {
            Ok(executed) => return Ok(executed),
            Err(Failure::Damaged(damaged)) => return Err(damaged),
            Err(Failure::Rejected(reason)) if is_fenced || id < last_id => {
                CommandResult::Stopped { reason }
            }
            Err(Failure::Rejected(reason)) => {
                CommandResult::Reject { id, rejection: Rejection::of(submit, reason) }
            }
            Err(Failure::Garbled) => {
                reached!("ledger: a batch's rows are not those that were closed");
                CommandResult::Void
            }
        };
        Ok(result.into())
    }

    fn close(
        &mut self,
        Submit { open, close }: &Submit,
        execution: &Execution,
    ) -> Result<Executed, Failure> {
        let Execution { chunks, applied, state, previous, .. } = execution;
        _ = self.opened(open.kind).apply_last(&chunks[*applied..], reader(open.kind));
        (self.on_applied)();
        let staged = self.replica.close()?;
        assert_eq!(staged.batch, previous.batch + 1, "the tree is at the previous header");

        let is_same_list = staged.assets.count() == previous.asset_count;
        let header = Header {
            ledger: previous.ledger,
            batch: staged.batch,
            id: open.id,
            time_ms: close.time_ms.max(previous.time_ms),
            previous: previous.hash(),
            pre_root: previous.post_root,
            post_root: staged.root,
            slicing: previous.slicing,
            table: staged.table_digest,
            asset_count: staged.assets.count(),
            assets: if is_same_list { previous.assets } else { staged.assets.digest() },
            rows_mark: self.secret.rows_mark(&previous.ledger, open.id, &staged.rows_digest),
            key_id: previous.next_key.id(),
            next_key: state.next_key,
        };
        let result =
            CommandResult::Publish { id: open.id, batch: header.batch, header: header.hash() };
        Ok(Executed { result, candidate: Some(Box::new(Candidate { header, staged })) })
    }
}

fn fence(id: u64, Execution { state, saved, .. }: &Execution) -> CommandResult {
    let earlier = state.fences.rejection(id).map(|rejection| rejection.reason);
    match (saved, state.last_id) {
        (Some(saved), _) => CommandResult::AlreadySaved { batch: saved.batch },
        (None, last_id) if id < last_id => {
            CommandResult::Stopped { reason: Reason::IdTooLow { last_id } }
        }
        (None, _) => CommandResult::Fence { id, reason: earlier.unwrap_or(Reason::Fenced) },
    }
}

/// Holds rows against the header that already has their id. Needs no tree, and blocks.
pub fn repeat(
    workers: &(dyn Workers + 'static),
    secret: &Secret,
    Open { kind, .. }: Open,
    chunks: &[RowsChunk],
    &Header { ledger, id, batch, slicing, rows_mark, .. }: &Header,
) -> CommandResult {
    let mut digest = RowsDigest::new(secret, slicing, kind);
    let added = digest.add(workers, chunks, reader(kind));
    match added.map(|()| secret.rows_mark(&ledger, id, &digest.finish(workers))) {
        Ok(mark) if mark == rows_mark => CommandResult::AlreadySaved { batch },
        Err(Malformed::Checksum) => CommandResult::Void,
        _ => CommandResult::Stopped { reason: Reason::SavedWithOtherRows { batch } },
    }
}

fn reader(kind: Kind) -> impl Fn(&RowsChunk, &mut Tagger<'_>) -> Result<(), Malformed> {
    move |chunk, tagger| chunk.read(kind, &mut Vec::new()).map(|rows| tagger.push(&rows))
}

impl From<StageError> for Failure {
    fn from(error: StageError) -> Self {
        Self::Rejected(match error {
            StageError::Damaged { slice } => return Self::Damaged(Damaged { slice }),
            StageError::Refused(reason) => reason,
            StageError::Malformed(malformed) => match malformed {
                Malformed::Checksum => return Self::Garbled,
                Malformed::Format => Reason::Unreadable,
                Malformed::Account { row } => Reason::BadAccount { row },
                Malformed::Asset { row } => Reason::BadAsset { row },
                Malformed::NegativeBalance { row } => Reason::NegativeBalance { row },
            },
        })
    }
}
