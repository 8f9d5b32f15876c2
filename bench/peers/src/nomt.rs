//! NOMT with SHA-256, caches that hold everything, and no rollback log. It proves only its newest
//! root. `commit` has no earlier point at which it reports durability.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bench_harness::measure::Timing;
use bench_harness::traffic::{Key, Update};
use nomt::hasher::Sha2Hasher;
use nomt::{KeyReadWrite, Options, SessionParams};

use crate::{Setup, System, by_path, path};

pub struct Nomt(nomt::Nomt<Sha2Hasher>);

pub fn open(setup: &Setup) -> Result<Nomt> {
    // A page is stored once it has about 20 entries beneath it, and a level has 64 times the last's.
    let full_levels = (setup.entries / 12).max(1).ilog(64);
    let pages = 64u64.pow(full_levels) * 2 + setup.entries / 64;
    let mut options = Options::new();
    options.path(setup.folder.join("nomt"));
    options.commit_concurrency(setup.threads);
    options.io_workers(1);
    options.hashtable_buckets(pages.max(64_000).try_into()?);
    options.page_cache_size((pages as usize * 4096 >> 20) + 256);
    options.leaf_cache_size((setup.entries as usize * 160 >> 20) + 256);
    Ok(Nomt(nomt::Nomt::open(options)?))
}

impl System for Nomt {
    fn batches(&self) -> (u64, u64) {
        (20, 40)
    }

    fn load(&mut self, entries: u64) -> Result<()> {
        self.load_in_path_order(entries, 1 << 20)
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        let start = Instant::now();
        let write = |(path, value): (Key, Option<[u8; 24]>)| {
            (path, KeyReadWrite::Write(value.map(Vec::from)))
        };
        let writes = by_path(updates).into_iter().map(write).collect();
        let finished = self.0.begin_session(SessionParams::default()).finish(writes)?;
        black_box(finished.root());
        let root = start.elapsed();
        finished.commit(&self.0)?;
        Ok(Timing { root: Some(root), durable: start.elapsed() })
    }

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        let session = self.0.begin_session(SessionParams::default());
        for path in keys.iter().map(path) {
            black_box((session.prove(path)?, session.read(path)?));
        }
        Ok(())
    }
}
