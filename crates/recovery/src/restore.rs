//! New ledger nodes from the store or a backup, either of which may be behind what was published.
//!
//! A second header for any batch is a fork for ever. So the nodes get a log, without which they
//! sign nothing, only once their history is level with the anchor's and everybody's, and the old
//! ledger is shut out of both. `journal/backup.md` has the argument, and
//! `journal/restore-from-the-store.md` the rest.

mod fit_folder;
mod from_trees;
mod old_ledger;
pub(super) mod stored_rosters;
mod succession;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_client::folder::Platform;
use rootbook_client::submit::Rows;
use rootbook_io::{Retry, reached};
use rootbook_ledger::{
    KnownNotes, NewLog, Reach, SILENT_WITNESS_WAIT, STORE, Sealed, Survivors, Why,
};
use rootbook_migrate::Source;
use rootbook_objects::Location;
use rootbook_protocol::{BatchId, BatchNumber, Published, Root, SignedHeader};
use rootbook_rpc::{Member, Role};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::anchored::{AnchoredBatches, last_slot};
use crate::chain::Chain;
use crate::folder::{self, Folder};
use crate::install::{NewLedger, Start};
use crate::last_batches::last_batches_past;
use crate::old_disks::{OldLogs, salvage_archive};
use crate::place::{Held, Place};
use crate::redo::Redo;
use crate::start::SegmentsBy;
use crate::witnesses::Witnesses;
use crate::work::{WorkFolder, discard};
use crate::{Backup, Recovery, files, survivors};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Restoring {
    /// Or a stopped ledger node's folder.
    pub backup: Option<Location>,
    pub segments_by: SegmentsBy,
    /// The operator's override: these followers are gone, with whatever only they held, and these
    /// ledger nodes will never run again.
    pub absent: BTreeSet<String>,
    /// Signed headers from elsewhere, such as receipts.
    pub headers: Vec<SignedHeader>,
    /// The rows of the last batches whose deltas are lost, oldest first.
    pub lost_batches: Vec<Rows>,
    /// The operator's override: go on without what an old disk's log held past its damage.
    pub accepts_damaged_log: bool,
    /// The operator's word: give up the history between the store's and the proof servers'.
    pub accepts_gap: bool,
    /// The operator's word on the batches that only an old log holds: those up to this id were
    /// saved.
    pub last_saved_id: Option<BatchId>,
    /// The root that the exchange was told for that id. An id alone may have had other rows once.
    pub last_saved_root: Option<Root>,
    pub patience: Duration,
}

impl Restoring {
    pub(super) async fn read_backup(&self, cluster: &Recovery) -> Result<Option<Held>> {
        let Some(place) = &self.backup else { return Ok(None) };
        Place::new(&**cluster.platform(), place)?.read(cluster.trust()?.ledger).await.map(Some)
    }
}

#[derive(Debug, Serialize)]
pub struct Restored {
    #[serde(flatten)]
    pub at: Backup,
    /// Where the backup ended, or with none the store.
    pub backup_batch: BatchNumber,
    /// Of the batches that only a log held, and that were applied on the operator's word.
    pub ids_only_in_log: Vec<BatchId>,
    /// With their workers.
    pub ledgers: Vec<String>,
    /// The ledger nodes and workers that are members no more.
    pub given_up: Vec<String>,
    pub way: RestoredAs,
}

/// What a restore has made the ledger from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoredAs {
    /// Every ledger node has a new folder and key, and so has the exchange.
    NewNodes,
    /// The survivors go on with their own log.
    SameLog,
    /// The survivors lacked some of it, and go on from the store. The exchange has a new key.
    NewLog,
}

impl Recovery {
    /// After a failure, mend what it names and call it again.
    pub async fn restore(&self, mut restoring: Restoring) -> Result<Restored> {
        self.require_authority()?;
        self.catch_up().await?;
        // With no patience, so that a wrong endpoint is refused at once.
        last_slot(&self.anchor()?).await?;
        self.take_anchored_records().await?;
        let _alone = self.begin_change()?;
        let is_absent = restoring.absent.remove(STORE);
        let has_store = stored_rosters::is_store_there(self, is_absent, restoring.patience).await?;
        if has_store {
            stored_rosters::take_newest(self, &self.history()?.patient()).await?;
        }
        if let Some(Held::Copy(copy)) = restoring.read_backup(self).await? {
            stored_rosters::take_newest(self, &copy.patient()).await?;
        }
        fit_folder::require(self, &self.folder(EXCHANGE).signed_roster()?, &[])?;
        let roster = self.roster()?;
        let trust = self.trust()?;
        let survivors = match restoring.backup {
            // Taking back its history needs a store that no node is sweeping.
            Some(_) => None,
            None => survivors::find(self, &restoring.absent).await?,
        };
        if survivors.is_some() {
            // The heir takes its order from no other key, and by then the anchor is marked.
            self.admin_transport()?;
        }
        // A run that was cut short may have taken them off the roster.
        let edition = self.folder(EXCHANGE).signed_roster()?;
        let ever = edition.ledger_nodes_ever();
        let gone_ledgers = restoring.absent.extract_if(.., |name| ever.contains(&**name)).collect();
        for name in &restoring.absent {
            let is_follower = |one: &Member| !matches!(one.role, Role::Worker | Role::Exchange);
            let is_follower = roster.named(name).is_some_and(is_follower)
                || trust.auditors.iter().any(|auditor| auditor.name == *name);
            ensure!(
                is_follower,
                "--absent: {name} is not a ledger node, relay, proof server or auditor"
            );
        }
        let ledgers = roster.with_role(Role::Worker).chain(roster.with_role(Role::Ledger));
        let stays =
            |member: &Member| survivors.as_ref().is_some_and(|it| survivors::stays(it, member));
        let (staying, ledgers) = ledgers.cloned().partition(stays);
        let work = WorkFolder::of(self);
        let restore = Restore {
            cluster: self,
            work,
            ledgers,
            staying,
            survivors,
            gone_ledgers,
            has_store,
            restoring,
        };
        restore.run().await.inspect_err(|_| {
            // It may hold a header that was signed for a wrong history. The next run tries again.
            let _best_effort = discard(&restore.work.copy().path);
        })
    }
}

struct Restore<'a> {
    cluster: &'a Recovery,
    work: WorkFolder,
    /// The ledger nodes and workers that are to be shut out.
    ledgers: Vec<Member>,
    /// The others, which are the `survivors` and their workers.
    staying: Vec<Member>,
    survivors: Option<Survivors>,
    gone_ledgers: BTreeSet<String>,
    has_store: bool,
    restoring: Restoring,
}

/// How far a round has brought the copy.
struct CaughtUp {
    newest: Arc<Published>,
    /// Of the batches that only a log has sealed.
    ids_only_in_log: Vec<BatchId>,
    reach: Reach,
}

/// Only the final round signs a header that nobody has seen, since only then can nobody show
/// another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Trial,
    Final,
}

impl Restore<'_> {
    /// A trial round changes nothing. The final round runs once the old ledger is shut out.
    async fn run(&self) -> Result<Restored> {
        let Self { cluster, work, ledgers: members, restoring, .. } = self;
        let new = NewLedger { cluster, work, members };
        new.mend_disks()?;
        let is_resumed = new.resume()?;
        self.refuse_if_needless(is_resumed).await?;
        let anchor = cluster.anchor()?.patient();
        let last = last_slot(&anchor).await?;
        let survivors = self.survivors.as_ref();
        if let Some(survivors) = survivors {
            ensure!(
                last.knows_all,
                "the anchor is too new to vouch for {}: stop every ledger node, and run this again",
                survivors.heir
            );
            // Only the history itself can be held against `--headers`.
            if survivors.log_end >= last.committed
                && restoring.headers.is_empty()
                && !is_resumed
                && !(self.has_store && self.is_store_past(&last).await?)
            {
                return self.continue_log(survivors, last).await;
            }
        }
        ensure!(
            self.has_store,
            "the store does not answer, and only a running ledger node whose log has every batch can go on without it. Bring it back, or replace it with `rootbook anchor found --lost`"
        );
        let backup = restoring.read_backup(cluster).await?;
        let copy = match &backup {
            Some(Held::Copy(copy)) => Some(copy.patient()),
            _ => None,
        };
        cluster.history()?.patient().mend_policy(copy.as_ref()).await?;
        let disks = self.old_disks(backup.as_ref()).await?;
        work.make()?;
        discard(&work.copy().path)?;
        let scratch = work.copy().made()?.data();
        let mut chain = Chain::open(cluster, backup.as_ref(), &disks, &scratch).await?;
        chain.require_secret(&cluster.secret()?).await?;
        let stored = chain.newest().batch();
        let given = self.restoring.lost_batches.len();
        let anchored = AnchoredBatches::read(&anchor, &last, stored, given).await?;
        let mut base = None;
        if is_resumed {
            // This folder may be a copy, and the original may have finished the restore.
            self.require_old_ledger_stopped(stored, &anchored).await?;
        } else {
            // A refusal up to here leaves the cluster as it was.
            self.catch_up(&mut chain, &disks, Round::Trial, anchored).await?;
            match survivors {
                Some(survivors) => {
                    self.require_anchor_reaches(&last, (chain.newest().batch(), "a witness"))?;
                    self.require_heir_can_catch_up(&survivors.heir, &chain).await?;
                }
                None => base = Some(chain.prepare_start(restoring.segments_by).await?),
            }
            // A follower that was down at first may have a roster that the next would not follow.
            self.cluster.catch_up().await?;
            self.require_no_leader(&last).await?;
        }
        reached!("restore: about to change the keys");
        let keys = new.shut_out_old_ledger(chain.newest().header(), is_resumed, survivors).await?;
        new.tell_followers().await?;
        let edition = cluster.folder(EXCHANGE).signed_roster()?.number;
        let marker = match survivors {
            Some(survivors) => {
                self.require_roster_at(|name| survivors.include(name)).await?;
                anchor.mark_succession(last.number, survivors).await?
            }
            None => anchor.mark_restore(last.number, edition).await?,
        };
        let leases_end = self.end_of_old_leases();
        // Whoever answers the new exchange key has the new roster, so has heard the last of the old
        // ledger. Only now is what they say final.
        let anchored = AnchoredBatches::read(&anchor, &marker, stored, given).await?;
        let CaughtUp { newest, ids_only_in_log, reach } =
            self.catch_up(&mut chain, &disks, Round::Final, anchored).await?;
        let at = Backup::at(&newest);
        if let Some(survivors) = survivors {
            chain.store().await.context("cannot give the store what it lacks")?;
            drop(chain);
            let max_rows = cluster.max_rows_to_restore().await?;
            sleep_until(leases_end).await;
            // A ledger may run from here on, so a later restore must take itself for a new one.
            work.discard()?;
            let new_log = NewLog { newest: newest.signed, max_rows, edition };
            self.hand_over(survivors, marker, Some(new_log)).await?;
            return Ok(Restored {
                ids_only_in_log,
                ..self.restored(at, stored, RestoredAs::NewLog)
            });
        }
        let base = match base {
            Some(base) => base,
            None => chain.prepare_start(restoring.segments_by).await?,
        };
        chain.write_batches(&base.last_written).await?;
        sleep_until(leases_end).await;
        reached!("restore: about to write the nodes' folders");
        let backup_batch = match (&copy, backup.as_ref().and_then(Held::as_disk)) {
            (Some(copy), _) => copy.current().await?.last_batch().await?,
            (None, Some((name, folder))) => Source::open(&name, &folder.data())?.newest(),
            (None, None) => stored,
        };
        let other_disk = backup.as_ref().and_then(Held::as_disk).map(|(_, folder)| folder);
        new.install(chain, Start { base, marker, reach, other_disk }, &keys).await?;
        Ok(Restored { ids_only_in_log, ..self.restored(at, backup_batch, RestoredAs::NewNodes) })
    }

    fn restored(&self, at: Backup, backup_batch: BatchNumber, way: RestoredAs) -> Restored {
        let names = |members: &[Member]| members.iter().map(|member| member.name.clone()).collect();
        let (ledgers, given_up) = match way {
            RestoredAs::NewNodes => (names(&self.ledgers), Vec::new()),
            RestoredAs::SameLog | RestoredAs::NewLog => {
                let mut given_up: Vec<String> = names(&self.ledgers);
                // A run that was cut short has taken them off the roster already.
                let lost = self.survivors.iter().flat_map(|it| it.lost.iter().cloned());
                given_up.extend(Vec::from_iter(lost.filter(|name| !given_up.contains(name))));
                (names(&self.staying), given_up)
            }
        };
        Restored { at, backup_batch, ids_only_in_log: Vec::new(), ledgers, given_up, way }
    }

    fn platform(&self) -> &dyn Platform {
        &**self.cluster.platform()
    }

    async fn refuse_if_needless(&self, is_resumed: bool) -> Result<()> {
        let witnesses = self.gather(BatchNumber::GENESIS).await?;
        if let Some(leader) = witnesses.positions.iter().find(|node| node.leader) {
            bail!(
                "the ledger is running, led by {}: a node that is lost rejoins from its peers",
                leader.name
            );
        }
        let refusing = witnesses.awaited.0.iter().filter(|(_, why)| **why == Why::RefusesOurKey);
        let refusing = Vec::from_iter(refusing.map(|(name, _)| &**name));
        ensure!(
            is_resumed || refusing.is_empty(),
            "{} does not know this exchange's key, so the ledger may have been restored from another copy of this folder",
            refusing.join(", ")
        );
        Ok(())
    }

    /// Brings `chain` to the newest batch that anybody has heard of, or fails.
    async fn catch_up(
        &self,
        chain: &mut Chain,
        disks: &[(String, Folder)],
        round: Round,
        anchored: AnchoredBatches,
    ) -> Result<CaughtUp> {
        // The old ledger's last uploads may have landed since.
        chain.read_on().await?;
        chain
            .notes
            .extend(anchored.last_slot.as_ref().map(KnownNotes::in_slot).unwrap_or_default());
        let mut witnesses = self.hear_everyone(chain.newest().batch(), anchored).await?;
        witnesses.numbers.push(("the store".to_owned(), chain.last_listed().await?));
        let logs = self.salvage(disks, chain, &mut witnesses).await?;
        let (batch, who) = witnesses.furthest().unwrap_or_default();
        let feed = chain.feed()?;
        let Restoring { lost_batches, patience, .. } = &self.restoring;

        let fetched_up_to = batch.saturating_sub(lost_batches.len() as u64);
        // No relay has a batch that only the anchor knows of, so none is awaited for it.
        let heard_of = witnesses.furthest_heard().unwrap_or_default().0;
        let relays_disks = witnesses.stopped_relays.iter().map(|name| self.cluster.folder(name));
        let archives = Vec::from_iter(relays_disks.chain(disks.iter().map(|(_, it)| it.clone())));
        // Each source may fill a gap in another. Only the relays are waited for.
        let take_deltas = async |chain: &mut Chain| {
            let mut unfetched = None;
            loop {
                let before = chain.newest().batch();
                chain.read_on().await?;
                for folder in archives.iter().filter(|_| before < batch) {
                    salvage_archive(folder, self.cluster, chain).await?;
                }
                if chain.newest().batch() > before {
                    continue;
                } else if unfetched == Some(before) || witnesses.positions.is_empty() {
                    return anyhow::Ok(());
                }
                if let Err(error) = chain.fetch(&feed, fetched_up_to.min(heard_of), *patience).await
                {
                    tracing::info!("the relays give no more: {error:#}");
                }
                unfetched = Some(chain.newest().batch());
            }
        };
        take_deltas(chain).await?;
        let (name, sealed) = logs.after(chain.newest().header(), &witnesses).unwrap_or_default();
        let shown = witnesses.furthest_header().unwrap_or(BatchNumber::GENESIS);
        let is_all = witnesses.anchored.is_all;
        if self.restoring.last_saved_id.is_none() && !is_all {
            logs.require_none_unproven(chain.newest().header(), &witnesses)?;
        }
        let published = if is_all { shown } else { self.last_published(sealed, shown) };
        let sealed = &sealed[..sealed.partition_point(|one| one.batch <= published)];
        let unproven = &sealed[sealed.partition_point(|one| one.batch <= shown)..];
        logs.require_no_rival((name, unproven), chain.newest().header(), &witnesses)?;
        if let Some(Sealed { id, .. }) = unproven.last() {
            ensure!(
                self.restoring.last_saved_root.is_some(),
                "only {name}'s log holds id {id}, perhaps with other rows than were saved. Give the root that the exchange was told for its last saved id, with --last-saved-root"
            );
        }
        let last = if round == Round::Final { published } else { batch };
        let replayed = &sealed[..sealed.partition_point(|one| one.batch <= last)];
        self.replay_log(chain, name, replayed).await?;
        // A proof server that lags gives only a stretch, from which any source may go on.
        let last_resort = loop {
            let before = chain.newest().batch();
            let advice = self.take_from_trees(chain, fetched_up_to, &witnesses).await?;
            if chain.newest().batch() == before {
                break advice;
            }
            take_deltas(chain).await?;
        };
        let own = chain.newest().batch();
        // A new client, since `feed` refuses what contradicts the copy.
        let relays = chain.feed()?;
        if own < fetched_up_to
            && let Ok(relayed) = relays.headers(own, 1).await
        {
            let held = chain.newest().signed;
            ensure!(
                relayed[0].header == held.header,
                "{} has another header for batch {own} than the relays. If it is from before an earlier restore, take it away",
                witnesses.showing(&held)
            );
        }
        ensure!(
            own >= fetched_up_to,
            "{who} knows of batch {batch}, but no relay gives the delta of batch {}, and signing that again would fork the history. Bring back a relay or a backup that has it, or give the rows of the last {}{} with --batch. If batch {batch} is a stolen key's handover, relays count only with the exchange's `seen`{}",
            own + 1,
            if batch - own == 1 { "batch".to_owned() } else { format!("{} batches", batch - own) },
            witnesses.anchored.ids_after(chain.newest().header()),
            last_resort.unwrap_or_default()
        );
        let still_lost = &lost_batches[lost_batches.len() - batch.saturating_since(own) as usize..];
        Redo::new(self.cluster, chain)?
            .files(still_lost, &feed, &witnesses.anchored, &mut witnesses.headers)
            .await?;
        let newest = chain.newest();
        witnesses.check_against(chain).await?;
        let last_id = sealed.iter().map(|one| one.id).fold(newest.header().id, BatchId::max);
        if let Some(id) = self.restoring.last_saved_id.filter(|id| *id > last_id) {
            logs.require_none_hidden((name, id), newest.header(), &witnesses)?;
            bail!(
                "id {id} was saved, but all that is at hand ends at id {last_id}. Bring the exchange's `seen`, or a newer disk"
            );
        }

        let retired = self.cluster.trust()?.ledger_keys.into_iter().filter_map(|it| it.last_batch);
        let end = newest.batch().max(published);
        if let Some(handover) = retired.max().filter(|handover| *handover > end) {
            bail!(
                "the trust file knows of batch {handover}, the last of a retired key, but all that is at hand ends at batch {end}, and signing the next again would fork the history. Bring a newer backup, relay or disk"
            );
        }

        self.require_last_saved_root(chain, round).await?;

        self.require_old_ledger_stopped(newest.batch(), &witnesses.anchored).await?;
        chain.require_signing_key()?;
        let only_in_log = replayed.iter().filter(|one| one.batch > shown);
        let ids_only_in_log = only_in_log.map(|one| one.id).collect();
        Ok(CaughtUp { newest, ids_only_in_log, reach: witnesses.reach })
    }

    /// A seal that was voided, or that is from before an earlier restore, has a saved batch's id and
    /// other rows.
    async fn require_last_saved_root(&self, chain: &Chain, round: Round) -> Result<()> {
        let Restoring { last_saved_id: Some(id), last_saved_root: Some(root), .. } = self.restoring
        else {
            return Ok(());
        };
        match chain.header_by_id(id).await? {
            Some(signed) => ensure!(
                signed.header.post_root == root,
                "what is at hand gives id {id} the root {}, and not {root}. Bring the exchange's `seen`, or a newer disk, and take away any disk from before an earlier restore",
                signed.header.post_root
            ),
            None => {
                ensure!(round == Round::Trial, "id {id} was saved, but no batch at hand has it")
            }
        }
        Ok(())
    }

    async fn gather(&self, newest: BatchNumber) -> Result<Witnesses> {
        Witnesses::gather(self.cluster, &self.restoring.absent, newest).await
    }

    async fn hear_everyone(
        &self,
        newest: BatchNumber,
        anchored: AnchoredBatches,
    ) -> Result<Witnesses> {
        let began = Instant::now();
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        loop {
            let mut witnesses = self.gather(newest).await?;
            let is_worth_waiting = !witnesses.awaited.is_nobody();
            witnesses.awaited.0.append(&mut witnesses.emptied.0);
            if !anchored.is_all {
                witnesses.awaited.0.append(&mut witnesses.untracked.0);
            }
            if anchored.is_all
                && began.elapsed() >= SILENT_WITNESS_WAIT.min(self.restoring.patience / 2)
            {
                witnesses.awaited = witnesses.awaited.despite_an_anchor(&self.cluster.roster()?);
            }
            if witnesses.awaited.is_nobody() {
                if !anchored.is_all {
                    for (batch, who, signed) in last_batches_past(self.cluster, newest)? {
                        match signed {
                            Some(signed) => witnesses.headers.push((who, signed)),
                            None => witnesses.numbers.push((who, batch)),
                        }
                    }
                }
                witnesses.anchored = anchored;
                let given = self.restoring.headers.iter().map(|one| ("--headers".to_owned(), *one));
                witnesses.headers.extend(given);
                return Ok(witnesses);
            }
            reached!("restore: waits for witnesses");
            let refuses = witnesses.awaited.0.values().any(|why| *why == Why::RefusesOurKey);
            let advice = match refuses {
                true => {
                    "Copy ca.pem and each control-N.json from exchange/ to a server that has not taken the new roster. "
                }
                false => "",
            };
            if !(is_worth_waiting && retry.again().await) {
                bail!(
                    "{}. Any of them may have held a later header. {advice}{}",
                    witnesses.awaited,
                    self.way_past(&witnesses)?
                );
            }
        }
    }

    /// An auditor answers only through a relay. With none up it may well run, and be the last witness.
    fn way_past(&self, witnesses: &Witnesses) -> Result<String> {
        let roster = self.cluster.roster()?;
        let names = Vec::from_iter(witnesses.awaited.0.keys().map(String::as_str));
        let is_auditor = |name: &&str| roster.named(name).is_some_and(|it| it.role.is_auditor());
        let is_any_up = witnesses.positions.iter().any(|node| node.role == Role::Relay);
        let first = match roster.with_role(Role::Relay).next() {
            Some(Member { name, .. }) if !is_any_up && names.iter().any(is_auditor) => format!(
                "No relay is up, so even an auditor that runs cannot answer. First start one such as {name} at its address, from its folder here if its disk is lost, and give up no auditor until `rootbook status` has had time to show it. "
            ),
            _ => String::new(),
        };
        Ok(format!(
            "{first}Start what is down, and run this again. Name those that are gone for good with --absent. A revoked auditor is one, since it cannot answer. If none of them has a later header, add --absent {}",
            names.join(",")
        ))
    }

    /// The last of `sealed` that may be applied. Those after `shown` are in nothing but a log,
    /// where a published seal looks the same as one that was voided and reported rejected.
    fn last_published(&self, sealed: &[Sealed], shown: BatchNumber) -> BatchNumber {
        let was_saved = |one: &&Sealed| Some(one.id) <= self.restoring.last_saved_id;
        sealed.iter().rfind(was_saved).map_or(shown, |one| one.batch.max(shown))
    }

    /// Each with its name.
    async fn old_disks(&self, backup: Option<&Held>) -> Result<Vec<(String, Folder)>> {
        let mut disks = Vec::from_iter(backup.and_then(Held::as_disk));
        for member in self.ledgers.iter().filter(|member| member.role == Role::Ledger) {
            let folder = self.cluster.folder(&member.name);
            if files::is_there(&folder.file(folder::DATA))? {
                self.require_no_answer(member).await?;
                disks.push((member.name.clone(), folder));
            }
        }
        Ok(disks)
    }

    async fn salvage(
        &self,
        disks: &[(String, Folder)],
        chain: &mut Chain,
        witnesses: &mut Witnesses,
    ) -> Result<OldLogs> {
        let mut logs = OldLogs::default();
        for (name, folder) in disks {
            logs.salvage((name, folder), self.cluster, chain, witnesses).await?;
        }
        if !self.restoring.accepts_damaged_log {
            logs.require_whole()?;
        }
        Ok(logs)
    }

    /// Adds the next batches from `name`'s log.
    async fn replay_log(&self, chain: &mut Chain, name: &str, sealed: &[Sealed]) -> Result<()> {
        if !sealed.is_empty() {
            reached!("restore: replays an old log");
        }
        let replayed = Redo::new(self.cluster, chain)?.log(sealed).await;
        replayed.with_context(|| format!("cannot replay {name}'s log"))
    }
}
