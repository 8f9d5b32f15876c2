//! The ledger's rules: the result of one command, given all that came before it.
//!
//! Every node must reach the same one, so nothing here reads a clock, a setting or the network.

use std::sync::Arc;

use rootbook_io::{Workers, reached};
use rootbook_protocol::{AssetList, BatchId, Header, PublicKey, Secret};
use rootbook_replica::{Owing, Replica, RowsDigest, StageError, Staged, Tagger};
use rootbook_submit::{BadRows, ChunkTable, Kind, Malformed, Reason, RowsChunk, Shortfall};

use crate::rules::command::{Command, Open, Submit, highest_id_after};
use crate::rules::fences::{Rejection, Remark};
use crate::rules::limits::{self, Movement};
use crate::rules::result::CommandResult;
use crate::rules::state::State;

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
    /// No part of the result, so they are neither agreed nor logged.
    pub shortfalls: Vec<Shortfall>,
    /// Nor are these, but for the first.
    pub breaches: Vec<Reason>,
}

/// A batch that is in the tree as an unpublished version.
pub struct Candidate {
    pub header: Header,
    pub staged: Staged,
}

impl From<CommandResult> for Executed {
    fn from(result: CommandResult) -> Self {
        Self { result, candidate: None, shortfalls: Vec::new(), breaches: Vec::new() }
    }
}

/// The node's own tree is at fault, so it has no result until that is repaired.
pub struct Damaged {
    pub slice: usize,
}

/// For a tree in this process. Its calls block, on all the compute threads.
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
        let executed = match execution.without_tree(self.workers, self.secret) {
            Ok(result) => Ok(result.into()),
            Err(kind) => {
                _ = self.opened(kind).apply_last(execution.unapplied(), reader(kind));
                (self.on_applied)();
                let before = execution.has_limits().then(|| self.replica.owing());
                match self.replica.close() {
                    Ok(staged) => Ok(self.conclude_within_limits(execution, staged, before)),
                    Err(error) => execution.fail(error),
                }
            }
        };
        self.replica.discard_open();
        executed
    }

    /// `before` is what was owed, if there are limits.
    fn conclude_within_limits(
        &mut self,
        execution: &Execution,
        staged: Staged,
        before: Option<Owing>,
    ) -> Executed {
        let movement = before.map(|before| Movement { before, after: self.replica.owing() });
        match movement.and_then(|it| execution.breach(self.workers, &staged.assets, &it)) {
            None => execution.conclude(self.secret, staged),
            Some(rejected) => {
                self.replica.discard_after(staged.batch - 1);
                rejected
            }
        }
    }
}

impl Execution {
    /// The checks that need no tree: the rows' digest, the id, the fences and the order. Blocks.
    ///
    /// `Ok` if they decide the command. `Err` is no failure: it gives the kind of a batch that has
    /// passed them all, and which the tree must now close.
    pub fn without_tree(
        &self,
        workers: &(dyn Workers + 'static),
        secret: &Secret,
    ) -> Result<CommandResult, Kind> {
        let Self { chunks, state, saved, .. } = self;
        let submit = match &self.command {
            Command::Submit(submit) => submit,
            &Command::Fence { id } => return Ok(fence(id, self)),
            Command::Rules(_) => return Ok(CommandResult::Rules),
            Command::Approve(_) => return Ok(CommandResult::Approved),
            &Command::ChangeKey { key } => return Ok(CommandResult::ChangeKey { key }),
            &Command::RaiseMaxRows { rows } => {
                return Ok(CommandResult::MaxRows { rows: rows.max(state.max_rows) });
            }
        };
        let (last_id, highest_id) = (state.last_id, highest_id_after(state.last_id));
        let reason = match saved {
            _ if !submit.is_completed_by(ChunkTable::default(), chunks) => return Ok(garbled()),
            Some(saved) => match repeat(workers, secret, submit.open, chunks, saved) {
                CommandResult::Stopped { reason } => reason,
                CommandResult::AlreadySaved { batch }
                    if let Some(note) = &submit.close.note
                        && state.last_note.denies(batch, note) =>
                {
                    Reason::SavedWithOtherNote { batch: batch.0 }
                }
                result => return Ok(result),
            },
            None if submit.open.id < last_id => Reason::IdTooLow { last_id: last_id.0 },
            None if submit.close.limits_id && submit.open.id > highest_id => {
                Reason::IdTooHigh { highest_id: highest_id.0 }
            }
            None if self.is_fenced() => state.fences.reason_for(submit),
            None => state.out_of_turn(submit).ok_or(submit.open.kind)?,
        };
        Ok(self.reject(reason))
    }

    pub fn has_limits(&self) -> bool {
        !self.state.rules.limits.is_empty()
    }

    /// The rejection of a staged batch that breaks a limit, unless it is approved. `assets` is its list. Blocks.
    pub fn breach(
        &self,
        workers: &(dyn Workers + 'static),
        assets: &AssetList,
        movement: &Movement,
    ) -> Option<Executed> {
        let batch = (self.submit(), &self.chunks[..]);
        let breaches = limits::breaches(workers, &self.state, batch, assets, movement);
        let result = self.reject(*breaches.first()?);
        Some(Executed { breaches, ..result.into() })
    }

    /// The chunks that the tree's open batch has yet to take.
    pub fn unapplied(&self) -> &[RowsChunk] {
        &self.chunks[self.applied..]
    }

    fn submit(&self) -> &Submit {
        let Command::Submit(submit) = &self.command else { unreachable!("only a batch has rows") };
        submit
    }

    fn is_fenced(&self) -> bool {
        let Submit { open, close } = self.submit();
        self.state.fences.stops(open.id, close.ticket)
    }

    /// A rejection raises a fence, unless a fence or a higher saved id already stops this submit.
    pub fn reject(&self, reason: Reason) -> CommandResult {
        let submit @ Submit { open: Open { id, .. }, .. } = self.submit();
        if self.is_fenced() || *id < self.state.last_id {
            return CommandResult::Stopped { reason };
        }
        CommandResult::Reject { id: *id, rejection: Rejection::of(submit, reason) }
    }

    /// The result of a batch that could not be staged.
    pub fn fail(&self, error: StageError) -> Result<Executed, Damaged> {
        let reason = match error {
            StageError::Damaged { slice } => return Err(Damaged { slice }),
            StageError::Refused(BadRows { first, shortfalls }) => {
                return Ok(Executed { shortfalls, ..self.reject(*first).into() });
            }
            StageError::ListFull { row, fault } => {
                let limit = AssetList::MAX_ASSETS as u32;
                let mut result = self.reject(Reason::TooManyAssets { row, limit });
                if let CommandResult::Reject { rejection, .. } = &mut result {
                    rejection.remark = Remark(fault.as_ref().map(|it| *it.first));
                }
                let shortfalls = fault.map_or(Vec::new(), |it| it.shortfalls);
                return Ok(Executed { shortfalls, ..result.into() });
            }
            StageError::Malformed(malformed) => match malformed {
                Malformed::Checksum => return Ok(garbled().into()),
                Malformed::Format => Reason::Unreadable,
                Malformed::Account { row } => Reason::BadAccount { row },
                Malformed::Asset { row } => Reason::BadAsset { row },
                Malformed::NegativeBalance { row } => Reason::NegativeBalance { row },
            },
        };
        Ok(self.reject(reason).into())
    }

    /// Makes the header of a batch that was staged.
    pub fn conclude(&self, secret: &Secret, staged: Staged) -> Executed {
        let (Self { state, previous, .. }, Submit { open, close }) = (self, self.submit());
        let header =
            header_after(previous, secret, &staged, (open.id, close.time_ms), state.next_key);
        let result =
            CommandResult::Publish { id: open.id, batch: header.batch, header: header.hash() };
        Executed { candidate: Some(Box::new(Candidate { header, staged })), ..result.into() }
    }
}

pub fn header_after(
    previous: &Header,
    secret: &Secret,
    staged: &Staged,
    (id, closed_ms): (BatchId, u64),
    next_key: PublicKey,
) -> Header {
    assert_eq!(staged.batch, previous.batch + 1, "the tree is at the previous header");

    let is_same_list = staged.assets.count() == previous.asset_count;
    Header {
        ledger: previous.ledger,
        batch: staged.batch,
        id,
        time_ms: closed_ms.max(previous.time_ms),
        previous: previous.hash(),
        pre_root: previous.post_root,
        post_root: staged.root,
        slicing: previous.slicing,
        table: staged.table_digest,
        asset_count: staged.assets.count(),
        assets: if is_same_list { previous.assets } else { staged.assets.digest() },
        rows_mark: secret.rows_mark(&previous.ledger, id, &staged.rows_digest),
        key_id: previous.next_key.id(),
        next_key,
    }
}

fn garbled() -> CommandResult {
    reached!("ledger: a batch's rows are not those that were closed");
    CommandResult::Void
}

fn fence(id: BatchId, Execution { state, saved, .. }: &Execution) -> CommandResult {
    let earlier = state.fences.rejection(id).map(|rejection| rejection.reason);
    match (saved, state.last_id) {
        (Some(saved), _) => CommandResult::AlreadySaved { batch: saved.batch },
        (None, last_id) if id < last_id => {
            CommandResult::Stopped { reason: Reason::IdTooLow { last_id: last_id.0 } }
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
        _ => CommandResult::Stopped { reason: Reason::SavedWithOtherRows { batch: batch.0 } },
    }
}

pub fn reader(kind: Kind) -> impl Fn(&RowsChunk, &mut Tagger<'_>) -> Result<(), Malformed> {
    move |chunk, tagger| chunk.read(kind, &mut Vec::new()).map(|rows| tagger.push(&rows))
}
