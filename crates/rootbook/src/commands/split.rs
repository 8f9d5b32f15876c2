//! `ledger split` and `ledger unsplit`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use rootbook_cluster::NewWorker;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct Split {
    #[command(flatten)]
    node: Unsplit,
    /// An address for each worker. They get even key ranges, in this order
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    at: Vec<String>,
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
        self.node.give_workers(&self.at, output).await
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
            steps.push(format!("Stop {}, which no node now admits.", split.replaced.join(", ")));
        }
        steps.extend(split.workers.iter().zip(at).map(|(NewWorker { slices, folder, .. }, at)| {
            format!("At {at}, for slices {slices}, run: rootbook node {}", folder.display())
        }));
        steps.push(format!("Restart {name}, and wait until `status` shows it as ready."));
        steps.push(match split.replaced.is_empty() {
            true => format!("Then delete the data/segments of {name}."),
            false => "Then delete the folders of the old workers.".to_owned(),
        });
        output.print(&split, steps.join("\n"))
    }
}
