//! Making a batch, as a ledger node does.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_protocol::{Amount, AssetIndex, AssetList, Blinder, Crown, Digest, OpenRecord, Path};
use rootbook_protocol::{Root, Secret, SliceSummary, Tag, encode_slice};
use rootbook_store::Error;

use crate::Replica;
use crate::replica::Unpublished;
use crate::slice::Slice;

/// One entry to change. `change` is whatever the resolver needs.
pub struct Update<C> {
    pub path: Path,
    pub tag: Tag,
    pub asset: AssetIndex,
    pub change: C,
}

/// An unpublished batch.
pub struct Staged {
    pub batch: u64,
    pub root: Root,
    pub table: Vec<SliceSummary>,
    /// The delta, a slice at a time, in each form.
    pub open: Vec<Bytes>,
    pub blind: Vec<Bytes>,
}

#[derive(Debug, thiserror::Error)]
pub enum StageError<E> {
    /// Everything that the resolver refused, in path order. Nothing changed.
    #[error("the batch was refused")]
    Refused(Vec<E>),
    /// Nothing changed. Call [`Replica::restore`], which repairs the slice, and stage again.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

/// One slice's share of a batch.
struct Share<E> {
    summary: SliceSummary,
    open: Bytes,
    blind: Bytes,
    refusals: Vec<E>,
}

impl Replica<OpenRecord> {
    /// The asset list after the newest staged batch.
    pub fn staged_assets(&self) -> Arc<AssetList> {
        self.unpublished.back().map_or(&self.edition().assets, |newest| &newest.assets).clone()
    }

    /// Applies a batch on top of the newest staged one, blocking, with the slices in parallel.
    ///
    /// `updates` gives a slice's updates in strictly rising path order, and `resolve` turns a
    /// change and the old amount into the new. No-ops are dropped. `assets` extends
    /// [`Self::staged_assets`].
    pub fn stage<C: Sync, E: Send>(
        &mut self,
        assets: Arc<AssetList>,
        secret: &Secret,
        updates: impl Fn(usize) -> Vec<Update<C>> + Sync,
        resolve: impl Fn(&C, Amount) -> Result<Amount, E> + Sync,
    ) -> Result<Staged, StageError<E>> {
        let published = *self.edition().header();
        assert_eq!(self.slices.len(), published.slicing.count(), "a ledger holds every slice");
        let batch = published.batch + self.unpublished.len() as u64 + 1;
        let shares = self.host.workers.map(self.slices.values_mut(), |slice| {
            let blinder = secret.blinder(&published.ledger, batch, slice.number());
            make_share(slice, batch, &assets, blinder, &updates(slice.number()), &resolve)
        });

        let staged = self.join(batch, shares).inspect_err(|_| self.discard_after(batch - 1))?;
        self.unpublished.push_back(Unpublished { batch, table: staged.table.clone(), assets });
        Ok(staged)
    }

    fn join<E>(
        &self,
        batch: u64,
        shares: Vec<Result<Share<E>, Error>>,
    ) -> Result<Staged, StageError<E>> {
        let (mut table, mut open, mut blind, mut refusals) = (vec![], vec![], vec![], vec![]);
        for (slice, share) in shares.into_iter().enumerate() {
            let share = share.map_err(|error| {
                self.reader.found_damage(slice, &error);
                StageError::Damaged { slice }
            })?;
            table.push(share.summary);
            open.push(share.open);
            blind.push(share.blind);
            refusals.extend(share.refusals);
        }
        if !refusals.is_empty() {
            return Err(StageError::Refused(refusals));
        }
        let subtrees = table.iter().map(|summary| summary.subtree);
        let root = Crown::new(self.edition().header().slicing, subtrees).root();
        Ok(Staged { batch, root, table, open, blind })
    }
}

fn make_share<C, E>(
    slice: &mut Slice<OpenRecord>,
    batch: u64,
    assets: &AssetList,
    blinder: Blinder,
    updates: &[Update<C>],
    resolve: impl Fn(&C, Amount) -> Result<Amount, E>,
) -> Result<Share<E>, Error> {
    let paths: Vec<_> = updates.iter().map(|update| update.path).collect();
    // Work goes on past a refusal, since the first bad row need not be the first bad path.
    let mut refusals = Vec::new();
    let changes = slice.stage(assets, Some(blinder), &paths, |index, old| {
        let Update { tag, asset, ref change, .. } = updates[index];
        let old = old.map_or(Amount::ZERO, |old| old.amount);
        let new = resolve(change, old).map_err(|refusal| refusals.push(refusal));
        OpenRecord { tag, asset, amount: new.unwrap_or(old) }
    })?;

    let records = changes.iter().map(|change| change.new);
    let open = encode_slice(batch, slice.number(), blinder, records);
    let blind = slice.encode_blind(&changes);
    let summary = SliceSummary {
        open: Digest::of(&open),
        blind: Digest::of(&blind),
        subtree: slice.subtree(),
        totals: slice.books().commitment().expect("it was staged with a blinder"),
    };
    Ok(Share { summary, open: open.into(), blind: blind.into(), refusals })
}
