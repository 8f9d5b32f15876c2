//! `node.toml`.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_objects::Location;
use rootbook_rpc::{Credentials, Exposure, PublicCertificate, Role};
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::addresses::{is_loopback, parse_address};
use crate::fields;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::store::{StoreSection, uses_store};

/// Where a proof server's HTTPS certificate from the cluster's own authority goes.
pub const ISSUED_PUBLIC_CERTIFICATE: &str = "public-cert.pem";

const MOST_THREADS: usize = 1024;

const PREFACE: &str =
    "# One Rootbook node. `rootbook node FOLDER --settings` shows what else can be set.\n\n";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    pub role: Role,
    /// `rootbook up` starts the node only on this machine.
    pub host: String,
    /// What to bind, if not the roster's address.
    pub listen: Option<String>,
    /// A ledger node needs it to start.
    pub store: Option<StoreSection>,
    #[serde(default)]
    pub machine: Machine,
    pub public: Option<Public>,
    pub monitor: Option<Monitor>,
    pub peers: Option<PeersSection>,
    /// Changes to the role's own defaults.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub settings: toml::Table,
}

impl Config {
    pub fn new(name: &str, role: Role, host: &str) -> Self {
        Self {
            name: name.to_owned(),
            role,
            host: host.to_owned(),
            listen: None,
            store: None,
            machine: Machine::default(),
            public: None,
            monitor: None,
            peers: None,
            settings: toml::Table::new(),
        }
    }

    pub fn read(folder: &Folder) -> Result<Self> {
        files::parse(&folder.file(folder::CONFIG), Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut config: Self = fields::from_toml(text)?;
        // `--settings` of 0.3.0 printed it for people to copy. It has nothing left to set.
        config.settings.remove("clock_doubt_ms");
        config.check().map(|()| config)
    }

    pub fn write(&self, folder: &Folder) -> Result<()> {
        folder.write(folder::CONFIG, PREFACE.to_owned() + &toml::to_string(self)?, Readers::Anyone)
    }

    fn check(&self) -> Result<()> {
        let Self { role, machine, .. } = self;
        ensure!(*role != Role::Exchange, "`role`: the exchange is not a node");
        for (field, share) in [("share", machine.share), ("memory_share", machine.memory_share)] {
            ensure!(share > 0.0 && share <= 1.0, "`machine.{field}` must be above 0 and at most 1");
        }
        ensure!(
            self.public.is_some() == (*role == Role::Prover),
            "`public`: proof servers, and only they, have this section"
        );
        ensure!(
            self.store.is_none() || uses_store(*role),
            "`store`: only ledger nodes, keepers, relays and proof servers have this section"
        );
        ensure!(
            self.peers.is_none() || role.is_auditor(),
            "`peers`: only auditors have this section"
        );
        let network_threads = machine.network_threads.map(NonZero::get);
        for (kind, threads) in [("compute", machine.compute_threads), ("network", network_threads)]
        {
            let is_sane = threads <= Some(MOST_THREADS);
            ensure!(is_sane, "`machine.{kind}_threads` must be at most {MOST_THREADS}");
        }
        for (field, address) in [
            ("listen", self.listen.as_ref()),
            ("public.listen", self.public.as_ref().map(|public| &public.listen)),
            ("monitor.listen", self.monitor.as_ref().map(|monitor| &monitor.listen)),
        ] {
            address.map_or(Ok(()), |address| fields::check_address(field, address))?;
        }
        Ok(())
    }
}

/// How much of its machine a node takes. The figures follow the machine that it starts on.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Machine {
    /// Of the cores.
    pub share: f64,
    pub memory_share: f64,
    pub compute_threads: Option<usize>,
    pub network_threads: Option<NonZero<usize>>,
}

impl Default for Machine {
    fn default() -> Self {
        Self { share: 1.0, memory_share: 1.0, compute_threads: None, network_threads: None }
    }
}

impl Machine {
    /// Neighbours hash at different moments of a batch, so each may take twice its share.
    /// A proof server leaves some cores to its users.
    pub fn compute_threads(&self, role: Role) -> usize {
        let most = if role == Role::Prover { 0.75 } else { 1.0 };
        self.compute_threads.unwrap_or_else(|| cores((2.0 * self.share).min(most)))
    }

    /// The node's part of the machine's memory, or of its control group's limit if that is less.
    /// 0 if that is unknown.
    pub fn memory_mib(&self) -> u64 {
        let Ok(mut system) = System::new() else { return 0 };
        let own = Pid::from_u32(std::process::id());
        system.refresh_memory();
        system.refresh_processes_specifics(
            ProcessesToUpdate::Some(&[own]),
            false,
            ProcessRefreshKind::nothing(),
        );
        let limit = system.process(own).and_then(|process| process.cgroup_limits());
        let bytes = limit.map_or(system.total_memory(), |limit| limit.total_memory);
        (bytes as f64 * self.memory_share) as u64 >> 20
    }

    /// A proof server does its work on these. The others only move bytes, but one slow task must
    /// not silence a ledger node's heartbeats.
    pub fn network_threads(&self, role: Role) -> usize {
        self.network_threads.map(NonZero::get).unwrap_or_else(|| match role {
            Role::Prover => cores(2.0 * self.share),
            Role::Ledger | Role::Worker | Role::Keeper | Role::Relay => {
                cores(self.share).clamp(2, 8)
            }
            _ => cores(self.share).min(2),
        })
    }

    /// Event loops for a proof server's users. A loop whose core a neighbour takes holds up all of
    /// its connections, so on a shared machine any free thread serves them instead.
    pub fn public_loops(&self) -> usize {
        if self.share < 1.0 { 0 } else { self.network_threads(Role::Prover) }
    }
}

fn cores(share: f64) -> usize {
    let all = std::thread::available_parallelism().map_or(1, NonZero::get);
    ((all as f64 * share).ceil() as usize).clamp(1, all)
}

/// A port with only `/metrics`, `/healthz` and `/readyz`, in plain HTTP, so that a probe needs no
/// certificate. It is off by default, since it has no login and takes a port for each node. Turn it on for
/// such probes, and on an auditor that the exchange does not run. See `journal/monitoring.md`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Monitor {
    pub listen: String,
}

/// With it, auditors catch a ledger that shows them two histories, though its relays hide that. It is
/// off by default, since only the auditors can tell each other their addresses. Every auditor outside the
/// exchange should have it. See `journal/auditors-peers.md`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeersSection {
    /// A port of plain HTTP on which it publishes.
    pub listen: Option<String>,
    /// A bucket or folder in which it publishes.
    pub publish: Option<Location>,
    /// Each peer's name in the trust file, with its `http` or `https` address, bucket or folder.
    pub watch: BTreeMap<String, String>,
}

/// A proof server's port for users.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Public {
    pub listen: String,
    /// Allows plain HTTP off loopback, which spares this server the handshakes. It is off by default, since
    /// tags and balances would travel in the clear. Turn it on only where a proxy in front ends TLS, over
    /// a private network. See `journal/defaults.md`.
    #[serde(default)]
    pub behind_proxy: bool,
    /// A chain in PEM. A relative path starts at the node's folder.
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl Public {
    pub fn new(listen: String, behind_proxy: bool) -> Self {
        Self { listen, behind_proxy, certificate: None, key: None }
    }

    pub fn write_certificate(&mut self, folder: &Folder, issued: &Credentials) -> Result<()> {
        let (certificate, key) = (ISSUED_PUBLIC_CERTIFICATE, "public-key.pem");
        (self.certificate, self.key) = (Some(certificate.into()), Some(key.into()));
        // The certificate last, since it is what tells a repeat that there is nothing left to do.
        folder.write(key, &issued.key_pem, Readers::Owner)?;
        folder.write(certificate, &issued.certificate_pem, Readers::Anyone)
    }

    pub fn exposure(&self, folder: &Folder) -> Result<Exposure> {
        Ok(match (&self.certificate, &self.key) {
            (Some(certificate), Some(key)) => {
                let [chain, key] =
                    [certificate, key].map(|file| files::read(&folder.path.join(file)));
                let (chain, key) =
                    (chain.context("`public.certificate`")?, key.context("`public.key`")?);
                let usable = PublicCertificate::new(&chain, &key);
                Exposure::Tls(usable.context("in `public.certificate` or `public.key`")?)
            }
            (None, None) if self.behind_proxy => Exposure::BehindProxy,
            (None, None) if is_remote(&self.listen) => bail!(
                "`public.listen`: {} is not loopback, so it needs a certificate or a declared proxy: \
                 set `public.certificate` or `public.behind_proxy`",
                self.listen
            ),
            (None, None) => Exposure::Loopback,
            _ => bail!("`public.certificate` and `public.key` go together"),
        })
    }
}

fn is_remote(address: &str) -> bool {
    parse_address(address).is_ok_and(|(host, _)| !is_loopback(host))
}
