//! The writer's state, and the step from staged to published.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rootbook_engine::{Engine, LeafSettings, Store};
use rootbook_io::Host;
use rootbook_protocol::{
    AssetList, BatchNumber, OpenRecord, Published, Secret, SignedHeader, SliceRange, SliceSummary,
    Totals,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::batch_info::BatchInfo;
use crate::reader::View;
use crate::refits::Refits;
use crate::slice::Slice;
use crate::stage::{Hurry, Open};
use crate::totals::{SliceTotals, StoredRecord, count_in};
use crate::upkeep::Upkeep;
use crate::{Pinned, Reader, SEGMENTS_FOLDER, Settings};

/// The one writer. It holds nothing until [`Self::restore`] has run.
pub struct Replica<R = OpenRecord> {
    pub(crate) host: Host,
    pub(crate) settings: Settings,
    pub(crate) reader: Reader<R>,
    pub(crate) upkeep: Upkeep<R>,
    /// Known once some header has said how the ledger is sliced.
    pub(crate) layout: Option<Layout>,
    /// During a restore some are missing, and the rest are at different batches.
    pub(crate) slices: BTreeMap<usize, Slice<R>>,
    /// The newest published batches, as many as are retained.
    infos: BTreeMap<BatchNumber, Arc<BatchInfo>>,
    /// How many more it keeps for now, in a burst.
    pub(crate) extra_versions: usize,
    /// The batches that a ledger node has staged, oldest first.
    pub(crate) unpublished: VecDeque<Unpublished>,
    /// The batch that is taking rows, on top of those.
    pub(crate) open: Option<Open>,
    pub(crate) hurry: Hurry,
    pub(crate) last_batch_rows: usize,
    /// Rotates the source that is asked for pieces first. It outlasts a restore, which may end
    /// without the piece that it failed to get.
    pub(crate) failed_fetches: usize,
    /// It outlasts a restore, since after a long one the log gives a checkpoint, and so a second.
    pub(crate) download: crate::restore::Download,
    pub(crate) has_tried_caches: bool,
    /// Only an auditor has any.
    pub(crate) leaf_settings: Option<LeafSettings>,
    pub(crate) refits: Refits,
}

#[derive(Clone)]
pub(crate) struct Layout {
    pub store: Store,
    pub range: SliceRange,
}

pub(crate) struct Unpublished {
    pub batch: BatchNumber,
    pub table: Vec<SliceSummary>,
    pub assets: Arc<AssetList>,
}

impl<R: StoredRecord> Replica<R> {
    pub fn new(host: Host, settings: Settings) -> Self {
        let reader = Reader::new(settings.retained_versions(), &host.metrics);
        let upkeep = Upkeep::new(&host, reader.clone(), &settings);
        let (slices, infos, unpublished, failed_fetches) = Default::default();
        Self {
            host,
            settings,
            reader,
            upkeep,
            layout: None,
            slices,
            infos,
            extra_versions: 0,
            unpublished,
            open: None,
            hurry: Hurry::default(),
            last_batch_rows: 0,
            failed_fetches,
            download: Default::default(),
            has_tried_caches: false,
            leaf_settings: None,
            refits: Refits::default(),
        }
    }

    /// Opens segments that the caller has checked against `published`, with no feed. Blocks.
    pub fn of_segments(
        host: Host,
        settings: Settings,
        (published, assets): (Arc<Published>, Arc<AssetList>),
    ) -> Result<Self, rootbook_engine::Error> {
        let slicing = published.header().slicing;
        let range = settings.slices.unwrap_or(slicing.all());
        let folder = host.disk.folder(SEGMENTS_FOLDER)?;
        let store = Store::new(folder, slicing, range, settings.store.clone());
        let info = Arc::new(BatchInfo { top_tree: published.top_tree(), published, assets });
        let opened = host.workers.map(Vec::from_iter(range.slices()), |slice| {
            let mut totals = Totals::default();
            let tree = store.open(slice, &info.assets, |records| count_in(&mut totals, records));
            let tree = tree.map(Engine::Records);
            tree.map(|tree| (slice, Slice::new(tree, SliceTotals::new(totals, None), info.clone())))
        });
        let slices = opened.into_iter().collect::<Result<_, _>>()?;
        Ok(Self { slices, ..Self::new(host, settings) })
    }

    /// Whether the ledger signed this tree under `secret`, whose blinders then open its totals.
    pub fn is_made_with(&self, secret: &Secret) -> bool {
        self.slices.values().all(|slice| {
            let published = &slice.info().published;
            let blinder = secret.blinder(&published.header().ledger, slice.batch(), slice.number());
            !slice
                .slice_totals()
                .after::<R>([].into_iter(), Some(blinder))
                .contradict(published.table[slice.number()].totals)
        })
    }

    pub fn reader(&self) -> Reader<R> {
        self.reader.clone()
    }

    /// Compacts, scrubs and saves caches until `shutdown`. Spawn it once. It never compacts past the oldest
    /// retained batch, nor past `compaction_limit`.
    pub fn upkeep(
        &self,
        compaction_limit: Option<watch::Receiver<BatchNumber>>,
        shutdown: CancellationToken,
    ) -> impl Future<Output = ()> + Send + 'static + use<R> {
        self.upkeep.clone().run(compaction_limit, shutdown)
    }

    /// To be awaited if the tree ever gives a wrong result. It ends the upkeep and removes the caches,
    /// so that the next start hashes every record.
    pub fn discarding_caches(&self) -> impl Future<Output = ()> + Send + 'static + use<R> {
        let upkeep = self.upkeep.clone();
        async move { upkeep.discard_caches().await }
    }

    /// Drops the staged batches after `batch`, and the open one.
    pub fn discard_after(&mut self, batch: BatchNumber) {
        self.open = None;
        self.slices.values_mut().for_each(|slice| slice.discard_after(batch));
        self.unpublished.retain(|unpublished| unpublished.batch <= batch);
    }

    /// Makes the oldest staged batch readable. Panics unless the header names its slice table.
    pub fn publish(&mut self, signed: SignedHeader) -> Pinned<R> {
        let staged = self.unpublished.front().expect("only a staged batch is published");
        let table = staged.table.clone();
        assert_eq!(signed.header.table, SliceSummary::table_digest(&table));
        self.publish_part(Arc::new(Published { signed, table }))
            .expect("the header has the root that was staged")
    }

    /// The same in any key range. `None` unless `published` has just what was staged.
    pub fn publish_part(&mut self, published: Arc<Published>) -> Option<Pinned<R>> {
        let (staged, first) = (self.unpublished.front()?, *self.slices.keys().next()?);
        let is_staged = staged.batch == published.batch()
            && published.table.get(first..)?.starts_with(&staged.table);
        let info = BatchInfo::new(published, staged.assets.clone()).ok().filter(|_| is_staged)?;
        self.unpublished.pop_front();
        self.download.forget();
        self.advance(&info);
        Some(self.show())
    }

    /// Publishes `info` in every slice that is before it, and so has staged it.
    pub(crate) fn advance(&mut self, info: &Arc<BatchInfo>) {
        self.remember(info);
        let staged = self.slices.values_mut().filter(|slice| slice.batch() < info.batch());
        staged.for_each(|slice| slice.publish(self.extra_versions, info));
    }

    pub(crate) fn remember(&mut self, info: &Arc<BatchInfo>) {
        self.upkeep.learn_assets(&info.assets);
        self.infos.insert(info.batch(), info.clone());
        let spare = self.settings.spare_versions + self.extra_versions;
        while self.infos.len() > self.settings.retained_versions() + spare {
            self.infos.pop_first();
        }
    }

    /// The newest published batch. Outside a restore, every slice is at it.
    pub(crate) fn info(&self) -> &Arc<BatchInfo> {
        self.slices.values().next().expect("the replica has been restored").info()
    }

    /// Lets readers see the batches that every slice retains.
    pub(crate) fn show(&mut self) -> Pinned<R> {
        let slices: Vec<_> = self.slices.values().map(Slice::handle).collect();
        let oldest = slices
            .iter()
            .map(|slice| *slice.retained().start())
            .max()
            .unwrap_or(BatchNumber::GENESIS);
        let window = oldest.through(self.info().batch()).rev();
        let mut infos: Vec<_> = window.map_while(|batch| self.infos.get(&batch).cloned()).collect();
        infos.reverse();
        self.reader.show(Some(View { slices, infos }));
        self.reader.newest().expect("a view has just been shown")
    }
}
