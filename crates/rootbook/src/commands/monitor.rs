//! `monitor`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use rootbook_admin::Cluster;
use rootbook_admin::monitor::{ALERT_RULES, DASHBOARD, DEFAULT_ADDRESS, Tracing, scrape_config};
use rootbook_node::stop_signal;
use rootbook_trace::Exporter;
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
    /// Log and mark a batch that takes longer from its close until it is cosigned
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    slow_ms: u32,
    /// Send each batch's trace to this OpenTelemetry collector, such as http://127.0.0.1:4318
    #[arg(long, value_name = "URL")]
    otlp: Option<String>,
    /// Print a file for Prometheus or Grafana, and exit
    #[arg(long, value_name = "FILE", conflicts_with_all = ["slow_ms", "otlp"])]
    print: Option<File>,
    #[command(flatten)]
    log: LogFlag,
}

#[derive(Clone, Copy, ValueEnum)]
enum File {
    /// prometheus.yml, for a monitor at --listen
    Config,
    /// rootbook.rules.yml, the alert rules
    Rules,
    /// A dashboard to import into Grafana
    Dashboard,
}

impl Monitor {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        if let Some(file) = self.print {
            let text = match file {
                File::Config => scrape_config(&self.listen),
                _ if self.listen != DEFAULT_ADDRESS => {
                    bail!("that file names no address, so leave out --listen")
                }
                File::Rules => ALERT_RULES.to_owned(),
                File::Dashboard => DASHBOARD.to_owned(),
            };
            return output.print(json!({ "text": text }), text.trim_end());
        }
        self.log.start(output)?;
        let signal = stop_signal()?;
        let cluster = Cluster::open(&self.cluster.context("-c DIR is missing")?)?;
        let exporter = self.otlp.as_deref().map(Exporter::new).transpose().context("--otlp")?;
        let tracing = Tracing { slow: Duration::from_millis(self.slow_ms.into()), exporter };
        let monitor =
            rootbook_admin::monitor::Monitor::listen(cluster, &self.listen, tracing).await?;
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
