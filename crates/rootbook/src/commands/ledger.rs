//! `ledger`: changes to the ledger nodes of a running cluster.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use super::split::{Split, Unsplit};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Ledger {
    /// Split a ledger node's tree over new workers, in place of any that it has
    Split(Split),
    /// Have a split ledger node hold its tree itself again
    Unsplit(Unsplit),
}

impl Ledger {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Split(split) => split.run(output).await,
            Self::Unsplit(unsplit) => unsplit.run(output).await,
        }
    }
}
