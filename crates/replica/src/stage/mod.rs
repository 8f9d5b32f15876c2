//! Making a batch, as a ledger node does: open it, apply rows as they come, and close it.
//!
//! An apply tags its rows and partitions them by slice. A slice that has enough of them takes a
//! *step*, which nets them into the working version of its tree, which nobody can read. Two things
//! cannot go into the tree yet:
//!
//! - a sum that would take an entry out of range waits for later rows to bring it back (`share`);
//! - rows of an asset that is not listed wait for the close (`unlisted`).
//!
//! Every few steps, a slice brings the `draft` of its deltas and rows up to date. The close takes a
//! last step in each slice, does that once more, and hashes the draft.
//!
//! The result does not depend on how the rows were cut or ordered, and a refusal names the same row
//! however they were cut. An error ends the batch: later applies do nothing, and the close repeats
//! it. Every call blocks, and may use the compute threads.
//!
//! A split node does the same in halves. Its head tags and partitions the rows, each worker's
//! replica closes a [`Part`], and the head [joins](Staged::join) those.

mod draft;
mod error;
mod net;
mod open_batch;
mod owed;
mod partitioner;
mod rows;
mod rows_digest;
mod share;
mod tagging;
mod unlisted;
mod write_reports;

use std::sync::Arc;

use bytes::Bytes;
use rootbook_feed::Inserts;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, DecodeError, Digest, Header, OpenRecord, Root, TopTree,
};
use rootbook_protocol::{Secret, SliceSummary, Slicing};
use rootbook_submit::{Kind, Malformed};
use tokio::time::Instant;

pub use self::error::StageError;
pub(crate) use self::open_batch::Open;
pub use self::open_batch::{Hurry, Part};
use self::open_batch::{OpenBatch, damaged};
pub use self::owed::Owing;
pub use self::partitioner::{PartitionedRows, Partitioner};
use self::rows::join_digests;
pub use self::rows_digest::RowsDigest;
use self::share::Share;
pub use self::tagging::Tagger;
use self::tagging::{RUN_BYTES, Run};
pub use self::write_reports::RowKeys;
use crate::Replica;
use crate::replica::Unpublished;

/// A batch that is closed, and not yet published.
pub struct Staged {
    pub batch: BatchNumber,
    pub root: Root,
    pub table: Vec<SliceSummary>,
    pub table_digest: Digest,
    /// The open delta, a slice at a time.
    pub open: Vec<Bytes>,
    /// Which of each slice's records make a new entry.
    pub inserts: Vec<Inserts>,
    pub assets: Arc<AssetList>,
    /// The same for the same rows, in any order and however they were cut.
    pub rows_digest: Digest,
}

impl Staged {
    /// From the parts of every slice, in order.
    pub fn join(
        (batch, slicing): (BatchNumber, Slicing),
        kind: Kind,
        assets: Arc<AssetList>,
        parts: impl IntoIterator<Item = Part>,
    ) -> Self {
        let Part { mut table, mut rows_digests, mut open, mut inserts, .. } = Part::default();
        for part in parts {
            table.extend(part.table);
            rows_digests.extend(part.rows_digests);
            open.extend(part.open);
            inserts.extend(part.inserts);
        }
        assert_eq!(table.len(), slicing.count(), "a batch has every slice");
        Self {
            batch,
            root: TopTree::new(slicing, table.iter().map(|summary| summary.subtree)).root(),
            table_digest: SliceSummary::table_digest(&table),
            table,
            open,
            inserts,
            assets,
            rows_digest: join_digests(kind, &rows_digests),
        }
    }
}

/// For a node that holds every slice.
impl Replica<OpenRecord> {
    /// Opens a batch on top of the newest staged one. Panics if one is open.
    pub fn open(&mut self, secret: &Secret, kind: Kind) {
        let Header { ledger, slicing, .. } = *self.info().header();
        assert_eq!(self.slices.len(), slicing.count(), "a ledger holds every slice");
        let batch = self.newest_staged() + 1;
        let blinders = slicing.all().slices().map(|slice| secret.blinder(&ledger, batch, slice));
        self.open_slices(kind, &Vec::from_iter(blinders), false);
        let (workers, assets) = (self.host.workers.clone(), self.staged_assets().clone());
        let partitioner =
            Partitioner::new(workers, &self.settings, (secret, slicing), kind, assets);
        self.opened().partitioner = Some(partitioner);
    }

    /// How many rows the open batch holds, if one is open. After an error it holds none.
    pub fn open_rows(&self) -> Option<u32> {
        self.open.as_ref().map(|open| match (&open.slices, &open.partitioner) {
            (Err(_), _) => 0,
            (Ok(_), Some(partitioner)) => partitioner.rows(),
            (Ok(slices), None) => slices.rows as u32,
        })
    }

    /// Adds the rows of `chunks`, in order, to the open batch. `read` decodes one chunk, and runs
    /// on several at once. After an error the batch takes no more, and its close gives that error.
    pub fn apply<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        self.apply_last(chunks, read)?;
        self.step()
    }

    /// [`Self::apply`], for rows that come with the close. It leaves the tree to the close, which
    /// has every thread.
    pub fn apply_last<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        let Open { partitioner, slices } = self.opened();
        let partitioner = partitioner.as_mut().expect("it was opened with the secret");
        advance(slices, |slices| {
            partitioner.partition(chunks, read).map(|partitioned| slices.take(partitioned.0))
        })
    }

    /// Stages the open batch. After an error nothing is left of it.
    pub fn close(&mut self) -> Result<Staged, StageError> {
        let Open { partitioner, slices } = self.opened();
        let partitioner = partitioner.take().expect("it was opened with the secret");
        let (kind, mut assets) = (partitioner.kind(), None);
        let finished = partitioner.finish();
        if let Some(full) = finished.as_ref().err().filter(|it| it.awaits_slices()) {
            return Err(self.first_fault(full.clone()));
        }
        // The close repeats any error.
        _ = advance(slices, |slices| {
            let (listed, list) = finished?;
            slices.take(listed.0);
            assets = Some(list);
            Ok(())
        });
        let part = self.close_part(assets)?;
        let place = (self.newest_staged(), self.info().header().slicing);
        Ok(Staged::join(place, kind, self.staged_assets().clone(), [part]))
    }

    /// Ends a batch whose assets do not fit in the list.
    fn first_fault(&mut self, full: StageError) -> StageError {
        let before = self.newest_staged();
        match self.close_part(None) {
            Ok(_) => {
                self.discard_after(before);
                full
            }
            Err(StageError::Refused(bad_rows)) => full.or_earlier(Some(bad_rows)),
            Err(other) => other,
        }
    }
}

/// For any key range.
impl Replica<OpenRecord> {
    /// Opens a batch on top of the newest staged one, with a blinder for each slice that is held.
    /// Panics if one is open.
    pub fn open_part(&mut self, kind: Kind, blinders: &[Blinder]) {
        self.open_slices(kind, blinders, true);
    }

    fn open_slices(&mut self, kind: Kind, blinders: &[Blinder], has_head: bool) {
        assert!(self.open.is_none(), "one batch takes rows at a time");
        assert_eq!(blinders.len(), self.slices.len());
        self.hurry.reset();
        let assets = self.staged_assets().clone();
        let shares = self.slices.values_mut().zip(blinders).map(|(slice, &blinder)| {
            slice.open(&assets).map_err(damaged(&self.reader, slice))?;
            Ok(Share::new(kind, blinder, has_head))
        });
        let slices = shares.collect::<Result<_, _>>().map(|shares| OpenBatch {
            assets,
            shares,
            runs: Vec::new(),
            rows: 0,
            earlier_rows: self.last_batch_rows,
            lanes: self.settings.lanes(),
            workers: self.host.workers.clone(),
            reader: self.reader.clone(),
            opened_at: Instant::now(),
        });
        self.open = Some(Open { partitioner: None, slices });
    }

    /// Takes what [`PartitionedRows::encode`] gave, for the next step or the close.
    pub fn take_rows(&mut self, encoded: &[Bytes]) -> Result<(), DecodeError> {
        let (slicing, lanes) = (self.info().header().slicing, self.settings.lanes());
        let range = self.settings.slices.unwrap_or(slicing.all());
        let mut pieces = encoded.iter().flat_map(|bytes| bytes.chunks(RUN_BYTES));
        let threads = encoded.iter().map(Bytes::len).sum::<usize>() / RUN_BYTES;
        let runs = self.host.workers.share_out(threads, &mut pieces, |pieces| {
            Vec::from_iter(pieces.map(|piece| Run::decode(piece, lanes, slicing, range)))
        });
        let runs = runs.into_iter().flatten().collect::<Result<_, _>>()?;
        if let Ok(slices) = &mut self.opened().slices {
            slices.take(runs);
        }
        Ok(())
    }

    /// Nets the rows so far into the working version, in the slices that have enough of them.
    pub fn step(&mut self) -> Result<(), StageError> {
        let open = self.open.as_mut().expect("rows come while a batch is open");
        advance(&mut open.slices, |open| open.step(self.slices.values_mut(), &self.hurry))
    }

    /// What the steps of at least `rows` more rows have written in each slice, for
    /// [`RowKeys::delta`].
    pub fn report_writes(&mut self, rows: usize) -> Option<Vec<Bytes>> {
        let shares = &mut self.opened().slices.as_mut().ok()?.shares;
        let is_due = shares.iter().map(Share::unreported).sum::<usize>() >= rows;
        is_due.then(|| shares.iter_mut().map(|share| share.report().into()).collect())
    }

    pub fn hurry(&self) -> Hurry {
        self.hurry.clone()
    }

    /// Stages the open batch in the slices that are held, with a longer list of `assets` if it has
    /// one. After an error nothing is left of it.
    pub fn close_part(&mut self, assets: Option<Arc<AssetList>>) -> Result<Part, StageError> {
        let Open { slices, .. } = self.open.take().expect("only an open batch is closed");
        let assets = assets.unwrap_or_else(|| self.staged_assets().clone());
        let closed = slices.and_then(|open| {
            self.last_batch_rows = open.rows;
            OpenBatch { assets: assets.clone(), ..open }.close(self.slices.values_mut())
        });
        let part = closed.inspect_err(|_| self.discard_after(self.newest_staged()))?;
        let (batch, table) = (self.newest_staged() + 1, part.table.clone());
        self.unpublished.push_back(Unpublished { batch, table, assets });
        Ok(part)
    }

    /// Drops the open batch, if there is one.
    pub fn discard_open(&mut self) {
        if self.open.is_some() {
            self.discard_after(self.newest_staged());
        }
    }

    /// The newest batch that is closed, published or not.
    fn newest_staged(&self) -> BatchNumber {
        self.info().batch() + self.unpublished.len() as u64
    }

    /// That batch's list.
    pub fn staged_assets(&self) -> &Arc<AssetList> {
        self.unpublished.back().map_or(&self.info().assets, |it| &it.assets)
    }

    fn opened(&mut self) -> &mut Open {
        self.open.as_mut().expect("a batch is open")
    }
}

/// An error in `work` ends the batch.
fn advance(
    slices: &mut Result<OpenBatch, StageError>,
    work: impl FnOnce(&mut OpenBatch) -> Result<(), StageError>,
) -> Result<(), StageError> {
    let done = slices.as_mut().map_err(|earlier| earlier.clone()).and_then(work);
    done.inspect_err(|error| *slices = Err(error.clone()))
}
