//! The archive and segments that every restored node starts from.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_admin::config::Machine;
use rootbook_admin::segments::readers;
use rootbook_feed::{Batch, DeltaCache};
use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, Header, PROVABLE_ROOTS, Published};
use rootbook_store::Name;

use crate::chain::{BATCHES_AT_ONCE, Chain};

/// A node reads older headers from the store once it runs. A year's are 23 GB.
const HEADERS_WRITTEN: u64 = 1 << 17;
const GROUPS_AT_ONCE: usize = 8;

/// Who writes the nodes' segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SegmentsBy {
    #[default]
    Restore,
    /// At its first start, so that no other machine needs room for them.
    EachNode,
}

/// What the scratch folder has ready.
pub struct Base {
    pub segments_by: SegmentsBy,
    /// The batch of the segments.
    pub published: Arc<Published>,
    pub last_written: Arc<Published>,
}

impl Chain {
    /// Checks every entry at the oldest batch that must be provable. Nodes replay from there,
    /// and so do the followers that copy their segments.
    pub async fn prepare_start(&self, segments_by: SegmentsBy) -> Result<Base> {
        let oldest = self.newest().batch().saturating_sub(PROVABLE_ROOTS - 1);
        let base = self.kept.policy.newest_run().base;
        // An archive holds no batch without its delta, but for genesis.
        let first = if base == BatchNumber::GENESIS { base } else { base + 1 };
        let batch = oldest.max(first).min(self.newest().batch());
        let published = Arc::new(self.kept.claimed_published(batch).await?);
        let entries = self.entries(published.clone()).await?;
        match segments_by {
            SegmentsBy::EachNode => entries.check().await,
            SegmentsBy::Restore => {
                let slices = published.header().slicing.all().slices().collect();
                entries
                    .write(slices, &*self.host.disk, readers(Machine::default().memory_mib()))
                    .await
            }
        }
        .context("the entries cannot be read. If the store is damaged, name a backup")?;
        if let Err(error) = self.write_headers(published.header()).await {
            tracing::warn!("the nodes must find the older headers themselves, since {error:#}");
        }
        self.write_batches(&published).await?;
        Ok(Base { segments_by, published, last_written: self.newest() })
    }

    /// Writes the archive from `first` to the newest batch, whose signature so vouches for `first`.
    pub async fn write_batches(&self, first: &Published) -> Result<()> {
        let mut previous: Option<Header> = None;
        let numbers = stream::iter(first.batch().through(self.newest().batch()));
        let mut batches = numbers.map(|number| self.batch(number)).buffered(BATCHES_AT_ONCE);
        while let Some(batch) = batches.try_next().await? {
            let number = batch.published.batch();
            match previous.replace(*batch.header()) {
                Some(previous) => batch.header().check_follows(&previous)?,
                None => ensure!(batch.header() == first.header(), "batch {number} has two headers"),
            }
            DeltaCache::write_stopped(&*self.host.disk, vec![batch.published.signed], vec![batch])?;
        }
        ensure!(previous == Some(*self.newest().header()), "the newest batch has two headers");
        Ok(())
    }

    /// Writes the headers that lead up to `first`.
    pub async fn write_headers(&self, first: &Header) -> Result<()> {
        let data: &dyn Disk = &*self.host.disk;
        let oldest = first.batch.saturating_sub(HEADERS_WRITTEN).round_down(Name::HEADER_BATCHES);
        let starts =
            Vec::from_iter((oldest.0..first.batch.0).step_by(Name::HEADER_BATCHES as usize));
        let mut groups = stream::iter(starts.into_iter().rev())
            .map(|start| self.kept.claimed_headers(BatchNumber(start)))
            .buffered(GROUPS_AT_ONCE);
        let mut later = *first;
        while let Some(mut group) = groups.try_next().await? {
            group.retain(|signed| signed.header.batch < first.batch);
            for signed in group.iter().rev() {
                let link = later.check_follows(&signed.header);
                link.with_context(|| {
                    format!("the store lacks the header before batch {}", later.batch)
                })?;
                later = signed.header;
            }
            DeltaCache::write_stopped(data, group, Vec::new())?;
        }
        Ok(())
    }

    async fn batch(&self, number: BatchNumber) -> Result<Batch> {
        let store = &self.kept.store;
        let published = self.kept.claimed_published(number).await?;
        let header = published.header();
        let all = header.slicing.all();
        let slices = match store.batch(header, all).await {
            _ if number == BatchNumber::GENESIS => Vec::new(),
            Err(failure) if failure.calls_for_another_copy() => {
                let run = self.kept.policy.newest_run();
                let from_blocks =
                    all.slices().map(|slice| store.deltas(run, number, header, slice));
                try_join_all(from_blocks).await?.concat()
            }
            own => own?.1,
        };
        let assets = store.assets(header).await?;
        Ok(Batch::whole(Arc::new(published), Arc::new(assets), slices))
    }
}
