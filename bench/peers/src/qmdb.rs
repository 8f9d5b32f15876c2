//! Commonware's QMDB: the `current`, unordered, fixed-size variant, which is the fastest that can
//! prove a value current. It cannot prove absence or an old root, and its root depends on history.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context as _, Result};
use bench_harness::measure::Timing;
use bench_harness::traffic::{Key, Update};
use commonware_cryptography::Sha256;
use commonware_parallel::Rayon;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::{Config, Context, Runner};
use commonware_runtime::{BLOB_PAGE_SIZE, Runner as _, Strategizer, Supervisor};
use commonware_storage::journal::contiguous::fixed;
use commonware_storage::merkle::{full, mmb};
use commonware_storage::qmdb::current::{self, FixedConfig};
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::translator::EightCap;
use commonware_utils::sequence::FixedBytes;
use commonware_utils::{NZU64, NZUsize};

use crate::{Setup, System, value};

type Db = current::unordered::fixed::Db<
    mmb::Family,
    Context,
    FixedBytes<32>,
    FixedBytes<24>,
    Sha256,
    EightCap,
    32,
    Rayon,
>;

const BATCHES_BETWEEN_PRUNES: u64 = 50;

struct Qmdb {
    /// Each of its calls that writes takes the store and gives it back.
    db: Option<Db>,
    runtime: tokio::runtime::Handle,
    batches: u64,
}

/// Runs `job` inside the library's runtime, which owns its files.
pub fn with(setup: &Setup, job: impl FnOnce(&mut dyn System) -> Result<()>) -> Result<()> {
    let config = Config::default().with_storage_directory(setup.folder);
    Runner::new(config).start(|context| async move {
        let pages = (setup.entries as usize / 12 + (1 << 17)).try_into()?;
        let page_cache = CacheRef::new(page_size(BLOB_PAGE_SIZE), pages);
        let (items_per_blob, buffer) = (NZU64!(4_000_000), NZUsize!(2 << 20));
        let config = FixedConfig {
            merkle_config: full::Config {
                journal_partition: "nodes".into(),
                metadata_partition: "tree-metadata".into(),
                items_per_blob,
                write_buffer: buffer,
                replay_buffer: buffer,
                strategy: context.strategy(setup.threads.try_into()?),
                page_cache: page_cache.clone(),
            },
            journal_config: fixed::Config {
                partition: "log".into(),
                items_per_blob,
                page_cache,
                write_buffer: buffer,
                replay_buffer: buffer,
            },
            grafted_metadata_partition: "grafted-metadata".into(),
            translator: EightCap,
            init_cache: None,
            init_buffer: buffer,
            init_concurrency: (),
        };
        let db = Some(Db::init(context.child("db"), config, None).await?);
        let mut qmdb = Qmdb { db, runtime: tokio::runtime::Handle::current(), batches: 0 };
        tokio::task::block_in_place(|| job(&mut qmdb))
    })
}

impl System for Qmdb {
    /// Its log grows until compaction keeps pace.
    fn batches(&self) -> (u64, u64) {
        (700, 300)
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        let db = self.db.take().context("an earlier call failed")?;
        self.runtime.clone().block_on(async {
            let start = Instant::now();
            let batch = updates.iter().fold(db.new_batch(), |batch, update| {
                batch.write(FixedBytes::new(update.key), value(update).map(FixedBytes::new))
            });
            let hashed = batch.merkleize(&db, None, &mut Proportional).await?;
            black_box(hashed.root());
            let root = start.elapsed();
            self.db = Some(db.apply_batch(hashed).await?.commit().await?);
            Ok(Timing { root: Some(root), durable: start.elapsed() })
        })
    }

    fn tidy(&mut self) -> Result<()> {
        self.batches += 1;
        if self.batches.is_multiple_of(BATCHES_BETWEEN_PRUNES) {
            let db = self.db.take().context("an earlier call failed")?;
            let boundary = db.sync_boundary();
            self.db = Some(self.runtime.block_on(db.prune(boundary))?);
        }
        Ok(())
    }

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        let db = self.db.as_ref().context("an earlier call failed")?;
        self.runtime.block_on(async {
            for key in keys {
                black_box(db.key_value_proof(FixedBytes::new(*key)).await?);
            }
            Ok(())
        })
    }
}
