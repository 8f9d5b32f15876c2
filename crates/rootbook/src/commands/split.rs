//! `ledger split` and `ledger unsplit`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use rootbook_control::NewWorker;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct Split {
    #[command(flatten)]
    node: Unsplit,
    /// An address for each worker. They get even key ranges, in this order
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required_unless_present = "finish"
    )]
    at: Vec<String>,
    /// Shut its old workers out, once it has been restarted onto the new ones
    #[arg(long, conflicts_with = "at")]
    finish: bool,
}

#[derive(Args)]
pub struct Unsplit {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Such as ledger-2
    name: String,
}

impl Split {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        if !self.finish {
            return self.node.give_workers(&self.at, output).await;
        }
        let Unsplit { cluster, name } = &self.node;
        let replaced = cluster.change(async |it| it.finish_split(name).await).await?;
        let text = match replaced.is_empty() {
            true => format!("{name} has no old workers."),
            false => shut_out(&replaced),
        };
        output.print(json!({ "replaced": replaced }), text)
    }
}

impl Unsplit {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        self.give_workers(&[], output).await
    }

    async fn give_workers(&self, at: &[String], output: Output) -> Result<ExitCode> {
        let name = &self.name;
        let split = self.cluster.change(async |it| it.split(name, at).await).await?;
        let mut steps = Vec::new();
        if !split.replaced.is_empty() {
            steps.push(shut_out(&split.replaced));
        }
        steps.extend(split.workers.iter().zip(at).map(|(NewWorker { slices, folder, .. }, at)| {
            format!("At {at}, for slices {slices}, run: rootbook node {}", folder.display())
        }));
        if !at.is_empty() {
            steps.push("Wait until `status` shows them at the newest batch.".to_owned());
        }
        steps.push(format!("Restart {name}, and wait until it is ready."));
        if split.in_use {
            steps.push(format!("Then run `ledger split {name} --finish`."));
        } else if !at.is_empty() {
            steps.push(format!("Then delete any data/segments of {name}."));
        }
        output.print(&split, steps.join("\n"))
    }
}

fn shut_out(workers: &[String]) -> String {
    format!("No node now admits {}. Stop them, and delete their folders.", workers.join(", "))
}
