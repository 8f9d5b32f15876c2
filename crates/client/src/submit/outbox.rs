//! Where a batch's rows wait between the caller, who only copies them in, and the task that packs
//! and sends them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{ChunkBuilder, ChunkTable, Kind, Malformed, PlainChunk, Row, Rows, RowsChunk};

pub(super) struct Outbox {
    pub kind: Kind,
    rows: Mutex<Unsent>,
    /// Only at a chunk's first row and its last, so that most rows wake nobody.
    changed: Notify,
    pub closed: CancellationToken,
}

struct Unsent {
    full: VecDeque<PlainChunk>,
    filling: ChunkBuilder,
    count: u32,
    closed_ms: Option<u64>,
}

impl Outbox {
    pub fn new(kind: Kind) -> Self {
        let (full, filling) = (VecDeque::new(), ChunkBuilder::new(kind));
        let rows = Mutex::new(Unsent { full, filling, count: 0, closed_ms: None });
        Self { kind, rows, changed: Notify::new(), closed: CancellationToken::new() }
    }

    /// It takes no further rows.
    pub fn holding(rows: &Rows) -> Self {
        let mut outbox = Self::new(rows.kind());
        let unsent = outbox.rows.get_mut();
        (unsent.full, unsent.count) = (rows.chunks.iter().cloned().collect(), rows.count());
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

    pub fn close(&self, closed_ms: u64) {
        self.rows.lock().closed_ms = Some(closed_ms);
        self.changed.notify_one();
        self.closed.cancel();
    }
}

/// The sending side. Rows are cut into chunks once, and every attempt sends those.
pub(super) struct Chunks {
    outbox: Arc<Outbox>,
    cut: Vec<RowsChunk>,
    table: ChunkTable,
    linger: Duration,
    /// When a chunk that is not full may next be cut.
    due: Instant,
}

pub(super) enum Next {
    Chunk(RowsChunk),
    Close { rows: u32, digest: [u8; 32], closed_ms: u64 },
}

impl Chunks {
    pub fn new(outbox: Arc<Outbox>, linger: Duration) -> Self {
        Self { outbox, cut: Vec::new(), table: ChunkTable::default(), linger, due: Instant::now() }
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
            }
            let (unpacked, is_filling, closed_ms) = {
                let unsent = &mut *self.outbox.rows.lock();
                let is_filling = unsent.filling.count() > 0;
                let is_due =
                    is_filling && (unsent.closed_ms.is_some() || Instant::now() >= self.due);
                let partial = || is_due.then(|| unsent.filling.take());
                (unsent.full.pop_front().or_else(partial), is_filling, unsent.closed_ms)
            };
            match (unpacked, closed_ms) {
                (Some(unpacked), _) => self.add(unpacked),
                (None, Some(closed_ms)) => {
                    let (rows, digest) = (self.table.rows(), self.table.digest(self.outbox.kind));
                    return Next::Close { rows, digest, closed_ms };
                }
                _ if is_filling => _ = timeout_at(self.due, self.outbox.changed.notified()).await,
                _ => self.outbox.changed.notified().await,
            }
        }
    }

    fn add(&mut self, unpacked: PlainChunk) {
        self.due = Instant::now() + self.linger;
        let chunk = unpacked.pack();
        self.table.push(&chunk);
        self.cut.push(chunk);
    }
}
