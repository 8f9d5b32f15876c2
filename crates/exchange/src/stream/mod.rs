//! Submits the batches that a writer puts down a pipe, in order, through any outage.
//! `docs/exchange.md` has the format.

mod backlog;
mod stored;

use std::collections::VecDeque;
use std::io::Read;
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_books::{Columns, Mark, RowLines, StreamReader};
use rootbook_client::folder::ClusterFolder;
use rootbook_client::submit::{Breaches, CloseTime, Flows, Kind, Outcome, Reason};
use rootbook_protocol::BatchId;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Exchange, OpenBatch};
use backlog::Backlog;
use stored::StoredIds;

/// Twice what a ledger works on at once. Later batches wait unparsed.
const PIPELINE_DEPTH: usize = 8;
/// A few seconds of a busy exchange, so that a change of leader never touches the disk.
const BACKLOG_MEMORY_BYTES: usize = 32 << 20;
/// The most that Linux gives without privileges.
const PIPE_BYTES: usize = 1 << 20;
/// How long an outage lasts before it is reported, and between reports.
const OUTAGE_PERIOD: Duration = Duration::from_secs(10);
/// How long a rejection waits for those of the batches behind it.
const SETTLING_PATIENCE: Duration = Duration::from_secs(10);

pub struct Stream {
    pub cluster: ClusterFolder,
    /// The id that the first batch must follow.
    pub after: u64,
    /// Where input goes while the ledger is behind: the first of these that has room.
    pub spill_folders: Vec<PathBuf>,
    /// Whether to give [`Event::Stored`], and to end well only once every batch is stored.
    pub tells_stored: bool,
    pub columns: Columns,
}

pub enum Event<'a> {
    /// In the order of the input. `lines` explains a rejection.
    Decided { id: u64, outcome: Outcome, lines: &'a RowLines, breaches: &'a [Reason] },
    /// The store has every batch up to this id, so the writer need keep none of them.
    Stored { id: u64 },
    /// The ledger is out of reach, has no room, or is ahead of this machine's clock. Nobody need act on the stream.
    Outage { cause: &'a str },
}

/// Every batch before the one that ended the stream is saved, and none after it.
#[derive(Debug)]
pub enum End {
    AllSaved,
    Rejected,
    /// The last batch that was told of may be saved yet, and so may those behind it.
    Unknown,
    /// The input ended inside this batch.
    Unclosed {
        id: u64,
    },
    /// `id` is the batch that the line is in, if it is in one.
    BadLine {
        id: Option<u64>,
        fault: rootbook_books::Error,
    },
}

impl Stream {
    /// It may be dropped or killed at any instant. It parses as it is polled, so on a runtime with
    /// more than one thread, sending goes on meanwhile.
    pub async fn run(
        self,
        input: impl Read + AsFd + Send + 'static,
        mut tell: impl FnMut(Event),
    ) -> Result<End> {
        let started = Instant::now();
        #[cfg(target_os = "linux")]
        let _may_be_no_pipe = rustix::pipe::fcntl_setpipe_size(&input, PIPE_BYTES);
        // The rows of a rejected batch are gone, so its own submit must outlast every outage.
        let exchange = Exchange::waiting(self.cluster.clone())?;
        exchange.warm_up();
        let clock = self.cluster.platform().clock();
        let backlog = Backlog::of(input, started, clock, BACKLOG_MEMORY_BYTES, self.spill_folders)?;
        let mut stored = StoredIds::of(self.tells_stored.then(|| exchange.clone()));
        let mut pipeline = Pipeline {
            reader: StreamReader::new(self.cluster.max_rows()?, self.columns.clone()),
            exchange,
            highest_id: self.after,
            filling: None,
            closed: VecDeque::new(),
            read: (started..=started, CloseTime::Observed(0)),
            has_input_ended: false,
        };
        let mut saved_id = self.after;
        let (mut end, mut report_at) = (None, Instant::now());
        loop {
            if pipeline.closed.is_empty() {
                report_at = Instant::now() + OUTAGE_PERIOD;
            }
            let mut wants_input = false;
            if end.is_none() {
                match pipeline.parse() {
                    Parsed::All => wants_input = true,
                    Parsed::Enough => {}
                    Parsed::End(reached) => end = Some(reached),
                }
            }
            let Some(oldest) = pipeline.closed.front_mut() else {
                match end {
                    Some(End::AllSaved)
                        if self.tells_stored && stored.last < Some(pipeline.highest_id) => {}
                    Some(end) => return Ok(end),
                    None => {}
                }
                let next_id = BatchId(saved_id.saturating_add(1));
                tokio::select! {
                    biased;
                    id = stored.next(saved_id) => tell(Event::Stored { id }),
                    block = backlog.next(), if end.is_none() => pipeline.take(block)?,
                    () = sleep_until(report_at), if self.tells_stored => pipeline.require_key()?,
                    () = pipeline.exchange.submitter().keep_noting_fences(next_id) => {}
                }
                continue;
            };
            tokio::select! {
                biased;
                outcome = &mut oldest.outcome => {
                    let end = match outcome {
                        Outcome::Saved { .. } => None,
                        Outcome::Rejected(_) => Some(End::Rejected),
                        Outcome::Unknown { .. } => Some(End::Unknown),
                    };
                    let Closed { id, lines, breaches, .. } = pipeline.closed.pop_front().expect("the oldest");
                    if let Some(End::Rejected) = end {
                        let _the_ledger_is_away = timeout(SETTLING_PATIENCE, pipeline.settle()).await;
                    }
                    tell(Event::Decided { id, outcome, lines: &lines, breaches: &breaches.take() });
                    if let Some(end) = end {
                        return Ok(end);
                    }
                    saved_id = saved_id.max(id);
                    report_at = Instant::now() + OUTAGE_PERIOD;
                }
                () = sleep_until(report_at) => {
                    pipeline.require_key()?;
                    match pipeline.slow_clock_notice() {
                        Some(cause) => {
                            tell(Event::Outage { cause: &cause });
                            pipeline.exchange.report_stop(&cause).await;
                        }
                        None => tell(Event::Outage { cause: &pipeline.exchange.submitter().trouble() }),
                    }
                    report_at = Instant::now() + OUTAGE_PERIOD;
                }
                id = stored.next(saved_id) => tell(Event::Stored { id }),
                block = backlog.next(), if wants_input => pipeline.take(block)?,
            }
        }
    }
}

struct Pipeline {
    exchange: Exchange,
    reader: StreamReader,
    highest_id: u64,
    filling: Option<Filling>,
    /// A batch is saved only behind the one before, as long as that one's outcome is untaken when it
    /// is opened. So taking outcomes and opening batches must stay in one task.
    closed: VecDeque<Closed>,
    /// When the bytes that are being parsed were written, and read.
    read: (RangeInclusive<Instant>, CloseTime),
    has_input_ended: bool,
}

struct Filling {
    id: u64,
    after: u64,
    began: RangeInclusive<Instant>,
    /// Opened by the first row, which shows the kind.
    batch: Option<OpenBatch>,
}

struct Closed {
    id: u64,
    is_out_of_order: bool,
    time: CloseTime,
    lines: RowLines,
    breaches: Breaches,
    outcome: BoxFuture<'static, Outcome>,
}

enum Parsed {
    All,
    /// No more until a batch is decided.
    Enough,
    End(End),
}

impl Pipeline {
    fn require_key(&self) -> Result<()> {
        ensure!(
            !self.exchange.transport.is_shut_out(),
            "the exchange's key was replaced, as by a restore; start again"
        );
        Ok(())
    }

    /// Awaits the batches behind a rejected one. Each leaves a fence, which would end the same batch
    /// in the writer's next run if it came after that began.
    async fn settle(&mut self) {
        self.filling = None;
        for closed in &mut self.closed {
            let _never_newly_saved = (&mut closed.outcome).await;
        }
    }

    fn slow_clock_notice(&self) -> Option<String> {
        let oldest = self.closed.front().filter(|it| !it.time.is_stated())?;
        let clock = self.exchange.submitter().slow_clock()?;
        Some(format!("id {} is not sent, since {clock}", oldest.id))
    }

    fn take(&mut self, block: std::io::Result<backlog::InputBlock>) -> Result<()> {
        let block = block.context("cannot read the input")?;
        self.reader.push(&block.bytes);
        (self.read, self.has_input_ended) =
            ((block.written, block.read_on), block.bytes.is_empty());
        Ok(())
    }

    fn parse(&mut self) -> Parsed {
        while self.has_room() {
            let (exchange, filling) = (&self.exchange, &mut self.filling);
            let mark = self.reader.next(|kind, row| {
                let filling = filling.as_mut().expect("rows come only after an open");
                filling.open(exchange, kind).push(row).expect("the reader has checked it");
            });
            match mark {
                Ok(Some(Mark::Open { id })) => {
                    let (after, began) = (self.highest_id, self.read.0.clone());
                    self.filling = Some(Filling { id: id.0, after, began, batch: None });
                    self.highest_id = after.max(id.0);
                }
                Ok(Some(Mark::Close { closed_at, flows, lines })) => {
                    self.close(closed_at.map_or(self.read.1, CloseTime::stated), flows, lines);
                }
                Ok(None) if !self.has_input_ended => return Parsed::All,
                Ok(None) => return Parsed::End(self.give_up(None)),
                Err(fault) => return Parsed::End(self.give_up(Some(fault))),
            }
        }
        Parsed::Enough
    }

    /// An id that does not increase can only repeat a saved batch. It follows nothing and nothing
    /// follows it, so it goes alone.
    fn has_room(&self) -> bool {
        let goes_alone = self.filling.as_ref().is_some_and(Filling::is_out_of_order)
            || self.closed.back().is_some_and(|last| last.is_out_of_order);
        self.closed.len() < if goes_alone { 1 } else { PIPELINE_DEPTH }
    }

    fn close(&mut self, time: CloseTime, flows: Flows, lines: RowLines) {
        let mut filling = self.filling.take().expect("a close comes only after an open");
        let (id, is_out_of_order) = (filling.id, filling.is_out_of_order());
        filling.open(&self.exchange, Kind::Changes).set_flows(flows);
        let batch = filling.batch.expect("just opened");
        let (breaches, outcome) = (batch.breaches(), batch.close_with(time).boxed());
        self.closed.push_back(Closed { id, is_out_of_order, time, lines, breaches, outcome });
    }

    fn give_up(&mut self, fault: Option<rootbook_books::Error>) -> End {
        match (self.filling.take().map(|filling| filling.id), fault) {
            // A writer that dies may leave half a line.
            (Some(id), _) if self.has_input_ended => End::Unclosed { id },
            (id, Some(fault)) => End::BadLine { id, fault },
            _ => End::AllSaved,
        }
    }
}

impl Filling {
    fn open(&mut self, exchange: &Exchange, kind: Kind) -> &mut OpenBatch {
        let open =
            || OpenBatch::new(exchange, Some(self.began.clone()), self.id, Some(self.after), kind);
        self.batch.get_or_insert_with(open)
    }

    fn is_out_of_order(&self) -> bool {
        self.id <= self.after
    }
}
