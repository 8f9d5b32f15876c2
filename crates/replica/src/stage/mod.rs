//! Making a batch, as a ledger node does: open it, apply rows as they come, and close it.
//!
//! An apply tags its rows and deals them out to slices. A slice that has enough of them takes a
//! *step*, which nets them into the working version of its tree. The close takes a last step, and
//! hashes each slice's delta and rows. Nothing in the result depends on how the rows were cut.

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
use rootbook_protocol::{AssetList, Digest, Header, OpenRecord, Root, Secret, SliceSummary};

use self::open_batch::{OpenBatch, damaged};
pub use self::repeat::RowsDigest;
use self::share::Share;
pub use self::tagging::Tagger;
use self::tagging::Tagging;
use crate::Replica;
use crate::replica::Unpublished;

/// A batch that is closed, and not yet published.
pub struct Staged {
    pub batch: u64,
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

/// The batch that is taking rows, or why it takes no more.
pub(crate) struct Open(Result<OpenBatch, StageError>);

impl Replica<OpenRecord> {
    /// Opens a batch on top of the newest staged one. Panics if one is open.
    pub fn open(&mut self, secret: &Secret, kind: Kind) {
        assert!(self.open.is_none(), "one batch takes rows at a time");
        let Header { ledger, slicing, .. } = *self.edition().header();
        assert_eq!(self.slices.len(), slicing.count(), "a ledger holds every slice");
        self.hurry.0.store(false, Relaxed);
        let batch = self.newest_staged() + 1;
        let assets =
            self.unpublished.back().map_or(&self.edition().assets, |it| &it.assets).clone();
        let shares = self.slices.values_mut().map(|slice| {
            slice.open(&assets).map_err(damaged(&self.reader, slice))?;
            Ok(Share::new(kind, secret.blinder(&ledger, batch, slice.number())))
        });
        let opened = shares.collect::<Result<_, _>>().map(|shares| OpenBatch {
            batch,
            kind,
            tagging: Tagging { secret: *secret, slicing, lanes: self.settings.lanes(), count: 0 },
            assets,
            shares,
            runs: Vec::new(),
            unlisted: Default::default(),
            workers: self.host.workers.clone(),
            reader: self.reader.clone(),
        });
        self.open = Some(Open(opened));
    }

    /// How many rows the open batch holds, if one is open. After an error it holds none.
    pub fn open_rows(&self) -> Option<u32> {
        self.open.as_ref().map(|Open(open)| open.as_ref().map_or(0, |open| open.tagging.count))
    }

    /// Adds the rows of `chunks`, in order, to the open batch. `read` decodes one chunk, and runs on
    /// several at once. After an error the batch takes no more, and its close gives that error.
    pub fn apply<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        self.apply_last(chunks, read)?;
        Open::advance(&mut self.open, |open| open.step(self.slices.values_mut(), &self.hurry))
    }

    /// [`Self::apply`], for rows that come with the close. It leaves the tree to the close, which
    /// has every thread.
    pub fn apply_last<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        Open::advance(&mut self.open, |open| open.tag(chunks, read))
    }

    pub fn hurry(&self) -> Hurry {
        self.hurry.clone()
    }

    /// Stages the open batch. After an error nothing is left of it.
    pub fn close(&mut self) -> Result<Staged, StageError> {
        let Open(open) = self.open.take().expect("only an open batch is closed");
        let closed = open.and_then(|open| open.close(self.slices.values_mut()));
        let staged = closed.inspect_err(|_| self.discard_after(self.newest_staged()))?;
        let (batch, table, assets) = (staged.batch, staged.table.clone(), staged.assets.clone());
        self.unpublished.push_back(Unpublished { batch, table, assets });
        Ok(staged)
    }

    /// Drops the open batch, if there is one.
    pub fn discard_open(&mut self) {
        if self.open.is_some() {
            self.discard_after(self.newest_staged());
        }
    }

    /// The newest batch that is closed, published or not.
    fn newest_staged(&self) -> u64 {
        self.edition().batch() + self.unpublished.len() as u64
    }
}

impl Open {
    fn advance(
        open: &mut Option<Self>,
        work: impl FnOnce(&mut OpenBatch) -> Result<(), StageError>,
    ) -> Result<(), StageError> {
        let Self(open) = open.as_mut().expect("rows come while a batch is open");
        let done = open.as_mut().map_err(|earlier| *earlier).and_then(work);
        done.inspect_err(|&error| *open = Err(error))
    }
}
