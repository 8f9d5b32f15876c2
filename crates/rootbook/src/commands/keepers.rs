//! `keeper add|remove`.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use rootbook_rpc::Role;
use serde_json::json;

use super::ClusterFlag;
use super::feed_servers::Add;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Keeper {
    /// Write a new keeper's folder, and admit it
    Add(Add),
    /// Shut a keeper out. The others, or else the ledger nodes, take over its work
    Remove(Remove),
}

#[derive(Args)]
pub struct Remove {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Its name in the roster
    name: String,
}

impl Keeper {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(add) => add.run(Role::Keeper, &[], output).await,
            Self::Remove(Remove { cluster, name }) => {
                cluster.change(async |it| it.remove_keeper(&name).await).await?;
                let text = format!("Removed {name}. Stop it, and take its keys to the store away.");
                output.print(json!({ "name": name }), text)
            }
        }
    }
}
