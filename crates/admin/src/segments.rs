//! A batch's entries, read from a store a stretch at a time and held against its signed table.
//! No tree is built, so the memory does not grow with the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_engine::{Loader, Store, SubtreeHasher};
use rootbook_feed::ServedStore;
use rootbook_io::{Disk, Host, Lane, Retry, reached};
use rootbook_protocol::{AssetList, Encoded, Header, OpenRecord, Published, SliceRange};
use rootbook_replica::{SEGMENTS_FOLDER, segment_name};
use rootbook_rpc::{Member, Transport};
use rootbook_store::{History, Kept, Prefix};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::Platform;
use crate::config::Machine;

/// Each takes about 30 MB while it is read.
const STRETCH_ENTRIES: u64 = 1 << 17;
const MIB_PER_READER: u64 = 96;
/// In a restored node's data folder, until it has its segments. It holds their batch's signed table.
const OWED: &str = "segments-owed";

#[derive(Clone)]
pub struct Entries {
    platform: Arc<dyn Platform>,
    kept: Kept,
    pub published: Arc<Published>,
    pub assets: Arc<AssetList>,
}

enum Outlet {
    Segment(Loader<OpenRecord>),
    Hash(SubtreeHasher),
}

/// How many slices to read at once.
pub fn readers(memory_mib: u64) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // Half of a reader's time may go on waiting for a bucket.
    (2 * cores).min((memory_mib / MIB_PER_READER) as usize).max(1)
}

impl Entries {
    /// The caller trusts `published`.
    pub async fn at(
        platform: &Arc<dyn Platform>,
        kept: &Kept,
        published: Arc<Published>,
    ) -> Result<Self> {
        let assets = Arc::new(kept.store.assets(published.header()).await?);
        ensure!(
            published.is_coherent(),
            "batch {} has another root than its table",
            published.batch()
        );
        Ok(Self { platform: platform.clone(), kept: kept.clone(), published, assets })
    }

    /// Fails unless they give the signed root. It writes nothing.
    pub async fn check(&self) -> Result<()> {
        let slices = self.published.header().slicing.all().slices().collect();
        self.read(slices, None, readers(Machine::default().memory_mib())).await
    }

    /// Likewise for some slices, whose segments it writes in the folder `data`.
    pub async fn write(&self, slices: Vec<usize>, data: &dyn Disk, readers: usize) -> Result<()> {
        let slicing = self.published.header().slicing;
        let store =
            Store::new(data.folder(SEGMENTS_FOLDER)?, slicing, slicing.all(), Default::default());
        self.read(slices, Some(store), readers).await
    }

    async fn read(
        &self,
        slices: Vec<usize>,
        segments: Option<Store>,
        readers: usize,
    ) -> Result<()> {
        let start = |slice| tokio::spawn(self.clone().read_slice(slice, segments.clone()));
        let tasks = stream::iter(slices).map(start).map(AbortOnDropHandle::new);
        tasks.buffer_unordered(readers).map(|ended| ended?).try_collect().await
    }

    async fn read_slice(self, slice: usize, segments: Option<Store>) -> Result<()> {
        let Self { platform, kept, published, assets } = self;
        let Header { batch, slicing, .. } = *published.header();
        let run = kept.policy.run_of(batch).ok_or(rootbook_store::Refusal::Gone(batch))?;
        let signed = published.table[slice].subtree;
        let mut outlet = match segments {
            Some(segments) => Outlet::Segment(segments.load(slice, batch)?),
            None => Outlet::Hash(SubtreeHasher::new(slicing, slice)),
        };
        let finer = signed.count.div_ceil(STRETCH_ENTRIES).next_power_of_two().ilog2() as usize;
        for prefix in Prefix::new(slicing.bits(), slice as u64).at(slicing.bits() + finer) {
            let records = kept.store.claimed_entries(run, batch, prefix).await?;
            let assets = assets.clone();
            let push = move || {
                match &mut outlet {
                    Outlet::Segment(loader) => loader.push(&records),
                    Outlet::Hash(hasher) => hasher.push(&records, &assets),
                }
                .map(|()| outlet)
            };
            outlet = platform.blocking(push).await??;
        }
        let finish = move || match outlet {
            Outlet::Segment(loader) => loader.finish_without_tree(&assets),
            Outlet::Hash(hasher) => Ok(hasher.finish()),
        };
        let is_signed = platform.blocking(finish).await?? == signed;
        ensure!(is_signed, "slice {slice} of batch {batch} is not what the ledger signed");
        Ok(())
    }
}

/// Leaves it to the node to [write its segments](fetch_owed_segments). Blocks.
pub fn owe(data: &dyn Disk, published: &Published) -> Result<()> {
    Ok(data.replace(OWED, &published.encode())?)
}

/// Comes first in a node's start, and waits for as long as the store is away. A worker has no `store`,
/// and reads through the nodes that do.
pub async fn fetch_owed_segments(
    platform: &Arc<dyn Platform>,
    (host, transport): (&Host, &Transport),
    store: Option<History>,
    memory_mib: u64,
) -> Result<()> {
    let data = host.disk.clone();
    let Some(owed) = host.workers.run(Lane::Disk, move || data.read(OWED)).await? else {
        return Ok(());
    };
    let published = Arc::new(Published::decode(&owed)?);
    let Header { ledger, batch, slicing, .. } = *published.header();
    let served = || History::new(Arc::new(ServedStore::new(transport.clone())), ledger);
    let history = store.unwrap_or_else(served);
    let own: Option<SliceRange> =
        transport.roster().named(transport.name()).and_then(Member::slices);
    tracing::info!(batch = batch.0, "this node was restored, and reads its entries from the store");
    let mut retry = Retry::doubling(Duration::from_millis(200), Duration::from_secs(5));
    loop {
        let written = host.disk.folder(SEGMENTS_FOLDER)?.list()?;
        let mut slices = Vec::from_iter(own.unwrap_or(slicing.all()).slices());
        slices.retain(|&slice| !written.contains(&segment_name(slice)));
        let attempt = async {
            let kept = history.current().await?;
            if batch < kept.policy.floor() {
                // The others have run, so it catches up from them like any node that lacks a segment.
                tracing::warn!(batch = batch.0, "the store no longer keeps this node's entries");
                return Ok(());
            }
            let entries = Entries::at(platform, &kept, published.clone()).await?;
            entries.write(slices, &*host.disk, readers(memory_mib)).await
        };
        let Err(error) = attempt.await else { break };
        tracing::warn!("cannot read this node's entries yet: {error:#}");
        sleep(retry.next_pause()).await;
    }
    reached!("start: it has fetched its restored segments");
    let data = host.disk.clone();
    Ok(host.workers.run(Lane::Disk, move || data.remove(OWED).and_then(|()| data.sync())).await?)
}
