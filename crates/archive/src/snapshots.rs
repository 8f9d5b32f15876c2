//! Writing every entry of one batch, and reading what a snapshot says of its batch.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rootbook_hash::Lanes;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, Header, Leaf, OpenRecord, Published, Record, SliceSummary,
    Subtree, Totals,
};

use crate::cells::{MAX_DEPTH, cell_depth, join};
use crate::error::{HistoryError, is_sound, require};
use crate::front::{Front, SliceNote};
use crate::layers::{Manifest, Top};
use crate::names::{Layer, Life, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;
use crate::versions::{Version, in_order};

/// A snapshot that is being written. Its parts may be written in any order, or at once.
pub struct Snapshot<'a> {
    store: &'a HistoryStore,
    layer: Layer,
    shape: Shape,
    cell_depth: usize,
    front: Front,
    assets: AssetList,
}

/// What [`Snapshot::finish`] needs to know of a part.
pub struct WrittenPart {
    prefix: Prefix,
    copy: u8,
    cells: Vec<Subtree>,
    totals_by_slice: BTreeMap<usize, Totals>,
}

/// Checks that `records` could be the entries under `prefix`.
pub fn leaves(
    records: &[OpenRecord],
    assets: &AssetList,
    prefix: Prefix,
) -> Result<Vec<Leaf>, HistoryError> {
    let leaves = Lanes::fastest().blind(records, assets).ok().filter(|leaves| {
        leaves.is_sorted_by(|one, next| one.path < next.path)
            && leaves.iter().all(|leaf| prefix.contains(&leaf.path) && !leaf.is_delete())
    });
    leaves.ok_or_else(|| HistoryError::Mismatch("an entry's asset, amount or place".into()))
}

impl Snapshot<'_> {
    pub fn parts(&self) -> impl Iterator<Item = Prefix> + use<> {
        Prefix::ROOT.at(self.shape.part_depth)
    }

    /// `records` are all the entries under one of [`Self::parts`], in order of path.
    pub async fn put_part(
        &self,
        prefix: Prefix,
        records: &[OpenRecord],
    ) -> Result<WrittenPart, HistoryError> {
        let leaves = leaves(records, &self.assets, prefix)?;
        let start = |cell| {
            leaves.partition_point(|leaf| Prefix::of(&leaf.path, self.cell_depth).number() < cell)
        };
        let cell = |cell| Subtree::of(&leaves[start(cell)..start(cell + 1)], self.cell_depth);
        let cells = prefix.numbers_at(self.cell_depth).map(cell).collect();
        let mut totals_by_slice = BTreeMap::<_, Totals>::new();
        for (record, leaf) in records.iter().zip(leaves) {
            totals_by_slice.entry(self.store.slicing.slice_of(&leaf.path)).or_default().add(record);
        }
        let batch = self.layer.batch();
        let versions: Vec<_> = records.iter().map(|&record| Version { batch, record }).collect();
        let copy = self.store.put_part(self.layer, self.shape, prefix, &versions).await?;
        Ok(WrittenPart { prefix, copy, cells, totals_by_slice })
    }

    /// Makes the snapshot count, if its parts give the signed root and totals.
    pub async fn finish(self, mut parts: Vec<WrittenPart>) -> Result<(), HistoryError> {
        let what = || format!("the snapshot of batch {}", self.layer.batch());
        parts.sort_by_key(|part| part.prefix.number());
        require(parts.iter().map(|part| part.prefix).eq(self.parts()), what)?;
        let cells: Vec<_> = parts.iter().flat_map(|part| &part.cells).copied().collect();
        // A vast ledger has more parts than cells are stored.
        let cells: Vec<_> =
            cells.chunks(1 << self.cell_depth.saturating_sub(MAX_DEPTH)).map(join).collect();
        require(join(&cells).root() == self.front.header().post_root, what)?;
        for (slice, note) in self.front.slices.iter().enumerate() {
            let mut totals = Totals::default();
            for part in parts.iter().filter_map(|part| part.totals_by_slice.get(&slice)) {
                totals.merge(part);
            }
            let commitment = Totals::commitment(&totals.digest(), &note.blinder);
            require(
                note.blinder == Blinder::ZERO
                    || commitment == self.front.published.table[slice].totals,
                what,
            )?;
        }
        let copies = parts.iter().map(|part| part.copy).collect();
        let manifest =
            Manifest { shape: self.shape, copies, top: Some(Top { front: self.front, cells }) };
        self.store.put_manifest(self.layer, &manifest).await
    }
}

impl HistoryStore {
    /// For entries from elsewhere, as at genesis. `blinders` has one for each slice, and the asset
    /// list must be stored already. A blinder of zeros is one that is not known, and opens no totals.
    pub async fn begin_snapshot(
        &self,
        life: Life,
        published: Published,
        blinders: &[Blinder],
    ) -> Result<Snapshot<'_>, HistoryError> {
        let header = published.header();
        let is_bound = header.ledger == self.ledger
            && blinders.len() == published.table.len()
            && SliceSummary::table_digest(&published.table) == header.table;
        require(is_bound, || format!("the table of batch {}", header.batch))?;
        let assets = self.assets(header).await?;
        let layer = Layer::Snapshot(life, header.batch);
        let entries = published.top_tree().entries();
        let shape = Shape::of(entries, self.part_versions);
        let cell_depth = cell_depth(entries, 0).max(shape.part_depth);
        let slices = blinders.iter().map(|&blinder| SliceNote { blinder, changes: 0 }).collect();
        Ok(Snapshot {
            store: self,
            layer,
            shape,
            cell_depth,
            front: Front { published, slices },
            assets,
        })
    }

    /// Makes a snapshot from the store alone, a part at a time, with no tree. While an earlier one
    /// is kept, calling again mends a damaged snapshot.
    pub async fn derive_snapshot(
        &self,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<(), HistoryError> {
        self.derive_snapshot_from(self, run, life, header).await
    }

    /// The same from a `run` of another store, which need not be trusted.
    pub async fn derive_snapshot_from(
        &self,
        source: &Self,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<(), HistoryError> {
        let front = source.front(run, header).await?;
        let blinders: Vec<_> = front.slices.iter().map(|note| note.blinder).collect();
        let snapshot = self.begin_snapshot(life, front.published, &blinders).await?;
        let mut parts = Vec::new();
        for prefix in snapshot.parts() {
            let records = source.claimed_entries(run, header.batch, prefix).await?;
            parts.push(snapshot.put_part(prefix, &records).await?);
        }
        snapshot.finish(parts).await
    }

    /// Reads the whole snapshot, a part at a time. It must give the signed root.
    pub async fn check_snapshot(&self, life: Life, header: &Header) -> Result<(), HistoryError> {
        let layer = Layer::Snapshot(life, header.batch);
        let manifest = self.manifest(layer).await?;
        let assets = self.assets(header).await?;
        let mut parts = Vec::new();
        for prefix in Prefix::ROOT.at(manifest.shape.part_depth) {
            let versions = Mutex::new(Vec::new());
            let sink = |found: &[Version]| versions.lock().extend(found);
            self.read_layer(layer, &manifest, &[prefix], &sink).await?;
            let versions = in_order(versions.into_inner()).into_iter();
            let records: Vec<_> = versions.map(|version| version.record).collect();
            parts.push(Subtree::of(&leaves(&records, &assets, prefix)?, prefix.depth()));
        }
        let has_front = manifest.top.is_some_and(|top| top.front.header() == header);
        require(has_front && join(&parts).root() == header.post_root, || {
            format!("the snapshot of batch {}", header.batch)
        })
    }

    /// Reads the whole lasting snapshot, against the header that it claims.
    pub async fn has_sound_snapshot(&self, batch: BatchNumber) -> Result<bool, HistoryError> {
        let read = async {
            let top = self.claimed_top(batch).await?;
            self.check_snapshot(Life::Lasting, top.front.header()).await
        };
        is_sound(read.await)
    }

    /// The table and blinders of any batch of the run.
    pub async fn front(&self, run: Run, header: &Header) -> Result<Front, HistoryError> {
        let front = self.claimed_front(run, header.batch).await?;
        front.expect(header)?;
        Ok(front)
    }

    /// The caller must decide whether to trust its header.
    pub async fn claimed_front(&self, run: Run, batch: BatchNumber) -> Result<Front, HistoryError> {
        Ok(match run.span_of(Level::Small, batch) {
            Some(span) => self.claimed_fronts(span, batch, batch).await?.remove(0),
            None => self.claimed_top(batch).await?.front,
        })
    }

    async fn claimed_top(&self, batch: BatchNumber) -> Result<Top, HistoryError> {
        let layer = Layer::Snapshot(Life::Lasting, batch);
        let top = self.manifest(layer).await?.top.filter(|top| top.front.header().batch == batch);
        top.ok_or_else(|| HistoryError::damaged(Name::Manifest(layer), "it is another layer's"))
    }

    /// Of the lasting snapshot at this header.
    pub(crate) async fn top(&self, header: &Header) -> Result<Top, HistoryError> {
        let top = self.claimed_top(header.batch).await?;
        top.front.expect(header)?;
        require(join(&top.cells).root() == header.post_root, || {
            format!("a cell of batch {}", header.batch)
        })?;
        Ok(top)
    }
}
