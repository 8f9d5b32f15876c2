//! A folder is a store only for the servers of one machine. On several, each would have a
//! copy of its own, and a network file system does not keep their writes apart.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use rootbook_rpc::{Member, Role, Roster};
use tokio::time::timeout;

use super::Places;
use crate::addresses::{is_this_machine, parse_address};
use crate::{Cluster, Platform};

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
pub const BUCKET_ADVICE: &str = "Name a bucket, with --store s3://BUCKET/PREFIX";

/// Ledger nodes and keepers write to it, and the others only read.
pub fn uses_store(role: Role) -> bool {
    matches!(role, Role::Ledger | Role::Keeper | Role::Relay | Role::Prover)
}

pub fn store_users(roster: &Roster) -> impl Iterator<Item = &Member> {
    roster.members().iter().filter(|member| uses_store(member.role))
}

pub fn store_hosts(roster: &Roster) -> Result<Vec<&str>> {
    let addresses = store_users(roster).flat_map(|node| &node.address);
    addresses.map(|address| Ok(parse_address(address)?.0)).collect()
}

/// Fails unless servers on all of `hosts` would find the same thing at `places`.
pub fn require_reach(places: &Places, hosts: &[&str], advice: &str) -> Result<()> {
    let Some(folder) = places.all().find(|place| !place.is_outside()) else { return Ok(()) };
    let machines = hosts.iter().map(|&it| if is_this_machine(it) { "this machine" } else { it });
    let machines = Vec::from_iter(BTreeSet::from_iter(machines));
    if machines.len() > 1 {
        bail!(
            "servers on several machines ({}) cannot share the folder `{folder}` as their store. {advice}",
            machines.join(", ")
        );
    }
    Ok(())
}

impl Cluster {
    /// For a server that is added at `host`, or moved there.
    pub fn require_store_in_reach_of(&self, host: &str) -> Result<()> {
        self.require_in_reach(&self.store_section()?.places(), Some(host))
    }

    pub fn require_in_reach(&self, places: &Places, new_host: Option<&str>) -> Result<()> {
        let roster = self.roster()?;
        let mut hosts = store_hosts(&roster)?;
        hosts.extend(new_host);
        let advice = format!(
            "First stop the ledger nodes, and move it to a bucket: rootbook anchor found -c {} --store s3://BUCKET/PREFIX",
            self.path().display()
        );
        require_reach(places, &hosts, &advice)
    }

    /// One that is only out of reach passes.
    pub async fn require_stopped(&self, is_meant: impl Fn(&Member) -> bool) -> Result<()> {
        require_stopped(
            &**self.platform(),
            self.roster()?.members().iter().filter(|it| is_meant(it)),
        )
        .await
    }
}

/// Fails if anything answers at one of their ports.
pub async fn require_stopped(
    platform: &dyn Platform,
    nodes: impl Iterator<Item = &Member>,
) -> Result<()> {
    let network = platform.network();
    let if_running = async |node: &Member| {
        let connected = timeout(CONNECT_PATIENCE, network.connect(node.address.as_ref()?));
        matches!(connected.await, Ok(Ok(_))).then(|| node.name.clone())
    };
    let running = Vec::from_iter(join_all(nodes.map(if_running)).await.into_iter().flatten());
    ensure!(running.is_empty(), "first stop {}", running.join(", "));
    Ok(())
}
