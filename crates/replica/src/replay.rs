//! Replaying a published delta at full speed, and comparing.
//!
//! This only says *that* a slice differs. Whose fault that is, is for [`crate::verdict`].

use std::mem;

use rootbook_feed::Batch;
use rootbook_host::Lane;
use rootbook_lanes::Lanes;
use rootbook_protocol::{Digest, Form, decode_slice};
use rootbook_store::{Change, Damage, Error};

use crate::Replica;
use crate::books::Kept;
use crate::slice::Slice;

#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    /// A checksum of our own failed, which says nothing about the batch.
    #[error(transparent)]
    Damaged(Damage),
    #[error("replay does not give what the ledger signed")]
    Differs,
}

fn require(holds: bool) -> Result<(), Mismatch> {
    if holds { Ok(()) } else { Err(Mismatch::Differs) }
}

impl<R: Kept> Replica<R> {
    /// Stages `batch` in every slice that is just before it. If any differs, none keeps it.
    ///
    /// The slices travel with the job, so dropping this future loses them until the next restore.
    pub(crate) async fn replay(&mut self, batch: &Batch) -> Result<(), Vec<(usize, Mismatch)>> {
        let (mut slices, batch) = (mem::take(&mut self.slices), batch.clone());
        let (workers, parent) = (self.host.workers.clone(), batch.number() - 1);
        let lanes = self.settings.lanes();
        let job = move || {
            let due =
                slices.values_mut().filter(|slice| slice.staged_batch() + 1 == batch.number());
            let replayed = workers.map(due, |slice| {
                replay_slice(slice, &batch, lanes).err().map(|mismatch| (slice.number(), mismatch))
            });
            (slices, replayed.into_iter().flatten().collect())
        };
        let mismatches: Vec<_>;
        (self.slices, mismatches) = self.host.workers.run(Lane::Compute, job).await;
        if mismatches.is_empty() {
            return Ok(());
        }
        self.discard_after(parent);
        Err(mismatches)
    }
}

/// The feed has already checked the slice's bytes against the digest for their form.
fn replay_slice<R: Kept>(
    slice: &mut Slice<R>,
    batch: &Batch,
    lanes: Lanes,
) -> Result<(), Mismatch> {
    let signed = &batch.published.table[slice.number()];
    let bytes = batch.slice(slice.number()).expect("every slice that is due was fetched");
    let (head, records) = decode_slice::<R>(bytes).map_err(|_| Mismatch::Differs)?;
    require((head.batch, head.slice) == (batch.number(), slice.number()))?;

    let records: Vec<_> = records.collect();
    let paths = R::paths(lanes, &records);
    // A delete's asset is in no hash, so only comparing it with the entry's holds it to account.
    let mut keeps_assets = true;
    let staged = slice.stage(&batch.assets, head.blinder, &paths, |index, old| {
        keeps_assets &= old.is_none_or(|old| asset_of(old) == asset_of(&records[index]));
        records[index]
    });
    let changes: Vec<Change<R>> = staged.map_err(|error| match error {
        Error::Damaged(damage) => Mismatch::Damaged(damage),
        _ => Mismatch::Differs,
    })?;

    require(changes.len() == records.len() && keeps_assets)?;
    require(slice.subtree() == signed.subtree && !slice.books().contradict(signed.totals))?;
    require(R::FORM == Form::Blind || Digest::of(&slice.encode_blind(&changes)) == signed.blind)
}

fn asset_of<R: Kept>(record: &R) -> Option<u16> {
    record.as_open().map(|open| open.asset)
}
