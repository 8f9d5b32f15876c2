//! Who is in the cluster, and where.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Roster {
    pub members: Vec<Member>,
}

#[derive(Deserialize)]
pub struct Member {
    pub name: String,
    pub role: String,
    address: Option<String>,
    pub public_url: Option<String>,
}

impl Roster {
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(toml::from_str(&fs::read_to_string(folder.join("roster.toml"))?)?)
    }

    pub fn address_of(self, name: &str) -> Result<String> {
        let member = self.members.into_iter().find(|member| member.name == name);
        member.and_then(|member| member.address).with_context(|| format!("{name} has no address"))
    }
}
