//! Runs one node from its folder.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::config::Config;
use rootbook_admin::genesis;
use rootbook_client::folder::{Platform, RealPlatform};
use rootbook_io::{Host, reached};
use rootbook_rpc::{Role, Transport};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::after_sync::StoreSync;
use crate::folder::{self, Folder};
use crate::memory::{LEAST_MIB, Memory};
use crate::process::{stop_signal, supervisor_gone};
use crate::roles::Prepared;
use crate::{copied, files, first_relay, membership, reload, systemd, vitals};

/// All that a node has promised is on disk already, so a slow stop is simply cut short.
const STOP_LIMIT: Duration = Duration::from_secs(5);
const LAST_TASKS_LIMIT: Duration = Duration::from_secs(1);
/// On a shared machine, auditors give way to the nodes that people are waiting for.
const AUDITOR_NICENESS: i32 = 5;

pub struct Node {
    folder: Folder,
    config: Config,
    absent_voters: Vec<String>,
    platform: Arc<dyn Platform>,
    store_sync: Option<StoreSync>,
    /// In a simulation, many nodes share one.
    has_own_process: bool,
    give_back: fn(),
}

impl Node {
    pub fn open(path: &Path) -> Result<Self> {
        Self::with_data(path, None)
    }

    /// With `data`, the node keeps there all that it writes, and only reads `path`.
    pub fn with_data(path: &Path, data: Option<&Path>) -> Result<Self> {
        let folder = Folder::at(path.to_owned()).with_data(data);
        ensure!(
            folder.has(folder::CONFIG)?,
            "{} is not a node's folder, such as DIR/ledger-1: it has no {}",
            path.display(),
            folder::CONFIG
        );
        if let Some(data) = data {
            require_one_data_folder(&folder.file(folder::DATA), data)?;
        }
        let config = Config::read(&folder)?;
        Ok(Self {
            config,
            folder,
            absent_voters: Vec::new(),
            store_sync: None,
            has_own_process: false,
            give_back: || {},
            platform: Arc::new(RealPlatform),
        })
    }

    pub fn role(&self) -> Role {
        self.config.role
    }

    /// For fault tests. No configuration leads here.
    pub fn on(self, platform: Arc<dyn Platform>) -> Self {
        Self { platform, ..self }
    }

    /// How the process's allocator is made to return the memory that it keeps in reserve.
    pub fn giving_back_with(self, give_back: fn()) -> Self {
        Self { give_back, ..self }
    }

    /// The operator's override: go on with this start without hearing from these ledger nodes.
    pub fn without_voters(self, absent_voters: Vec<String>) -> Result<Self> {
        for name in &absent_voters {
            let roster = self.folder.roster()?;
            ensure!(self.config.role == Role::Ledger, "--absent is for ledger nodes");
            let is_voter = roster.named(name).is_some_and(|member| member.role == Role::Ledger);
            ensure!(
                is_voter && *name != self.config.name,
                "--absent: {name} is not another ledger node"
            );
        }
        Ok(Self { absent_voters, ..self })
    }

    /// The role's settings as they would apply on this machine, defaults included.
    pub fn settings(&self) -> Result<toml::Table> {
        Prepared::read(&self.folder, &self.config, Vec::new())?.settings()
    }

    /// Whether it can stay within its memory only if the allocator keeps none in reserve.
    pub fn has_little_memory(&self) -> bool {
        let replica = self.config.settings.get("replica");
        let stated = replica.and_then(|it| it.get("store")?.get("memory_mib")?.as_integer());
        let stated = stated.and_then(|mib| u64::try_from(mib).ok()).filter(|&mib| mib > 0);
        Memory(stated.unwrap_or_else(|| self.config.machine.memory_mib())).is_small()
    }

    /// Runs until SIGTERM or Ctrl-C, or until the node cannot go on.
    pub fn run(mut self) -> Result<()> {
        self.has_own_process = true;
        let Config { role, machine, .. } = &self.config;
        if role.is_auditor() && machine.share < 1.0 {
            let _best_effort = rustix::process::nice(AUDITOR_NICENESS);
        }
        if matches!(role, Role::Ledger | Role::Worker) {
            // The other ledger nodes elect as soon as their connections to a dead leader close.
            // A head gives up on a dead worker just as soon.
            rootbook_io::close_sockets_first_at_death();
            let store = self.config.store.as_ref().filter(|_| *role == Role::Ledger);
            systemd::report_during("syncing its files", || copied::sync(&self.folder, store))?;
            if let Some(store) = store {
                self.store_sync = copied::start_syncing_store(&self.folder, store)?;
            }
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(machine.network_threads(*role))
            .thread_name("network")
            .on_thread_start(rootbook_io::take_short_turns)
            .enable_all()
            .build()?;
        // Spawned, so that the role runs beside its own tasks and not across a thread from them.
        let ended = runtime.block_on(runtime.spawn(async {
            let signal = stop_signal()?;
            self.run_until(async {
                tokio::select! {
                    () = signal => tracing::info!("stopping"),
                    () = supervisor_gone() => tracing::warn!("stopping, because the supervisor is gone"),
                }
            }).await
        }));
        // Its tasks end first, so that none of them writes to the log after the last line.
        runtime.shutdown_timeout(LAST_TASKS_LIMIT);
        ended?.inspect(|()| tracing::info!("stopped"))
    }

    /// Like [`Self::run`], on a runtime that is the node's alone and ends with it.
    pub async fn run_until(self, stop: impl Future<Output = ()>) -> Result<()> {
        let (platform, transport) = (&self.platform, self.transport()?);
        if self.has_own_process {
            transport.tracer().watch_process()?;
        }
        genesis::forgo_if_founded(&self.folder, &transport).await?;
        let mut prepared = Prepared::read(&self.folder, &self.config, self.absent_voters.clone())?;
        if let Some(replica) = prepared.replica() {
            let memory = Memory(replica.store.memory_mib);
            if memory.is_too_small() {
                tracing::warn!("`memory_mib` is under {LEAST_MIB}, so this node may take more");
            }
            replica.store.memory_mib = memory.tree_mib();
            if self.has_own_process && memory.0 > 0 {
                let share_bytes = memory.0.saturating_mul(1 << 20);
                let process = rootbook_io::ThisProcess { share_bytes, give_back: self.give_back };
                transport.vitals().metrics().heap().watch(process);
            }
        }
        let host = self.folder.claim_data(|data| {
            platform.host(data, self.config.machine.compute_threads(self.config.role))
        })?;
        reached!("start: data claimed");
        if !self.config.role.is_auditor() {
            let is_upgraded = self.config.store.as_ref().is_some_and(|it| it.is_upgraded());
            rootbook_migrate::admit(&self.folder, is_upgraded)?;
        }
        let mut host = Host { metrics: transport.vitals().metrics().clone(), ..host };
        if self.config.role == Role::Prover {
            // For the users' port. The members' is the transport's, and stays on this runtime.
            host.network = platform.public_network(self.config.machine.public_loops());
        }
        vitals::start(platform.clone(), &self.folder, &self.config, transport.vitals()).await?;
        if self.config.role == Role::Prover || self.config.role.is_auditor() {
            tokio::spawn(first_relay::keep_note(host.clone(), transport.clone()));
        }
        let (trust, watched_trust) = watch::channel(Arc::new(self.folder.trust()?));
        tokio::spawn(membership::keep(platform.clone(), self.folder.clone(), transport.clone()));
        tokio::spawn(reload::trust(platform.clone(), self.folder.clone(), trust));
        if let (Prepared::Prover(exposure, ..), Some(public)) = (&prepared, &self.config.public) {
            let (folder, metrics) = (&self.folder, &host.metrics);
            tokio::spawn(reload::public_certificate(
                platform.clone(),
                folder,
                public,
                exposure,
                metrics,
            ));
        }
        tokio::spawn(systemd::report(transport.vitals().clone()));

        let shutdown = CancellationToken::new();
        let overdue = async {
            stop.await;
            shutdown.cancel();
            tokio::time::sleep(STOP_LIMIT).await;
        };
        tracing::info!(name = self.config.name, role = %self.config.role, "starting");
        tracing::trace!("logging at every level");
        let (removal, replaced) = (host.disk.removal(), until_replaced(transport.clone()));
        tokio::select! {
            ended = prepared.run(platform, (&self.folder, self.store_sync.clone()), host, transport, watched_trust, shutdown.clone()) => ended?,
            // Roles wait for a failing disk, but only a new start can make a folder again.
            reason = removal => bail!("{reason}: start the node again"),
            () = replaced => bail!(
                "the roster lists another key for {}, as after `move` or `restore`, so this process \
                 has no say any more",
                self.config.name
            ),
            () = overdue => tracing::warn!("some work was still running, and is abandoned"),
        }
        Ok(())
    }

    fn transport(&self) -> Result<Transport> {
        let Config { name, role, listen, .. } = &self.config;
        let roster_path = self.folder.file(folder::ROSTER);
        ensure!(
            self.folder.has(folder::ROSTER)? || !role.is_auditor(),
            "{} is missing: copy in ca.pem, roster.toml and trust.json from the exchange's enrolment",
            roster_path.display()
        );
        let transport =
            first_relay::recall(&self.folder, self.folder.transport(&*self.platform, name)?);
        let roster = transport.roster();
        let member = roster.named(name);
        let member = member
            .with_context(|| format!("`name`: {name} is not in {}", roster_path.display()))?;
        membership::require_whole(&roster, name)?;
        ensure!(member.role == *role, "`role`: {name} is enrolled as {}, not {role}", member.role);
        let key = self.folder.key(folder::KEY)?.public();
        ensure!(
            member.key == key || roster.second_key(name) == Some(key),
            "{} is not the key that the roster lists for {name}",
            folder::KEY
        );
        Ok(match listen {
            Some(address) => transport.with_listen_address(address),
            None => transport,
        })
    }
}

/// A member whose own roster is old would take this process for the one that has its name now.
async fn until_replaced(transport: Transport) {
    let mut roster = transport.watch_roster();
    let is_server = roster.borrow().named(transport.name()).is_some_and(|it| it.address.is_some());
    while !(is_server && transport.is_shut_out()) {
        roster.changed().await.expect("the transport outlives this call");
    }
}

/// A start without `--data` would run from a copy that was left in `own`, which may be so old that
/// it waits for no follower. And what `restore` has put there would be passed over.
fn require_one_data_folder(own: &Path, data: &Path) -> Result<()> {
    ensure!(
        files::is_free(own)? || data.canonicalize().ok() == Some(own.canonicalize()?),
        "this node has two data folders, {} and {}: keep the newer at the second path, and remove the first",
        own.display(),
        data.display()
    );
    Ok(())
}
