//! `monitor`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rootbook_admin::Cluster;
use rootbook_admin::monitor::{ALERT_RULES, DEFAULT_ADDRESS, scrape_config};
use rootbook_node::stop_signal;
use serde_json::json;

use crate::logging::LogFlag;
use crate::output::Output;

#[derive(Args)]
pub struct Monitor {
    /// The cluster folder
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    #[arg(required_unless_present = "print")]
    cluster: Option<PathBuf>,
    /// Where to serve plain HTTP, to anyone who can reach it
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_ADDRESS)]
    listen: String,
    /// Print a file for Prometheus, and exit
    #[arg(long, value_name = "FILE")]
    print: Option<PrometheusFile>,
    #[command(flatten)]
    log: LogFlag,
}

#[derive(Clone, Copy, ValueEnum)]
enum PrometheusFile {
    /// prometheus.yml, for a monitor at --listen
    Config,
    /// rootbook.rules.yml, the alert rules
    Rules,
}

impl Monitor {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        if let Some(file) = self.print {
            let text = match file {
                PrometheusFile::Config => scrape_config(&self.listen),
                PrometheusFile::Rules => ALERT_RULES.to_owned(),
            };
            return output.print(json!({ "text": text }), text.trim_end());
        }
        self.log.start(output)?;
        let signal = stop_signal()?;
        let cluster = Cluster::open(&self.cluster.context("-c DIR is missing")?)?;
        let monitor = rootbook_admin::monitor::Monitor::listen(cluster, &self.listen).await?;
        let host = self.listen.rsplit_once(':').map_or("", |(host, _)| host);
        let url = format!("http://{host}:{}", monitor.port()?);
        output.print(
            json!({ "ready": true, "url": url }),
            format!("ready: the status page is at {url}"),
        )?;
        tokio::select! {
            () = signal => {}
            () = monitor.serve() => {}
        }
        Ok(ExitCode::SUCCESS)
    }
}
