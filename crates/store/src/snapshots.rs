//! Writing every entry of one batch, and reading what a snapshot says of its batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_engine::hash_all;
use rootbook_hash::Lanes;
use rootbook_protocol::{
    AssetList, BatchNumber, Blinder, Header, Leaf, OpenRecord, Published, Record, SliceSummary,
    Subtree, Totals,
};

use crate::cells::{MAX_DEPTH, cell_depth, join};
use crate::crew::side_by_side;
use crate::error::{HistoryError, is_sound, require};
use crate::front::{Front, SliceNote};
use crate::layers::{Manifest, Top};
use crate::names::{Layer, Life, Name};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::sharing::{Made, Work};
use crate::spans::{Level, Run};
use crate::store::HistoryStore;
use crate::versions::{Version, in_order};

/// Of memory: its record and its last change, their hashes, and its bytes.
const BYTES_PER_ENTRY: u64 = 400;

/// A snapshot that is being written. Its parts may be written in any order, or at once.
pub struct Snapshot {
    store: HistoryStore,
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

/// The subtree at `depth` over `leaves`, which are in order.
fn subtree(leaves: &[Leaf], depth: usize) -> Subtree {
    let lanes = Lanes::fastest();
    let paths = Vec::from_iter(leaves.iter().map(|leaf| leaf.path));
    let value_hashes = Vec::from_iter(leaves.iter().map(|leaf| leaf.value_hash));
    hash_all(lanes, &paths, &lanes.leaves(&paths, &value_hashes), depth as u32)
}

impl Snapshot {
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
        let cell = |cell| subtree(&leaves[start(cell)..start(cell + 1)], self.cell_depth);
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
    pub async fn finish(self, parts: Vec<WrittenPart>) -> Result<(), HistoryError> {
        self.conclude(self.sum_up(Prefix::ROOT, parts)?).await
    }

    /// Writes the parts under `share` from a `run` of `source`.
    async fn derive_under(
        self: &Arc<Self>,
        share: Prefix,
        source: &HistoryStore,
        run: Run,
    ) -> Result<Made, HistoryError> {
        let (snapshot, source) = (self.clone(), source.clone());
        let parts = share.at(self.shape.part_depth).map(move |prefix| {
            let (snapshot, source) = (snapshot.clone(), source.clone());
            async move {
                let records = source.claimed_entries(run, snapshot.layer.batch(), prefix).await?;
                snapshot.put_part(prefix, &records).await
            }
        });
        self.sum_up(share, self.store.each_snapshot_part(self.shape, parts).await?)
    }

    /// `share` has whole slices, whose totals `parts` must give.
    fn sum_up(&self, share: Prefix, mut parts: Vec<WrittenPart>) -> Result<Made, HistoryError> {
        let what = || what(self.layer);
        parts.sort_by_key(|part| part.prefix.number());
        require(parts.iter().map(|part| part.prefix).eq(share.at(self.shape.part_depth)), what)?;
        for slice in share.numbers_at(self.store.slicing.bits()).map(|slice| slice as usize) {
            let mut totals = Totals::default();
            for part in parts.iter().filter_map(|part| part.totals_by_slice.get(&slice)) {
                totals.merge(part);
            }
            let blinder = self.front.slices[slice].blinder;
            let commitment = Totals::commitment(&totals.digest(), &blinder);
            let signed = self.front.published.table[slice].totals;
            require(blinder == Blinder::ZERO || commitment == signed, what)?;
        }
        let cells: Vec<_> = parts.iter().flat_map(|part| &part.cells).copied().collect();
        // A vast ledger has more parts than cells are stored.
        let cells =
            cells.chunks(1 << self.cell_depth.saturating_sub(MAX_DEPTH)).map(join).collect();
        Ok(Made { copies: parts.iter().map(|part| part.copy).collect(), cells })
    }

    /// A keeper node may have written them to a replica of the store.
    async fn finds_parts_of(&self, made: &Made) -> Result<bool, HistoryError> {
        let manifest = Manifest { shape: self.shape, copies: made.copies.clone(), top: None };
        match self.store.check_preambles(self.layer, &manifest).await {
            Err(failure) if failure.is_of_one_object() => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    async fn conclude(&self, Made { copies, cells }: Made) -> Result<(), HistoryError> {
        require(join(&cells).root() == self.front.header().post_root, || what(self.layer))?;
        let top = Some(Top { front: self.front.clone(), cells });
        self.store.put_manifest(self.layer, &Manifest { shape: self.shape, copies, top }).await
    }
}

impl Made {
    fn has_root_of(&self, header: &Header, cell_depth: usize) -> bool {
        self.cells.len() == 1 << cell_depth && join(&self.cells).root() == header.post_root
    }
}

fn what(layer: Layer) -> String {
    format!("the snapshot of batch {}", layer.batch())
}

impl HistoryStore {
    /// For entries from elsewhere, as at genesis. `blinders` has one for each slice, and the asset
    /// list must be stored already. A blinder of zeros is one that is not known, and opens no totals.
    pub async fn begin_snapshot(
        &self,
        life: Life,
        published: Published,
        blinders: &[Blinder],
    ) -> Result<Snapshot, HistoryError> {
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
            store: self.clone(),
            layer,
            shape,
            cell_depth,
            front: Front { published, slices },
            assets,
        })
    }

    /// Makes a snapshot from the store alone, with no tree. While an earlier one
    /// is kept, calling again mends a damaged snapshot.
    pub async fn derive_snapshot(
        &self,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<(), HistoryError> {
        let snapshot = self.begin_from(self, run, life, header).await?;
        let dealt = self.deal(Work::Snapshot(run, life), header, snapshot.shape.part_depth).await;
        let is_whole = |made: &Made| {
            made.has_parts_of(snapshot.shape)
                && made.has_root_of(header, snapshot.cell_depth.min(MAX_DEPTH))
        };
        let made = match dealt.filter(is_whole) {
            Some(made) if snapshot.finds_parts_of(&made).await? => made,
            _ => snapshot.derive_under(Prefix::ROOT, self, run).await?,
        };
        snapshot.conclude(made).await
    }

    pub(crate) async fn derive_share(
        &self,
        share: Prefix,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<Made, HistoryError> {
        let snapshot = self.begin_from(self, run, life, header).await?;
        require(share.depth() <= snapshot.shape.part_depth, || what(snapshot.layer))?;
        snapshot.derive_under(share, self, run).await
    }

    /// The same from a `run` of another store, which need not be trusted.
    pub async fn derive_snapshot_from(
        &self,
        source: &Self,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<(), HistoryError> {
        let snapshot = self.begin_from(source, run, life, header).await?;
        snapshot.conclude(snapshot.derive_under(Prefix::ROOT, source, run).await?).await
    }

    async fn begin_from(
        &self,
        source: &Self,
        run: Run,
        life: Life,
        header: &Header,
    ) -> Result<Arc<Snapshot>, HistoryError> {
        let front = source.front(run, header).await?;
        let blinders: Vec<_> = front.slices.iter().map(|note| note.blinder).collect();
        self.begin_snapshot(life, front.published, &blinders).await.map(Arc::new)
    }

    /// With no crew, it holds one part at a time.
    async fn each_snapshot_part<T, F>(
        &self,
        shape: Shape,
        parts: impl Iterator<Item = F> + Send,
    ) -> Result<Vec<T>, HistoryError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, HistoryError>> + Send + 'static,
    {
        if let Some(crew) = &self.crew {
            let bytes_each = BYTES_PER_ENTRY * shape.versions_at(shape.part_depth);
            return side_by_side(Some(crew), bytes_each, parts).await;
        }
        let mut results = Vec::new();
        for part in parts {
            results.push(part.await?);
        }
        Ok(results)
    }

    /// Reads the whole snapshot. It must give the signed root.
    pub async fn check_snapshot(&self, life: Life, header: &Header) -> Result<(), HistoryError> {
        let layer = Layer::Snapshot(life, header.batch);
        let manifest = self.manifest(layer).await?;
        let depth = manifest.shape.part_depth;
        let dealt = self.deal(Work::CheckSnapshot(life), header, depth).await;
        let parts = match dealt.filter(|made| made.has_root_of(header, depth)) {
            Some(made) => made.cells,
            None => self.hash_snapshot_under(Prefix::ROOT, life, header, &manifest).await?,
        };
        let has_front = manifest.top.is_some_and(|top| top.front.header() == header);
        require(has_front && join(&parts).root() == header.post_root, || what(layer))
    }

    /// The subtree of each part under `share`.
    pub(crate) async fn hash_snapshot_under(
        &self,
        share: Prefix,
        life: Life,
        header: &Header,
        manifest: &Manifest,
    ) -> Result<Vec<Subtree>, HistoryError> {
        let layer = Layer::Snapshot(life, header.batch);
        let common = Arc::new((self.clone(), manifest.without_top(), self.assets(header).await?));
        let parts = share.at(manifest.shape.part_depth).map(move |prefix| {
            let common = common.clone();
            async move {
                let (store, manifest, assets) = &*common;
                let versions = Mutex::new(Vec::new());
                let sink = |found: &[Version]| versions.lock().extend(found);
                store.read_layer(layer, manifest, &[prefix], &sink).await?;
                let versions = in_order(versions.into_inner()).into_iter();
                let records: Vec<_> = versions.map(|version| version.record).collect();
                Ok(subtree(&leaves(&records, assets, prefix)?, prefix.depth()))
            }
        });
        self.each_snapshot_part(manifest.shape, parts).await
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
