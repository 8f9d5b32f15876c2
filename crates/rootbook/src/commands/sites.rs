//! `sites`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use rootbook_admin::SiteStatus;
use serde_json::json;

use super::ClusterFlag;
use crate::output::Output;

#[derive(Args)]
pub struct Sites {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Machines and their sites. An auditor's name may stand for its machine
    #[arg(value_name = "HOST@SITE", value_delimiter = ',')]
    machines: Vec<String>,
}

impl Sites {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.open()?;
        let changes = rootbook_admin::Sites::parse(self.machines.iter().map(String::as_str))?;
        cluster.require_known(&changes)?;
        cluster.set_sites(&changes)?;

        let sites = cluster.site_statuses(|_| true)?;
        let warnings = cluster.layout_warnings();
        let line = |site: &SiteStatus| format!("{}: {}", site.name, site.nodes.join(", "));
        let text = match sites.is_empty() {
            true => "No machine has a site. Give each as HOST@SITE.".to_owned(),
            false => Vec::from_iter(sites.iter().map(line).chain(warnings.clone())).join("\n"),
        };
        let fields = |SiteStatus { name, nodes, needed_for, .. }| json!({ "name": name, "nodes": nodes, "needed_for": needed_for });
        let sites = Vec::from_iter(sites.into_iter().map(fields));
        output.print(json!({ "sites": sites, "warnings": warnings }), text)
    }
}
