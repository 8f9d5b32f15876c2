//! Reading the files that operators edit, so that every fault names its field.

use std::fmt::Display;

use anyhow::{Error, Result, anyhow, ensure};
use rootbook_protocol::Strict;
use rootbook_rpc::{Role, Roster};
use serde::de::DeserializeOwned;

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

/// An error that names the field at `path`.
pub fn at(path: impl Display, problem: impl Display) -> Error {
    match path.to_string().as_str() {
        "." => anyhow!("{problem}"),
        path => anyhow!("`{path}`: {problem}"),
    }
}
