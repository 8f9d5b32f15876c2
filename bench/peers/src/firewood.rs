//! Firewood with parallel proposals, 101 revisions and a cache that holds everything.
//!
//! It writes on a thread of its own and never syncs, so this waits until it has written the file's
//! header, which it does last, and then syncs once. A safe store would sync before the header too.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench_harness::measure::Timing;
use bench_harness::traffic::{Key, Update};
use firewood::api::{BatchOp, Db as _, DbView, Proposal};
use firewood::db::{Db, DbConfig, UseParallel};
use firewood::manager::RevisionManagerConfig;
use firewood_storage::{CacheReadStrategy, NodeHashAlgorithm};

use crate::{RETAINED_ROOTS, Setup, System, by_path, path};

pub struct Firewood {
    db: Db,
    file: File,
}

pub fn open(setup: &Setup) -> Result<Firewood> {
    let manager = RevisionManagerConfig::builder()
        .max_revisions(RETAINED_ROOTS + 1)
        .node_cache_memory_limit((setup.entries as usize * 600 + (1 << 30)).try_into()?)
        .cache_read_strategy(CacheReadStrategy::All)
        .build();
    let config = DbConfig::builder()
        .node_hash_algorithm(NodeHashAlgorithm::MerkleDB)
        .use_parallel(UseParallel::Always)
        .manager(manager)
        .build();
    let db = Db::new(setup.folder, config)?;
    Ok(Firewood { db, file: File::open(setup.folder.join("firewood.db"))? })
}

impl Firewood {
    fn header(&self) -> Result<[u8; 512]> {
        let mut header = [0; 512];
        self.file.read_at(&mut header, 0)?;
        Ok(header)
    }
}

impl System for Firewood {
    /// It reuses space only once the window is full.
    fn batches(&self) -> (u64, u64) {
        (RETAINED_ROOTS as u64 + 20, 30)
    }

    /// In path order, or each of the load's revisions would hold a copy of most of the tree.
    fn load(&mut self, entries: u64) -> Result<()> {
        self.load_in_path_order(entries, 1 << 20)
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        let old_header = self.header()?;
        let start = Instant::now();
        let operations = by_path(updates).into_iter().map(|(key, value)| match value {
            Some(value) => BatchOp::Put { key, value },
            None => BatchOp::Delete { key },
        });
        let proposal = self.db.propose(operations.collect::<Vec<_>>())?;
        black_box(proposal.root_hash());
        let root = start.elapsed();
        proposal.commit()?;
        while self.header()? == old_header {
            ensure!(start.elapsed().as_secs() < 600, "Firewood did not write its header");
            std::thread::sleep(Duration::from_micros(500));
        }
        self.file.sync_data()?;
        Ok(Timing { root: Some(root), durable: start.elapsed() })
    }

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        let revision = self.db.revision(self.db.root_hash().context("the tree is empty")?)?;
        for key in keys {
            black_box(revision.single_key_proof(path(key))?);
        }
        Ok(())
    }
}
