//! Reading the files that operators edit, so that every fault names its field.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Error, Result, anyhow, bail, ensure};
use rootbook_protocol::Strict;
use rootbook_rpc::{Role, Roster};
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

pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_path_to_error::deserialize(toml::Deserializer::parse(text)?).map_err(|error| {
        let before = error.inner().span().and_then(|span| text.get(..span.start));
        let line = before.map(|before| format!(" at line {}", before.split('\n').count()));
        at(error.path(), error.inner().message().to_owned() + &line.unwrap_or_default())
    })
}

pub fn from_json<T: DeserializeOwned>(text: &str) -> Result<T> {
    let mut json = serde_json::Deserializer::from_str(text);
    let read = serde_path_to_error::deserialize(&mut json);
    let Strict(read) = read.map_err(|error| at(error.path(), error.inner()))?;
    json.end()?;
    Ok(read)
}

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

pub fn check_address(field: &str, text: &str) -> Result<()> {
    let parts = text.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains('/'));
    let is_address = parts.is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    ensure!(is_address, "`{field}`: {text:?} is not HOST:PORT, with a port up to 65535");
    Ok(())
}

pub fn roster(text: &str) -> Result<Roster> {
    let roster: Roster = from_toml(text)?;
    for (place, member) in roster.members().iter().enumerate() {
        let field = |name| format!("members[{place}].{name}");
        let is_server = !member.role.is_auditor() && member.role != Role::Exchange;
        match &member.address {
            Some(address) => check_address(&field("address"), address)?,
            None => ensure!(!is_server, "`{}`: {} needs one", field("address"), member.name),
        }
        if let Some(url) = &member.public_url {
            let is_web = url.starts_with("http://") || url.starts_with("https://");
            ensure!(is_web, "`{}`: {url:?} is not an http or https URL", field("public_url"));
        }
    }
    Ok(roster)
}

fn at(path: impl Display, problem: impl Display) -> Error {
    match path.to_string().as_str() {
        "." => anyhow!("{problem}"),
        path => anyhow!("`{path}`: {problem}"),
    }
}
