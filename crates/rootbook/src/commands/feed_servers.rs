//! `relay add|remove`, and what `ledger add|remove` share with them.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use rootbook_control::{Control, NewServer};
use rootbook_rpc::Role;
use serde_json::json;

use super::join::{InviteFlag, invite};
use super::{ClusterFlag, SiteFlag};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Relay {
    /// Write a new relay's folder, and admit it
    Add(Add),
    /// Shut a relay out, once the others can do without it
    Remove(Remove),
}

#[derive(Args)]
#[group(skip)]
pub struct Add {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Its address
    #[arg(long, value_name = "HOST:PORT")]
    at: String,
    #[command(flatten)]
    site: SiteFlag,
    #[command(flatten)]
    invite: InviteFlag,
}

#[derive(Args)]
pub struct Remove {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Its name in the roster
    name: String,
    /// Give up after this many seconds. Running it again carries on
    #[arg(long, value_name = "S", default_value_t = 60)]
    timeout: u32,
}

impl Relay {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(add) => add.run(Role::Relay, &[], output).await,
            Self::Remove(remove) => remove.run(Control::remove_relay, output).await,
        }
    }
}

impl Add {
    pub async fn run(self, role: Role, workers: &[String], output: Output) -> Result<ExitCode> {
        let server = NewServer::new(role, &self.at);
        if self.invite.invite {
            return invite(&self.cluster, &self.site, server, output).await;
        }
        let add = async |it: &Control| {
            self.site.place(it, &self.at, it.add_server(server, workers)).await
        };
        let (name, folder) = self.cluster.admit(add).await?;
        let (roster, folder) = (self.cluster.open()?.roster()?, folder.display().to_string());
        let workers = Vec::from_iter(roster.workers_of(&name).map(|worker| &worker.name));
        let mut text = format!("Added {name}. On its machine, run: rootbook node {folder}\n");
        for worker in &workers {
            let folder = self.cluster.path.join(worker);
            text += &format!("On {worker}'s, run: rootbook node {}\n", folder.display());
        }
        text += "It does its share once `rootbook status` calls it ready.";
        output.print(json!({ "name": name, "folder": folder, "workers": workers }), text)
    }
}

impl Remove {
    pub async fn run(
        self,
        remove: impl AsyncFnOnce(&Control, &str, Duration) -> Result<bool>,
        output: Output,
    ) -> Result<ExitCode> {
        let (name, patience) = (&self.name, Duration::from_secs(self.timeout.into()));
        let next = match self.cluster.change(async |it| remove(it, name, patience).await).await? {
            true => "Stop it and any workers that it has, and destroy their folders.",
            false => "It did not answer, so keep its data/: no other may have all its history.",
        };
        output.print(json!({ "name": name }), format!("Removed {name}. {next}"))
    }
}
