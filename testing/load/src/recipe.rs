//! `load.json` in a cluster folder: all that it takes to make its batches again.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rootbook_protocol::{BatchNumber, PROVABLE_ROOTS};
use rootbook_workload::{BalanceModel, Books, Traffic};
use serde::{Deserialize, Serialize};

const FILE: &str = "load.json";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    version: u32,
    #[serde(rename = "exchange")]
    pub books: Books,
    /// Each holds from its first batch up to the next one's.
    phases: Vec<Phase>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Phase {
    first_batch: BatchNumber,
    traffic: Traffic,
}

impl Recipe {
    pub fn new(books: Books) -> Self {
        Self { version: VERSION, books, phases: Vec::new() }
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE);
        let text = fs::read(&path).with_context(|| {
            format!(
                "cannot read {}: load runs only on a cluster made by `bench init`",
                path.display()
            )
        })?;
        let recipe: Self = serde_json::from_slice(&text).context(path.display().to_string())?;
        ensure!(recipe.version == VERSION, "{} is from another release", path.display());
        recipe.books.validate().context(path.display().to_string())?;
        Ok(recipe)
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        let replace = || -> Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.as_file().sync_all()?;
            file.persist(folder.join(FILE))?;
            Ok(())
        };
        replace().with_context(|| format!("cannot write {}", folder.join(FILE).display()))
    }

    /// Notes that the batches after `head` will be of `traffic`.
    pub fn continue_with(&mut self, head: BatchNumber, traffic: Traffic) {
        self.phases.retain(|phase| phase.first_batch <= head);
        self.phases.push(Phase { first_batch: head + 1, traffic });
    }

    /// For a run that submits nothing: later batches are like the last, or else of `traffic`.
    pub fn expect(&mut self, traffic: Traffic) {
        if self.phases.is_empty() {
            self.continue_with(BatchNumber(0), traffic);
        }
    }

    /// Adds the next batch to `model`.
    pub fn extend(&self, model: &BalanceModel) -> Result<()> {
        let batch = model.newest_batch() + 1;
        let phase = self.phases.iter().rfind(|phase| phase.first_batch <= batch);
        let phase = phase.context("the ledger has batches that `bench cluster` did not make")?;
        phase.traffic.next_batch(model);
        Ok(())
    }

    /// The model of a ledger whose newest batch is `head`, and of `ahead` batches more.
    pub fn replay(&self, head: BatchNumber, ahead: u64) -> Result<BalanceModel> {
        let model = BalanceModel::new(self.books);
        for batch in 1..=(head + ahead).0 {
            self.extend(&model)?;
            model.forget_before(batch.min(head.0).saturating_sub(PROVABLE_ROOTS));
        }
        Ok(model)
    }
}
