//! A batch that is still taking rows.

use std::time::SystemTime;

use tokio::time::Instant;

use super::{Batch, Kind, Malformed, Pending, Row, RowsBuilder, Submitter};

/// A batch that takes rows until it is closed. One that is dropped unclosed is never saved.
#[must_use]
pub struct OpenBatch {
    submitter: Submitter,
    began: Instant,
    id: u64,
    after: Option<u64>,
    rows: RowsBuilder,
}

impl Submitter {
    /// Opens batch `id`, to be saved only if `after` is then the last saved id. The batch before it
    /// need not be decided yet, but must be closed before this one is.
    pub fn open_batch(&self, id: u64, after: Option<u64>, kind: Kind) -> OpenBatch {
        self.open_batch_since(Instant::now(), id, after, kind)
    }

    /// Like [`Self::open_batch`], for one that `began` earlier. An `outcome` since then has ended it.
    pub fn open_batch_since(
        &self,
        began: Instant,
        id: u64,
        after: Option<u64>,
        kind: Kind,
    ) -> OpenBatch {
        OpenBatch { submitter: self.clone(), began, id, after, rows: RowsBuilder::new(kind) }
    }
}

impl OpenBatch {
    /// Adds a row, and never waits. A rejection names rows by the order of these calls, from 0.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        self.rows.push(row)
    }

    pub fn count(&self) -> u32 {
        self.rows.count()
    }

    /// Closes the batch, with the time now in its header.
    pub fn close(self) -> Pending {
        let batch = Batch { id: self.id, after: self.after, rows: self.rows.finish() };
        self.submitter.submit_since(self.began, batch)
    }

    /// `time` goes in the header, unless it is before the previous header's or in the future.
    pub fn close_at(self, time: SystemTime) -> Pending {
        let batch = Batch { id: self.id, after: self.after, rows: self.rows.finish() };
        self.submitter.submit_since(self.began, batch.closed_at(time))
    }

    /// Gives the batch up, as dropping it does.
    pub fn abort(self) {}
}
