//! `ledger`: changes to the ledger nodes of a running cluster.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;
use rootbook_control::Control;
use rootbook_rpc::Role;

use super::feed_servers::{Add, Remove};
use super::split::{Split, Unsplit};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Ledger {
    /// Write a new ledger node's folder. It votes once it runs and has caught up
    Add {
        #[command(flatten)]
        node: Add,
        /// Split it from the start, with a worker at each of these
        #[arg(
            long,
            value_name = "HOST:PORT,...",
            value_delimiter = ',',
            conflicts_with = "invite"
        )]
        workers: Vec<String>,
    },
    /// Take a ledger node's vote away and shut it out, once the others can do without it
    Remove(Remove),
    /// Split a ledger node's tree over new workers, which it uses from its next start
    Split(Split),
    /// Have a split ledger node hold its tree itself again
    Unsplit(Unsplit),
}

impl Ledger {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add { node, workers } => node.run(Role::Ledger, &workers, output).await,
            Self::Remove(remove) => remove.run(Control::remove_ledger, output).await,
            Self::Split(split) => split.run(output).await,
            Self::Unsplit(unsplit) => unsplit.run(output).await,
        }
    }
}
