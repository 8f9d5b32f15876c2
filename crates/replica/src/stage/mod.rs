//! Making a batch, as a ledger node does: open it, apply rows as they come, and close it.
//!
//! An apply tags its rows and deals them out to slices. A slice that has enough of them takes a
//! *step*, which nets them into the working version of its tree. The close takes a last step, and
//! hashes each slice's delta and rows. Nothing in the result depends on how the rows were cut.

mod net;
mod repeat;
mod rows;
mod share;
mod tagging;
mod unlisted;

use std::sync::Arc;

use bytes::Bytes;
use rootbook_client::submit::{Kind, Malformed, Reason};
use rootbook_lanes::Lanes;
use rootbook_protocol::{AssetList, Crown, Digest, OpenRecord, Root, Secret, SliceSummary};
use rootbook_store::Error;

pub use self::repeat::RowsDigest;
use self::rows::join_digests;
use self::share::{Encoded, Share};
pub use self::tagging::Tagger;
use self::tagging::{Run, Tagging};
use self::unlisted::Unlisted;
use crate::Replica;
use crate::replica::Unpublished;
use crate::slice::Slice;

/// A slice takes a step once this many rows wait. Smaller steps leave the hashing lanes empty and
/// rehash the top of the tree more often. Larger ones leave more for the close.
const STEP_ROWS: usize = 32;
/// The most slices that one thread closes together. Their digests fill its lanes.
const CLOSED_TOGETHER: usize = 8;

/// A batch that is closed, and not yet published.
pub struct Staged {
    pub batch: u64,
    pub root: Root,
    pub table: Vec<SliceSummary>,
    pub table_digest: Digest,
    /// The open delta, a slice at a time.
    pub open: Vec<Bytes>,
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

/// The batch that is taking rows.
pub(crate) struct OpenBatch {
    kind: Kind,
    tagging: Tagging,
    /// One for each slice.
    shares: Vec<Share>,
    unlisted: Unlisted,
    failure: Option<StageError>,
}

/// One slice of a batch that is closed.
struct Closed {
    summary: SliceSummary,
    open: Bytes,
    rows_digest: [u8; 32],
}

impl Replica<OpenRecord> {
    /// The asset list after the newest staged batch.
    pub fn staged_assets(&self) -> Arc<AssetList> {
        self.unpublished.back().map_or(&self.edition().assets, |newest| &newest.assets).clone()
    }

    /// Opens a batch on top of the newest staged one. Panics if one is open.
    pub fn open(&mut self, secret: &Secret, kind: Kind) {
        assert!(self.open.is_none(), "one batch takes rows at a time");
        let (header, assets) = (*self.edition().header(), self.staged_assets());
        let (slicing, batch) = (header.slicing, self.newest_staged() + 1);
        assert_eq!(self.slices.len(), slicing.count(), "a ledger holds every slice");
        let (mut shares, mut failure) = (Vec::new(), None);
        for slice in self.slices.values_mut() {
            shares.push(Share::new(kind, secret.blinder(&header.ledger, batch, slice.number())));
            failure = failure.or(slice.open(&assets).map_err(damage(&self.reader, slice)).err());
        }
        let tagging = Tagging { secret: *secret, slicing, lanes: self.settings.lanes(), count: 0 };
        self.open =
            Some(OpenBatch { kind, tagging, shares, unlisted: Unlisted::default(), failure });
    }

    /// How many rows the open batch has taken, if one is open.
    pub fn open_rows(&self) -> Option<u32> {
        self.open.as_ref().map(|open| open.tagging.count)
    }

    /// Adds the rows of `chunks`, in order, to the open batch. `read` decodes one chunk, and runs on
    /// several at once. After an error the batch takes no more, and its close gives that error.
    pub fn apply<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        let mut open = self.open.take().expect("rows come while a batch is open");
        if open.failure.is_none() {
            let assets = self.staged_assets();
            let tagged = open.tagging.tag(&*self.host.workers, Some(&assets), chunks, read);
            let runs = tagged.map_err(StageError::Malformed);
            open.failure = runs.and_then(|runs| self.deal(&mut open, &runs, &assets)).err();
        }
        self.open.insert(open).failure.map_or(Ok(()), Err)
    }

    /// Hands each slice its rows. Those that then have enough take a step, in parallel.
    fn deal(
        &mut self,
        open: &mut OpenBatch,
        runs: &[Run],
        assets: &AssetList,
    ) -> Result<(), StageError> {
        runs.iter().for_each(|run| open.unlisted.take_from(run));
        let mut due = Vec::new();
        for (slice, share) in self.slices.values_mut().zip(&mut open.shares) {
            let mut waiting = share.waiting();
            let is_due = runs.iter().any(|run| {
                waiting += run.in_slice(slice.number()).len();
                waiting >= STEP_ROWS
            });
            if is_due { due.push((slice, share)) } else { share.gather(slice, runs) }
        }
        let stepped = self.host.workers.map(due, |(slice, share)| {
            share.gather(slice, runs);
            share.step(slice, assets).map_err(damage(&self.reader, slice))
        });
        stepped.into_iter().collect()
    }

    /// Stages the open batch. After an error nothing is left of it.
    pub fn close(&mut self) -> Result<Staged, StageError> {
        let open = self.open.take().expect("only an open batch is closed");
        let staged = self.finish(open).inspect_err(|_| self.discard_after(self.newest_staged()))?;
        let (batch, table, assets) = (staged.batch, staged.table.clone(), staged.assets.clone());
        self.unpublished.push_back(Unpublished { batch, table, assets });
        Ok(staged)
    }

    fn finish(&mut self, open: OpenBatch) -> Result<Staged, StageError> {
        let OpenBatch { kind, tagging: Tagging { slicing, lanes, .. }, shares, unlisted, failure } =
            open;
        failure.map_or(Ok(()), Err)?;
        let mut assets = self.staged_assets();
        let newly_listed =
            [unlisted.list(kind, slicing, &mut assets).map_err(StageError::Refused)?];

        let workers = &self.host.workers;
        let together = slicing.count().div_ceil(workers.compute_threads()).min(CLOSED_TOGETHER);
        let mut slices = self.slices.values_mut().zip(shares).peekable();
        let groups = std::iter::from_fn(|| {
            slices.peek().is_some().then(|| Vec::from_iter(slices.by_ref().take(together)))
        });
        let groups = workers.map(groups, |group| {
            let encoded = group.into_iter().map(|(slice, mut share)| {
                share.gather(slice, &newly_listed);
                share.step(slice, &assets).map_err(damage(&self.reader, slice))?;
                let encoded = share.close(slice).map_err(StageError::Refused)?;
                Ok((&*slice, encoded))
            });
            all_or_first_failure(encoded).map(|encoded| sum_up(lanes, encoded))
        });

        let (mut table, mut open, mut digests) = (vec![], vec![], vec![]);
        for closed in all_or_first_failure(groups)?.into_iter().flatten() {
            table.push(closed.summary);
            open.push(closed.open);
            digests.push(closed.rows_digest);
        }
        Ok(Staged {
            batch: self.newest_staged() + 1,
            root: Crown::new(slicing, table.iter().map(|summary| summary.subtree)).root(),
            table_digest: SliceSummary::table_digest(&table),
            table,
            open,
            assets,
            rows_digest: join_digests(kind, &digests),
        })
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

/// Hashes several slices' bytes side by side.
fn sum_up(lanes: Lanes, slices: Vec<(&Slice<OpenRecord>, Encoded)>) -> Vec<Closed> {
    let messages = slices.iter().flat_map(|(_, it)| [&it.open[..], &it.blind, &it.rows]);
    let digests = lanes.long_messages(&Vec::from_iter(messages));
    let closed =
        slices.into_iter().zip(digests.as_chunks().0).map(|((slice, encoded), digests)| {
            let [open, blind, rows_digest] = *digests;
            let summary = SliceSummary {
                open: Digest(open),
                blind: Digest(blind),
                subtree: slice.subtree(),
                totals: slice.books().commitment().expect("it was closed with a blinder"),
            };
            Closed { summary, open: encoded.open.into(), rows_digest }
        });
    closed.collect()
}

/// Damage comes before any refusal, since a damaged slice may hide an earlier bad row.
fn all_or_first_failure<T>(
    results: impl IntoIterator<Item = Result<T, StageError>>,
) -> Result<Vec<T>, StageError> {
    let mut failures = Vec::new();
    let all = results.into_iter().filter_map(|result| result.map_err(|it| failures.push(it)).ok());
    let all = all.collect();
    let row = |failure: &StageError| match failure {
        StageError::Refused(reason) => reason.row(),
        StageError::Damaged { .. } | StageError::Malformed(_) => None,
    };
    failures.into_iter().min_by_key(row).map_or(Ok(all), Err)
}

/// Has the slice repaired at the next restore.
fn damage<'a>(
    reader: &'a crate::Reader,
    slice: &Slice<OpenRecord>,
) -> impl FnOnce(Error) -> StageError + use<'a> {
    let slice = slice.number();
    move |error| {
        reader.found_damage(slice, &error);
        StageError::Damaged { slice }
    }
}
