//! Getting one slice at some batch, from disk or a peer, checked against that batch's signed table.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_engine::{Choice, Error, Store, Stored};
use rootbook_feed::{Failures, FeedError};
use rootbook_io::{Lane, Workers};
use rootbook_protocol::{BatchNumber, Totals};

use super::merged::MergedDeltas;
use super::{AttemptError, Duty, Goal, PieceReader, RestoreError, Sources};
use crate::batch_info::BatchInfo;
use crate::dispute::fetch_blinder;
use crate::slice::Slice;
use crate::totals::{SliceTotals, StoredRecord, count_in};
use crate::{Reader, Settings};

pub struct SliceLoader<'a> {
    pub workers: Arc<dyn Workers>,
    pub store: Store,
    pub sources: &'a Sources<'a>,
    pub goal: &'a Goal,
    pub settings: Settings,
    pub unread: Arc<Mutex<Failures<usize>>>,
}

impl SliceLoader<'_> {
    /// The batches of those of `slices` that have a segment whose framing is sound, and will read it
    /// for each change.
    pub async fn segment_batches<R: StoredRecord>(
        &self,
        slices: &[usize],
    ) -> BTreeMap<usize, BatchNumber> {
        let (store, slices) = (self.store.clone(), slices.to_vec());
        let batch = move |slice| {
            let piece =
                store.piece::<R>(slice).ok().filter(|_| !store.prefers_leaves::<R>(slice))?;
            Some((slice, piece.batch()))
        };
        self.workers.run(Lane::Disk, move || slices.into_iter().filter_map(batch).collect()).await
    }

    /// From the node's own disk, and then through the `merged` deltas if that goes well. A segment
    /// that is damaged, or too old to check, counts as missing.
    pub async fn open<R: StoredRecord>(
        &self,
        slice: usize,
        choice: Choice,
        reader: &Reader<R>,
        mut merged: Option<MergedDeltas>,
    ) -> Result<Option<Slice<R>>, AttemptError> {
        let unusable = |cause: &dyn std::fmt::Display| {
            tracing::warn!(slice, %cause, "a segment is of no use, so its slice will be fetched");
            Ok(None)
        };
        let unread = |error: Error| {
            if matches!(error, Error::Damaged(_)) {
                reader.count_damaged_segment(slice);
            }
            if error.is_unread() {
                self.unread.lock().note(slice);
            }
            unusable(&error)
        };
        let store = self.store.clone();
        let mut stored = match self.workers.run(Lane::Disk, move || store.stored(slice)).await {
            Ok(stored) => stored,
            Err(Error::NoSegment { .. }) => return Ok(None),
            Err(error) => return unread(error),
        };
        loop {
            let batch = stored.batch();
            let opened = match self.sources.old_info(batch).await {
                Ok(info) => {
                    let stored = stored.clone();
                    let merged = merged.take();
                    let build = move || build(&stored, choice, info, merged);
                    self.workers.run(Lane::Compute, build).await
                }
                Err(error @ FeedError::Gone) => return unusable(&error),
                // Up to the goal the batch is known to exist, and the sources are merely behind.
                Err(error @ FeedError::NotYet) if batch > self.goal.batch => {
                    return unusable(&error);
                }
                Err(error) => return Err(error.into()),
            };
            let failure = match opened {
                Ok(Some(slice)) => return Ok(Some(slice)),
                Ok(None) => None,
                Err(error) if error.is_unread() => return unread(error),
                Err(error) => Some(error),
            };
            // A segment may be sound under a log that is not.
            stored = match self.workers.run(Lane::Disk, move || stored.without_log()).await {
                Some(segment) => segment,
                None => {
                    let unsigned = || unusable(&"it is not the slice that the ledger signed");
                    return failure.map_or_else(unsigned, unread);
                }
            };
        }
    }

    /// From a peer, at batch `earliest` or later. The old segment stays until the new is checked.
    pub async fn fetch<R: StoredRecord>(
        &self,
        slice: usize,
        choice: Choice,
        earliest: BatchNumber,
        attempt: usize,
    ) -> Result<Slice<R>, AttemptError> {
        match self.fetch_once(slice, choice, earliest, attempt).await {
            // A bit of this node's own sums may have flipped.
            Err(AttemptError::Final(RestoreError::FalseTotals { .. })) => {
                self.fetch_once(slice, choice, earliest, attempt + 1).await
            }
            fetched => fetched,
        }
    }

    async fn fetch_once<R: StoredRecord>(
        &self,
        slice: usize,
        choice: Choice,
        earliest: BatchNumber,
        attempt: usize,
    ) -> Result<Slice<R>, AttemptError> {
        let mut piece = self.start_piece::<R>(slice, earliest, attempt).await?;
        let head = piece.head;
        if head.batch < earliest {
            return Err(piece.refuse("is older than any delta that is kept").into());
        } else if self.goal.is_exact && head.batch > self.goal.batch {
            return Err(AttemptError::Transient(format!(
                "batch {} is unjudged, and slice {slice} can only be had from after it",
                self.goal.batch + 1
            )));
        } else if self.goal.awaits_unread
            && head.batch > self.goal.batch
            && self.unread.lock().is_awaited(&slice)
        {
            return Err(AttemptError::Transient(format!(
                "the disk cannot read slice {slice}, and to fetch it would skip batches"
            )));
        }
        let info = self.sources.info(head.batch).await?;
        let signed = info.published.table[slice];
        // Checked first, so that no source can fill the disk.
        if head.count != signed.subtree.count {
            return Err(piece.refuse("has another count than the ledger signed").into());
        }

        let store = self.store.clone();
        let loader = self.workers.run(Lane::Disk, move || store.load::<R>(slice, head.batch));
        let (mut loader, mut totals) =
            (loader.await.map_err(AttemptError::transient)?, Totals::default());
        while let Some(bytes) = piece.next().await? {
            let push = move || {
                let records: Vec<_> = bytes.chunks_exact(R::BYTES).map(R::read).collect();
                count_in(&mut totals, &records);
                loader.push(&records).map(|()| (loader, totals))
            };
            let pushed = self.workers.run(Lane::Disk, push).await;
            (loader, totals) = pushed.map_err(|error| not_loaded(&piece, error))?;
        }
        let assets = info.assets.clone();
        let loaded =
            self.workers.run(Lane::Compute, move || loader.finish_as(choice, &assets)).await;
        let loaded = loaded.map_err(|error| not_loaded(&piece, error))?;

        let slice_totals = SliceTotals::new(totals, head.blinder);
        if loaded.subtree() != signed.subtree {
            return Err(piece.refuse("has another subtree than the ledger signed").into());
        } else if slice_totals.contradict(signed.totals) {
            // The subtree binds the entries, so only the blinder can be a bad download.
            if head.batch > BatchNumber::GENESIS
                && fetch_blinder(self.sources.feed, &info.published, slice).await == head.blinder
            {
                let batch = head.batch;
                return Err(AttemptError::Final(RestoreError::FalseTotals { batch, slice }));
            }
            return Err(piece.refuse("has other totals than the ledger signed").into());
        }
        let tree = self.workers.run(Lane::Disk, move || loaded.keep()).await;
        Ok(Slice::new(tree.map_err(AttemptError::transient)?, slice_totals, info))
    }

    /// A follower turns to the store if the ledger has no piece, or only one that is too old, past a
    /// batch that may not be skipped, or too new to give all the latest roots.
    async fn start_piece<R: StoredRecord>(
        &self,
        slice: usize,
        earliest: BatchNumber,
        attempt: usize,
    ) -> Result<PieceReader, FeedError> {
        let Self { sources: Sources { feed, .. }, goal, .. } = self;
        let open = |piece| PieceReader::open(piece, R::FORM, slice);
        // Batches that are skipped are never cosigned, so only the store's answer can allow that.
        let earlier_than = async |offered: PieceReader, near| {
            let stored = match feed.stored_piece(R::FORM, slice, near, false, attempt).await {
                Err(FeedError::Gone) => return Ok(offered),
                stored => open(stored?).await?,
            };
            Ok(if stored.head.batch < offered.head.batch { stored } else { offered })
        };
        // An emptied auditor that joined through a relay alone would pass for a witness that the ledger
        // ends where that relay does, though it may have cosigned later batches.
        if goal.duty == Duty::Ledger || (goal.duty == Duty::Auditing && goal.anchor.is_none()) {
            let offered = open(feed.piece(R::FORM, slice, attempt).await?).await?;
            return match goal.owed_from.filter(|&first| first < offered.head.batch) {
                Some(first) => earlier_than(offered, first.max(earliest)).await,
                None => Ok(offered),
            };
        }
        let seen = feed.newest_seen().filter(|_| goal.may_skip());
        let end = seen.map_or(goal.batch, |seen| goal.batch.max(seen.header.batch));
        let oldest_root =
            |end: BatchNumber| end.saturating_sub(self.settings.retained_versions() as u64 - 1);
        let near = oldest_root(end).max(earliest);
        let may_skip = goal.may_skip();
        let offered = open(feed.any_piece(R::FORM, slice, near, may_skip, attempt).await?).await?;
        let batch = offered.head.batch;
        let is_too_old = batch < earliest
            || (may_skip
                && near.saturating_since(batch) > self.settings.longest_replay_batches.into());
        if !may_skip && batch > goal.batch.max(near) {
            earlier_than(offered, near).await
        } else if is_too_old
            && let Ok(stored) = feed.stored_piece(R::FORM, slice, near, may_skip, attempt).await
        {
            open(stored).await
        } else if may_skip
            && batch > near
            // A busy ledger has gone on since `end`, which spares the store.
            && feed.head().await.is_ok_and(|head| batch > oldest_root(head.batch()))
            && let Ok(stored) = feed.stored_piece(R::FORM, slice, near, may_skip, attempt).await
            && let Ok(stored) = open(stored).await
            && (earliest..batch).contains(&stored.head.batch)
        {
            Ok(stored)
        } else {
            Ok(offered)
        }
    }
}

/// `None` unless it is the slice that the ledger signed.
fn build<R: StoredRecord>(
    stored: &Stored<R>,
    choice: Choice,
    info: Arc<BatchInfo>,
    merged: Option<MergedDeltas>,
) -> Result<Option<Slice<R>>, Error> {
    let (tree, totals) = stored.open(choice, &info.assets, count_in)?;
    // The subtree binds every amount, so it vouches for the totals too.
    if tree.subtree() != info.published.table[stored.slice()].subtree {
        return Ok(None);
    }
    let mut slice = Slice::new(tree, SliceTotals::new(totals, None), info);
    let _or_left_to_the_replay = merged.map(|merged| merged.take(&mut slice));
    Ok(Some(slice))
}

fn not_loaded(piece: &PieceReader, error: Error) -> AttemptError {
    match error {
        Error::Io(_) | Error::Damaged(_) => AttemptError::transient(error),
        flaw => piece.refuse(format_args!("is malformed: {flaw}")).into(),
    }
}
