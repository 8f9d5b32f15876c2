//! `desk add` and `desk remove`.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use rootbook_rpc::DESK;
use serde_json::json;

use super::{ClusterFlag, StolenDelegateFlag};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Desk {
    /// Write a support desk's folder, and admit its key
    Add(Add),
    /// Shut the support desk out
    Remove(Remove),
}

#[derive(Args)]
pub struct Add {
    #[command(flatten)]
    cluster: ClusterFlag,
}

#[derive(Args)]
pub struct Remove {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    theft: StolenDelegateFlag,
}

impl Desk {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(Add { cluster }) => {
                cluster.admit(async |it| it.add_desk().await).await?;
                let folder = cluster.open()?.folder(DESK).path.display().to_string();
                let text = format!(
                    "Give the support desk a copy of {folder}, which it names with --desk. It can \
                     read every account's balances."
                );
                output.print(json!({ "name": DESK, "folder": folder }), text)
            }
            Self::Remove(Remove { cluster, theft }) => {
                cluster.change(async |it| it.remove_desk(theft.stolen).await).await?;
                let text = format!("Removed the support desk.{}", theft.advice());
                output.print(json!({ "name": DESK }), text)
            }
        }
    }
}
