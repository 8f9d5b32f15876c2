//! Where a batch's rows wait between the caller, who only copies them in, and the task that packs
//! and sends them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{
    Breaches, ChunkBuilder, ChunkTable, CloseTime, Flows, Kind, Malformed, Note, PlainChunk, Row,
    Rows, RowsChunk, Shortfalls,
};

/// Few enough that the first chunk's sending does not queue behind the packing of the rest.
const PACKING_TASKS: usize = 8;

pub(super) struct Outbox {
    pub kind: Kind,
    rows: Mutex<Unsent>,
    /// Only at a chunk's first row and its last, so that most rows wake nobody.
    changed: Notify,
    pub closed: CancellationToken,
    /// The close may leave: its time is stated, or from a clock that is not slow.
    pub dated: CancellationToken,
    pub shortfalls: Shortfalls,
    pub breaches: Breaches,
}

struct Unsent {
    full: VecDeque<PlainChunk>,
    filling: ChunkBuilder,
    count: u32,
    close_time: Option<CloseTime>,
    note: Option<Note>,
    flows: Flows,
}

impl Outbox {
    pub fn new(kind: Kind) -> Self {
        let (full, filling) = (VecDeque::new(), ChunkBuilder::new(kind));
        let rows = Mutex::new(Unsent {
            full,
            filling,
            count: 0,
            close_time: None,
            note: None,
            flows: Flows::default(),
        });
        let (closed, dated) = Default::default();
        Self {
            kind,
            rows,
            changed: Notify::new(),
            closed,
            dated,
            shortfalls: Shortfalls::default(),
            breaches: Breaches::default(),
        }
    }

    /// It takes no further rows.
    pub fn holding(rows: &Rows) -> Self {
        let mut outbox = Self::new(rows.kind());
        let unsent = outbox.rows.get_mut();
        (unsent.full, unsent.count) = (rows.plain_chunks().iter().cloned().collect(), rows.count());
        unsent.flows = rows.flows().clone();
        outbox
    }

    pub fn push(&self, row: Row<'_>) -> Result<(), Malformed> {
        let mut unsent = self.rows.lock();
        unsent.filling.push(row)?;
        unsent.count += 1;
        let filled = unsent.filling.count();
        if filled == ChunkBuilder::FULL_ROWS {
            let full = unsent.filling.take();
            unsent.full.push_back(full);
        }
        drop(unsent);
        if filled == 1 || filled == ChunkBuilder::FULL_ROWS {
            self.changed.notify_one();
        }
        Ok(())
    }

    pub fn count(&self) -> u32 {
        self.rows.lock().count
    }

    pub fn set_note(&self, note: Note) {
        self.rows.lock().note = Some(note);
    }

    pub fn note(&self) -> Option<Note> {
        self.rows.lock().note.clone()
    }

    pub fn set_flows(&self, flows: Flows) {
        self.rows.lock().flows = flows;
    }

    pub fn flows(&self) -> Flows {
        self.rows.lock().flows.clone()
    }

    /// Waits for the close.
    pub async fn close_time(&self) -> CloseTime {
        self.closed.cancelled().await;
        self.rows.lock().close_time.expect("it is set first")
    }

    pub fn close(&self, time: CloseTime) {
        self.rows.lock().close_time = Some(time);
        self.changed.notify_one();
        self.closed.cancel();
    }
}

/// The sending side. Rows are cut into chunks once, and every attempt sends those.
pub(super) struct Chunks {
    outbox: Arc<Outbox>,
    cut: Vec<RowsChunk>,
    /// The chunks that come next.
    packing: VecDeque<JoinHandle<RowsChunk>>,
    table: ChunkTable,
    linger: Duration,
    /// When a chunk that is not full may next be cut.
    due: Instant,
}

pub(super) enum Next {
    Chunk(RowsChunk),
    Close { rows: u32, digest: [u8; 32], close_time: CloseTime },
}

impl Chunks {
    pub fn new(outbox: Arc<Outbox>, linger: Duration) -> Self {
        let (cut, packing, table) = Default::default();
        Self { outbox, cut, packing, table, linger, due: Instant::now() }
    }

    /// The index of the first chunk that has rows past the first `rows`.
    pub fn index_after(&self, rows: u32) -> usize {
        self.cut.partition_point(|chunk| chunk.end_row() <= rows)
    }

    /// Waits for chunk `index`, all before which have been cut. Safe to cancel.
    pub async fn get(&mut self, index: usize) -> Next {
        loop {
            if let Some(chunk) = self.cut.get(index) {
                return Next::Chunk(chunk.clone());
            } else if self.pack_backlog().await {
                continue;
            }
            let (unpacked, is_filling, close_time) = {
                let unsent = &mut *self.outbox.rows.lock();
                let close_time = unsent.close_time;
                let is_filling = unsent.filling.count() > 0;
                let is_due = is_filling && (close_time.is_some() || Instant::now() >= self.due);
                let partial = || is_due.then(|| unsent.filling.take());
                (unsent.full.pop_front().or_else(partial), is_filling, close_time)
            };
            match (unpacked, close_time) {
                (Some(unpacked), _) => self.add(unpacked.pack()),
                (None, Some(close_time)) => {
                    let (rows, digest) = (self.table.rows(), self.table.digest(self.outbox.kind));
                    return Next::Close { rows, digest, close_time };
                }
                _ if is_filling => _ = timeout_at(self.due, self.outbox.changed.notified()).await,
                _ => self.outbox.changed.notified().await,
            }
        }
    }

    /// Packs full chunks while there is nobody to send them to. It never ends.
    pub async fn pack_ahead(&mut self) -> Infallible {
        loop {
            if !self.pack_backlog().await {
                self.outbox.changed.notified().await;
            }
        }
    }

    /// Cuts one more chunk if several are waiting, and says whether it did. One core packs no faster
    /// than a link carries, so they are packed side by side. Safe to cancel.
    async fn pack_backlog(&mut self) -> bool {
        while self.packing.len() < PACKING_TASKS {
            let mut unsent = self.outbox.rows.lock();
            let is_backlog = unsent.full.len() + self.packing.len() > 1;
            let Some(full) = unsent.full.pop_front_if(|_| is_backlog) else { break };
            drop(unsent);
            self.packing.push_back(tokio::spawn(async move { full.pack() }));
        }
        let Some(oldest) = self.packing.front_mut() else { return false };
        // It fails only as the runtime shuts down, which ends this task too.
        let Ok(chunk) = oldest.await else { return pending().await };
        self.packing.pop_front();
        self.add(chunk);
        true
    }

    fn add(&mut self, chunk: RowsChunk) {
        self.due = Instant::now() + self.linger;
        self.table.push(&chunk);
        self.cut.push(chunk);
    }
}
