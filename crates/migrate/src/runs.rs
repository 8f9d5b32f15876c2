//! Giving each stretch of deltas the earliest snapshot that can be made, and each pin its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_objects::StoreError;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, OpenRecord, Published, Record, decode_slice,
};
use rootbook_store::{Layer, Level, Life, Name, Prefix, Run};
use tokio_util::task::AbortOnDropHandle;

use crate::listing::stretches;
use crate::pieces::{Piece, Place, SoundPiece, loss_of};
use crate::send::SPANS_AT_ONCE;
use crate::side_by_side;
use crate::work::{KnownBy, Whose, Work};

const SLICES_AT_ONCE: usize = 16;
/// Each holds up to a million entries.
const PARTS_AT_ONCE: usize = 2;
const SNAPSHOTS_AT_ONCE: usize = 3;
const DELTAS_AT_ONCE: usize = 32;
pub(super) const SEND_ALL_FIRST: &str =
    "First run `rootbook upgrade --node FOLDER --ahead` for every server that is not moved yet";

impl Work {
    /// Those that begin at `from` or later, in order and all closed. Each has its snapshot.
    pub async fn runs_from(self: &Arc<Self>, from: BatchNumber) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for reach in self.reaches_from(from) {
            let base = self.earliest_base(&reach).await?;
            runs.extend(base.map(|base| Run::new(base, Some(*reach.end()))));
        }
        Ok(runs)
    }

    /// Each has every delta after its first batch, or is one batch with a table. They are in order.
    pub fn reaches_from(&self, from: BatchNumber) -> Vec<RangeInclusive<BatchNumber>> {
        let deltas = stretches(self.deltas.lock().range(from + 1..).copied());
        let mut reaches = Vec::from_iter(deltas.iter().map(|it| *it.start() - 1..=*it.end()));
        for (&batch, _) in self.notes.lock().fronts.range(from..) {
            if !reaches.iter().any(|reach| reach.contains(&batch)) {
                reaches.push(batch..=batch);
            }
        }
        reaches.sort_by_key(|reach| *reach.start());
        reaches
    }

    pub async fn earliest_base(
        self: &Arc<Self>,
        reach: &RangeInclusive<BatchNumber>,
    ) -> Result<Option<BatchNumber>> {
        let from = *reach.start();
        if self.has_snapshot(from).await? {
            return Ok(Some(from));
        }
        // The batch before the first delta has a table only if it is pinned.
        let least = from + u64::from(!self.notes.lock().fronts.contains_key(&from));
        self.base_from(least, reach).await
    }

    pub async fn base_from(
        self: &Arc<Self>,
        least: BatchNumber,
        reach: &RangeInclusive<BatchNumber>,
    ) -> Result<Option<BatchNumber>> {
        // Each failure drops a piece.
        loop {
            let base = self.kept.store.slicing().all().slices().try_fold(least, |base, slice| {
                Some(base.max(self.pieces_of(slice, reach).last()?.batch))
            });
            let Some(base) = base.filter(|base| reach.contains(base)) else { return Ok(None) };
            if self.clone().snapshot(*reach.start()..=base).await? {
                return Ok(Some(base));
            }
        }
    }

    /// A pin that is not whole needs none, if a run has its batch.
    pub async fn snapshot_pins(self: &Arc<Self>) -> Result<()> {
        let pinned = self.notes.lock().pinned.clone();
        let jobs = pinned.into_iter().map(|batch| self.clone().snapshot(batch..=batch)).collect();
        side_by_side(SNAPSHOTS_AT_ONCE, jobs).await.map(drop)
    }

    /// Makes the small blocks that no machine could, so that a ledger node need not read each batch back.
    pub async fn pack_runs(self: &Arc<Self>, runs: &[Run], newest: BatchNumber) -> Result<()> {
        let mut jobs = Vec::new();
        for run in runs {
            let mut spans = run.spans(Level::Small, run.base + 1..=run.last.unwrap_or(newest));
            spans.retain(|span| span.last <= newest && !self.packed.lock().contains(&span.first));
            for span in spans {
                let work = self.clone();
                jobs.push(async move {
                    let last = work.signed_table(span.last).await?.context("a delta is gone")?;
                    work.pack(span, *last.0.header()).await
                });
            }
        }
        side_by_side(SPANS_AT_ONCE, jobs).await.map(drop)
    }

    async fn has_snapshot(&self, batch: BatchNumber) -> Result<bool> {
        if self.snapshots.lock().contains(&batch) {
            return Ok(true);
        }
        let store = &self.kept.store;
        let is_there = match self.known_by {
            KnownBy::Name => {
                store.has(Name::Manifest(Layer::Snapshot(Life::Lasting, batch))).await?
            }
            KnownBy::Reading => store.has_sound_snapshot(batch).await?,
        };
        self.snapshots.lock().extend(is_there.then_some(batch));
        Ok(is_there)
    }

    /// The latest first, and among equals those on this machine.
    fn pieces_of(&self, slice: usize, batches: &RangeInclusive<BatchNumber>) -> Vec<Piece> {
        let is_wanted = |piece: &&Piece| piece.slice == slice && batches.contains(&piece.batch);
        let mut pieces = Vec::from_iter(self.pieces.lock().iter().filter(is_wanted).cloned());
        pieces.sort_by_key(|it| (Reverse(it.batch), matches!(it.place, Place::Staged(_))));
        pieces
    }

    pub async fn signed_table(&self, batch: BatchNumber) -> Result<Option<(Published, AssetList)>> {
        let noted = self.notes.lock().front(batch);
        let has_delta = self.deltas.lock().contains(&batch);
        let published = match noted {
            Some(published) => published,
            None if has_delta => self.kept.store.claimed_or_mended(batch, 0..0).await?.0.published,
            None => return Ok(None),
        };
        self.keyring.lock().check(&published.signed)?;
        let assets = self.kept.store.assets(published.header()).await?;
        Ok(Some((published, assets)))
    }

    /// One that is not sound is noted, and never offered again.
    pub async fn if_sound(&self, piece: Piece) -> Result<Option<SoundPiece>> {
        let Piece { batch, origin, .. } = piece.clone();
        match piece.check(self.signed_table(batch).await?.as_ref()).await {
            Err(error) if !error.is::<StoreError>() => {
                self.lose([loss_of(batch, &origin, &error)]);
                self.pieces.lock().retain(|it| it.batch != batch || it.origin != origin);
                Ok(None)
            }
            checked => checked.map(Some),
        }
    }

    /// Of the last of `batches`, from pieces of any of them. False if some slice has no sound one.
    pub async fn snapshot(self: Arc<Self>, batches: RangeInclusive<BatchNumber>) -> Result<bool> {
        let batch = *batches.end();
        if self.has_snapshot(batch).await? {
            return Ok(true);
        }
        let Some((published, _)) = self.signed_table(batch).await? else { return Ok(false) };
        let Some(pieces) = self.sound_pieces(&batches).await? else { return Ok(false) };
        let blinders = self.blinders(batch).await?;
        let snapshot = self.kept.store.begin_snapshot(Life::Lasting, published, &blinders).await?;
        let mut writes = Vec::new();
        for prefix in snapshot.parts() {
            let reading = self.clone().entries(pieces.clone(), batch, prefix);
            let snapshot = &snapshot;
            writes.push(async move {
                let records = AbortOnDropHandle::new(tokio::spawn(reading)).await??;
                anyhow::Ok(snapshot.put_part(prefix, &records).await?)
            });
        }
        let parts = stream::iter(writes).buffer_unordered(PARTS_AT_ONCE).try_collect().await?;
        let origins = Vec::from_iter(pieces.iter().map(|sound| &*sound.piece.origin)).join(", ");
        let finished = snapshot.finish(parts).await;
        finished.with_context(|| format!("cannot make a snapshot of {origins}"))?;
        ensure!(
            self.has_snapshot(batch).await?,
            "the store has harmed the new snapshot of batch {batch}"
        );
        Ok(true)
    }

    /// One for each slice, in order.
    async fn sound_pieces(
        self: &Arc<Self>,
        batches: &RangeInclusive<BatchNumber>,
    ) -> Result<Option<Arc<[SoundPiece]>>> {
        let mut jobs = Vec::new();
        for slice in self.kept.store.slicing().all().slices() {
            let offered = self.pieces_of(slice, batches);
            let work = self.clone();
            jobs.push(async move {
                for piece in offered {
                    if let Some(sound) = work.if_sound(piece).await? {
                        return Ok(Some(sound));
                    }
                }
                Ok(None)
            });
        }
        let mut found = side_by_side(SLICES_AT_ONCE, jobs).await?;
        found.sort_by_key(|sound| sound.as_ref().map(|sound| sound.piece.slice));
        Ok(found.into_iter().collect())
    }

    /// An auditor has no secret, and so none for a batch whose delta it lacks.
    async fn blinders(&self, batch: BatchNumber) -> Result<Vec<Blinder>> {
        if self.deltas.lock().contains(&batch) {
            let (front, _) = self.kept.store.claimed_or_mended(batch, 0..0).await?;
            return Ok(front.slices.iter().map(|note| note.blinder).collect());
        }
        let is_served = self.is_founded && self.filling.whose == Whose::Ledgers;
        ensure!(
            self.filling.secret.is_some() || !is_served,
            "the store does not lead to batch {batch}, and a snapshot there needs the ledger's secret. {SEND_ALL_FIRST}, and then move a ledger node"
        );
        let blinder = |slice| match &self.filling.secret {
            Some(secret) => secret.blinder(&self.filling.trust.ledger, batch, slice),
            None => Blinder::ZERO,
        };
        Ok(self.kept.store.slicing().all().slices().map(blinder).collect())
    }

    /// Those under `prefix` after `batch`, in order of path.
    async fn entries(
        self: Arc<Self>,
        pieces: Arc<[SoundPiece]>,
        batch: BatchNumber,
        prefix: Prefix,
    ) -> Result<Vec<OpenRecord>> {
        let mut entries = Vec::new();
        for of_slice in prefix.at(self.kept.store.slicing().bits()) {
            let slice = of_slice.number() as usize;
            let earlier = pieces[slice].under(prefix).await?;
            let since = pieces[slice].piece.batch;
            if since == batch {
                entries.extend(earlier);
                continue;
            }
            let mut by_path =
                BTreeMap::from_iter(earlier.into_iter().map(|it| (it.tag.path(), it)));
            let mut deltas = stream::iter((since + 1).through(batch))
                .map(|batch| self.kept.store.claimed_or_mended(batch, slice..slice + 1))
                .buffered(DELTAS_AT_ONCE);
            while let Some((_, slices)) = deltas.try_next().await? {
                let changes = decode_slice::<OpenRecord>(&slices[0])?.1;
                let changes = changes.map(|record| (record.tag.path(), record));
                by_path.extend(changes.filter(|(path, _)| prefix.contains(path)));
            }
            entries.extend(by_path.into_values().filter(|record| !record.is_delete()));
        }
        Ok(entries)
    }
}
