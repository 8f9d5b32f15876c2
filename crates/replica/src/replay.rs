//! Replaying a published delta at full speed, and comparing.
//!
//! This only says *that* a slice differs. Whose fault that is, is for [`crate::dispute`].

use std::mem;

use rootbook_engine::{Change, Damage, Error};
use rootbook_feed::{Batch, ShortSlice};
use rootbook_hash::Lanes;
use rootbook_io::Lane;
use rootbook_io::trace::Meter;
use rootbook_protocol::{
    Blinder, Digest, Form, Leaf, Path, SliceHead, ValueHash, decode_slice, encode_slice,
};

use crate::Replica;
use crate::slice::Slice;
use crate::totals::StoredRecord;

#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    /// A checksum of our own failed, which says nothing about the batch.
    #[error(transparent)]
    Damaged(Damage),
    #[error("replay does not give what the ledger signed")]
    Differs,
    /// Nothing is known to be wrong, but only the slice's records can replay it.
    #[error("its paths crowd together too much for leaves")]
    Crowded,
}

impl From<Error> for Mismatch {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged(damage) => Self::Damaged(damage),
            Error::Crowded => Self::Crowded,
            _ => Self::Differs,
        }
    }
}

pub fn require(holds: bool) -> Result<(), Mismatch> {
    if holds { Ok(()) } else { Err(Mismatch::Differs) }
}

impl<R: StoredRecord> Replica<R> {
    /// Stages `batch` in every slice that is just before it, and whose changes have arrived.
    /// If any differs, none keeps it.
    pub(crate) async fn replay(&mut self, batch: &Batch) -> Result<(), Vec<(usize, Mismatch)>> {
        let _replaying = self.host.metrics.tracer().spend(Meter::Replay);
        let (batch, parent, lanes) = (batch.clone(), batch.number() - 1, self.settings.lanes());
        let arrived = batch.range.first() + batch.slices.len();
        let is_due =
            move |slice: &Slice<R>| slice.staged_batch() == parent && slice.number() < arrived;
        let staged = self.stage_each(is_due, move |slice| replay_slice(slice, &batch, lanes)).await;
        staged.inspect_err(|mismatches| {
            self.discard_after(parent);
            self.doubt_leaves(parent + 1, mismatches);
        })
    }

    /// `replayed`, which was the last, with each short slice as the plain one that it stood for.
    pub(crate) fn made_plain(&mut self, mut replayed: Batch) -> Option<Batch> {
        for number in mem::take(&mut replayed.short) {
            let plain = self.slices.get_mut(&number)?.expanded.take()?;
            replayed.slices[number - replayed.range.first()] = plain;
        }
        Some(replayed)
    }

    /// Runs `stage` on the slices that are due, in parallel.
    ///
    /// The slices travel with the job, so dropping this future loses them until the next restore.
    pub(crate) async fn stage_each(
        &mut self,
        is_due: impl Fn(&Slice<R>) -> bool + Send + 'static,
        stage: impl Fn(&mut Slice<R>) -> Result<(), Mismatch> + Send + Sync + 'static,
    ) -> Result<(), Vec<(usize, Mismatch)>> {
        let (mut slices, workers) = (mem::take(&mut self.slices), self.host.workers.clone());
        let job = move || {
            let due = slices.values_mut().filter(|slice| is_due(slice));
            let staged = workers
                .map(due, |slice| stage(slice).err().map(|mismatch| (slice.number(), mismatch)));
            (slices, staged.into_iter().flatten().collect())
        };
        let mismatches: Vec<_>;
        (self.slices, mismatches) = self.host.workers.run(Lane::Compute, job).await;
        if mismatches.is_empty() { Ok(()) } else { Err(mismatches) }
    }
}

fn replay_slice<R: StoredRecord>(
    slice: &mut Slice<R>,
    batch: &Batch,
    lanes: Lanes,
) -> Result<(), Mismatch> {
    let (number, signed) = (slice.number(), &batch.published.table[slice.number()]);
    let bytes = batch.slice(number).expect("every slice that is due was fetched");
    let blind = if batch.short.contains(&number) {
        // Leaves have no paths to expand it with.
        require(!slice.has_leaves())?;
        let short = ShortSlice::decode::<R>(lanes, bytes).ok_or(Mismatch::Differs)?;
        let mut scratch = Vec::new();
        let expand = |index, old: Option<&R>| short.expand(index, old, &mut scratch);
        let changes = stage(slice, batch, short.head, &short.paths, &short.abridged, expand)?;
        // With this digest, what was staged is the plain slice, whatever the short one said.
        let blinder = short.head.blinder.unwrap_or(Blinder::ZERO);
        let plain = encode_slice(batch.number(), number, blinder, changes.iter().map(|it| it.new));
        require(Digest::of(&plain) == signed.digest(R::FORM))?;
        slice.expanded = (R::FORM == Form::Open).then(|| plain.into());
        blind_digest(slice, changes.iter().map(|it| (it.path, it.value_hash)))
    } else {
        // The feed has checked these bytes against their digest.
        let (head, records) = decode_slice::<R>(bytes).map_err(|_| Mismatch::Differs)?;
        let records: Vec<_> = records.collect();
        if slice.has_leaves() {
            require((head.batch, head.slice) == (batch.number(), number))?;
            let encoded = bytes.slice(R::FORM.head_bytes()..);
            let replayed = slice.stage_in_leaves(&batch.assets, head.blinder, &records, encoded)?;
            require(replayed.is_strict)?;
            blind_digest(slice, replayed.paths.into_iter().zip(replayed.value_hashes))
        } else {
            let paths = R::paths(lanes, &records);
            let changes = stage(slice, batch, head, &paths, &[], |index, _| Some(records[index]))?;
            blind_digest(slice, changes.iter().map(|it| (it.path, it.value_hash)))
        }
    };
    require(slice.matches(signed))?;
    require(blind.is_none_or(|blind| blind == signed.blind))
}

/// Of the blind form of the newest staged batch's changes, unless that is the form that it took.
fn blind_digest<R: StoredRecord>(
    slice: &Slice<R>,
    changes: impl ExactSizeIterator<Item = (Path, ValueHash)>,
) -> Option<Digest> {
    let leaves = changes.map(|(path, value_hash)| Leaf { path, value_hash });
    let encode = || encode_slice(slice.staged_batch(), slice.number(), Blinder::ZERO, leaves);
    (R::FORM == Form::Open).then(|| Digest::of(&encode()))
}

/// Stages a slice's records, each of which must change its entry.
fn stage<R: StoredRecord>(
    slice: &mut Slice<R>,
    batch: &Batch,
    head: SliceHead,
    paths: &[Path],
    truncated: &[bool],
    mut record: impl FnMut(usize, Option<&R>) -> Option<R>,
) -> Result<Vec<Change<R>>, Mismatch> {
    require((head.batch, head.slice) == (batch.number(), slice.number()))?;
    // A delete's asset is in no hash, so only comparing it with the entry's holds it to account.
    let mut keeps_assets = true;
    let changes = slice.stage(&batch.assets, head.blinder, paths, truncated, |index, old| {
        let new = record(index, old)?;
        keeps_assets &= old.is_none_or(|old| asset_of(old) == asset_of(&new));
        Some(new)
    })?;
    require(changes.len() == paths.len() && keeps_assets).map(|()| changes)
}

fn asset_of<R: StoredRecord>(record: &R) -> Option<u16> {
    record.as_open().map(|open| open.asset)
}
