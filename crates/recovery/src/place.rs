//! What a folder or bucket that is named as a backup holds.

use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::store::OWNER;
use rootbook_client::folder::Platform;
use rootbook_migrate::{Accepts, Filling, Source, Whose};
use rootbook_objects::{Access, Location, Objects, Purpose, check_conditions};
use rootbook_protocol::{LedgerId, Secret, Trust};
use rootbook_store::{History, HistoryError, Kept, Name};

use crate::files;
use crate::folder::{self, Folder};

/// Before a bucket's variable, it makes that the backup's alone.
const OWN_VARIABLE: &str = "ROOTBOOK_BACKUP_";

/// A restore opens the store too, which may be on another server. The two sets are never mixed, so that
/// neither server is shown the other's keys.
fn own_variables() -> Vec<(String, String)> {
    let text = |it: OsString| it.to_string_lossy().into_owned();
    let all = Vec::from_iter(std::env::vars_os().map(|(name, value)| (text(name), text(value))));
    let own = |(name, value): &(String, String)| {
        Some((name.strip_prefix(OWN_VARIABLE)?.to_owned(), value.clone()))
    };
    let own = Vec::from_iter(all.iter().filter_map(own).filter(|(_, value)| !value.is_empty()));
    if own.is_empty() { all } else { own }
}

pub enum Held {
    /// A copy of the store.
    Copy(History),
    /// A stopped node's folder, or a backup by an earlier release.
    Data(Folder),
}

impl Held {
    pub fn as_disk(&self) -> Option<(String, Folder)> {
        let Self::Data(folder) = self else { return None };
        Some((folder.path.display().to_string(), folder.clone()))
    }
}

pub struct Place<'a> {
    platform: &'a dyn Platform,
    location: &'a Location,
    access: Access,
}

impl<'a> Place<'a> {
    pub fn new(platform: &'a dyn Platform, location: &'a Location) -> Result<Self> {
        let access = Access::with_variables(Path::new(""), platform.workers(1)?, own_variables());
        Ok(Self { platform, location, access })
    }

    fn folder(&self) -> Option<Folder> {
        match self.location {
            Location::Folder(path) => Some(Folder::at(path.clone())),
            Location::Bucket(_) | Location::Etcd(_) => None,
        }
    }

    fn objects(&self) -> Result<Arc<dyn Objects>> {
        self.platform.objects(self.location, &self.access)
    }

    /// One that an earlier release wrote, which is left as it is.
    pub fn with_data(&self) -> Result<Option<Folder>> {
        let Some(folder) = self.folder() else { return Ok(None) };
        Ok(folder.has(folder::DATA)?.then_some(folder))
    }

    pub async fn read(&self, ledger: LedgerId) -> Result<Held> {
        let location = self.location;
        let objects = match self.folder() {
            Some(folder) if !rootbook_objects::Folder::is_at(&folder.path)? => {
                let is_downloaded = files::is_there(&folder.file(Name::Policy(0).folder()))?
                    && folder.has(folder::TRUST)?;
                let workers = self.platform.workers(1)?;
                let objects = rootbook_objects::Folder::downloaded(folder.path, workers);
                is_downloaded.then(|| Arc::new(objects) as _)
            }
            _ => Some(self.objects()?),
        };
        let read = async {
            let history = History::new(objects.ok_or(HistoryError::Unfounded)?, ledger);
            history.current().await.map(|_| history)
        };
        match read.await {
            Ok(history) => Ok(Held::Copy(history)),
            Err(HistoryError::Unfounded) => self.with_data()?.map(Held::Data).with_context(|| {
                format!("{location} is not a backup, or its first run did not finish")
            }),
            Err(HistoryError::OtherLedger) => bail!("{location} is a backup of another ledger"),
            Err(error) => Err(error).with_context(|| format!("{location} cannot be used")),
        }
    }

    pub async fn trust(&self) -> Result<Trust> {
        if let Some(folder) = self.folder() {
            ensure!(folder.has(folder::TRUST)?, "{} is not a backup", self.location);
            return folder.trust();
        }
        let found = self.objects()?.read(folder::TRUST).await?;
        let found = found.with_context(|| format!("{} is not a backup", self.location))?;
        serde_json::from_slice(&found).context("its trust.json is damaged: give one with --trust")
    }

    /// Fails unless the place is unused, or has a backup of this ledger.
    pub async fn claim(&self, trust: &Trust) -> Result<History> {
        let objects = self.objects()?;
        match self.folder() {
            Some(folder) => self.claim_folder(&folder, trust).await?,
            None => self.claim_bucket(&*objects, trust).await?,
        }
        Ok(History::new(objects, trust.ledger))
    }

    async fn claim_folder(&self, folder: &Folder, trust: &Trust) -> Result<()> {
        let path = &folder.path;
        let is_backup = folder.has(folder::TRUST)?
            && (rootbook_objects::Folder::is_at(path)?
                || folder.has(folder::DATA)?
                || files::is_free_but_for(path, folder::TRUST)?);
        if is_backup {
            ensure!(!folder.has(folder::CONFIG)?, "{} is a node's folder", path.display());
            self.require_ledger(trust.ledger).await?;
            folder.write_trust(trust)?;
        } else {
            let draft = files::DraftFolder::of(path)?.private()?;
            Folder::at(draft.path().to_owned()).write_trust(trust)?;
            draft.finish()?;
        }
        Ok(self.location.make(&self.access).await?)
    }

    /// Its trust file stays the first one, from which the headers lead to every later key.
    async fn claim_bucket(&self, objects: &dyn Objects, trust: &Trust) -> Result<()> {
        let is_store = objects.read(OWNER).await?.is_some();
        ensure!(!is_store, "{} is a ledger's store: name another bucket", self.location);
        if objects.read(folder::TRUST).await?.is_none() {
            let random = self.platform.entropy().next_u64();
            let _a_lock_may_keep_the_trial =
                check_conditions(objects, Purpose::History, random).await?;
            rootbook_objects::check_largest(objects, random).await?;
            let text = serde_json::to_string_pretty(trust)?;
            let _checked_below = objects.create(folder::TRUST, text.into()).await?;
        }
        self.require_ledger(trust.ledger).await
    }

    async fn require_ledger(&self, ledger: LedgerId) -> Result<()> {
        let is_ours = self.trust().await?.ledger == ledger;
        ensure!(is_ours, "{} is a backup of another ledger", self.location);
        Ok(())
    }
}

/// Begins a history from the entries, deltas and pins in data folders of any release.
pub async fn found_from(
    platform: &dyn Platform,
    disks: &[(String, Folder)],
    history: History,
    trust: &Trust,
    secret: Option<Secret>,
) -> Result<Kept> {
    let mut unchanging = Vec::new();
    let mut sources = Vec::new();
    for (name, folder) in disks {
        unchanging.push(folder.claim_data(|data| platform.lock_to_read(data))?);
        sources.push(Source::open(name, &folder.data())?);
    }
    let now_ms = platform.clock().unix_ms();
    let filling = Filling {
        history,
        trust: trust.clone(),
        secret,
        now_ms,
        accepts: Accepts::Damage,
        whose: Whose::Ledgers,
    };
    let filled = filling.fill(sources).await?;
    filled.losses.iter().for_each(|loss| tracing::warn!("{loss}"));
    Ok(filled.kept)
}
