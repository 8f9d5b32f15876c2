//! Shows an open auditor's `reserves.csv` as metrics, which the alert rules hold against its totals.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rootbook_admin::Reserves;
use rootbook_client::folder::{Platform, polling};
use rootbook_io::Metrics;
use rootbook_protocol::Total;

pub const RESERVES: &str = "reserves.csv";

fn read(path: &Path) -> Result<Reserves> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Reserves::default()),
        text => text?.parse(),
    }
}

/// A faulty file leaves the last sound one in force.
pub async fn show(platform: Arc<dyn Platform>, path: PathBuf, metrics: Metrics) {
    let held =
        metrics.gauges("asset_reserves", "The asset's `reserves` in `reserves.csv`", ["asset"]);
    let jumps = metrics.gauges("asset_jump_limit", "Its `jump` there, as a share of 1", ["asset"]);
    let is_faulty = metrics.gauge("reserves_unreadable", "1 while `reserves.csv` has a fault");
    let mut shown = Reserves::default();
    let watched = [path.clone()];
    let take_up = move || {
        let file = read(&path).with_context(|| path.display().to_string());
        is_faulty.set(file.is_err().into());
        let earlier = std::mem::replace(&mut shown, file?);
        // A series stays for good, and no comparison with NaN holds.
        for asset in earlier.0.keys().chain(shown.0.keys()) {
            let limits = shown.0.get(asset).copied().unwrap_or_default();
            held.of([&asset.to_string()]).set(limits.reserves.map_or(f64::NAN, Total::rounded));
            jumps.of([&asset.to_string()]).set(limits.jump.unwrap_or(f64::NAN));
        }
        Ok(())
    };
    polling::on_change(platform, watched, take_up).await;
}
