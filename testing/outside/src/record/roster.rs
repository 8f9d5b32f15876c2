//! Who is in the cluster, and where.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};

use super::{
    http::Server,
    roster_file::{Member, Roster, read},
};

/// The servers of one roster.
#[derive(Default)]
pub struct Members {
    pub text: String,
    /// The members' port of each node that has one, workers included.
    pub nodes: Vec<Arc<Server>>,
    pub ledgers: Vec<Arc<Server>>,
    pub relays: Vec<Arc<Server>>,
    /// The users' port of each proof server.
    pub provers: Vec<Arc<Server>>,
}

impl Members {
    /// A node that was in `earlier` keeps its connections.
    pub fn read(keys: &Path, earlier: &Self) -> Result<Self> {
        let mut members = Self { text: read(keys)?, ..Self::default() };
        let roster: Roster = toml::from_str(&members.text)?;
        for Member { name, role, address, public_url } in roster.members {
            let Some(address) = address else { continue };
            let known = |all: &[Arc<Server>]| all.iter().find(|it| it.name == name).cloned();
            let new = Server::member(&name, address, keys)?;
            let node = known(&earlier.nodes).unwrap_or(new.into());
            match role.as_str() {
                "ledger" => members.ledgers.push(node.clone()),
                "relay" => members.relays.push(node.clone()),
                "prover" => {
                    let new = Server::public(&name, &public_url.context("no URL")?, keys)?;
                    members.provers.push(known(&earlier.provers).unwrap_or(new.into()));
                }
                _ => {}
            }
            members.nodes.push(node);
        }
        Ok(members)
    }

    pub fn feed_servers(&self) -> impl Iterator<Item = &Arc<Server>> {
        self.ledgers.iter().chain(&self.relays)
    }
}
