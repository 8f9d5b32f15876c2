//! `prover add` and `prover remove`.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use rootbook_cluster::Cluster;
use rootbook_history::Catalog;
use rootbook_protocol::SliceRange;
use rootbook_wire::Role;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

const SPREAD_THE_ROSTER: &str = "Copy the new roster.toml to nodes on other machines.";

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
    /// Hold only this key range, such as 0-15 [default: every slice]
    #[arg(long, value_name = "A-B")]
    slices: Option<SliceRange>,
    /// Serve users plain HTTP, because a proxy in front ends TLS
    #[arg(long)]
    behind_proxy: bool,
}

#[derive(Args)]
pub struct Remove {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Such as prover-2
    name: String,
}

impl Prover {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(Add { cluster, at, slices, behind_proxy }) => {
                let (name, folder) = cluster.open()?.add_prover(&at, slices, behind_proxy)?;
                let folder = folder.display().to_string();
                let text = format!(
                    "Added {name}. On its machine, run: rootbook node {folder}\n{SPREAD_THE_ROSTER}"
                );
                output.print(json!({ "name": name, "folder": folder }), text)
            }
            Self::Remove(Remove { cluster, name }) => {
                let cluster = cluster.open()?;
                let has_answered = require_pins_copied(&cluster, &name).await?;
                cluster.remove_prover(&name)?;
                let next = match has_answered {
                    true => "Stop it, and delete its folder.",
                    false => "It did not answer, so keep its data/pins/: no other may have them.",
                };
                let text = format!("Removed {name}. {next}\n{SPREAD_THE_ROSTER}");
                output.print(json!({ "name": name }), text)
            }
        }
    }
}

/// Servers copy pins only from members, so a removal would end any that `name` alone has. Says
/// whether it answered: a dead server must be removable.
async fn require_pins_copied(cluster: &Cluster, name: &str) -> Result<bool> {
    let answers = Catalog::of_each(&cluster.transport()?, Role::Prover).await.into_iter();
    let answers = answers.filter_map(|(server, catalog)| Some((server, catalog.ok()?)));
    let (own, others): (Vec<_>, Vec<_>) = answers.partition(|(server, _)| server.name() == name);
    for pin in own.iter().flat_map(|(_, catalog)| &catalog.pins) {
        let copies = || others.iter().filter_map(|(_, catalog)| catalog.pin(pin.batch));
        let mut slices = pin.slices.iter().flat_map(|range| range.slices());
        let has_entries = slices.all(|slice| copies().any(|copy| copy.holds(slice)));
        if !has_entries || (pin.is_cosigned && !copies().any(|copy| copy.is_cosigned)) {
            bail!(
                "only {name} has all of pinned batch {}: wait until another proof server has copied it. To give the pin up, stop {name} first",
                pin.batch
            );
        }
    }
    // Another server with an older order would end the pin once it no longer waits for this one.
    for order in own.iter().flat_map(|(_, catalog)| &catalog.orders) {
        for (server, _) in others.iter().filter(|(_, catalog)| !catalog.orders.contains(order)) {
            order.give(server).await.with_context(|| {
                format!("{} did not take the order for batch {}", server.name(), order.batch)
            })?;
        }
    }
    Ok(!own.is_empty())
}
