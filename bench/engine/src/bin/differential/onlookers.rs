//! The threads that work beside the writer: one compacts and scrubs, and one proves.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootbook_engine::{Compactor, Error, Pinned, Reader, Scrubber};
use rootbook_protocol::{AssetList, BatchNumber, Path, Slicing, Subtree};

use crate::model::{Drawn, near};

/// What the model says of one slice at one batch.
#[derive(Clone, Default)]
pub struct Truth {
    pub subtree: Subtree,
    /// Some of the paths that the batch changed.
    pub touched: Vec<Path>,
}

/// By batch, then by slice. A batch is entered before it is published.
pub type History = RwLock<BTreeMap<BatchNumber, Vec<Truth>>>;

pub struct Onlookers<'a, R> {
    pub readers: Vec<Reader<R>>,
    pub slicing: Slicing,
    pub assets: &'a AssetList,
    pub history: &'a History,
    pub is_done: AtomicBool,
}

impl<R: Drawn> Onlookers<'_, R> {
    /// Returns how many segments it wrote.
    pub fn compact_and_scrub(&self) -> Result<u64> {
        let (mut compactor, mut scrubber, mut segments) =
            (Compactor::default(), Scrubber::default(), 0);
        let name = |(slice, error): (usize, Error)| anyhow!("the upkeep of slice {slice}: {error}");
        while !self.is_done.load(Relaxed) {
            segments +=
                compactor.step(&self.readers, BatchNumber::MAX).map_err(name)?.segments as u64;
            scrubber.step(&self.readers, self.assets, 2000).map_err(name)?;
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(segments)
    }

    /// Returns how many proofs it checked.
    pub fn prove(&self, seed: u64) -> Result<u64> {
        let (random, mut proofs) = (&mut StdRng::seed_from_u64(seed), 0);
        while !self.is_done.load(Relaxed) {
            let reader = self.readers.choose(random).expect("there is a slice");
            let (slice, (oldest, newest)) = (reader.slice(), reader.retained().into_inner());
            let batch = BatchNumber(random.random_range(oldest.0..=newest.0));
            let Err(error) = self.prove_one(reader, batch, random) else {
                proofs += 1;
                continue;
            };
            let has_left = *reader.retained().start() > batch;
            if !(has_left && matches!(error.downcast_ref(), Some(Error::NotRetained { .. }))) {
                return Err(error.context(format!("reading slice {slice} at batch {batch}")));
            }
        }
        Ok(proofs)
    }

    pub fn prove_one(
        &self,
        reader: &Reader<R>,
        batch: BatchNumber,
        random: &mut StdRng,
    ) -> Result<()> {
        let (pinned, slice, depth) = (reader.pin(batch)?, reader.slice(), self.slicing.bits());
        let (subtree, touched) = {
            let history = self.history.read().unwrap();
            let truth = &history.get(&batch).context("it was never published")?[slice];
            // What later batches replaced is the hardest to get right.
            let later =
                history.range(batch..).nth(random.random_range(0..4)).map(|it| &it.1[slice]);
            (truth.subtree, later.unwrap_or(truth).touched.choose(random).copied())
        };
        ensure!(pinned.subtree() == subtree, "the subtree is not the model's");
        let path = match touched {
            Some(path) if random.random() => path,
            Some(path) => near(path, random.random_range(depth..depth + 30), random),
            None => near(self.slicing.first_path(slice), depth, random),
        };
        let (proof, record) = pinned.prove(&path, self.assets)?;
        ensure!(proof.hash(&path, depth) == subtree.hash, "the proof of {path:?} does not verify");
        let proved = proof.end.filter(|leaf| leaf.path == path);
        ensure!(record.map(|it| it.leaf(self.assets)) == proved, "{path:?} has the wrong record");
        ensure!(pinned.get(&path)? == record, "a read of {path:?} differs from its proof");
        if random.random_range(0..=subtree.count.max(200)) == 0 {
            self.check_records(&pinned, subtree)?;
        }
        Ok(())
    }

    fn check_records(&self, pinned: &Pinned<R>, subtree: Subtree) -> Result<()> {
        let mut leaves = Vec::new();
        for records in pinned.records() {
            leaves.extend(records?.iter().map(|it| it.leaf(self.assets)));
        }
        ensure!(leaves.is_sorted_by(|a, b| a.path < b.path), "its records are out of order");
        ensure!(Subtree::of(&leaves, self.slicing.bits()) == subtree, "its records are wrong");
        Ok(())
    }
}
