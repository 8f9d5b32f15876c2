//! `upgrade -c`: gives a cluster of an earlier release its anchor and its history.

use anyhow::{Context, Result, ensure};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::store::{
    Anchoring, BUCKET_ADVICE, StoreFlags, StoreSection, if_founded, require_reach, store_hosts,
};
use rootbook_admin::trust_names::EARLIER_TRUST;
use rootbook_io::{Disk, ReadOnlyDisk};
use rootbook_ledger::Past;
use rootbook_protocol::{BatchNumber, PROVABLE_ROOTS};
use rootbook_rpc::Role;
use rootbook_store::{Document, History};
use std::collections::BTreeSet;
use tokio::time::Instant;

use crate::folder::{CONFIG, ROSTER, TRUST};
use crate::machine::{SECTION, Server, note_retention};
use crate::notes::Notes;
use crate::{
    Accepts, Filled, Filling, Migration, Source, UpgradeFlags, Upgraded, Whose, files, gate,
    settings,
};

fn or_without(name: &str) -> impl Fn(anyhow::Error) -> anyhow::Error {
    move |error| anyhow::anyhow!("{error:#}. To go on without its history, add --without {name}")
}

fn have_every_batch(sources: &[&Source], newest: BatchNumber) -> bool {
    let has_genesis =
        |slice| sources.iter().any(|it| it.pins.slices.contains(&(BatchNumber::GENESIS, slice)));
    let slicing = sources.iter().find_map(|source| source.slicing());
    let deltas = sources.iter().flat_map(|source| source.batches()).filter(|&batch| batch > 0);
    slicing.is_some_and(|slicing| slicing.all().slices().all(has_genesis))
        && newest == BTreeSet::from_iter(deltas).len() as u64
}

impl Migration {
    /// Safe to kill and to repeat. The disks of the nodes in `without` are left as they are.
    pub async fn upgrade(
        &self,
        flags: &UpgradeFlags,
        without: &[String],
    ) -> Result<(Anchoring, Upgraded)> {
        let _alone = self.lock()?;
        let roster = self.roster()?;
        for name in without {
            ensure!(roster.named(name).is_some(), "--without: there is no node named {name}");
        }
        let named = self.newest_section()?;
        let began_with_store = match &named {
            Some(section) if !section.is_upgraded() => {
                self.anchored(&flags.places, without).await?;
                if_founded(&self.history_of(section)?).await?.is_some()
            }
            Some(_) => false,
            None => {
                // Before the operator stops anything.
                let places = flags.places.places(self.path(), None)?;
                require_reach(&places, &store_hosts(&roster)?, BUCKET_ADVICE)?;
                false
            }
        };
        let here = self.servers_here(without)?;
        let mut unmoved = Vec::new();
        for server in &here {
            let is_unmoved = gate::is_unmoved(&server.folder.data(), !began_with_store);
            unmoved.extend(is_unmoved.map_err(or_without(&server.name))?.then_some(server));
        }
        let stopping = unmoved.iter().filter(|_| !flags.ahead);
        let names = Vec::from_iter(stopping.clone().map(|server| server.name.clone()));
        self.require_stopped(|member| names.contains(&member.name)).await?;
        let _locks = stopping.map(|it| it.lock(&**self.platform())).collect::<Result<Vec<_>>>()?;

        let section = self.anchored(&flags.places, without).await?.upgraded(!began_with_store);
        let history = self.history_of(&section)?;
        let mut done = Upgraded { kept: if_founded(&history).await?, ..Upgraded::default() };
        let written = self.naming_otherwise(&section)?;
        if done.kept.is_none() {
            self.prepare_founding(&section, &history, &here, without).await?;
        }
        if done.kept.is_none() || !unmoved.is_empty() {
            let filling = self.filling(history, flags.accepts())?;
            let mut sources = self.sources(&filling.history, &unmoved, without).await?;
            if flags.ahead {
                filling.work_ahead(sources).await?;
                return Ok((self.anchoring(section, Vec::new())?, Upgraded::default()));
            }
            if done.kept.is_some() {
                sources.retain(|source| source.will_be_cleared);
                let late = unmoved.iter().map(|server| server.source()).collect::<Result<_>>()?;
                filling.fill_gaps(late, self.require_stopped(|it| it.role == Role::Ledger)).await?;
            }
            if done.kept.is_some() || self.all_sent(&filling, &sources, flags, without).await? {
                let filled = filling.fill(sources).await?;
                self.file_papers(&filled).await?;
                done.kept = Some(filled.kept);
                done.losses = filled.losses;
                done.moved = names;
            }
        }

        for server in self.servers(&self.nodes()?)? {
            done.edited.extend(server.configure(&section)?.then(|| server.folder.file(CONFIG)));
        }
        for server in unmoved.iter().filter(|server| done.moved.contains(&server.name)) {
            gate::clear(&server.folder.data())?;
        }
        Ok((Anchoring { written, ..self.name_everywhere(section)? }, done))
    }

    pub fn filling(&self, history: History, accepts: Accepts) -> Result<Filling> {
        Ok(Filling {
            history: history.patient(),
            trust: self.trust()?,
            secret: Some(self.secret()?),
            now_ms: self.platform().clock().unix_ms(),
            accepts,
            whose: Whose::Ledgers,
        })
    }

    fn servers(&self, names: &[String]) -> Result<Vec<Server>> {
        let roster = self.roster()?;
        let members = names.iter().filter_map(|name| roster.named(name));
        let servers = members.filter(|member| !member.role.is_auditor());
        Ok(servers
            .map(|it| Server {
                name: it.name.clone(),
                role: it.role,
                folder: self.folder(&it.name),
            })
            .collect())
    }

    pub(super) fn servers_here(&self, without: &[String]) -> Result<Vec<Server>> {
        let mut names = self.local_nodes()?;
        names.retain(|name| !without.contains(name));
        self.servers(&names)
    }

    /// A ledger that has had an anchor never gets one here, however empty the store is. The new one
    /// would offer slots that the old one has given away.
    async fn anchored(&self, flags: &StoreFlags, without: &[String]) -> Result<StoreSection> {
        let named = self.newest_section()?;
        let base = named.as_ref().map_or(self.path().to_owned(), |it| it.base(self.path()));
        let places = flags.places(&base, named.as_ref().map(StoreSection::places))?;
        if let Some(named) = &named {
            ensure!(
                named.places() == places,
                "this ledger has its anchor already, in `{}`. `rootbook anchor found` moves it",
                named.places().of_anchor(named.anchor_id().generation)?
            );
        }
        let tip = self.furthest_tip_without(without)?;
        let section = match named.map(|it| it.anchor_id()).or(tip.map(|tip| tip.anchor)) {
            None => {
                self.checked_store(&base, places).await?.found_first_anchor(Past::Unknown).await?
            }
            Some(id) => {
                let section = StoreSection::new(places, id).based_at(&base)?;
                self.last_slot(&section, tip).await?.context(
                    "this ledger has had an anchor, so none is founded. If it is gone for good, run `rootbook anchor found --lost`",
                )?;
                section
            }
        };
        section.based_at(&base)
    }

    /// Lets a repeat and other machines find the store. Old programs can still start afterwards.
    async fn prepare_founding(
        &self,
        section: &StoreSection,
        history: &History,
        here: &[Server],
        without: &[String],
    ) -> Result<()> {
        let has_used_anchor = self.furthest_tip_without(without)?.is_some();
        let mut marks = Vec::new();
        for data in here.iter().map(|server| server.folder.data()) {
            marks.push((gate::is_marked(&data)?, gate::has_old_files(&data)?));
        }
        let is_moved = marks.iter().any(|&(is_marked, _)| is_marked);
        let is_new = has_used_anchor && marks.iter().all(|&(_, is_old)| !is_old);
        ensure!(
            !is_moved && !is_new,
            "this ledger's history was in the store, which now has none. Put that back, or if it is gone for good, run `rootbook anchor found --lost`"
        );
        self.require_in_reach(&section.places(), None)?;
        section.write_for_exchange(&self.folder(EXCHANGE))?;
        let text = toml::to_string(section)?;
        let _taken_by_a_repeat = history.objects().create(SECTION, text.into()).await?;
        Ok(())
    }

    /// Those of `unmoved`, and of the auditors here, which may be running.
    async fn sources(
        &self,
        history: &History,
        unmoved: &[&Server],
        without: &[String],
    ) -> Result<Vec<Source>> {
        for server in self.servers(&self.nodes()?)?.iter().filter(|it| !without.contains(&it.name))
        {
            let keep_ms = settings::keep_ms(&server.folder).map_err(or_without(&server.name))?;
            note_retention(history, keep_ms).await?;
        }
        let mut sources = Vec::new();
        for server in unmoved {
            sources.push(server.source().map_err(or_without(&server.name))?);
        }
        let roster = self.roster()?;
        for name in self.local_nodes()?.iter().filter(|name| !without.contains(name)) {
            if roster.named(name).is_some_and(|member| member.role.is_auditor()) {
                let mut source =
                    Source::open(name, &self.folder(name).data()).map_err(or_without(name))?;
                // How long it keeps its pins is its own affair.
                source.pins.orders.clear();
                sources.push(source);
            }
        }
        Ok(sources)
    }

    /// Waits until every server that runs from elsewhere has stopped and sent. False if no disk has
    /// anything, which leaves the history to a restore.
    async fn all_sent(
        &self,
        filling: &Filling,
        sources: &[Source],
        flags: &UpgradeFlags,
        without: &[String],
    ) -> Result<bool> {
        let own = Vec::from_iter(sources.iter().filter(|source| source.will_be_cleared));
        let has_data = own.iter().any(|source| source.slicing().is_some());
        let here = self.needing_no_note(&own)?;
        let newest = sources.iter().map(Source::newest).max().unwrap_or_default();
        let objects = &**filling.history.objects();
        let roster = self.roster()?;
        let began = Instant::now();
        loop {
            let mut notes = Notes::gather(objects).await?;
            if newest > notes.newest && !notes.stopped.is_empty() {
                Notes { newest, ..Notes::default() }.leave_in(objects).await?;
                notes.stopped.clear();
            }
            let servers = roster
                .members()
                .iter()
                .filter(|it| !it.role.is_auditor() && it.role != Role::Exchange);
            let lacking = Vec::from_iter(servers.map(|it| it.name.clone()).filter(|name| {
                !here.contains(name) && !without.contains(name) && !notes.stopped.contains(name)
            }));
            let has_any = has_data || notes.slicing.is_some();
            if lacking.is_empty() {
                return Ok(has_any);
            } else if !flags.waits_on(began).await {
                ensure!(
                    !has_any,
                    "these servers' disks are not in this folder, and since the last batch they have not sent their history: {}. Stop each, and on its machine run `rootbook upgrade --node FOLDER --store URL`, with --data if it runs so. If one's disk is empty or gone for good, name it with --without",
                    lacking.join(", ")
                );
                return Ok(false);
            }
        }
    }

    /// The servers whose disks are surely these. An empty `data/` may be a volume that is not mounted,
    /// or stand for one that `node --data` names, which matters only if it could fill a gap.
    fn needing_no_note(&self, own: &[&Source]) -> Result<Vec<String>> {
        let newest = own.iter().map(|source| source.newest()).max().unwrap_or_default();
        // As when a trial ran here before the folders were copied out. A crash costs an archive fewer.
        let is_left_behind =
            self.seen()?.is_some_and(|it| it.header.batch > newest + PROVABLE_ROOTS);
        if is_left_behind || !self.has_run_from(own)? {
            Ok(Vec::new())
        } else if own.iter().any(|source| source.has_run()) && !have_every_batch(own, newest) {
            Ok(own.iter().map(|source| source.name.clone()).collect())
        } else {
            self.local_nodes()
        }
    }

    /// Folders that were copied out, as for systemd, leave at most their genesis behind.
    pub(super) fn has_run_from(&self, sources: &[&Source]) -> Result<bool> {
        let is_new = self.seen()?.is_none_or(|seen| seen.header.batch == 0);
        Ok(sources.iter().any(|it| it.has_run() || (is_new && it.slicing().is_some())))
    }

    /// The roster and every trust file.
    pub(super) async fn file_papers(&self, Filled { kept, newest, .. }: &Filled) -> Result<()> {
        let earlier = self.folder(EARLIER_TRUST);
        for file in ReadOnlyDisk::unlocked(&earlier.path).list()? {
            let Some(stem) = file.strip_suffix(".json") else { continue };
            let last = stem.strip_prefix("up-to-batch-").and_then(|it| it.parse().ok());
            let text = files::read(&earlier.file(&file))?;
            let last = last.unwrap_or(BatchNumber::GENESIS);
            kept.store.put_document(Document::EarlierTrust, last, text.into()).await?;
        }
        let roster = (Document::Roster, self.folder(EXCHANGE).file(ROSTER));
        for (kind, path) in [roster, (Document::Trust, self.top().file(TRUST))] {
            kept.store.put_edition(kind, *newest, files::read(&path)?.into()).await?;
        }
        Ok(())
    }
}
