//! Where a new node will run, and the folder that it needs there.

use anyhow::Result;
use rootbook_admin::addresses::{address, is_loopback, listen_address};
use rootbook_admin::config::{Config, Public};
use rootbook_rpc::{Authority, Member, NodeKey, Part, Role};

use crate::files;
use crate::folder::Folder;

pub(crate) struct Placement {
    pub name: String,
    pub role: Role,
    pub host: String,
    pub port: Option<u16>,
    pub public_port: Option<u16>,
    pub behind_proxy: bool,
    pub part: Option<Part>,
    /// The node's parts of its machine's cores and memory, from 0 to 1.
    pub share: f64,
    pub memory_share: f64,
}

impl Placement {
    pub fn member(&self, key: &NodeKey) -> Member {
        let scheme = if self.needs_public_tls() { "https" } else { "http" };
        Member {
            name: self.name.clone(),
            role: self.role,
            key: key.public(),
            address: self.port.map(|port| address(&self.host, port)),
            public_url: self
                .public_port
                .map(|port| format!("{scheme}://{}", address(&self.host, port))),
            part: self.part.clone(),
        }
    }

    pub fn needs_public_tls(&self) -> bool {
        !self.behind_proxy && !is_loopback(&self.host)
    }

    /// Writes what is the node's alone: its certificates, its `node.toml`, and a follower's `data/`.
    pub fn write_folder(
        &self,
        folder: &Folder,
        key: &NodeKey,
        authority: &Authority,
        compute_threads: Option<usize>,
        max_rows: u32,
    ) -> Result<()> {
        let hosts = std::slice::from_ref(&self.host);
        folder.write_credentials(&authority.issue(&self.name, hosts, key)?)?;
        let mut config = self.config(compute_threads, max_rows);
        if let Some(public) = config.public.as_mut().filter(|_| self.needs_public_tls()) {
            // A key of its own, which the operator swaps for one that browsers trust.
            let issued = authority.issue(&self.name, hosts, &NodeKey::generate())?;
            public.write_certificate(folder, &issued)?;
        }
        config.write(folder)?;
        match self.role {
            Role::Ledger | Role::Worker => Ok(()),
            _ => files::make_private_folder(&folder.data()),
        }
    }

    /// With no store, and no certificate for users.
    pub fn config(&self, compute_threads: Option<usize>, max_rows: u32) -> Config {
        let mut config = Config::new(&self.name, self.role, &self.host);
        (config.machine.share, config.machine.memory_share) = (self.share, self.memory_share);
        config.machine.compute_threads = compute_threads;
        let usual = rootbook_replica::Settings::default().store.largest_batch;
        if !matches!(self.role, Role::Keeper | Role::Relay) && u64::from(max_rows) != usual {
            config.settings = toml::toml! { replica.store.largest_batch = max_rows };
        }
        config.listen = self.port.map(|port| listen_address(&self.host, port));
        let public = |port| Public::new(listen_address(&self.host, port), self.behind_proxy);
        config.public = self.public_port.map(public);
        config
    }
}
