//! `dismiss`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct Dismiss {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Members that `status` says the ledger waits for. If one has held a later header, the history
    /// forks
    #[arg(value_name = "NAME,...", value_delimiter = ',', required = true)]
    names: Vec<String>,
}

impl Dismiss {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let names = self.names.into_iter().collect();
        let dismissed = Vec::from_iter(self.cluster.control()?.dismiss(&names).await?);
        let text = format!("This start no longer waits for {}.", dismissed.join(", "));
        output.print(json!({ "dismissed": dismissed }), text)
    }
}
