//! `prover add` and `prover remove`.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use rootbook_control::NewServer;
use rootbook_protocol::SliceRange;
use rootbook_rpc::Role;
use serde_json::json;

use super::join::{InviteFlag, invite};
use super::{ClusterFlag, SiteFlag, StolenDelegateFlag};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Prover {
    /// Write a new proof server's folder, and admit it
    Add(Add),
    /// Shut a proof server out
    Remove(Remove),
}

#[derive(Args)]
pub struct Add {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Its port for members. Users get the next one
    #[arg(long, value_name = "HOST:PORT")]
    at: String,
    #[command(flatten)]
    site: SiteFlag,
    /// Hold only this key range, such as 0-15 [default: every slice]
    #[arg(long, value_name = "A-B")]
    slices: Option<SliceRange>,
    /// Serve users plain HTTP, because a proxy in front ends TLS
    #[arg(long)]
    behind_proxy: bool,
    #[command(flatten)]
    invite: InviteFlag,
}

#[derive(Args)]
pub struct Remove {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Such as prover-2
    name: String,
    #[command(flatten)]
    theft: StolenDelegateFlag,
}

impl Prover {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(Add { cluster, at, site, slices, behind_proxy, invite: flag }) => {
                if flag.invite {
                    let server = NewServer { role: Role::Prover, at: &at, slices, behind_proxy };
                    return invite(&cluster, &site, server, output).await;
                }
                let (name, folder) = cluster
                    .admit(async |it| {
                        site.place(it, &at, it.add_prover(&at, slices, behind_proxy)).await
                    })
                    .await?;
                let folder = folder.display().to_string();
                let text = format!("Added {name}. On its machine, run: rootbook node {folder}");
                output.print(json!({ "name": name, "folder": folder }), text)
            }
            Self::Remove(Remove { cluster, name, theft }) => {
                cluster.change(async |it| it.withdraw_prover(&name, theft.stolen).await).await?;
                let text =
                    format!("Removed {name}. Stop it, and delete its folder.{}", theft.advice());
                output.print(json!({ "name": name }), text)
            }
        }
    }
}
