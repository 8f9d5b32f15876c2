//! Which anchor a cluster folder names, and having it name another.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use rootbook_io::{Inline, ReadOnlyDisk};
use rootbook_ledger::{Anchor, AnchorError, Slot, Tip};
use rootbook_objects::Location;
use rootbook_rpc::Role;
use rootbook_store::History;
use serde::Deserialize;

use super::{
    AnchoredRecords, BUCKET_ADVICE, Places, Store, StoreSection, require_reach, store_hosts,
    store_users,
};
use crate::cluster::EXCHANGE;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::{Cluster, fields};

/// Not in `exchange.toml`, where the exchange's released programs refuse what they do not know.
const FILE: &str = "store.toml";
const PREFACE: &str = "# Written by Rootbook. `rootbook anchor found` moves the anchor.\n\n";

/// What a command has made of a cluster folder.
#[derive(Debug)]
pub struct Anchoring {
    pub section: StoreSection,
    /// The files that named no anchor, or another.
    pub written: Vec<PathBuf>,
    /// The host of each server that runs from another folder than the one here.
    pub elsewhere: BTreeMap<String, String>,
}

impl StoreSection {
    pub fn write_for_exchange(&self, exchange: &Folder) -> Result<()> {
        self.write_to(&exchange.file(FILE)).map(drop)
    }

    /// Says whether that changed the file.
    pub fn write_to(&self, path: &Path) -> Result<bool> {
        if Self::read_from(path)?.as_ref() == Some(self) {
            return Ok(false);
        }
        let edited = match files::is_there(path)? {
            true => files::parse(path, |text| self.set_in(text))?,
            false => self.set_in(PREFACE)?,
        };
        files::replace(path, edited, Readers::Anyone).map(|()| true)
    }

    pub fn read_from(path: &Path) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct File {
            store: Option<StoreSection>,
        }
        if !files::is_there(path)? {
            return Ok(None);
        }
        Ok(files::parse(path, fields::from_toml::<File>)?.store)
    }
}

impl Cluster {
    /// The exchange's.
    pub fn store_section(&self) -> Result<StoreSection> {
        let path = self.folder(EXCHANGE).file(FILE);
        let section = StoreSection::read_from(&path)?.with_context(|| {
            format!(
                "no anchor is named in {}. Run: rootbook upgrade -c {}",
                path.display(),
                self.path().display()
            )
        })?;
        // The folder may have been moved since.
        let base = section.base(self.path());
        section.based_at(&base)
    }

    /// A cluster of a release before the store names none, until `upgrade`.
    pub fn names_an_anchor(&self) -> Result<bool> {
        Ok(StoreSection::read_from(&self.folder(EXCHANGE).file(FILE))?.is_some())
    }

    /// Whether the store and its anchor are folders that were neither moved nor copied here.
    pub fn has_its_first_folder_store(&self) -> Result<bool> {
        let section = StoreSection::read_from(&self.folder(EXCHANGE).file(FILE))?;
        Ok(section.is_some_and(|it| {
            !it.places().all().any(Location::is_outside) && it.is_where_it_was_founded(self.path())
        }))
    }

    /// Asks the store nothing.
    pub fn anchor(&self) -> Result<Anchor> {
        self.anchor_of(&self.store_section()?)
    }

    /// Asks the store nothing.
    pub fn anchored_records(&self) -> Result<AnchoredRecords> {
        let section = self.store_section()?;
        let store = self.store_at(&section.base(self.path()), section.places())?;
        Ok(store.records(section.anchor_id().generation)?.patient())
    }

    /// Straight from the store, which it asks nothing yet. A bucket needs its keys here.
    pub fn history(&self) -> Result<History> {
        self.history_of(&self.store_section()?)
    }

    pub fn history_of(&self, section: &StoreSection) -> Result<History> {
        self.store_at(&section.base(self.path()), section.places())?.history()
    }

    /// The history's folder, if it is in one and ledger nodes run from here.
    pub fn own_history_folder(&self) -> Result<Option<PathBuf>> {
        let Some(section) = self.newest_section()? else { return Ok(None) };
        let Location::Folder(path) = section.places().store.under(&section.base(self.path()))
        else {
            return Ok(None);
        };
        Ok(self.runs_ledger_from_here()?.then_some(path))
    }

    fn runs_ledger_from_here(&self) -> Result<bool> {
        Ok(self.roster()?.with_role(Role::Ledger).any(|node| self.runs_from_here(&node.name)))
    }

    /// The anchor's folder and why it is of no use, if ledger nodes run from here. No bucket is asked.
    pub fn harm_to_own_anchor(&self) -> Result<Option<(PathBuf, AnchorError)>> {
        let Some(section) = self.newest_section()? else { return Ok(None) };
        let id = section.anchor_id();
        let place = section.places().of_anchor(id.generation)?.under(&section.base(self.path()));
        let Location::Folder(path) = place else { return Ok(None) };
        if !self.runs_ledger_from_here()? {
            return Ok(None);
        }
        // A checkpoint that cannot be read is its node's damage.
        let tip = self.furthest_tip().ok().flatten().filter(|tip| tip.anchor == id);
        Ok(block_on(self.last_slot(&section, tip))?.err().map(|error| (path, error)))
    }

    /// The inner error says why the anchor is not sound, or does not reach `tip`.
    pub async fn last_slot(
        &self,
        section: &StoreSection,
        tip: Option<Tip>,
    ) -> Result<Result<Slot, AnchorError>> {
        let Ok(tip) = Tip::within(section.anchor_id(), tip) else {
            bail!(
                "a ledger node has used a later anchor than this folder names. Put the newest [store] section in exchange/store.toml"
            );
        };
        Ok(self.anchor_of(section)?.last_past_gaps(tip.slot).await)
    }

    pub(crate) fn anchor_of(&self, section: &StoreSection) -> Result<Anchor> {
        self.store_at(&section.base(self.path()), section.places())?.anchor(section.anchor_id())
    }

    pub fn store_at(&self, base: &Path, places: Places) -> Result<Store> {
        Ok(Store::new(self.platform(), Arc::new(Inline), base, self.trust()?.ledger, places))
    }

    /// A store in which an anchor can be founded for these ledger nodes.
    pub async fn checked_store(&self, base: &Path, places: Places) -> Result<Store> {
        require_reach(&places, &store_hosts(&self.roster()?)?, BUCKET_ADVICE)?;
        for place in places.all() {
            let Location::Folder(path) = place else { continue };
            let is_a_members = Folder::at(base.join(path)).has(folder::ROSTER)?;
            ensure!(!is_a_members, "`{place}` is a member's folder: name another with --store");
        }
        let store = self.store_at(base, places)?;
        store.check().await.map(|()| store)
    }

    /// The exchange's, and each server's that is here.
    fn naming_files(&self) -> Result<Vec<PathBuf>> {
        let mut paths = vec![self.folder(EXCHANGE).file(FILE)];
        for node in store_users(&self.roster()?) {
            let path = self.folder(&node.name).file(folder::CONFIG);
            paths.extend(files::is_there(&path)?.then_some(path));
        }
        Ok(paths)
    }

    /// The latest anchor that any file here names. Among equals the exchange's file counts.
    pub fn newest_section(&self) -> Result<Option<StoreSection>> {
        let mut sections = Vec::new();
        for path in self.naming_files()?.iter().rev() {
            sections.extend(StoreSection::read_from(path)?);
        }
        let is_upgraded = sections.iter().any(StoreSection::is_upgraded);
        let newest = sections.into_iter().max_by_key(|section| section.anchor_id().generation);
        Ok(newest.map(|section| section.upgraded(is_upgraded)))
    }

    /// The files that do not have this very section.
    pub fn naming_otherwise(&self, section: &StoreSection) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for path in self.naming_files()? {
            let differs = StoreSection::read_from(&path)?.as_ref() != Some(section);
            paths.extend(differs.then_some(path));
        }
        Ok(paths)
    }

    pub fn names_everywhere(&self, section: &StoreSection) -> Result<bool> {
        self.naming_files()?.iter().try_fold(true, |all, path| {
            let named = StoreSection::read_from(path)?.map(|it| it.anchor_id());
            Ok(all && named == Some(section.anchor_id()))
        })
    }

    pub fn name_everywhere(&self, section: StoreSection) -> Result<Anchoring> {
        let was_upgraded = self.newest_section()?.is_some_and(|named| named.is_upgraded());
        let section = if was_upgraded { section.upgraded(true) } else { section };
        let written = self.naming_otherwise(&section)?;
        written.iter().try_for_each(|path| section.write_to(path).map(drop))?;
        self.anchoring(section, written)
    }

    pub fn anchoring(&self, section: StoreSection, written: Vec<PathBuf>) -> Result<Anchoring> {
        let roster = self.roster()?;
        let names = store_users(&roster).map(|node| node.name.clone());
        let hosts = store_hosts(&roster)?.into_iter().map(str::to_owned);
        let elsewhere = names.zip(hosts).filter(|(name, _)| !self.runs_from_here(name)).collect();
        Ok(Anchoring { section, written, elsewhere })
    }

    /// The furthest that a checkpoint in this folder has come, in any anchor. Its node may be running.
    pub fn furthest_tip(&self) -> Result<Option<Tip>> {
        self.furthest_tip_without(&[])
    }

    pub fn furthest_tip_without(&self, names: &[String]) -> Result<Option<Tip>> {
        let mut tips = Vec::new();
        for node in self.roster()?.with_role(Role::Ledger).filter(|it| !names.contains(&it.name)) {
            let data = ReadOnlyDisk::unlocked(&self.folder(&node.name).data());
            let tip = rootbook_ledger::kept_tip(&data);
            tips.extend(tip.with_context(|| format!("cannot read {}'s checkpoint", node.name))?);
        }
        Ok(tips.into_iter().max_by_key(|tip| (tip.anchor.generation, tip.slot)))
    }
}
