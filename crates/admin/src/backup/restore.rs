//! New ledger nodes from a backup, which is always behind what was published.
//!
//! A second header for any batch is a fork for ever. So the nodes get a log, without which they
//! sign nothing, only once their history is level with everybody's and nobody will listen to the
//! old ledger again. `journal/backup.md` has the argument.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_client::submit::Rows;
use rootbook_feed::{FeedClient, Sources};
use rootbook_io::{Retry, reached};
use rootbook_ledger::{Sealed, Why};
use rootbook_protocol::{BatchId, BatchNumber, Published, SignedHeader};
use rootbook_rpc::{Member, NodeStatus, Role, State};
use serde::Serialize;

use super::install::{NewLedger, copy_batches};
use super::mirror::Mirror;
use super::old_disks::OldLogs;
use super::witnesses::Witnesses;
use super::{Backup, verify_backup};
use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};
use crate::{Cluster, Platform};

/// Holds the copy and the new keys between runs, so that a restore can wait for an operator.
const WORK_FOLDER: &str = ".restoring";
/// There while the copy has batches from an old log that have not been held against everybody's
/// word.
const UNCHECKED: &str = "unchecked";
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Restoring {
    pub backup: PathBuf,
    /// The operator's override: these followers are gone, with whatever only they held.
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
    pub async fn restore(&self, restoring: Restoring) -> Result<Restored> {
        self.catch_up().await?;
        let _alone = self.lock()?;
        let roster = self.roster()?;
        let trust = self.trust()?;
        for name in &restoring.absent {
            let is_follower =
                |one: &Member| !matches!(one.role, Role::Ledger | Role::Worker | Role::Exchange);
            let is_follower = roster.named(name).is_some_and(is_follower)
                || trust.auditors.iter().any(|auditor| auditor.name == *name);
            ensure!(is_follower, "--absent: {name} is not a relay, proof server or auditor");
        }
        let ledgers = roster.with_role(Role::Worker).chain(roster.with_role(Role::Ledger));
        let ledgers = ledgers.cloned().collect();
        let restore = Restore { cluster: self, work: self.folder(WORK_FOLDER), ledgers, restoring };
        restore.run().await
    }
}

struct Restore<'a> {
    cluster: &'a Cluster,
    work: Folder,
    /// With their workers.
    ledgers: Vec<Member>,
    restoring: Restoring,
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
    async fn run(self) -> Result<Restored> {
        let new = NewLedger { cluster: self.cluster, work: &self.work, members: &self.ledgers };
        let is_resumed = new.has_keys()?;
        if !is_resumed {
            self.refuse_if_needless().await?;
        }
        let backup =
            verify_backup(self.platform(), &self.restoring.backup, Some(self.cluster.trust()?))
                .await?;
        let mut mirror = self.copy(backup.batch).await?;
        if !is_resumed {
            // A refusal up to here leaves the cluster as it was.
            self.catch_up(&mut mirror, Round::Trial).await?;
            // A follower that was down at first may have a roster that the next would not follow.
            self.cluster.catch_up().await?;
        }
        reached!("restore: about to change the keys");
        new.shut_out_old_ledger()?;
        new.tell_followers().await?;
        // Whoever answers the new exchange key has the new roster, so has heard the last of the old
        // ledger. Only now is what they say final.
        let (newest, ids_only_in_log) = self.catch_up(&mut mirror, Round::Final).await?;
        mirror.close().await?;
        reached!("restore: about to write the nodes' folders");
        new.install(newest.header())?;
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

    async fn refuse_if_needless(&self) -> Result<()> {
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
            refusing.is_empty(),
            "{} does not know this exchange's key, so the ledger may have been restored from another copy of this folder",
            refusing.join(", ")
        );
        Ok(())
    }

    /// What an earlier run gathered is kept, unless the backup has more or it may be wrong.
    async fn copy(&self, backup_batch: BatchNumber) -> Result<Mirror> {
        let (data, trust) = (self.work.file(folder::DATA), self.cluster.trust()?);
        if files::is_there(&data)? {
            let earlier = Mirror::open(self.platform(), &self.work, trust.clone()).await?;
            let is_ahead = earlier.newest().is_some_and(|newest| newest.batch() >= backup_batch);
            if is_ahead && !self.work.has(UNCHECKED)? {
                return Ok(earlier);
            }
            earlier.close().await?;
            fs::remove_dir_all(&data)?;
        }
        let original = self.restoring.backup.join(folder::DATA);
        let lock = |data: &_| self.platform().lock_to_read(data);
        let _unchanging = Folder::at(self.restoring.backup.clone()).claim_data(lock)?;
        let draft = DraftFolder::of(&data)?;
        copy_batches(&original, draft.path())?;
        draft.finish()?;
        Mirror::open(self.platform(), &self.work, trust).await
    }

    /// Brings `mirror` to the newest batch that anybody has heard of, or fails. Also gives the ids
    /// of those after it, which only a log has sealed.
    async fn catch_up(
        &self,
        mirror: &mut Mirror,
        round: Round,
    ) -> Result<(Arc<Published>, Vec<BatchId>)> {
        let newest = |mirror: &Mirror| mirror.newest().context("the backup holds no batch");
        let mut witnesses = self.hear_everyone(round, newest(mirror)?.batch()).await?;
        let logs = self.salvage(mirror, &mut witnesses).await?;
        let (batch, who) = witnesses.furthest().unwrap_or_default();
        let feed = mirror.feed(self.cluster.transport()?, Sources::RelaysThenLedgers);
        let Restoring { lost_batches, patience, .. } = &self.restoring;

        let fetched_up_to = batch.saturating_sub(lost_batches.len() as u64);
        let mut reached = mirror.advance(&feed, fetched_up_to, *patience).await.map(drop);
        let (name, sealed) = logs.after(newest(mirror)?.header(), &witnesses).unwrap_or_default();
        let shown = witnesses.furthest_header().unwrap_or(BatchNumber::GENESIS);
        if self.restoring.last_saved_id.is_none() {
            logs.require_none_unproven(newest(mirror)?.header(), &witnesses)?;
        }
        let published = self.last_published(sealed, shown);
        let sealed = &sealed[..sealed.partition_point(|one| one.batch <= published)];
        let unproven = &sealed[sealed.partition_point(|one| one.batch <= shown)..];
        logs.require_no_rival((name, unproven), newest(mirror)?.header(), &witnesses)?;
        let last = if round == Round::Final { published } else { batch };
        let replayed = &sealed[..sealed.partition_point(|one| one.batch <= last)];
        self.replay_log(mirror, &feed, name, replayed).await?;
        if !replayed.is_empty() {
            reached = Ok(());
        }
        let own = newest(mirror)?.batch();
        ensure!(
            own >= fetched_up_to,
            "{who} knows of batch {batch}, but no relay gives the delta of batch {}, and signing that again would fork the history. Bring back a relay or a backup that has it, or give the rows of the last {} with --batch",
            own + 1,
            if batch - own == 1 { "batch".to_owned() } else { format!("{} batches", batch - own) }
        );
        reached?;
        let still_lost = &lost_batches[lost_batches.len() - batch.saturating_since(own) as usize..];
        for (rows, number) in still_lost.iter().zip(BatchNumber::each(own + 1..)) {
            let signed = witnesses.headers.iter().find(|(_, signed)| signed.header.batch == number);
            let signed = match signed {
                Some((_, signed)) => *signed,
                None => feed.headers(number, 1).await.with_context(|| {
                    format!("nobody shows the header of batch {number}: give it with --headers")
                })?[0],
            };
            mirror.reenact(&self.cluster.secret()?, signed, rows.clone()).await?;
        }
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

        self.require_old_ledger_stopped(newest.batch()).await?;
        let keys = self.cluster.signing_keys()?;
        let has_key = keys.values().any(|key| key.public() == newest.header().next_key);
        ensure!(has_key, "offline/ lacks the signing key {}", newest.header().next_key);
        if self.work.has(UNCHECKED)? {
            fs::remove_file(self.work.file(UNCHECKED))?;
            fs::File::open(&self.work.path)?.sync_all()?;
        }
        Ok((newest, replayed.iter().filter(|one| one.batch > shown).map(|one| one.id).collect()))
    }

    /// A relay may reach a node that this machine cannot.
    async fn require_old_ledger_stopped(&self, newest: BatchNumber) -> Result<()> {
        let listening =
            join_all(self.ledgers.iter().map(|one| self.cluster.is_listening(one))).await;
        if let Some((alive, _)) = self.ledgers.iter().zip(listening).find(|(_, is_up)| *is_up) {
            let harm = if alive.role == Role::Worker {
                "holds the old tree"
            } else {
                "could go on signing"
            };
            bail!("{} is still running, and {harm}: stop it, and run this again", alive.name);
        }
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        // One that reads another relay is ready for as long as that runs, and shows nothing.
        let roster = self.cluster.roster()?;
        let reads_a_relay = |detail: &str| {
            let source = detail.strip_prefix("following ").and_then(|it| it.split(',').next());
            source.and_then(|name| roster.named(name)).is_some_and(|it| it.role == Role::Relay)
        };
        let is_fed = |node: &&NodeStatus| {
            (node.role, node.state) == (Role::Relay, State::Ready)
                && !node.detail.as_deref().is_some_and(reads_a_relay)
        };
        while let Some(relay) = self.gather(newest).await?.positions.iter().find(is_fed) {
            ensure!(
                retry.again().await,
                "a ledger node is still running, since {} hears from it: stop it, and run this again",
                relay.name
            );
        }
        Ok(())
    }

    async fn gather(&self, newest: BatchNumber) -> Result<Witnesses> {
        Witnesses::gather(self.cluster, &self.restoring.absent, newest).await
    }

    async fn hear_everyone(&self, round: Round, newest: BatchNumber) -> Result<Witnesses> {
        let mut retry = Retry::every(RETRY_PAUSE).within(self.restoring.patience);
        let advice = match round {
            Round::Final => {
                "Copy the new roster.toml to relays and proof servers of 0.3.0, start what is down"
            }
            Round::Trial => "Start what is down",
        };
        loop {
            let mut witnesses = self.gather(newest).await?;
            if witnesses.awaited.is_nobody() {
                let given = self.restoring.headers.iter().map(|one| ("--headers".to_owned(), *one));
                witnesses.headers.extend(given);
                return Ok(witnesses);
            }
            reached!("restore: waits for witnesses");
            ensure!(
                retry.again().await,
                "{}. Any of them may have held a later header. {advice}, and run this again. Name those that are gone for good with --absent. A revoked auditor is one, since it cannot answer",
                witnesses.awaited
            );
        }
    }

    /// The last of `sealed` that may be applied. Those after `shown` are in nothing but a log,
    /// where a published seal looks the same as one that was voided and reported rejected.
    fn last_published(&self, sealed: &[Sealed], shown: BatchNumber) -> BatchNumber {
        let was_saved = |one: &&Sealed| Some(one.id) <= self.restoring.last_saved_id;
        sealed.iter().rfind(was_saved).map_or(shown, |one| one.batch.max(shown))
    }

    async fn salvage(&self, mirror: &Mirror, witnesses: &mut Witnesses) -> Result<OldLogs> {
        let backup = &self.restoring.backup;
        let mut disks = vec![(backup.display().to_string(), Folder::at(backup.clone()))];
        for member in self.ledgers.iter().filter(|member| member.role == Role::Ledger) {
            let folder = self.cluster.folder(&member.name);
            // One that is running has been asked instead.
            if files::is_there(&folder.file(folder::DATA))?
                && !self.cluster.is_listening(member).await
            {
                disks.push((member.name.clone(), folder));
            }
        }
        let mut logs = OldLogs::default();
        for disk in disks {
            logs.salvage(disk, self.cluster, mirror, witnesses).await?;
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
        self.work.write(UNCHECKED, "", Readers::Owner)?;
        let (secret, keys) = (self.cluster.secret()?, self.cluster.signing_keys()?);
        for one in sealed {
            let replayed = mirror.reenact_sealed(&secret, one, &keys).await;
            replayed
                .with_context(|| format!("cannot replay batch {} of {name}'s log", one.batch))?;
        }
        Ok(())
    }
}
