//! Hands each role its keys and settings.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::config::{Config, PeersSection};
use rootbook_admin::genesis;
use rootbook_admin::identity::form_of;
use rootbook_admin::segments::fetch_owed_segments;
use rootbook_admin::store::{Store, StoreSection, UntilLeft, holder_of};
use rootbook_client::folder::Platform;
use rootbook_feed::{LiveTrust, relay};
use rootbook_follower::auditor::Identity;
use rootbook_io::Host;
use rootbook_objects::Access;
use rootbook_protocol::{Form, PROVABLE_ROOTS, SigningKey};
use rootbook_rpc::{Exposure, Role, Transport};
use rootbook_store::History;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use toml::{Table, Value};

use crate::after_sync::{AfterSync, StoreSync};
use crate::backup_age::show_backup_age;
use crate::folder::{self, Folder};
use crate::keys::KeyKeeper;
use crate::settings::from_settings;
use crate::{editions, files, records, reserves};

/// With this in its environment, a node takes settings that keep fewer than the latest 100 roots,
/// so a test sees a batch leave the window after a few batches, not hundreds. It is off by default
/// because such a node calls recent roots too old. Turn it on only for the nodes of a test, as
/// `.cargo/config.toml` does. See `journal/bugs/short-window-setting-calls-recent-roots-too-old.md`.
const SHORT_WINDOWS: &str = "ROOTBOOK_SHORT_WINDOWS";

const NO_STORE: &str = "this node needs a [store] section. `rootbook upgrade -c DIR` writes it, \
    where the cluster folder is";

/// A role with all that it takes from its folder, checked before anything starts.
#[allow(clippy::large_enum_variant, reason = "a process has one")]
pub enum Prepared {
    Ledger(rootbook_ledger::Keys, StoreSection, rootbook_ledger::Settings),
    Worker(rootbook_ledger::Settings),
    Keeper(StoreSection, rootbook_ledger::KeeperNodeSettings),
    Prover(Exposure, StoreSection, rootbook_follower::prover::Settings),
    Relay(StoreSection, relay::Settings),
    Auditor(Identity, PeersSection, rootbook_follower::auditor::Settings),
}

impl Prepared {
    pub fn read(folder: &Folder, config: &Config, absent_voters: Vec<String>) -> Result<Self> {
        rootbook_migrate::require_none_removed(&config.settings)
            .with_context(|| in_config(folder))?;
        let prepared = Self::from_folder(folder, config, absent_voters)?;
        if std::env::var_os(SHORT_WINDOWS).is_none() {
            prepared.require_whole_window().with_context(|| in_config(folder))?;
        }
        Ok(prepared)
    }

    /// The latest roots need their versions and cosignatures on the nodes that feed a proof server too.
    fn require_whole_window(&self) -> Result<()> {
        let (replica, board) = match self {
            Self::Ledger(.., it) => {
                (Some(&it.replica), Some(("feed.board", it.feed.cosignature_store)))
            }
            Self::Worker(it) => (Some(&it.replica), None),
            Self::Prover(.., it) => (Some(&it.replica), Some(("board", it.cosignature_store))),
            Self::Relay(_, it) => (None, Some(("board", it.cosignature_store))),
            Self::Keeper(..) | Self::Auditor(..) => (None, None),
        };
        let least = rootbook_replica::Settings::default().retained_versions();
        ensure!(
            replica.is_none_or(|replica| replica.retained_versions() >= least),
            "`settings.replica.store.retained_versions` must be at least {least}"
        );
        // A node that is far behind keeps only half as many of the newest.
        let least = 2 * PROVABLE_ROOTS as usize;
        if let Some((table, _)) = board.filter(|(_, board)| board.keep_batches < least) {
            bail!("`settings.{table}.keep_batches` must be at least {least}");
        }
        Ok(())
    }

    fn from_folder(folder: &Folder, config: &Config, absent_voters: Vec<String>) -> Result<Self> {
        let slices = folder.roster().ok().and_then(|roster| roster.named(&config.name)?.slices());
        let size = |replica: &mut rootbook_replica::Settings| {
            replica.slices = slices.or(replica.slices);
            if replica.store.memory_mib == 0 {
                replica.store.memory_mib = config.machine.memory_mib();
            }
        };
        let store = || config.store.clone().context(NO_STORE).with_context(|| in_config(folder));
        Ok(match (config.role, &config.public, form_of(config.role)) {
            (Role::Ledger | Role::Worker, ..) => {
                ensure!(
                    !genesis::is_pending(folder)?,
                    "this node has no data yet. In a new cluster, make it with `rootbook genesis`. \
                     To replace a machine, start it while the other ledger nodes are running"
                );
                let mut settings: rootbook_ledger::Settings = settings(folder, config)?;
                settings.consensus.absent_voters = absent_voters;
                size(&mut settings.replica);
                settings.replica.store.serves_proofs = false;
                if config.role == Role::Worker {
                    return Ok(Self::Worker(settings));
                }
                let roster = folder.roster()?;
                let newest = roster.worker_sets(&config.name).pop().unwrap_or_default();
                settings.workers = newest.iter().map(|worker| worker.name.clone()).collect();
                let (secret, signing) =
                    (folder.secret_of(folder.trust()?.ledger)?, folder.signing_keys()?);
                Self::Ledger(rootbook_ledger::Keys::new(secret, signing), store()?, settings)
            }
            (Role::Prover, Some(public), _) => {
                let mut settings: rootbook_follower::prover::Settings = settings(folder, config)?;
                settings.public_address = public.listen.clone();
                size(&mut settings.replica);
                ensure!(
                    settings.replica.slices == slices,
                    "`settings.replica.slices`: a proof server's range goes in the roster, which others route by"
                );
                let exposure = public.exposure(folder).with_context(|| in_config(folder))?;
                Self::Prover(exposure, store()?, settings)
            }
            (Role::Keeper, ..) => {
                let mut settings: rootbook_ledger::KeeperNodeSettings = settings(folder, config)?;
                if settings.memory_mib == 0 {
                    settings.memory_mib = config.machine.memory_mib() / 2;
                }
                Self::Keeper(store()?, settings)
            }
            (Role::Relay, ..) => {
                let mut settings: relay::Settings = settings(folder, config)?;
                if settings.archive.unpack_bytes == 0 {
                    settings.archive.unpack_bytes = (config.machine.memory_mib() << 20) / 2;
                }
                Self::Relay(store()?, settings)
            }
            (_, _, Some(form)) => {
                let mut settings: rootbook_follower::auditor::Settings = settings(folder, config)?;
                size(&mut settings.replica);
                settings.is_history_stated = files::parse(&folder.file(folder::CONFIG), |text| {
                    anyhow::Ok(days_in_whole_lines(text) == Some(settings.history_days.into()))
                })?;
                ensure!(
                    settings.history_days == 0
                        || (config.role == Role::OpenAuditor && settings.replica.slices.is_none()),
                    "`settings.history_days`: only an open auditor that holds every slice can keep history"
                );
                let key = SigningKey::from_seed(folder.key(folder::KEY)?.seed());
                Self::Auditor(
                    Identity { key, form },
                    config.peers.clone().unwrap_or_default(),
                    settings,
                )
            }
            (role, ..) => bail!("`role`: {role} cannot run as a node"),
        })
    }

    /// `None` for a role without a tree.
    pub fn replica(&mut self) -> Option<&mut rootbook_replica::Settings> {
        match self {
            Self::Ledger(.., settings) | Self::Worker(settings) => Some(&mut settings.replica),
            Self::Prover(.., settings) => Some(&mut settings.replica),
            Self::Auditor(.., settings) => Some(&mut settings.replica),
            Self::Keeper(..) | Self::Relay(..) => None,
        }
    }

    /// Every setting, as `node.toml` would hold it.
    pub fn settings(&self) -> Result<Table> {
        let settings = match self {
            Self::Ledger(.., settings) | Self::Worker(settings) => Value::try_from(settings),
            Self::Prover(.., settings) => Value::try_from(settings),
            Self::Keeper(_, settings) => Value::try_from(settings),
            Self::Relay(_, settings) => Value::try_from(settings),
            Self::Auditor(.., settings) => Value::try_from(settings),
        };
        Ok(Table::from_iter([("settings".to_owned(), settings?)]))
    }

    pub async fn run(
        self,
        platform: &Arc<dyn Platform>,
        (folder, store_sync): (&Folder, Option<StoreSync>),
        host: Host,
        transport: Transport,
        trust: LiveTrust,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let ledger = trust.borrow().ledger;
        let open = |section: &StoreSection, workers| {
            let base = section.base(&holder_of(&folder.path)?);
            anyhow::Ok(Store::new(platform, workers, &base, ledger, section.places()))
        };
        // A folder's reads get threads of their own, so that no sync of the node's queues behind them.
        let history = |section: &StoreSection| {
            open(section, platform.workers(1)?)?.history_until_left(section.anchor_id().generation)
        };
        let to_fill = |section: &StoreSection| {
            let base = section.base(&holder_of(&folder.path)?);
            let access = Access::from_environment(base, platform.workers(1)?).confirming();
            anyhow::Ok(platform.objects(&section.places().store, &access)?)
        };
        let fetch = |history, settings: &rootbook_ledger::Settings| {
            let memory_mib = settings.replica.store.memory_mib;
            let fetching = fetch_owed_segments(platform, (&host, &transport), history, memory_mib);
            shutdown.run_until_cancelled(fetching)
        };
        let key_keeper = |ledger| KeyKeeper {
            platform: platform.clone(),
            folder: folder.clone(),
            transport: transport.clone(),
            ledger,
        };
        if !matches!(self, Self::Ledger(..) | Self::Auditor(..)) {
            tokio::spawn(key_keeper(None).run());
        }
        match self {
            Self::Ledger(keys, section, settings) => {
                let anchor = open(&section, host.workers.clone())?.anchor(section.anchor_id())?;
                let mut objects = to_fill(&section)?;
                if let Some(sync) = store_sync {
                    objects = Arc::new(AfterSync(objects, sync));
                }
                let store = (anchor, History::with_reserve(objects, ledger));
                tokio::spawn(editions::keep(
                    platform.clone(),
                    (holder_of(&folder.path)?, folder.clone()),
                    (host.clone(), store.1.clone()),
                    transport.clone(),
                    trust.clone(),
                ));
                let anchored = open(&section, platform.workers(1)?)?;
                let anchored = anchored.records(section.anchor_id().generation)?;
                tokio::spawn(
                    key_keeper(Some((keys.clone(), anchored.clone(), section.anchor_id().nonce)))
                        .run(),
                );
                tokio::spawn(records::keep(
                    folder.records(),
                    anchored,
                    store.1.clone(),
                    transport.clone(),
                ));
                let Some(()) = fetch(Some(store.1.clone()), &settings).await.transpose()? else {
                    return Ok(());
                };
                tokio::spawn(show_backup_age(
                    store.1.clone(),
                    section.places().store,
                    host.metrics.clone(),
                ));
                rootbook_ledger::run(host, transport, keys, store, trust, settings, shutdown)
                    .await?
            }
            Self::Worker(settings) => {
                let Some(()) = fetch(None, &settings).await.transpose()? else { return Ok(()) };
                rootbook_ledger::run_worker(host, transport, trust, settings, shutdown).await?
            }
            Self::Keeper(section, settings) => {
                let objects = UntilLeft::new(to_fill(&section)?, section.anchor_id().generation);
                let history = History::new(Arc::new(objects), ledger);
                // Another bucket or folder may be on the store's servers.
                let may_slow_roots =
                    !matches!(section.places().anchor, Some(rootbook_objects::Location::Etcd(_)));
                rootbook_ledger::run_keeper(
                    host,
                    transport,
                    history,
                    may_slow_roots,
                    settings,
                    shutdown,
                )
                .await?
            }
            Self::Prover(exposure, section, settings) => {
                let history = history(&section)?;
                let key = SigningKey::from_seed(folder.key(folder::KEY)?.seed());
                rootbook_follower::prover::run(
                    host,
                    (transport, key),
                    history,
                    trust,
                    exposure,
                    settings,
                    shutdown,
                )
                .await?
            }
            Self::Relay(section, settings) => {
                let history = history(&section)?;
                relay::run(host, transport, history, trust, settings, shutdown).await?
            }
            Self::Auditor(identity, peers, settings) => {
                let peers =
                    peers.open(platform, folder).await.with_context(|| in_config(folder))?;
                rootbook_migrate::move_own_history(platform, folder, &host).await?;
                if identity.form == Form::Open {
                    let path = folder.file(reserves::RESERVES);
                    tokio::spawn(reserves::show(platform.clone(), path, host.metrics.clone()));
                }
                rootbook_follower::auditor::run_among(
                    peers, host, transport, trust, identity, settings, shutdown,
                )
                .await?
            }
        }
        Ok(())
    }
}

/// The role's defaults with `[settings]` laid over them, key by key. Reading the table directly
/// would give a half-written section its own type's defaults, in place of this role's.
fn settings<T: Default + Serialize + DeserializeOwned>(
    folder: &Folder,
    config: &Config,
) -> Result<T> {
    fn overlay(base: &mut Table, changes: &Table) {
        for (key, change) in changes {
            match (base.get_mut(key), change) {
                (Some(Value::Table(base)), Value::Table(changes)) => overlay(base, changes),
                _ => drop(base.insert(key.clone(), change.clone())),
            }
        }
    }
    let mut table = Table::try_from(T::default())?;
    overlay(&mut table, &config.settings);
    from_settings(table).with_context(|| in_config(folder))
}

/// TOML has no closing mark, so a file that was cut short still parses, with its last setting gone or
/// short of digits.
fn days_in_whole_lines(text: &str) -> Option<i64> {
    let table = text[..text.rfind('\n')? + 1].parse::<Table>().ok()?;
    table.get("settings")?.get("history_days")?.as_integer()
}

fn in_config(folder: &Folder) -> String {
    format!("in {}", folder.file(folder::CONFIG).display())
}
