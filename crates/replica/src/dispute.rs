//! Deciding whose fault a mismatch is.
//!
//! We build the evidence from our own tree, and run it as a third party would, through code that
//! shares nothing with the engine. It holds only if the touched paths hash to the signed pre-root
//! and that second replay still differs. Anything less means that the damage is ours.

use rootbook_engine::Error;
use rootbook_feed::{Batch, FeedClient};
use rootbook_hash::Lanes;
use rootbook_io::Lane;
use rootbook_protocol::{Blinder, Encoded, Evidence, Finding, Form, Keyring, OpenBooks, Published};
use rootbook_protocol::{Reader, SliceDispute, SliceHead, SliceWitness, decode_slice};

use crate::Replica;
use crate::replay::Mismatch;
use crate::restore::PieceReader;
use crate::totals::{SliceTotals, StoredRecord};

/// What anybody who reads the evidence's bytes will find, if it shows a fault.
pub fn confirm(evidence: &Evidence, keyring: &Keyring) -> Option<Finding> {
    Evidence::decode(&evidence.encode()).ok()?.check(keyring).ok()
}

impl<R: StoredRecord> Replica<R> {
    /// `Err` has the evidence that the ledger is at fault. `Ok` means that this node is, and the
    /// slices have been reported as damaged.
    pub(crate) async fn assign_fault(
        &self,
        feed: &FeedClient,
        batch: &Batch,
        mismatches: &[(usize, Mismatch)],
    ) -> Result<(), Box<Evidence>> {
        for (slice, mismatch) in mismatches {
            if let Mismatch::Crowded = mismatch {
                continue;
            } else if let Mismatch::Differs = mismatch
                && let Some(evidence) = self.build_evidence(feed, batch, *slice).await
            {
                return Err(Box::new(evidence));
            }
            self.reader.found_damage(*slice, mismatch);
        }
        Ok(())
    }

    async fn build_evidence(
        &self,
        feed: &FeedClient,
        batch: &Batch,
        slice: usize,
    ) -> Option<Evidence> {
        let slice = &self.slices[&slice];
        let (before, mut slice_totals) =
            (slice.info().published.clone(), slice.slice_totals().clone());
        if R::FORM == Form::Open && slice_totals.blinder.is_none() {
            slice_totals.blinder = fetch_blinder(feed, &before, slice.number()).await;
        }
        let (tree, batch, keyring) = (slice.handle(), batch.clone(), feed.keyring());
        let job = move || {
            let tree = tree.provable(&batch.assets).ok()?;
            let dispute = dispute(&tree, &slice_totals, &before, &batch).ok()?;
            let evidence = Evidence::BadSlice(Box::new(dispute));
            confirm(&evidence, &keyring).map(|_| evidence)
        };
        self.host.workers.run(Lane::Compute, job).await
    }
}

/// It comes from a delta that the ledger signed, except at genesis, where it is unchecked. A wrong
/// one can only make evidence unfounded.
pub(crate) async fn fetch_blinder(
    feed: &FeedClient,
    published: &Published,
    slice: usize,
) -> Option<Blinder> {
    if published.batch() == 0 {
        let piece = feed.any_piece(Form::Open, slice, published.batch(), false, 0).await.ok()?;
        return PieceReader::open(piece, Form::Open, slice).await.ok()?.head.blinder;
    }
    let bytes = feed.slice(published, Form::Open, slice).await.ok()?;
    SliceHead::read(&mut Reader::new(&bytes)).ok()?.blinder
}

fn dispute<R: StoredRecord>(
    tree: &rootbook_engine::Reader<R>,
    slice_totals: &SliceTotals,
    before: &Published,
    batch: &Batch,
) -> Result<SliceDispute, Error> {
    let (slicing, slice, assets) = (before.header().slicing, tree.slice(), &*batch.assets);
    let tree = tree.pin(before.batch())?;
    let delta = batch.slice(slice).expect("it has just been replayed");

    // A slice that cannot be read is evidence as it stands, with a witness for no change.
    let records: Vec<R> = decode_slice(delta).map_or(Vec::new(), |(_, records)| records.collect());
    let changes = Lanes::fastest().blind(&records, assets).unwrap_or_default();
    let walk = |path: &_| tree.prove(path, assets).map(|(walk, _)| walk);
    let witness = SliceWitness::gather(slicing, slice, &changes, walk)?;

    let mut replaced = Vec::new();
    for change in changes.iter().filter(|change| slicing.slice_of(&change.path) == slice) {
        replaced.extend(tree.get(&change.path)?.as_ref().and_then(R::as_open));
    }
    let books = (R::FORM == Form::Open).then(|| OpenBooks {
        assets: assets.clone(),
        blinder: slice_totals.blinder.unwrap_or_default(),
        totals: (*slice_totals.totals).clone(),
        replaced,
    });
    let (before, after) = (before.clone(), Published::clone(&batch.published));
    Ok(SliceDispute { before, after, slice, delta: delta.to_vec(), witness, books })
}
