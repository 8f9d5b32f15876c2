//! Who is in the cluster, and where. It follows the exchange's `roster.toml` as members come and go.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context, Result};
use rootbook_checker::record::{self, Event, HeldRoster};
use rootbook_checker::spec::Hash;
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

use super::{Run, http::Server, pause, watch};

/// What stands before an Ed25519 key in a certificate.
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(Deserialize)]
struct Roster {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
    role: String,
    address: Option<String>,
    public_url: Option<String>,
}

fn read(keys: &Path) -> Result<String> {
    Ok(fs::read_to_string(keys.join("roster.toml"))?)
}

/// Gives nothing for a node that has been removed.
pub fn address_of(name: &str, keys: &Path) -> Result<Option<String>> {
    let Roster { members } = toml::from_str(&read(keys)?)?;
    Ok(members.into_iter().find(|member| member.name == name).and_then(|member| member.address))
}

/// The servers of one roster.
#[derive(Default)]
pub struct Members {
    text: String,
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

    fn listing(&self, run: &Run) -> record::Members {
        let names = |servers: &[Arc<Server>]| servers.iter().map(|it| it.name.clone()).collect();
        record::Members {
            at: run.now(),
            roster: Some(self.text.clone()),
            authorities: authorities(&run.keys()),
            nodes: names(&self.nodes),
            ledgers: names(&self.ledgers),
            relays: names(&self.relays),
            provers: names(&self.provers),
        }
    }

    pub async fn have_spread(&self, run: &Run) -> bool {
        for node in &self.nodes {
            if held_by(run, node, &mut String::new()).await.is_none_or(|text| text != self.text) {
                return false;
            }
        }
        true
    }
}

fn authorities(keys: &Path) -> Vec<Hash> {
    let key_in = |certificate: CertificateDer| {
        let start = certificate.windows(KEY_PREFIX.len()).position(|it| it == KEY_PREFIX)?;
        certificate[start + KEY_PREFIX.len()..].first_chunk().copied()
    };
    let certificates = CertificateDer::pem_file_iter(keys.join("ca.pem"));
    certificates.into_iter().flatten().flatten().filter_map(key_in).collect()
}

/// Watches each node from when it is first listed. That goes on after its removal, since it may still run.
pub async fn follow(run: Arc<Run>) {
    let mut watchers = JoinSet::new();
    let (mut earlier, mut members) = (Arc::<Members>::default(), run.members());
    loop {
        if members.text != earlier.text {
            run.tell(Event::Members(members.listing(&run)));
            let is_new = |node: &&Arc<Server>| earlier.nodes.iter().all(|it| it.name != node.name);
            for node in members.feed_servers().filter(is_new) {
                watchers.spawn(watch::heads(run.clone(), node.clone()));
            }
            for node in members.nodes.iter().filter(is_new) {
                watchers.spawn(watch_roster(run.clone(), node.clone()));
            }
            *run.members.lock().expect("no holder panics") = members.clone();
            earlier = members.clone();
        }
        pause(100).await;
        members = Members::read(&run.keys(), &earlier).map_or(members, Arc::new);
    }
}

async fn watch_roster(run: Arc<Run>, node: Arc<Server>) {
    let mut last = String::new();
    loop {
        held_by(&run, &node, &mut last).await;
        pause(250).await;
    }
}

/// Records a node's roster, unless it is the same as the `last`.
async fn held_by(run: &Run, node: &Server, last: &mut String) -> Option<String> {
    let began = run.now();
    let body = node.get("/v1/roster?after=0", 2000).await.ok()?;
    let text = String::from_utf8_lossy(&body).into_owned();
    if text != *last {
        last.clone_from(&text);
        let span = run.since(began);
        run.tell(Event::Roster(HeldRoster { node: node.name.clone(), span, text: text.clone() }));
    }
    Some(text)
}
