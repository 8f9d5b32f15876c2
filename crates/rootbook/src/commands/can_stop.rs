//! `can-stop`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use rootbook_admin::Site;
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
    #[arg(required_unless_present = "site")]
    name: Option<String>,
    /// Ask about all the nodes of this site at once
    #[arg(long, value_name = "SITE", conflicts_with = "name")]
    site: Option<Site>,
    /// Keep asking for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
}

impl CanStop {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.control()?;
        let site = self.site.as_ref();
        let name = site.map(|site| format!("site {site}")).or(self.name).expect("one is required");
        let ask = async || match site {
            Some(site) => cluster.can_stop_site(site).await,
            None => cluster.can_stop(&name).await,
        };
        let mut retry = Retry::every(RETRY_PAUSE).within(Duration::from_secs(self.wait.into()));
        let reason = loop {
            match ask().await? {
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
