//! Making a batch, as a ledger node does: open it, apply rows as they come, and close it.
//!
//! An apply tags its rows and deals them out to slices. A slice that has enough of them takes a
//! *step*, which nets them into the working version of its tree. The close takes a last step, and
//! hashes each slice's delta and rows. Nothing in the result depends on how the rows were cut.
//!
//! A split node does the same in halves. Its head has the [`Dealer`], each worker's replica closes
//! a [`Part`], and the head [joins](Staged::join) those.

mod abridged;
mod dealer;
mod net;
mod open_batch;
mod repeat;
mod rows;
mod share;
mod tagging;
mod unlisted;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use rootbook_client::submit::{Kind, Malformed, Reason};
use rootbook_feed::Inserts;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, DecodeError, Digest, Header, OpenRecord, Root, TopTree,
};
use rootbook_protocol::{Secret, SliceSummary, Slicing};

pub use self::abridged::RowKeys;
pub use self::dealer::{Dealer, Dealt};
use self::open_batch::{OpenBatch, damaged};
pub use self::repeat::RowsDigest;
use self::rows::join_digests;
use self::share::Share;
pub use self::tagging::Tagger;
use self::tagging::{RUN_BYTES, Run};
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

/// What one key range makes of a batch. Each list has one item for each of its slices.
#[derive(Default)]
pub struct Part {
    pub table: Vec<SliceSummary>,
    pub rows_digests: Vec<Digest>,
    pub open: Vec<Bytes>,
    pub inserts: Vec<Inserts>,
    /// On a worker: the writes since [`Replica::tell_writes`].
    pub untold: Vec<Bytes>,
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

/// Why the open batch cannot be staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    /// What the reader said of the first chunk at fault.
    #[error(transparent)]
    Malformed(Malformed),
    /// Of all the rows that break a rule, this names the first.
    #[error(transparent)]
    Refused(Reason),
    /// Call [`Replica::restore`], which repairs the slice, and give the batch again from its start.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

/// Lets another task say that the open batch's close has come, while an apply has the replica.
#[derive(Clone, Default)]
pub struct Hurry(Arc<AtomicBool>);

impl Hurry {
    /// Until the next batch opens, applies leave the tree to the close, which has every thread.
    /// That changes how soon the result comes, and never the result.
    pub fn ask(&self) {
        self.0.store(true, Relaxed);
    }

    fn is_asked(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// The batch that is taking rows.
pub(crate) struct Open {
    /// A worker has none, since its head deals.
    dealer: Option<Dealer>,
    /// Or why they take no more.
    slices: Result<OpenBatch, StageError>,
}

/// For a node that holds every slice.
impl Replica<OpenRecord> {
    /// Opens a batch on top of the newest staged one. Panics if one is open.
    pub fn open(&mut self, secret: &Secret, kind: Kind) {
        let Header { ledger, slicing, .. } = *self.edition().header();
        assert_eq!(self.slices.len(), slicing.count(), "a ledger holds every slice");
        let batch = self.newest_staged() + 1;
        let blinders = slicing.all().slices().map(|slice| secret.blinder(&ledger, batch, slice));
        self.open_slices(kind, &Vec::from_iter(blinders), false);
        let (workers, assets) = (self.host.workers.clone(), self.staged_assets().clone());
        let dealer = Dealer::new(workers, &self.settings, (secret, slicing), kind, assets);
        self.opened().dealer = Some(dealer);
    }

    /// How many rows the open batch holds, if one is open. After an error it holds none.
    pub fn open_rows(&self) -> Option<u32> {
        self.open.as_ref().map(|open| match (&open.slices, &open.dealer) {
            (Err(_), _) => 0,
            (Ok(_), Some(dealer)) => dealer.rows(),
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
        let Open { dealer, slices } = self.opened();
        let dealer = dealer.as_mut().expect("it was opened with the secret");
        advance(slices, |slices| dealer.deal(chunks, read).map(|dealt| slices.take(dealt.0)))
    }

    /// Stages the open batch. After an error nothing is left of it.
    pub fn close(&mut self) -> Result<Staged, StageError> {
        let Open { dealer, slices } = self.opened();
        let dealer = dealer.take().expect("it was opened with the secret");
        let (kind, mut assets) = (dealer.kind(), None);
        // The close repeats any error.
        _ = advance(slices, |slices| {
            let (listed, list) = dealer.finish()?;
            slices.take(listed.0);
            assets = Some(list);
            Ok(())
        });
        let part = self.close_part(assets)?;
        let place = (self.newest_staged(), self.edition().header().slicing);
        Ok(Staged::join(place, kind, self.staged_assets().clone(), [part]))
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
        self.hurry.0.store(false, Relaxed);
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
            lanes: self.settings.lanes(),
            workers: self.host.workers.clone(),
            reader: self.reader.clone(),
        });
        self.open = Some(Open { dealer: None, slices });
    }

    /// Takes what [`Dealt::encode`] gave, for the next step or the close.
    pub fn take_rows(&mut self, encoded: &[Bytes]) -> Result<(), DecodeError> {
        let (slicing, lanes) = (self.edition().header().slicing, self.settings.lanes());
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
    pub fn tell_writes(&mut self, rows: usize) -> Option<Vec<Bytes>> {
        let shares = &mut self.opened().slices.as_mut().ok()?.shares;
        let is_due = shares.iter().map(Share::untold).sum::<usize>() >= rows;
        is_due.then(|| shares.iter_mut().map(|share| share.tell().into()).collect())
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
        self.edition().batch() + self.unpublished.len() as u64
    }

    /// That batch's list.
    pub fn staged_assets(&self) -> &Arc<AssetList> {
        self.unpublished.back().map_or(&self.edition().assets, |it| &it.assets)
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
    let done = slices.as_mut().map_err(|earlier| *earlier).and_then(work);
    done.inspect_err(|&error| *slices = Err(error))
}
