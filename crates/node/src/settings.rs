//! Reads a role's `[settings]`, and refuses values that it cannot work with.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use rootbook_client::folder::fields::at;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

const DAY_MS: i64 = 86_400_000;

/// Settings that cannot work outside a range, by the end of their path.
const RANGES: [(&str, RangeInclusive<i64>); 23] = [
    (".consensus.heartbeat_ms", 1..=DAY_MS),
    (".election_min_ms", 1..=DAY_MS),
    (".election_max_ms", 1..=DAY_MS),
    (".stall_ms", 1..=DAY_MS),
    (".slow_disk_ms", 1..=DAY_MS),
    (".request_ms", 1..=DAY_MS),
    (".timeout_ms", 1..=DAY_MS),
    (".handshake_timeout_ms", 1..=DAY_MS),
    (".idle_timeout_ms", 1..=DAY_MS),
    (".stall_timeout_ms", 1..=DAY_MS),
    (".queue_wait_ms", 1..=DAY_MS),
    (".canvass_ms", 1..=DAY_MS),
    (".probe_ms", 1..=DAY_MS),
    (".shun_ms", 0..=DAY_MS),
    (".server.heartbeat_ms", 1..=DAY_MS),
    (".retained_versions", 0..=1_000_000),
    (".connections", 1..=i64::MAX),
    (".requests_at_once", 1..=i64::MAX),
    (".streams_per_follower", 1..=i64::MAX),
    (".keep_batches", 1..=i64::MAX),
    (".message_bytes", 1..=i64::MAX),
    (".window_bytes", 1..=i64::MAX),
    (".file_bytes", 1..=i64::MAX),
];

/// `table` is the whole of a role's `[settings]`, defaults included.
pub fn from_settings<T: DeserializeOwned>(table: Table) -> Result<T> {
    let settings = serde_path_to_error::deserialize(table.clone())
        .map_err(|error| at(format!("settings.{}", error.path()), error.inner().message()))?;
    check_ranges("settings", &table)?;
    Ok(settings)
}

fn check_ranges(path: &str, table: &Table) -> Result<()> {
    for (key, value) in table {
        let path = format!("{path}.{key}");
        match (value, RANGES.iter().find(|(end, _)| path.ends_with(end))) {
            (Value::Table(inner), _) => check_ranges(&path, inner)?,
            (Value::Integer(number), Some((_, range))) if !range.contains(number) => {
                match *range.end() {
                    i64::MAX => bail!("`{path}` must be at least {}", range.start()),
                    most => bail!("`{path}` must be {} to {most}", range.start()),
                }
            }
            _ => {}
        }
    }
    let number = |key| table.get(key).and_then(Value::as_integer);
    if let (Some(min), Some(max)) = (number("election_min_ms"), number("election_max_ms")) {
        ensure!(
            min < max,
            "`{path}.election_min_ms` must be below `election_max_ms`, which is {max}"
        );
    }
    Ok(())
}
