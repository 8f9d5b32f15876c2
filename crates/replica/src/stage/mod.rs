//! Making a batch, as a ledger node does.

mod entries;
mod net;

use std::sync::Arc;

use bytes::Bytes;
use rootbook_client::submit::{Kind, Malformed, Reason};
use rootbook_protocol::{Amount, AssetIndex, AssetList, Blinder, Crown, Digest, OpenRecord, Path};
use rootbook_protocol::{Root, Secret, SliceSummary, Tag, encode_slice};
use rootbook_store::Error;

use self::entries::{Change, Tagged};
pub use self::entries::{RowsDigest, Tagger};
use crate::Replica;
use crate::replica::Unpublished;
use crate::slice::Slice;

/// One entry to change.
pub struct Update {
    path: Path,
    tag: Tag,
    asset: AssetIndex,
    change: Change,
}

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
    rows: Tagged,
    failure: Option<StageError>,
}

/// One slice's share of a batch.
struct Share {
    summary: SliceSummary,
    open: Bytes,
    refusals: Vec<Reason>,
}

impl Replica<OpenRecord> {
    /// The asset list after the newest staged batch.
    pub fn staged_assets(&self) -> Arc<AssetList> {
        self.unpublished.back().map_or(&self.edition().assets, |newest| &newest.assets).clone()
    }

    /// Opens a batch on top of the newest staged one. Panics if one is open.
    pub fn open(&mut self, secret: &Secret, kind: Kind) {
        assert!(self.open.is_none(), "one batch takes rows at a time");
        let slicing = self.edition().header().slicing;
        assert_eq!(self.slices.len(), slicing.count(), "a ledger holds every slice");
        self.open = Some(OpenBatch { rows: Tagged::new(secret, slicing, kind), failure: None });
    }

    /// How many rows the open batch has taken, if one is open.
    pub fn open_rows(&self) -> Option<u32> {
        self.open.as_ref().map(|open| open.rows.count)
    }

    /// Adds the rows of `chunks`, in order, to the open batch. `read` decodes one chunk, and runs on
    /// several at once. After an error the batch takes no more, and its close gives that error.
    pub fn apply<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), StageError> {
        let assets = self.staged_assets();
        let open = self.open.as_mut().expect("rows come while a batch is open");
        if open.failure.is_none() {
            let added = open.rows.add(&*self.host.workers, &assets, chunks, read);
            open.failure = added.err().map(StageError::Malformed);
        }
        open.failure.map_or(Ok(()), Err)
    }

    /// Stages the open batch. After an error nothing is left of it.
    pub fn close(&mut self) -> Result<Staged, StageError> {
        let OpenBatch { rows, failure } = self.open.take().expect("only an open batch is closed");
        failure.map_or(Ok(()), Err)?;
        let (workers, published) = (self.host.workers.clone(), *self.edition().header());
        let assets =
            rows.list_new_assets(&*workers, self.staged_assets()).map_err(StageError::Refused)?;
        let batch = published.batch + self.unpublished.len() as u64 + 1;
        let shares = workers.map(self.slices.values_mut(), |slice| {
            let blinder = rows.secret.blinder(&published.ledger, batch, slice.number());
            make_share(slice, batch, &assets, blinder, &rows.net(slice.number(), &assets))
        });

        let (table, open) = self.join(shares).inspect_err(|_| self.discard_after(batch - 1))?;
        let root = Crown::new(published.slicing, table.iter().map(|it| it.subtree)).root();
        let (table_digest, rows_digest) =
            (SliceSummary::table_digest(&table), rows.rows_digest(&*workers));
        let unpublished = Unpublished { batch, table: table.clone(), assets: assets.clone() };
        self.unpublished.push_back(unpublished);
        Ok(Staged { batch, root, table, table_digest, open, assets, rows_digest })
    }

    /// Drops the open batch, if there is one.
    pub fn discard_open(&mut self) {
        self.open = None;
    }

    fn join(
        &self,
        shares: Vec<Result<Share, Error>>,
    ) -> Result<(Vec<SliceSummary>, Vec<Bytes>), StageError> {
        let (mut table, mut open, mut refusals) = (vec![], vec![], vec![]);
        for (slice, share) in shares.into_iter().enumerate() {
            let share = share.map_err(|error| {
                self.reader.found_damage(slice, &error);
                StageError::Damaged { slice }
            })?;
            table.push(share.summary);
            open.push(share.open);
            refusals.extend(share.refusals);
        }
        match refusals.into_iter().min_by_key(Reason::row) {
            Some(first) => Err(StageError::Refused(first)),
            None => Ok((table, open)),
        }
    }
}

fn make_share(
    slice: &mut Slice<OpenRecord>,
    batch: u64,
    assets: &AssetList,
    blinder: Blinder,
    updates: &[Update],
) -> Result<Share, Error> {
    let paths: Vec<_> = updates.iter().map(|update| update.path).collect();
    // Work goes on past a refusal, since the first bad row need not be the first bad path.
    let mut refusals = Vec::new();
    let changes = slice.stage(assets, Some(blinder), &paths, |index, old| {
        let Update { tag, asset, ref change, .. } = updates[index];
        let old = old.map_or(Amount::ZERO, |old| old.amount);
        let new = change.resolve(old).map_err(|refusal| refusals.push(refusal));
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
    Ok(Share { summary, open: open.into(), refusals })
}
