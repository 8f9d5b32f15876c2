//! `can-stop`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use rootbook_io::Retry;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct CanStop {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// A node, such as ledger-2
    name: String,
    /// Keep asking for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
}

impl CanStop {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (cluster, name) = (self.cluster.open()?, &self.name);
        let mut retry = Retry::every(RETRY_PAUSE).within(Duration::from_secs(self.wait.into()));
        let reason = loop {
            match cluster.can_stop(name).await? {
                Ok(()) => {
                    let text = format!("The cluster can do without {name}.");
                    return output.print(json!({ "can_stop": true, "reason": null }), text);
                }
                Err(_) if retry.again().await => {}
                Err(reason) => break reason.to_string(),
            }
        };
        let text = format!("Do not stop {name}: {reason}.");
        output.print(json!({ "can_stop": false, "reason": reason }), text)?;
        Ok(ExitCode::FAILURE)
    }
}
