//! Which request's rows a leader puts in its log next.
//!
//! One batch takes rows at a time, and it never holds up a request that is ready: any close, fence or
//! change of key goes first, and drops it. A request keeps its own rows, and logs them whole at its
//! close if it must. So no two writers can keep each other from finishing, and a request's rows are
//! logged at most twice.

use std::collections::VecDeque;

use rootbook_io::reached;
use rootbook_protocol::{BatchId, Digest};
use rootbook_raft::LogId;
use rootbook_submit::api::Held;
use rootbook_submit::{ChunkTable, RowsChunk};

use crate::rules::command::{Close, Command, Open, Submit};
use crate::rules::machine::{Inherited, MAX_DRAFTS};
use crate::rules::record::Record;

/// An open batch that no request feeds is dropped after this many [ticks](Sequencer::tick).
pub const MAX_IDLE_TICKS: u32 = 10;

/// What one request has brought so far.
pub struct Received {
    number: u64,
    pub open: Open,
    /// In order and with no gap, but from any row if the request carries on an earlier one.
    pub chunks: Vec<RowsChunk>,
    has_been_logged: bool,
}

/// The log lacks rows that the request has skipped.
#[derive(Debug, PartialEq, Eq)]
pub struct Gap;

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never kept")]
pub enum Closing {
    Log(Record),
    /// An earlier attempt's close is in the log already.
    Logged(LogId),
}

/// The end of the log, as it will be once all that was proposed is in it.
pub struct Sequencer {
    step_rows: u32,
    open: Option<OpenBatch>,
    /// The newest closes of earlier terms, oldest first, whose answers may have been lost.
    inherited: Vec<(LogId, Submit)>,
    /// Until this term logs anything.
    newest_inherited: Option<Held>,
    /// The ids and digests of the newest closes, newest first. Every undecided one is among them.
    closed: VecDeque<(BatchId, Digest)>,
    requests: u64,
}

struct OpenBatch {
    open: Open,
    table: ChunkTable,
    /// The request that last added to it, while that lasts.
    feeder: Option<u64>,
    idle_ticks: u32,
}

impl Received {
    /// Whether the request skipped no rows.
    pub fn is_from_start(&self) -> bool {
        self.chunks.first().is_some_and(|chunk| chunk.first_row == 0)
    }

    fn after(&self, rows: u32) -> &[RowsChunk] {
        &self.chunks[self.chunks.partition_point(|chunk| chunk.first_row < rows)..]
    }
}

impl Sequencer {
    pub fn new(step_rows: u32, Inherited { commands, open }: Inherited) -> Self {
        let inherited = commands.into_iter().filter_map(|(position, command)| match command {
            Command::Submit(submit) => Some((position, submit)),
            _ => None,
        });
        let inherited = Vec::from_iter(inherited);
        let held = |(_, it): &(_, Submit)| Held { submit: it.open.submit, rows: it.close.rows };
        let open = open.map(|(open, chunks)| {
            reached!("ledger: a leader inherits an open batch");
            let mut table = ChunkTable::default();
            chunks.iter().for_each(|chunk| table.push(chunk));
            OpenBatch { open, table, feeder: None, idle_ticks: 0 }
        });
        let newest_inherited = inherited.last().map(held).filter(|_| open.is_none());
        let closed = inherited.iter().rev().map(|(_, it)| (it.open.id, it.close.digest)).collect();
        Self { step_rows, open, inherited, newest_inherited, closed, requests: 0 }
    }

    /// Whether a recent close of `id` has another digest than `rows`.
    pub fn has_closed_other_rows(&self, id: BatchId, rows: Digest) -> bool {
        self.closed.iter().any(|closed| closed.0 == id && closed.1 != rows)
    }

    pub fn held(&self) -> Option<Held> {
        let held = |batch: &OpenBatch| Held { submit: batch.open.submit, rows: batch.table.rows() };
        self.open.as_ref().map(held).or(self.newest_inherited)
    }

    /// `open` is given a number that no other request of this term has.
    pub fn begin(&mut self, open: impl FnOnce(u64) -> Open) -> Received {
        self.requests += 1;
        let (number, open) = (self.requests, open(self.requests));
        if let Some(batch) = self.open.as_mut().filter(|batch| batch.open == open) {
            batch.feeder = Some(number);
        }
        Received { number, open, chunks: Vec::new(), has_been_logged: false }
    }

    /// The entry for the request's waiting rows, if there are at least `step_rows` of them and it
    /// is their turn. Without `may_open`, no batch is opened.
    pub fn rows(&mut self, request: &mut Received, may_open: bool) -> Result<Option<Record>, Gap> {
        let open = request.open;
        // How many of its rows the log has.
        let logged = match &self.open {
            Some(batch) if batch.open == open => batch.table.rows(),
            // It has no rows yet, or an earlier term has logged them all.
            _ if request.chunks.is_empty()
                || self.inherited.iter().any(|(_, it)| it.open == open) =>
            {
                return Ok(None);
            }
            _ if !request.is_from_start() => return Err(Gap),
            // Another request is still adding to the open batch.
            Some(OpenBatch { feeder: Some(_), .. }) => return Ok(None),
            // A batch that was dropped once is not opened again, and waits for its close.
            _ if request.has_been_logged || !may_open => return Ok(None),
            _ => 0,
        };
        let chunks = request.after(logged).to_vec();
        match (chunks.first(), chunks.last()) {
            (Some(first), _) if first.first_row != logged => return Err(Gap),
            (_, Some(last)) if last.end_row() - logged >= self.step_rows => {}
            _ => return Ok(None),
        }
        if logged == 0 {
            reached!("batch: it is opened");
        } else if !request.has_been_logged {
            reached!("batch: a later request carries it on");
        }
        let mut table =
            self.take_open().filter(|_| logged > 0).map(|it| it.table).unwrap_or_default();
        chunks.iter().for_each(|chunk| table.push(chunk));
        self.open = Some(OpenBatch { open, table, feeder: Some(request.number), idle_ticks: 0 });
        request.has_been_logged = true;
        Ok(Some(Record::Rows { open, chunks, close: None }))
    }

    /// Fails if the rows that are at hand are not those that `close` names.
    pub fn close(&mut self, request: &Received, close: Close) -> Result<Closing, Gap> {
        let open = request.open;
        let submit = Submit { open, close: close.clone() };
        let is_same = |it: &Submit| {
            it.open == open && Close { time_ms: close.time_ms, ..it.close.clone() } == close
        };
        let own = self.open.as_ref().filter(|batch| batch.open == open);
        let rest = own.map(|batch| (&batch.table, request.after(batch.table.rows())));
        let chunks = match rest {
            Some((table, rest)) if submit.is_completed_by(table.clone(), rest) => rest,
            _ if submit.is_completed_by(ChunkTable::default(), &request.chunks) => &request.chunks,
            _ => {
                let (position, _) =
                    self.inherited.iter().rfind(|(_, it)| is_same(it)).ok_or(Gap)?;
                reached!("ledger: a request finds its close in the log");
                return Ok(Closing::Logged(*position));
            }
        };
        if self.take_open().is_some_and(|batch| batch.open != open) {
            reached!("ledger: a close goes ahead of an open batch");
        }
        self.closed.push_front((open.id, close.digest));
        self.closed.truncate(MAX_DRAFTS);
        Ok(Closing::Log(Record::Rows { open, chunks: chunks.to_vec(), close: Some(close) }))
    }

    /// A fence or a change of key is being logged.
    pub fn interrupt(&mut self) {
        if self.take_open().is_some() {
            reached!("ledger: a fence or key drops an open batch");
        }
    }

    pub fn abort(&mut self, open: Open) -> Option<Record> {
        self.open.take_if(|batch| batch.open == open).map(|_| Record::Abort)
    }

    /// The log has refused a close, so it may still have that batch open.
    pub fn close_refused(&self) -> Option<Record> {
        self.open.is_none().then_some(Record::Abort)
    }

    /// The request has ended, so its batch yields to any other.
    pub fn end(&mut self, request: &Received) {
        if let Some(batch) = &mut self.open {
            batch.feeder.take_if(|feeder| *feeder == request.number);
        }
    }

    pub fn tick(&mut self) -> Option<Record> {
        let batch = self.open.as_mut().filter(|batch| batch.feeder.is_none())?;
        batch.idle_ticks += 1;
        self.open.take_if(|batch| batch.idle_ticks > MAX_IDLE_TICKS).map(|_| {
            reached!("ledger: an abandoned batch is dropped");
            Record::Abort
        })
    }

    fn take_open(&mut self) -> Option<OpenBatch> {
        self.newest_inherited = None;
        self.open.take()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::rules::command::Ticket;
    use crate::rules::command::examples::{chunks, close, open};
    use rootbook_raft::Term;

    fn request(sequencer: &mut Sequencer, id: BatchId, rows: Range<u32>) -> Received {
        Received { chunks: chunks(rows), ..sequencer.begin(|_| open(id)) }
    }

    fn step(id: BatchId, rows: Range<u32>) -> Result<Option<Record>, Gap> {
        Ok(Some(Record::Rows { open: open(id), chunks: chunks(rows), close: None }))
    }

    fn last_step(id: BatchId, rows: Range<u32>) -> Result<Closing, Gap> {
        let close = Some(close(rows.end));
        Ok(Closing::Log(Record::Rows { open: open(id), chunks: chunks(rows), close }))
    }

    /// Batch 1 has three rows in the log.
    fn with_an_open_batch() -> (Sequencer, Received) {
        let mut sequencer = Sequencer::new(2, Inherited::default());
        let mut first = request(&mut sequencer, BatchId(1), 0..1);
        assert_eq!(sequencer.rows(&mut first, true), Ok(None));
        first.chunks = chunks(0..3);
        assert_eq!(sequencer.rows(&mut first, false), Ok(None));
        assert_eq!(sequencer.rows(&mut first, true), step(BatchId(1), 0..3));
        (sequencer, first)
    }

    #[test]
    fn rows_short_of_a_step_go_with_the_close() {
        let (mut sequencer, mut first) = with_an_open_batch();
        first.chunks = chunks(0..4);
        assert_eq!(sequencer.rows(&mut first, true), Ok(None));
        assert_eq!(sequencer.close(&first, close(5)), Err(Gap));
        assert_eq!(sequencer.close(&first, close(4)), last_step(BatchId(1), 3..4));
    }

    #[test]
    fn the_first_to_close_goes_first_and_the_other_is_logged_whole() {
        let (mut sequencer, mut first) = with_an_open_batch();
        let mut second = request(&mut sequencer, BatchId(2), 0..5);
        assert_eq!(sequencer.rows(&mut second, true), Ok(None));
        assert_eq!(sequencer.close(&second, close(5)), last_step(BatchId(2), 0..5));
        first.chunks = chunks(0..9);
        assert_eq!(sequencer.rows(&mut first, true), Ok(None));
        assert_eq!(sequencer.close(&first, close(9)), last_step(BatchId(1), 0..9));
    }

    #[test]
    fn a_batch_without_a_request_yields_at_once_or_is_dropped_in_time() {
        let (mut sequencer, first) = with_an_open_batch();
        assert!((0..100).all(|_| sequencer.tick().is_none()));
        sequencer.end(&first);
        let mut second = request(&mut sequencer, BatchId(2), 0..2);
        assert_eq!(sequencer.rows(&mut second, true), step(BatchId(2), 0..2));
        sequencer.end(&second);
        assert_eq!(
            (0..100).position(|_| sequencer.tick().is_some()),
            Some(MAX_IDLE_TICKS as usize)
        );
        assert_eq!(sequencer.held(), None);
    }

    #[test]
    fn a_request_carries_on_from_any_row_that_the_log_has() {
        for from in 0..5 {
            let (mut sequencer, _first) = with_an_open_batch();
            let mut again = request(&mut sequencer, BatchId(1), from..6);
            let expected = if from <= 3 { step(BatchId(1), 3..6) } else { Err(Gap) };
            assert_eq!(sequencer.rows(&mut again, true), expected);
        }
    }

    #[test]
    fn a_close_of_an_earlier_term_is_found_only_by_the_same_close() {
        let position = LogId { term: Term(1), index: 7 };
        let commands =
            vec![(position, Command::Submit(Submit { open: open(BatchId(1)), close: close(3) }))];
        let mut sequencer = Sequencer::new(2, Inherited { commands, open: None });
        assert_eq!(sequencer.held(), Some(Held { submit: open(BatchId(1)).submit, rows: 3 }));
        let again = request(&mut sequencer, BatchId(1), 3..3);
        assert_eq!(sequencer.close(&again, Close { ticket: Ticket(1), ..close(3) }), Err(Gap));
        assert_eq!(sequencer.close(&again, close(3)), Ok(Closing::Logged(position)));
    }
}
