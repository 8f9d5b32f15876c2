//! The flag by which a batch states its deposits and withdrawals.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_books::{Input, read_flows};
use rootbook_exchange::Flows;

use crate::input::name_of;

#[derive(Args)]
pub struct FlowsFlag {
    /// The batch's deposits less its withdrawals, as CSV with `asset,flow`. Limits may demand them
    #[arg(long, value_name = "FILE")]
    flows: Option<PathBuf>,
}

impl FlowsFlag {
    /// `rows` is the batch's own file.
    pub fn read(&self, rows: &Path) -> Result<Option<Flows>> {
        let Some(path) = &self.flows else { return Ok(None) };
        ensure!(path != rows, "--flows needs a file of its own");
        Input::open(path).and_then(read_flows).map(Some).with_context(|| name_of(path))
    }
}
