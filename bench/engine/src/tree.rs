//! The store alone, on the traffic that its peers get.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bench_harness::rootbook::{FromUpdate, Rootbook};
use bench_harness::traffic::{Traffic, Update};
use rootbook_io::Workers;

use crate::Args;
use crate::runs::{State, Subject, Timing, folder_bytes, sleep_until};

pub struct Tree<R> {
    engine: Rootbook<R>,
    traffic: Traffic,
    segments: PathBuf,
}

pub struct Batch {
    updates: Arc<[Update]>,
    entries_after: u64,
}

impl<R: FromUpdate> Tree<R> {
    pub fn load(args: &Args, folder: &Path) -> Result<Self> {
        let mut engine = Rootbook::new(folder, args.threads, args.lanes()?, args.store()?)?;
        engine.write_genesis(args.entries)?;
        engine.open()?;
        let traffic = Traffic::new(args.mix, args.entries);
        Ok(Self { engine, traffic, segments: folder.join("store") })
    }
}

impl<R: FromUpdate> Subject for Tree<R> {
    type Batch = Batch;

    fn draw(&mut self, parts: &[Range<u64>]) -> Result<Batch> {
        let [whole] = parts else { bail!("streamed rows need --layer ledger") };
        let updates = self.traffic.batch(whole.end).into();
        Ok(Batch { updates, entries_after: self.traffic.entries() })
    }

    fn commit(&mut self, batch: Batch, close: Instant, gap: Duration) -> Result<Timing> {
        sleep_until(close);
        let late = close.elapsed();
        let timing = self.engine.commit(&batch.updates)?;
        ensure!(
            self.engine.top_tree().entries() == batch.entries_after,
            "entries were lost or made"
        );
        // With no schedule to keep, batches wait for the upkeep rather than leave it behind.
        if gap.is_zero() {
            self.engine.finish_upkeep()?;
        }
        self.engine.start_upkeep()?;
        Ok(Timing {
            first_stage: late + self.engine.dealt,
            root: late + timing.root.unwrap_or(timing.durable),
            durable: Some(late + timing.durable),
        })
    }

    fn finish_step(&mut self) -> Result<()> {
        self.engine.finish_upkeep()
    }

    fn state(&self) -> State {
        State {
            root: self.engine.top_tree().root(),
            entries: self.engine.top_tree().entries(),
            replay_batches: self.engine.replay_batches(),
            disk_bytes: folder_bytes(&self.segments),
        }
    }

    fn workers(&self) -> Arc<dyn Workers> {
        self.engine.workers().clone()
    }
}
