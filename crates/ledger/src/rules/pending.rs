//! The batches and commands in this node's log that have not taken effect yet.
//!
//! An entry that closes, seals or drops one may still be truncated away. So it is only a mark until
//! it is committed.

use std::collections::VecDeque;

use rootbook_raft::LogId;
use rootbook_submit::RowsChunk;

use crate::rules::command::{Command, Open, Submit};
use crate::rules::record::{Record, Seal};

/// Only the last item can be an open batch, since whatever follows one drops it.
#[derive(Default)]
pub struct Pending {
    /// In log order.
    items: VecDeque<Item>,
    committed_index: u64,
}

/// A batch, open or closed, or another command.
pub struct Item {
    /// Its entries, each with the number of chunks that it has up to there. Never empty.
    entries: Vec<(LogId, usize)>,
    open: Option<Open>,
    /// From row 0, with no gap.
    pub chunks: Vec<RowsChunk>,
    /// What its last entry asks. `None` while it is an open batch.
    pub command: Option<Command>,
    /// See [`Record::Old`].
    is_old: bool,
    end: Option<End>,
}

struct End {
    /// The entry that ended the item.
    at: LogId,
    /// `None` if the item is dropped.
    sealed: Option<Seal>,
}

/// Nothing is left up to `position`, as the committed entry `at` has decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cleared {
    pub position: LogId,
    pub at: LogId,
}

impl Item {
    /// Its last entry, which fixes all the others.
    pub fn position(&self) -> LogId {
        self.entries.last().expect("an item has an entry").0
    }

    pub fn has_entry(&self, id: LogId) -> bool {
        self.entries.binary_search_by_key(&id, |(entry, _)| *entry).is_ok()
    }

    /// If it is a batch that takes rows.
    pub fn still_open(&self) -> Option<Open> {
        self.open.filter(|_| self.command.is_none() && self.end.is_none())
    }

    fn is_unsealed(&self) -> bool {
        self.command.is_some() && self.end.is_none()
    }

    fn is_dropped(&self) -> bool {
        matches!(self.end, Some(End { sealed: None, .. }))
    }

    fn next_row(&self) -> u32 {
        self.chunks.last().map_or(0, RowsChunk::end_row)
    }
}

impl Pending {
    pub fn append(&mut self, id: LogId, record: Record) {
        match record {
            Record::Rows { open, chunks, close } => {
                let is_first = chunks.first().is_some_and(|chunk| chunk.first_row == 0);
                if is_first || self.items.back().and_then(Item::still_open) != Some(open) {
                    self.begin(id, Some(open));
                }
                let item = self.items.back_mut().expect("a batch is open");
                // A leader's full disk can leave a gap. The close then fails its digest.
                for chunk in chunks {
                    if chunk.first_row == item.next_row() {
                        item.chunks.push(chunk);
                    }
                }
                item.entries.push((id, item.chunks.len()));
                item.command = close.map(|close| Command::Submit(Submit { open, close }));
            }
            Record::Abort => self.drop_open(id),
            Record::Fence { id: fenced } => self.push(id, Command::Fence { id: fenced }),
            Record::ChangeKey { key } => self.push(id, Command::ChangeKey { key }),
            Record::RaiseMaxRows { rows } => self.push(id, Command::RaiseMaxRows { rows }),
            Record::Rules(rules) => self.push(id, Command::Rules(rules)),
            Record::Approve(approval) => self.push(id, Command::Approve(approval)),
            // Leaders seal in order. A seal that matches nothing is for a command in the checkpoint.
            Record::Seal(seal) => {
                let oldest = self.items.iter_mut().find(|item| item.is_unsealed());
                if let Some(item) = oldest.filter(|item| item.position() == seal.position) {
                    item.end = Some(End { at: id, sealed: Some(seal) });
                }
            }
            Record::Old(record) => {
                self.append(id, *record);
                self.items.back_mut().into_iter().for_each(|item| item.is_old = true);
            }
            Record::NewTerm => self.drop_unsealed(id, |item| item.is_old),
            Record::Cancel => self.drop_unsealed(id, |_| true),
        }
    }

    fn drop_unsealed(&mut self, id: LogId, is_meant: impl Fn(&Item) -> bool) {
        let dropped = self.items.iter_mut().filter(|item| item.is_unsealed() && is_meant(item));
        dropped.for_each(|item| item.end = Some(End { at: id, sealed: None }));
    }

    fn push(&mut self, id: LogId, command: Command) {
        let item = self.begin(id, None);
        item.entries.push((id, 0));
        item.command = Some(command);
    }

    fn begin(&mut self, id: LogId, open: Option<Open>) -> &mut Item {
        self.drop_open(id);
        let (entries, chunks) = Default::default();
        self.items.push_back(Item {
            entries,
            open,
            chunks,
            command: None,
            is_old: false,
            end: None,
        });
        self.items.back_mut().expect("it was just pushed")
    }

    fn drop_open(&mut self, id: LogId) {
        if let Some(item) = self.items.back_mut().filter(|item| item.still_open().is_some()) {
            item.end = Some(End { at: id, sealed: None });
        }
    }

    pub fn truncate(&mut self, from: u64) {
        assert!(from > self.committed_index, "a committed entry is never truncated");
        self.items.retain_mut(|item| {
            item.end.take_if(|end| end.at.index >= from);
            item.command.take_if(|_| item.entries.iter().any(|(id, _)| id.index >= from));
            item.entries.retain(|(id, _)| id.index < from);
            item.entries.last().inspect(|(_, chunks)| item.chunks.truncate(*chunks)).is_some()
        });
    }

    /// Forgets what is now dropped for good. If nothing is left up to some entry, it gives that.
    pub fn commit(&mut self, index: u64) -> Option<Cleared> {
        self.committed_index = index;
        let is_gone =
            |item: &Item| matches!(item.end, Some(End { sealed: None, at }) if at.index <= index);
        let gone = self.items.iter().take_while(|item| is_gone(item));
        let at = gone.clone().flat_map(|item| &item.end).map(|end| end.at).max();
        let cleared =
            gone.last().zip(at).map(|(item, at)| Cleared { position: item.position(), at });
        self.items.retain(|item| !is_gone(item));
        cleared
    }

    /// What stands if the log stays as it is, oldest first.
    pub fn live(&self) -> impl Iterator<Item = &Item> {
        self.items.iter().filter(|item| !item.is_dropped())
    }

    /// Whether the item at `position` has yet to take effect, or to be dropped for good.
    pub fn has(&self, position: LogId) -> bool {
        self.items.iter().any(|item| item.position() == position)
    }

    /// The commands that await a seal, oldest first.
    pub fn unsealed(&self) -> impl Iterator<Item = LogId> {
        self.items.iter().filter(|item| item.is_unsealed()).map(Item::position)
    }

    /// The oldest command's seal, if that is committed.
    pub fn decided(&self) -> Option<Seal> {
        self.all_decided().next().map(|(seal, _)| seal)
    }

    /// The entry that holds that seal.
    pub fn decided_at(&self) -> Option<LogId> {
        self.all_decided_at().next().map(|(_, _, entry)| entry)
    }

    /// Each command whose seal is committed, oldest first.
    pub fn all_decided(&self) -> impl Iterator<Item = (Seal, Command)> {
        self.all_decided_at().map(|(seal, command, _)| (seal, command))
    }

    /// The same, each with the entry that holds its seal.
    pub fn all_decided_at(&self) -> impl Iterator<Item = (Seal, Command, LogId)> {
        self.items.iter().map_while(|item| {
            let end = item.end.as_ref().filter(|end| end.at.index <= self.committed_index)?;
            Some((end.sealed?, item.command.clone()?, end.at))
        })
    }

    /// The command after those, if its seal is the entry `at`.
    pub fn sealed_next(&self, at: LogId) -> Option<(Seal, Command)> {
        let item = self.items.get(self.all_decided().count())?;
        item.end.as_ref().filter(|end| end.at == at)?.sealed.zip(item.command.clone())
    }

    /// The command at `position`, unless it has taken effect or is dropped.
    pub fn command_at(&self, position: LogId) -> Option<&Command> {
        self.live().find(|item| item.position() == position)?.command.as_ref()
    }

    /// How many commands have a seal, committed or not, if those up to `proposed` are getting one.
    pub fn sealed_count(&self, proposed: LogId) -> usize {
        let commands = self.live().filter(|item| item.command.is_some());
        commands.filter(|item| item.end.is_some() || item.position() <= proposed).count()
    }

    /// Takes the command that [`Self::decided`] is about, and its rows.
    pub fn pop_decided(&mut self) -> (Command, Vec<RowsChunk>) {
        assert!(self.decided().is_some());
        let item = self.items.pop_front().expect("a command is decided");
        (item.command.expect("only a command is sealed"), item.chunks)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rootbook_protocol::BatchId;
    use rootbook_raft::Term;

    use super::*;
    use crate::rules::command::examples::{chunks, close, open};
    use crate::rules::result::CommandResult;
    use crate::rules::slot::Generation;

    const fn at(term: u64, index: u64) -> LogId {
        LogId { term: Term(term), index }
    }

    fn seal(position: LogId) -> Record {
        Record::Seal(Seal { position, result: CommandResult::Void, anchor: Generation(1) })
    }

    fn rows(id: BatchId, rows: Range<u32>, closes: bool) -> Record {
        let close = closes.then(|| close(rows.end));
        Record::Rows { open: open(id), chunks: chunks(rows), close }
    }

    /// In term 1, from index 1.
    fn with(records: impl IntoIterator<Item = Record>) -> Pending {
        let mut pending = Pending::default();
        records.into_iter().zip(1..).for_each(|(it, index)| pending.append(at(1, index), it));
        pending
    }

    fn with_two_old_commands() -> Pending {
        with([1, 2].map(|id| Record::Old(Box::new(Record::Fence { id: BatchId(id) }))))
    }

    /// Each item's position and number of chunks, and whether it is closed.
    fn live(pending: &Pending) -> Vec<(u64, usize, bool)> {
        pending
            .live()
            .map(|it| (it.position().index, it.chunks.len(), it.command.is_some()))
            .collect()
    }

    #[test]
    fn a_seal_decides_nothing_until_it_is_committed() {
        let mut pending = with([rows(BatchId(1), 0..2, true), seal(at(1, 1))]);
        pending.commit(1);
        assert_eq!(pending.decided(), None);
        pending.commit(2);
        assert_eq!(pending.decided().unwrap().position, at(1, 1));
    }

    #[test]
    fn batches_and_closes_outlive_their_term() {
        let mut pending = with([rows(BatchId(1), 0..2, true), rows(BatchId(2), 0..2, false)]);
        pending.append(at(2, 3), Record::NewTerm);
        pending.append(at(2, 4), rows(BatchId(2), 2..3, true));
        assert_eq!(live(&pending), [(1, 2, true), (4, 3, true)]);
        assert!(pending.unsealed().eq([at(1, 1), at(2, 4)]));
    }

    #[test]
    fn whatever_else_is_asked_drops_the_open_batch_until_it_is_truncated() {
        let others = [
            Record::Abort,
            Record::Fence { id: BatchId(1) },
            rows(BatchId(1), 0..1, false),
            rows(BatchId(2), 2..3, true),
        ];
        for other in others {
            let mut pending = with([rows(BatchId(1), 0..2, false), other]);
            assert!(pending.live().all(|item| item.position().index == 2 && item.chunks.len() < 2));
            assert_eq!(pending.commit(1), None);
            pending.truncate(2);
            assert_eq!(live(&pending), [(1, 2, false)]);
        }
    }

    #[test]
    fn a_truncated_close_leaves_its_batch_open_with_the_rows_before() {
        let mut pending =
            with([rows(BatchId(1), 0..2, false), rows(BatchId(1), 2..5, true), seal(at(1, 2))]);
        pending.truncate(3);
        assert_eq!(live(&pending), [(2, 5, true)]);
        assert!(pending.unsealed().eq([at(1, 2)]));
        pending.truncate(2);
        assert_eq!(live(&pending), [(1, 2, false)]);
    }

    #[test]
    fn abandoned_batches_leave_nothing_behind() {
        let mut pending = Pending::default();
        for index in 1..100 {
            pending.append(at(1, index), rows(BatchId(index), 0..2, false));
            let cleared = || Cleared { position: at(1, index - 1), at: at(1, index) };
            assert_eq!(pending.commit(index), (index > 1).then(cleared));
            assert_eq!(pending.items.len(), 1);
        }
    }

    #[test]
    fn a_new_term_voids_the_unsealed_commands_of_the_old_release() {
        let mut pending = with_two_old_commands();
        pending.append(at(1, 3), seal(at(1, 1)));
        pending.append(at(2, 4), Record::NewTerm);
        pending.append(at(2, 5), seal(at(1, 2)));
        pending.commit(5);
        assert_eq!(live(&pending), [(1, 0, true)]);
        pending.pop_decided();
        assert_eq!(pending.decided(), None);
    }

    #[test]
    fn such_a_command_comes_back_when_the_term_that_voided_it_is_truncated() {
        let mut pending = with_two_old_commands();
        pending.append(at(2, 3), Record::NewTerm);
        pending.commit(2);
        assert_eq!(live(&pending), []);
        pending.truncate(3);
        pending.append(at(1, 3), seal(at(1, 1)));
        pending.append(at(3, 4), Record::NewTerm);
        pending.commit(4);
        assert_eq!(live(&pending), [(1, 0, true)]);
        assert!(pending.decided().is_some());
    }
}
