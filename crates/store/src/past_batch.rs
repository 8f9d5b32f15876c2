//! One past batch, read by key range and checked against its signed root.
//!
//! A *cell* is the smallest subtree whose hash the store has for the batch, which is a whole slice
//! until the batch's small span has ended. A large one is read in *pieces*.

use std::sync::Arc;

use futures::future::{join3, try_join3};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use rootbook_engine::hash_ranges;
use rootbook_hash::Lanes;
use rootbook_protocol::{AssetList, Hash, Header, Leaf, OpenRecord, Subtree};

use crate::cells::{HEAD_BYTES, join};
use crate::error::{HistoryError, require};
use crate::front::Front;
use crate::levels::Levels;
use crate::names::Name;
use crate::prefix::Prefix;
use crate::remembered::Remembered;
use crate::snapshots::leaves;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;

/// A walk through a [`Cell`] hashes about this many entries again.
const TWIG_ENTRIES: usize = 64;
/// So many fill the lanes at every depth, and their hashes stay in the processor's cache.
const TWIGS_AT_ONCE: usize = 32;

/// Cheap to clone.
#[derive(Clone)]
pub struct PastBatch(Arc<Shared>);

#[derive(Clone)]
struct Shared {
    /// It reads through `remembered`.
    store: Arc<HistoryStore>,
    remembered: Arc<Remembered>,
    run: Run,
    front: Arc<Front>,
    assets: Arc<AssetList>,
    cells: Arc<Levels>,
}

/// All the entries under one prefix, in order of path.
pub struct Cell {
    pub prefix: Prefix,
    pub records: Vec<OpenRecord>,
    pub leaves: Vec<Leaf>,
    /// The nodes from `prefix` down to one depth.
    pub(crate) twigs: Levels,
}

impl Cell {
    fn new(
        prefix: Prefix,
        records: Vec<OpenRecord>,
        assets: &AssetList,
    ) -> Result<Self, HistoryError> {
        let leaves = leaves(&records, assets, prefix)?;
        let depth = prefix.depth() + (leaves.len() / TWIG_ENTRIES).max(1).ilog2() as usize;
        let twigs = Levels::over(&subtrees_at(&leaves, prefix, depth));
        Ok(Self { prefix, records, leaves, twigs })
    }

    pub fn subtree(&self) -> Subtree {
        self.twigs.at(Prefix::ROOT)
    }
}

/// Each node at `depth` under `prefix`, whose `leaves` these are.
pub(crate) fn subtrees_at(mut leaves: &[Leaf], prefix: Prefix, depth: usize) -> Vec<Subtree> {
    let lanes = Lanes::fastest();
    let mut subtrees = Vec::new();
    for twigs in Vec::from_iter(prefix.at(depth)).chunks(TWIGS_AT_ONCE) {
        let end = places_under(leaves, twigs[twigs.len() - 1]).end;
        let under = leaves.split_off(..end).expect("that is one of their places");
        let (paths, value_hashes): (Vec<_>, Vec<_>) =
            under.iter().map(|leaf| (leaf.path, leaf.value_hash)).unzip();
        let places = Vec::from_iter(twigs.iter().map(|&twig| places_under(under, twig)));
        let ranges = places.iter().map(|places| (places.clone(), depth as u32));
        let hashes = hash_ranges(lanes, &paths, &lanes.leaves(&paths, &value_hashes), ranges);
        for (hash, places) in hashes.into_iter().zip(places) {
            subtrees.push(Subtree { hash: Hash(hash), count: places.len() as u64 });
        }
    }
    subtrees
}

pub(crate) fn places_under(leaves: &[Leaf], prefix: Prefix) -> std::ops::Range<usize> {
    let start = |number| {
        leaves.partition_point(|leaf| Prefix::of(&leaf.path, prefix.depth()).number() < number)
    };
    start(prefix.number())..start(prefix.number() + 1)
}

impl HistoryStore {
    /// Fails with [`HistoryError::Missing`] until the batch and all before it are stored.
    pub async fn past_batch(&self, run: Run, header: &Header) -> Result<PastBatch, HistoryError> {
        let remembered = Arc::new(Remembered::new(self.objects.clone()));
        let store = self.through(remembered.clone());
        let found = try_join3(
            store.front_and_cells(run, header),
            store.assets(header).map(Ok),
            store.find_layers(run, header.batch).map(Ok),
        );
        // Another header in the store says more than the absence of what this one names.
        let ((front, cells), assets, layers) = found.await?;
        let assets = Arc::new(layers.and(assets)?);
        let front = Arc::new(front);
        let cells = Arc::new(Levels::over(&cells));
        Ok(PastBatch(Arc::new(Shared { store, remembered, run, front, assets, cells })))
    }

    fn through(&self, remembered: Arc<Remembered>) -> Arc<Self> {
        let store = Self::over_paced(remembered, self.ledger, self.slicing);
        Arc::new(store.with_parts_of(self.part_versions))
    }

    async fn front_and_cells(
        &self,
        run: Run,
        header: &Header,
    ) -> Result<(Front, Vec<Subtree>), HistoryError> {
        let Some(span) = run.span_of(Level::Small, header.batch) else {
            return self.top(header).await.map(|top| (top.front, top.cells));
        };
        // These two are only to be remembered.
        let head = self.get(Name::Cells(span.first), 0, |stored| stored.range(0..HEAD_BYTES));
        let own_front = self.claimed_batch(header.batch, 0..0);
        let read = async {
            let front = self.front(run, header).await?;
            let slices = Vec::from_iter(front.published.table.iter().map(|slice| slice.subtree));
            match self.cells(span, header, join(&slices)).await {
                Err(failure) if failure.calls_for_another_copy() => Ok((front, slices)),
                cells => Ok((front, cells?)),
            }
        };
        join3(read, head, own_front).await.0
    }

    /// All of one slice's entries, in order of path.
    pub async fn slice(
        &self,
        run: Run,
        header: &Header,
        slice: usize,
    ) -> Result<Vec<OpenRecord>, HistoryError> {
        let pieces = self.past_batch(run, header).await?.slice(slice, 1);
        pieces.map_ok(|piece| piece.records).try_concat().await
    }
}

impl PastBatch {
    /// The same batch, for a reader who will go through so many of its cells in order. If those are
    /// most, it reads the store in fewer and longer pieces.
    pub fn for_reading(&self, cells: usize) -> Self {
        if 2 * cells <= self.cells().len() || cells == 1 {
            return self.clone();
        }
        let store = self.0.store.through(Arc::new(self.0.remembered.reading_ahead()));
        Self(Arc::new(Shared { store, ..Shared::clone(&self.0) }))
    }

    pub fn front(&self) -> &Front {
        &self.0.front
    }

    pub fn assets(&self) -> &Arc<AssetList> {
        &self.0.assets
    }

    pub(crate) fn cells(&self) -> &[Subtree] {
        self.0.cells.lowest()
    }

    /// From the root down to the cells.
    pub(crate) fn top(&self) -> &Levels {
        &self.0.cells
    }

    /// A slice's pieces in order, each made on a task of its own. They are known to be right only
    /// once the stream has ended with no error.
    pub fn slice(
        &self,
        slice: usize,
        at_once: usize,
    ) -> BoxStream<'static, Result<Cell, HistoryError>> {
        let prefix = Prefix::new(self.0.store.slicing.bits(), slice as u64);
        self.pieces(prefix, self.0.front.published.table[slice].subtree, at_once)
    }

    pub(crate) fn pieces(
        &self,
        prefix: Prefix,
        signed: Subtree,
        at_once: usize,
    ) -> BoxStream<'static, Result<Cell, HistoryError>> {
        let count = signed.count.div_ceil(self.0.store.part_versions.div_ceil(2));
        let depth = prefix.depth() + count.next_power_of_two().ilog2() as usize;
        let batch = self.clone();
        let start = move |piece| {
            let (task, handle) = batch.clone().claimed_cell(piece).remote_handle();
            tokio::spawn(task);
            handle
        };
        let pieces = stream::iter(prefix.at(depth.min(Prefix::MAX_DEPTH))).map(start);
        let state = (self.clone(), pieces.buffered(at_once), Vec::new());
        let checked =
            stream::try_unfold(state, move |(batch, mut pieces, mut hashes)| async move {
                let Some(piece) = pieces.try_next().await? else {
                    return batch.require_signed(join(&hashes), signed).map(|()| None);
                };
                hashes.push(piece.subtree());
                Ok(Some((piece, (batch, pieces, hashes))))
            });
        checked.boxed()
    }

    /// The entries under any prefix. The caller must check them against the header.
    pub async fn claimed_cell(self, prefix: Prefix) -> Result<Cell, HistoryError> {
        Cell::new(prefix, self.claimed_records(prefix).await?, &self.0.assets)
    }

    pub(crate) async fn claimed_records(
        &self,
        prefix: Prefix,
    ) -> Result<Vec<OpenRecord>, HistoryError> {
        let Shared { store, remembered, run, front, .. } = &*self.0;
        let read = || store.claimed_entries(*run, front.header().batch, prefix);
        match read().await {
            // What it remembers may have been merged into a larger block since.
            Err(failure) if failure.calls_for_another_copy() => {
                remembered.forget();
                read().await
            }
            records => records,
        }
    }

    pub(crate) fn require_signed(
        &self,
        found: Subtree,
        signed: Subtree,
    ) -> Result<(), HistoryError> {
        let batch = self.0.front.header().batch;
        require(found.hash == signed.hash, || format!("what the store has for batch {batch}"))
    }
}
