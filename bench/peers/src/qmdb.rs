//! Commonware's QMDB, unordered and with values of one size, which are its fastest forms. None can
//! prove absence or an old value, and its root depends on history.
//!
//! `current` proves that a value is the newest. `any` proves only that it was once written.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context as _, Result, bail};
use bench_harness::measure::Timing;
use bench_harness::traffic::{Key, Update};
use commonware_cryptography::Sha256;
use commonware_parallel::Rayon;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::{Config, Context, Runner};
use commonware_runtime::{BLOB_PAGE_SIZE, Runner as _, Strategizer, Supervisor};
use commonware_storage::journal::authenticated;
use commonware_storage::journal::contiguous::fixed;
use commonware_storage::merkle::mmb;
use commonware_storage::qmdb::any::batch::Slot;
use commonware_storage::qmdb::{any, current};
use commonware_storage::translator::EightCap;
use commonware_utils::sequence::FixedBytes;
use commonware_utils::{NZU64, NZUsize};

use crate::{Setup, System, value};

type Name = FixedBytes<32>;
type Value = FixedBytes<24>;
type Current =
    current::unordered::fixed::Db<mmb::Family, Context, Name, Value, Sha256, EightCap, 32, Rayon>;
type Any = any::unordered::fixed::Db<mmb::Family, Context, Name, Value, Sha256, EightCap, Rayon>;

const BATCHES_BETWEEN_PRUNES: u64 = 50;

#[derive(Clone, Copy, PartialEq)]
pub enum Variant {
    /// `current`, reading all of a batch's keys together before it writes them.
    Staged,
    /// `current`, through the interface that only writes.
    Plain,
    /// `any`, staged.
    Any,
}

struct Qmdb<Db> {
    /// Each of its calls that writes takes the store and gives it back.
    db: Option<Db>,
    is_staged: bool,
    runtime: tokio::runtime::Handle,
    batches: u64,
}

impl<Db> Qmdb<Db> {
    fn new(db: Db, variant: Variant) -> Self {
        let runtime = tokio::runtime::Handle::current();
        Self { db: Some(db), is_staged: variant != Variant::Plain, runtime, batches: 0 }
    }
}

/// Runs `job` inside the library's runtime, which owns its files.
pub fn with(
    setup: &Setup,
    variant: Variant,
    job: impl FnOnce(&mut dyn System) -> Result<()>,
) -> Result<()> {
    let config = Config::default().with_storage_directory(setup.folder);
    Runner::new(config).start(|context| async move {
        let pages = (setup.entries as usize / 12 + (1 << 17)).try_into()?;
        let page_cache = CacheRef::new(page_size(BLOB_PAGE_SIZE), pages);
        let (items_per_blob, buffer) = (NZU64!(4_000_000), NZUsize!(2 << 20));
        let merkle_config = authenticated::Config {
            partition: "tree-metadata".into(),
            replay_buffer: buffer,
            strategy: context.strategy(setup.threads.try_into()?),
            resident_height: Default::default(),
        };
        let journal_config = fixed::Config {
            partition: "log".into(),
            items_per_blob,
            page_cache,
            write_buffer: buffer,
            replay_buffer: buffer,
        };
        let mut system: Box<dyn System> = if variant == Variant::Any {
            let config = any::Config {
                merkle: merkle_config,
                log: journal_config,
                translator: EightCap,
                init_buffer: buffer,
                init_concurrency: NZUsize!(1),
            };
            Box::new(Qmdb::new(Any::init(context.child("db"), config, None).await?, variant))
        } else {
            let config = current::Config {
                merkle: merkle_config,
                log: journal_config,
                grafted_metadata_partition: "grafted-metadata".into(),
                translator: EightCap,
                init_buffer: buffer,
                init_concurrency: NZUsize!(1),
            };
            Box::new(Qmdb::new(Current::init(context.child("db"), config, None).await?, variant))
        };
        tokio::task::block_in_place(|| job(&mut *system))
    })
}

/// The two stores have the same calls, but share no trait.
macro_rules! writes {
    () => {
        /// Its log grows until compaction keeps pace.
        fn batches(&self) -> (u64, u64) {
            (700, 300)
        }

        fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
            let db = self.db.take().context("an earlier call failed")?;
            self.runtime.clone().block_on(async {
                let start = Instant::now();
                let names = Vec::from_iter(updates.iter().map(|update| Name::new(update.key)));
                let values = updates.iter().map(|update| value(update).map(Value::new));
                let hashed = if self.is_staged {
                    let (staged, _old) = db.new_batch().stage(&Vec::from_iter(&names), &db).await?;
                    let slots = values.map(|value| value.map_or(Slot::Delete, Slot::Put)).collect();
                    staged.merkleize(slots, Vec::new(), &db).await?
                } else {
                    let mut batch = db.new_batch();
                    for (name, value) in names.into_iter().zip(values) {
                        batch = batch.write(name, value);
                    }
                    batch.merkleize(&db).await?
                };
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
    };
}

impl System for Qmdb<Current> {
    writes!();

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        let db = self.db.as_ref().context("an earlier call failed")?;
        self.runtime.block_on(async {
            for key in keys {
                black_box(db.key_value_proof(&Name::new(*key)).await?);
            }
            Ok(())
        })
    }
}

impl System for Qmdb<Any> {
    writes!();

    fn proves(&self) -> bool {
        false
    }

    fn prove(&mut self, _: &[Key]) -> Result<()> {
        bail!("this variant cannot prove a key's value")
    }
}
