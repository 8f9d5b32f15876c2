//! A cluster as its operator watches it.
//!
//! A [`Survey`] is one look at every node. A [`Monitor`] takes one each second, and serves it as a
//! page and as metrics. It also passes Prometheus's scrapes on to the nodes over mutual TLS, so no
//! node needs another port and Prometheus needs no key. And it traces every batch, and logs the slow ones.

mod batches;
mod metrics;
mod port;
mod server;
mod survey;

pub use batches::Tracing;
pub use port::{assign_port, plain_port};
pub use server::Monitor;
pub use survey::Survey;

pub const DEFAULT_ADDRESS: &str = "127.0.0.1:9464";
pub const ALERT_RULES: &str = include_str!("../../prometheus/rootbook.rules.yml");
pub const DASHBOARD: &str = include_str!("../../grafana/rootbook.json");

/// A whole `prometheus.yml`, for a monitor at `address`.
pub fn scrape_config(address: &str) -> String {
    include_str!("../../prometheus/prometheus.yml").replace(DEFAULT_ADDRESS, address)
}
