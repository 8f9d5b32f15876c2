//! New ledger nodes from a backup, which is always behind what was published.
//!
//! A second header for any batch is a fork for ever. So the nodes get a log, without which they
//! sign nothing, only once their history is level with the anchor's and everybody's, and the old
//! ledger is shut out of both. `journal/backup.md` has the argument.

mod old_ledger;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_client::submit::Rows;
use rootbook_feed::{FeedClient, Sources};
use rootbook_io::{Retry, reached};
use rootbook_ledger::{SILENT_WITNESS_WAIT, Sealed, Why};
use rootbook_protocol::{BatchId, BatchNumber, Published, Root, SignedHeader};
use rootbook_rpc::{Member, Role};
use serde::Serialize;
use tokio::time::Instant;

use super::anchored::{AnchoredBatches, last_slot};
use super::install::{NewLedger, copy_batches};
use super::mirror::Mirror;
use super::old_disks::{OldLogs, salvage_archive};
use super::old_history::PINS;
use super::witnesses::Witnesses;
use super::work::{WorkFolder, discard};
use super::{Backup, verify_backup};
use crate::cluster::EXCHANGE;
use crate::files;
use crate::folder::{self, Folder};
use crate::{Cluster, Platform};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Restoring {
    pub backup: PathBuf,
    /// The operator's override: these followers are gone, with whatever only they held, and these
    /// ledger nodes will never run again.
    pub absent: BTreeSet<String>,
    /// Signed headers from elsewhere, such as receipts.
    pub headers: Vec<SignedHeader>,
    /// The rows of the last batches whose deltas are lost, oldest first.
    pub lost_batches: Vec<Rows>,
    /// The operator's override: go on without what an old disk's log held past its damage.
    pub accepts_damaged_log: bool,
    /// The operator's word on the batches that only an old log holds: those up to this id were
    /// saved.
    pub last_saved_id: Option<BatchId>,
    /// The root that the exchange was told for that id. An id alone may have had other rows once.
    pub last_saved_root: Option<Root>,
    pub patience: Duration,
}

#[derive(Debug, Serialize)]
pub struct Restored {
    #[serde(flatten)]
    pub at: Backup,
    pub backup_batch: BatchNumber,
    /// Of the batches that only a log held, and that were applied on the operator's word.
    pub ids_only_in_log: Vec<BatchId>,
    /// With their workers.
    pub ledgers: Vec<String>,
}

impl Cluster {
    /// After a failure, mend what it names and call it again.
    pub async fn restore(&self, mut restoring: Restoring) -> Result<Restored> {
        self.catch_up().await?;
        let _alone = self.lock()?;
        let roster = self.roster()?;
        let trust = self.trust()?;
        let is_ledger =
            |name: &String| roster.named(name).is_some_and(|it| it.role == Role::Ledger);
        let gone_ledgers = restoring.absent.extract_if(.., is_ledger).collect();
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
        let (work, ledgers) = (WorkFolder::of(self), ledgers.cloned().collect());
        let restore = Restore { cluster: self, work, ledgers, gone_ledgers, restoring };
        restore.run().await.inspect_err(|_| {
            // It may hold a header that was signed for a wrong history. The next run tries again.
            let _best_effort = discard(&restore.work.copy().path);
        })
    }
}

struct Restore<'a> {
    cluster: &'a Cluster,
    work: WorkFolder,
    /// With their workers.
    ledgers: Vec<Member>,
    gone_ledgers: BTreeSet<String>,
    restoring: Restoring,
}

/// How far a round has brought the copy.
struct CaughtUp {
    newest: Arc<Published>,
    /// Of the batches that only a log has sealed.
    ids_only_in_log: Vec<BatchId>,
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
        let Self { cluster, work, ledgers: members, restoring: Restoring { backup, .. }, .. } =
            self;
        let new = NewLedger { cluster, work, backup, members };
        new.mend_disks()?;
        let is_resumed = new.resume()?;
        self.refuse_if_needless(is_resumed).await?;
        let anchor = cluster.anchor()?;
        let last = last_slot(&anchor).await?;
        let backup =
            verify_backup(self.platform(), &self.restoring.backup, Some(self.cluster.trust()?))
                .await?;
        let mut mirror = self.copy(backup.batch).await?;
        let given = self.restoring.lost_batches.len();
        let anchored = AnchoredBatches::read(&anchor, &last, backup.batch, given).await?;
        if is_resumed {
            // This folder may be a copy, and the original may have finished the restore.
            self.require_old_ledger_stopped(backup.batch, &anchored).await?;
        } else {
            // A refusal up to here leaves the cluster as it was.
            self.catch_up(&mut mirror, Round::Trial, anchored).await?;
            // A follower that was down at first may have a roster that the next would not follow.
            self.cluster.catch_up().await?;
            ensure!(
                anchor.last(last.number).await?.newest() == last.newest(),
                "the old ledger is still saving batches: stop whatever submits to it, and run this again"
            );
        }
        reached!("restore: about to change the keys");
        let known = mirror.newest().context("the backup holds no batch")?;
        let keys = new.shut_out_old_ledger(known.header(), is_resumed)?;
        new.tell_followers(&keys).await?;
        let edition = cluster.folder(EXCHANGE).signed_roster()?.number;
        let marker = anchor.mark_restore(last.number, edition).await?;
        // Whoever answers the new exchange key has the new roster, so has heard the last of the old
        // ledger. Only now is what they say final.
        let anchored = AnchoredBatches::read(&anchor, &marker, backup.batch, given).await?;
        let CaughtUp { newest, ids_only_in_log } =
            self.catch_up(&mut mirror, Round::Final, anchored).await?;
        mirror.close().await?;
        reached!("restore: about to write the nodes' folders");
        new.install(newest.header(), &keys, &marker)?;
        let ledgers = self.ledgers.iter().map(|member| member.name.clone()).collect();
        Ok(Restored {
            at: Backup::at(&newest),
            backup_batch: backup.batch,
            ids_only_in_log,
            ledgers,
        })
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

    /// Starts from the backup, unless an unfinished run has got further and set the old disks aside.
    async fn copy(&self, backup_batch: BatchNumber) -> Result<Mirror> {
        self.work.make()?;
        let original = match self.work.settled()? {
            Some((batch, settled)) if batch > backup_batch => settled,
            _ => Folder::at(self.restoring.backup.clone()),
        };
        let _unchanging = original.claim_data(|data| self.platform().lock_to_read(data))?;
        discard(&self.work.copy().path)?;
        let copy = self.work.copy().made()?;
        files::make_private_folder(&copy.data())?;
        copy_batches(&original.data(), &copy.data())?;
        Mirror::open(self.platform(), &copy, self.cluster.trust()?).await
    }

    /// Brings `mirror` to the newest batch that anybody has heard of, or fails.
    async fn catch_up(
        &self,
        mirror: &mut Mirror,
        round: Round,
        anchored: AnchoredBatches,
    ) -> Result<CaughtUp> {
        let newest = |mirror: &Mirror| mirror.newest().context("the backup holds no batch");
        let mut witnesses = self.hear_everyone(round, newest(mirror)?.batch(), anchored).await?;
        let disks = self.old_disks().await?;
        let logs = self.salvage(&disks, mirror, &mut witnesses).await?;
        let (batch, who) = witnesses.furthest().unwrap_or_default();
        let feed = self.feed(mirror)?;
        let Restoring { lost_batches, patience, .. } = &self.restoring;

        let fetched_up_to = batch.saturating_sub(lost_batches.len() as u64);
        // No relay has a batch that only the anchor knows of, so none is awaited for it.
        let heard_of = witnesses.furthest_heard().unwrap_or_default().0;
        // Each source may fill a gap in another.
        let mut reached = loop {
            let reached =
                mirror.advance(&feed, fetched_up_to.min(heard_of), *patience).await.map(drop);
            let before = newest(mirror)?.batch();
            for (_, folder) in disks.iter().filter(|_| before < batch) {
                salvage_archive(folder, self.cluster, mirror).await?;
            }
            if newest(mirror)?.batch() == before {
                break reached;
            }
        };
        let (name, sealed) = logs.after(newest(mirror)?.header(), &witnesses).unwrap_or_default();
        let shown = witnesses.furthest_header().unwrap_or(BatchNumber::GENESIS);
        let is_all = witnesses.anchored.is_all;
        if self.restoring.last_saved_id.is_none() && !is_all {
            logs.require_none_unproven(newest(mirror)?.header(), &witnesses)?;
        }
        let published = if is_all { shown } else { self.last_published(sealed, shown) };
        let sealed = &sealed[..sealed.partition_point(|one| one.batch <= published)];
        let unproven = &sealed[sealed.partition_point(|one| one.batch <= shown)..];
        logs.require_no_rival((name, unproven), newest(mirror)?.header(), &witnesses)?;
        if let Some(Sealed { id, .. }) = unproven.last() {
            ensure!(
                self.restoring.last_saved_root.is_some(),
                "only {name}'s log holds id {id}, perhaps with other rows than were saved. Give the root that the exchange was told for its last saved id, with --last-saved-root"
            );
        }
        let last = if round == Round::Final { published } else { batch };
        let replayed = &sealed[..sealed.partition_point(|one| one.batch <= last)];
        self.replay_log(mirror, &feed, name, replayed).await?;
        if !replayed.is_empty() {
            reached = Ok(());
        }
        let own = newest(mirror)?.batch();
        // A new client, since `feed` refuses what contradicts the copy.
        let relays = self.feed(mirror)?;
        if own < fetched_up_to
            && let Ok(relayed) = relays.headers(own, 1).await
        {
            let held = newest(mirror)?.signed;
            ensure!(
                relayed[0].header == held.header,
                "{} has another header for batch {own} than the relays. If it is from before an earlier restore, take it away",
                witnesses.showing(&held)
            );
        }
        ensure!(
            own >= fetched_up_to,
            "{who} knows of batch {batch}, but no relay gives the delta of batch {}, and signing that again would fork the history. Bring back a relay or a backup that has it, or give the rows of the last {}{} with --batch. If batch {batch} is a stolen key's handover, relays count only with the exchange's `seen`",
            own + 1,
            if batch - own == 1 { "batch".to_owned() } else { format!("{} batches", batch - own) },
            witnesses.anchored.ids_after(own)
        );
        reached?;
        let still_lost = &lost_batches[lost_batches.len() - batch.saturating_since(own) as usize..];
        self.redo(mirror, &feed, &mut witnesses, (own + 1, still_lost)).await?;
        let newest = mirror.advance(&feed, batch, *patience).await?;
        witnesses.check_against(mirror).await?;
        mirror.require_secret(&self.cluster.secret()?)?;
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

        self.require_last_saved_root(mirror, round).await?;

        self.require_old_ledger_stopped(newest.batch(), &witnesses.anchored).await?;
        let keys = self.cluster.signing_keys()?;
        let has_key = keys.values().any(|key| key.public() == newest.header().next_key);
        ensure!(has_key, "offline/ lacks the signing key {}", newest.header().next_key);
        let only_in_log = replayed.iter().filter(|one| one.batch > shown);
        let ids_only_in_log = only_in_log.map(|one| one.id).collect();
        Ok(CaughtUp { newest, ids_only_in_log })
    }

    /// The newest batch may be under a stolen key. The exchange was told its header by the ledger.
    fn feed(&self, mirror: &Mirror) -> Result<FeedClient> {
        let feed = mirror.feed(self.cluster.transport()?, Sources::RelaysThenLedgers);
        self.cluster.seen()?.into_iter().for_each(|seen| feed.vouch_for(seen));
        Ok(feed)
    }

    /// Adds the batches from `first` on, from the rows that were submitted.
    async fn redo(
        &self,
        mirror: &mut Mirror,
        feed: &FeedClient,
        witnesses: &mut Witnesses,
        (first, lost): (BatchNumber, &[Rows]),
    ) -> Result<()> {
        let (secret, keys) = (self.cluster.secret()?, self.cluster.signing_keys()?);
        for (nth, number) in BatchNumber::each(first..).take(lost.len()).enumerate() {
            let missing =
                || format!("nobody shows the header of batch {number}: give it with --headers");
            let known = witnesses.headers.iter().map(|(_, signed)| *signed);
            let next =
                known.filter(|it| it.header.batch >= number).min_by_key(|it| it.header.batch);
            let signed = match next {
                Some(next) if next.header.batch == number => next,
                _ if let Some(anchored) = witnesses.anchored.get(number) => {
                    mirror.reenact_anchored(&secret, anchored, &lost[nth], &keys).await?;
                    continue;
                }
                _ if let Ok(relayed) = feed.headers(number, 1).await => relayed[0],
                // The exchange keeps only its newest header, but each names the one before.
                next => {
                    let next = next.with_context(missing)?;
                    let rows = &lost[nth..][..(next.header.batch - number) as usize];
                    let found =
                        mirror.find_headers(&secret, rows, &next, &keys).with_context(missing)?;
                    witnesses.headers.extend(found.iter().map(|it| ("--batch".to_owned(), *it)));
                    found[0]
                }
            };
            mirror.reenact(&secret, signed, lost[nth].clone()).await?;
        }
        Ok(())
    }

    /// A seal that was voided, or that is from before an earlier restore, has a saved batch's id and
    /// other rows.
    async fn require_last_saved_root(&self, mirror: &Mirror, round: Round) -> Result<()> {
        let Restoring { last_saved_id: Some(id), last_saved_root: Some(root), .. } = self.restoring
        else {
            return Ok(());
        };
        match mirror.archive.header_by_id(id).await? {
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
        round: Round,
        newest: BatchNumber,
        anchored: AnchoredBatches,
    ) -> Result<Witnesses> {
        let began = Instant::now();
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        let advice = match round {
            Round::Final => {
                "Copy the new roster.toml to relays and proof servers of 0.3.0 while this waits, with a longer --timeout, since each run makes another. Start what is down"
            }
            Round::Trial => "Start what is down",
        };
        loop {
            let mut witnesses = self.gather(newest).await?;
            if anchored.is_all
                && began.elapsed() >= SILENT_WITNESS_WAIT.min(self.restoring.patience / 2)
            {
                witnesses.awaited = witnesses.awaited.despite_an_anchor(&self.cluster.roster()?);
            }
            if witnesses.awaited.is_nobody() {
                witnesses.anchored = anchored;
                let given = self.restoring.headers.iter().map(|one| ("--headers".to_owned(), *one));
                witnesses.headers.extend(given);
                return Ok(witnesses);
            }
            reached!("restore: waits for witnesses");
            ensure!(
                retry.again().await,
                "{}. Any of them may have held a later header. {advice}, and run this again. Name those that are gone for good with --absent. A revoked auditor is one, since it cannot answer{}",
                witnesses.awaited,
                self.cluster.authority_advice()?
            );
        }
    }

    /// The last of `sealed` that may be applied. Those after `shown` are in nothing but a log,
    /// where a published seal looks the same as one that was voided and reported rejected.
    fn last_published(&self, sealed: &[Sealed], shown: BatchNumber) -> BatchNumber {
        let was_saved = |one: &&Sealed| Some(one.id) <= self.restoring.last_saved_id;
        sealed.iter().rfind(was_saved).map_or(shown, |one| one.batch.max(shown))
    }

    /// Each with its name.
    async fn old_disks(&self) -> Result<Vec<(String, Folder)>> {
        let backup = &self.restoring.backup;
        let mut disks = vec![(backup.display().to_string(), Folder::at(backup.clone()))];
        disks.extend(self.work.settled()?.map(|(_, it)| (it.path.display().to_string(), it)));
        for member in self.ledgers.iter().filter(|member| member.role == Role::Ledger) {
            let folder = self.cluster.folder(&member.name);
            if files::is_there(&folder.file(folder::DATA))? {
                let _perhaps_cut_off = self.require_stopped(member).await?;
                disks.push((member.name.clone(), folder));
            }
        }
        Ok(disks)
    }

    async fn salvage(
        &self,
        disks: &[(String, Folder)],
        mirror: &Mirror,
        witnesses: &mut Witnesses,
    ) -> Result<OldLogs> {
        let mut logs = OldLogs::default();
        for (name, folder) in disks {
            logs.salvage((name, folder), self.cluster, mirror, witnesses).await?;
        }
        // Of a worker's disk only the pins are kept, and they too must be of this history.
        for worker in self.ledgers.iter().filter(|member| member.role == Role::Worker) {
            let folder = self.cluster.folder(&worker.name);
            if files::is_there(&folder.data().join(PINS))? {
                let _perhaps_cut_off = self.require_stopped(worker).await?;
            }
        }
        if !self.restoring.accepts_damaged_log {
            logs.require_whole()?;
        }
        Ok(logs)
    }

    /// Adds the next batches from `name`'s log.
    async fn replay_log(
        &self,
        mirror: &mut Mirror,
        feed: &FeedClient,
        name: &str,
        sealed: &[Sealed],
    ) -> Result<()> {
        let Some(first) = sealed.first() else { return Ok(()) };
        reached!("restore: replays an old log");
        mirror.advance(feed, first.batch - 1, self.restoring.patience).await?;
        let (secret, keys) = (self.cluster.secret()?, self.cluster.signing_keys()?);
        for one in sealed {
            let replayed = mirror.reenact_sealed(&secret, one, &keys).await;
            replayed
                .with_context(|| format!("cannot replay batch {} of {name}'s log", one.batch))?;
        }
        Ok(())
    }
}
