//! `upgrade --node`: the servers of one machine, with no cluster folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_admin::config::Config;
use rootbook_admin::store::{
    Store, StoreSection, holder_of, if_founded, require_stopped, uses_store,
};
use rootbook_client::folder::Platform;
use rootbook_io::{Disk, Inline, reached};
use rootbook_rpc::Role;
use rootbook_store::{History, Policy};
use tokio::time::Instant;

use crate::folder::{CONFIG, Folder};
use crate::notes::Notes;
use crate::work::KnownBy;
use crate::{Filling, Source, UpgradeFlags, Upgraded, Whose, files, gate, settings};

/// The `[store]` section, for machines that have no cluster folder.
pub(super) const SECTION: &str = "upgrade/store.toml";

/// One whose folder is on this machine.
pub(super) struct Server {
    pub name: String,
    pub role: Role,
    pub folder: Folder,
}

impl Server {
    /// Keeps its node from starting, and fails if that runs.
    pub fn lock(&self, platform: &dyn Platform) -> Result<Option<Arc<dyn Disk>>> {
        if files::is_free(&self.folder.data())? {
            return Ok(None);
        }
        let locked = self.folder.claim_data(|data| platform.lock_to_read(data));
        locked.map(Some).with_context(|| format!("first stop {}", self.name))
    }

    pub fn source(&self) -> Result<Source> {
        let mut source = Source::open(&self.name, &self.folder.data())?;
        source.will_be_cleared = true;
        Ok(source)
    }

    /// Says whether it took settings out. The store must be founded.
    pub fn configure(&self, section: &StoreSection) -> Result<bool> {
        let path = self.folder.file(CONFIG);
        let is_named = StoreSection::read_from(&path)?.is_some_and(|own| own.is_upgraded());
        let is_edited = settings::take_out(&self.folder, section.is_upgraded() && !is_named)?;
        reached!("upgrade: a node's settings are taken out");
        if uses_store(self.role) {
            section.write_to(&path)?;
        }
        Ok(is_edited)
    }
}

/// Has the store keep every batch for at least this long, once it is filled.
pub(super) async fn note_retention(history: &History, keep_ms: u64) -> Result<()> {
    if keep_ms > Policy::DEFAULT_KEEP_MS {
        Notes { keep_ms, ..Notes::default() }.leave_in(&**history.objects()).await?;
    }
    Ok(())
}

/// A note lapses once another disk shows a later batch. The caller holds their locks.
async fn note_still_stopped(history: &History, names: &[String]) -> Result<()> {
    let Notes { stopped, newest, .. } = Notes::gather(&**history.objects()).await?;
    if names.iter().all(|name| stopped.contains(name)) {
        return Ok(());
    }
    let stopped = names.iter().cloned().collect();
    Notes { stopped, newest, ..Notes::default() }.leave_in(&**history.objects()).await.map(drop)
}

/// Sends their history, and once the cluster folder's command has founded the store, clears them.
/// `data` is as for `rootbook node`.
pub async fn upgrade_nodes(
    platform: &Arc<dyn Platform>,
    paths: &[PathBuf],
    data: Option<&Path>,
    flags: &UpgradeFlags,
) -> Result<Upgraded> {
    ensure!(data.is_none() || paths.len() == 1, "--data goes with one --node");
    let mut servers = Vec::new();
    let mut named = None;
    for path in paths {
        let folder = Folder::at(path.clone()).with_data(data);
        let Config { name, role, store, .. } = Config::read(&folder)?;
        ensure!(!role.is_auditor(), "{name} is an auditor, which needs no upgrade step");
        let base = store.as_ref().map(|it| anyhow::Ok(it.base(&holder_of(path)?))).transpose()?;
        named = named.or(store.zip(base));
        servers.push(Server { name, role, folder });
    }
    let first = &servers.first().context("name a node's folder")?.folder;
    let (named, base) = named.unzip();
    let base = base.map_or_else(|| holder_of(&first.path), Ok)?;
    ensure!(named.is_some() || flags.places.store.is_some(), "name the store, with --store");
    let places = flags.places.places(&base, named.as_ref().map(StoreSection::places))?;
    let trust = first.trust()?;
    let store = Store::new(platform, Arc::new(Inline), &base, trust.ledger, places);
    store.require_claimed().await?;
    let filling = Filling {
        history: store.history()?.patient(),
        secret: servers.iter().find_map(|server| server.folder.secret_of(trust.ledger).ok()),
        trust,
        now_ms: platform.clock().unix_ms(),
        accepts: flags.accepts(),
        whose: Whose::Ledgers,
    };
    if flags.ahead {
        filling.hand_over(servers.iter().map(Server::source).collect::<Result<_>>()?, &[]).await?;
        return Ok(Upgraded::default());
    }
    move_stopped(&**platform, &servers, named, &filling, flags).await
}

async fn move_stopped(
    platform: &dyn Platform,
    servers: &[Server],
    named: Option<StoreSection>,
    filling: &Filling,
    flags: &UpgradeFlags,
) -> Result<Upgraded> {
    let history = &filling.history;
    let mut done = Upgraded { kept: if_founded(history).await?, ..Upgraded::default() };
    let left = history.objects().read(SECTION).await?;
    let left = left.map(|bytes| toml::from_slice::<StoreSection>(&bytes)).transpose()?;
    // The anchor may have been replaced since the upgrade.
    let sections = named.into_iter().chain(left);
    let section = sections.max_by_key(|it| (it.is_upgraded(), it.anchor_id().generation));
    let section = section.context("copy node.toml here from the cluster folder")?;

    let mut locks = Vec::new();
    let mut sources = Vec::new();
    for server in servers {
        if done.kept.is_none() || gate::is_unmoved(&server.folder.data(), section.is_upgraded())? {
            let lock = server.lock(platform)?;
            ensure!(
                lock.is_some() || flags.accept_loss,
                "{} has nothing in {}. Mount its disk, or name it with --data. If it has none, add --accept-loss",
                server.name,
                server.folder.data().display()
            );
            locks.push(lock);
            sources.push(server.source()?);
            note_retention(history, settings::keep_ms(&server.folder)?).await?;
            done.moved.push(server.name.clone());
        }
    }
    if done.kept.is_none() {
        filling.hand_over(sources, &done.moved).await?;
        let began = Instant::now();
        while if_founded(history).await?.is_none() {
            note_still_stopped(history, &done.moved).await?;
            ensure!(
                flags.waits_on(began).await,
                "this machine's history is sent. Run `rootbook upgrade -c DIR` where the cluster folder is, and then this again. With --wait the two wait for each other"
            );
        }
    }
    // Also after a wait, since the store may have been founded without these disks.
    let moving = Vec::from_iter(servers.iter().filter(|it| done.moved.contains(&it.name)));
    if !moving.is_empty() {
        let sources = || moving.iter().map(|server| server.source()).collect::<Result<_>>();
        let stopped = async {
            require_stopped(platform, moving[0].folder.roster()?.with_role(Role::Ledger)).await
        };
        filling.fill_gaps(sources()?, stopped).await?;
        // This has just read its deltas back, and the command that founded the store read the rest.
        let known_by = if done.kept.is_none() { KnownBy::Name } else { KnownBy::Reading };
        let filled = filling.fill_past(sources()?, None, known_by).await?;
        done.kept = Some(filled.kept);
        done.losses = filled.losses;
    }
    for server in servers {
        done.edited.extend(server.configure(&section)?.then(|| server.folder.file(CONFIG)));
    }
    moving.iter().try_for_each(|server| gate::clear(&server.folder.data()))?;
    Ok(done)
}
