//! Open records and 100 provable roots, with the default settings.

use std::hint::black_box;
use std::sync::Arc;

use anyhow::Result;
use bench_harness::measure::Timing;
use bench_harness::rootbook::Rootbook;
use bench_harness::traffic::{Key, Update};
use rootbook_protocol::OpenRecord;

use crate::{Setup, System};

pub struct Engine(Rootbook<OpenRecord>);

pub fn open(setup: &Setup) -> Result<Engine> {
    Rootbook::new(setup.folder, setup.threads, Default::default(), Default::default()).map(Engine)
}

impl System for Engine {
    fn batches(&self) -> (u64, u64) {
        (700, 600)
    }

    fn load(&mut self, entries: u64) -> Result<()> {
        self.0.write_genesis(entries)?;
        self.0.open()
    }

    fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        self.0.commit(updates)
    }

    fn tidy(&mut self) -> Result<()> {
        self.0.start_upkeep()?;
        self.0.finish_upkeep()
    }

    fn prove(&mut self, keys: &[Key]) -> Result<()> {
        keys.iter().try_for_each(|key| self.0.prove(key, 0).map(|proof| drop(black_box(proof))))
    }
}
