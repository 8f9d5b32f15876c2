//! New ledger nodes from a backup, which is always behind what was published.
//!
//! A second header for any batch is a fork for ever. So the nodes get a log, without which they
//! sign nothing, only once their history is level with everybody's and nobody will listen to the
//! old ledger again. `journal/backup.md` has the argument.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rayon::prelude::*;
use rootbook_client::submit::Rows;
use rootbook_feed::{FeedClient, Sources};
use rootbook_host::{Disk, OsDisk, ReadOnlyDisk};
use rootbook_protocol::{Header, Published, SignedHeader};
use rootbook_wire::{Member, NodeKey, NodeStatus, Role, State};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::mirror::Mirror;
use super::old_disks::OldLogs;
use super::witnesses::Testimony;
use super::{Backup, verify_backup};
use crate::Cluster;
use crate::addresses::{listen_address, parse_address};
use crate::certificates::{is_listening, next_key};
use crate::cluster::EXCHANGE;
use crate::config::Config;
use crate::files::{self, Draft, Readers};
use crate::folder::{self, Folder};

/// Holds the copy and the new keys between runs, so that a restore can wait for an operator.
const WORKBENCH: &str = ".restoring";
const NEW_KEYS: &str = "keys";
/// There while the copy has batches from an old log that have not been held against everybody's word.
const UNCHECKED: &str = "unchecked";
const COPIED: [&str; 2] = [rootbook_replica::SEGMENTS_FOLDER, "archive"];
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Restoring {
    pub backup: PathBuf,
    /// The operator's override: these followers are gone, with whatever only they held.
    pub absent: Vec<String>,
    /// Signed headers from elsewhere, such as receipts.
    pub headers: Vec<SignedHeader>,
    /// The rows of the last batches whose deltas are lost, oldest first.
    pub lost_batches: Vec<Rows>,
    /// The operator's override: go on without what an old disk's log held past its damage.
    pub accepts_damaged_log: bool,
    pub patience: Duration,
}

#[derive(Debug, Serialize)]
pub struct Restored {
    #[serde(flatten)]
    pub at: Backup,
    pub backup_batch: u64,
    /// Of the batches that only a log had sealed. They are saved now, but the old ledger may have
    /// told the exchange nothing, or else voided them on disks that are lost.
    pub ids_only_in_log: Vec<u64>,
    pub ledgers: Vec<String>,
}

impl Cluster {
    /// After a failure, mend what it names and call it again.
    pub async fn restore(&self, restoring: Restoring) -> Result<Restored> {
        let _alone = self.lock()?;
        let roster = self.roster()?;
        for name in &restoring.absent {
            let is_follower = |one: &Member| !matches!(one.role, Role::Ledger | Role::Exchange);
            let is_follower = roster.named(name).is_some_and(is_follower);
            ensure!(is_follower, "--absent: {name} is not a relay, proof server or auditor");
        }
        let ledgers: Vec<_> = roster.with_role(Role::Ledger).cloned().collect();
        let restore = Restore { cluster: self, bench: self.folder(WORKBENCH), ledgers, restoring };
        restore.run().await
    }
}

struct Restore<'a> {
    cluster: &'a Cluster,
    bench: Folder,
    ledgers: Vec<Member>,
    restoring: Restoring,
}

/// Only the final round signs a header that nobody has seen, since only then can nobody show another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Trial,
    Final,
}

impl Restore<'_> {
    /// The restore story.
    async fn run(self) -> Result<Restored> {
        let is_resumed = self.bench.file(NEW_KEYS).exists();
        if !is_resumed {
            self.refuse_if_needless().await?;
        }
        let backup = verify_backup(&self.restoring.backup, Some(self.cluster.trust()?)).await?;
        let mut mirror = self.copy(backup.batch).await?;
        if !is_resumed {
            // A refusal up to here leaves the cluster as it was.
            self.catch_up(&mut mirror, Round::Trial).await?;
        }
        self.shut_out_old_ledger()?;
        // Whoever answers the new exchange key has the new roster, so has heard the last of the old
        // ledger. Only now is what they say final.
        let (newest, ids_only_in_log) = self.catch_up(&mut mirror, Round::Final).await?;
        mirror.close().await?;
        self.install(newest.header())?;
        let ledgers = self.ledgers.iter().map(|member| member.name.clone()).collect();
        Ok(Restored {
            at: Backup::at(&newest),
            backup_batch: backup.batch,
            ids_only_in_log,
            ledgers,
        })
    }

    async fn refuse_if_needless(&self) -> Result<()> {
        let testimony = Testimony::gather(&self.cluster.transport()?, &self.restoring.absent).await;
        if let Some(leader) = testimony.positions.iter().find(|node| node.leader) {
            bail!(
                "the ledger is running, led by {}: a node that is lost rejoins from its peers",
                leader.name
            );
        }
        ensure!(
            testimony.estranged.is_empty(),
            "{} does not know this exchange's key, so the ledger may have been restored from another copy of this folder",
            testimony.estranged.join(", ")
        );
        Ok(())
    }

    /// What an earlier run gathered is kept, unless the backup has more or it may be wrong.
    async fn copy(&self, backup_batch: u64) -> Result<Mirror> {
        let (data, trust) = (self.bench.file(folder::DATA), self.cluster.trust()?);
        if data.exists() {
            let earlier = Mirror::open(&self.bench, trust.clone()).await?;
            let is_ahead = earlier.newest().is_some_and(|newest| newest.batch() >= backup_batch);
            if is_ahead && !self.bench.file(UNCHECKED).exists() {
                return Ok(earlier);
            }
            earlier.close().await?;
            fs::remove_dir_all(&data)?;
        }
        let original = self.restoring.backup.join(folder::DATA);
        let _unchanging = Folder(self.restoring.backup.clone()).claim_data(ReadOnlyDisk::lock)?;
        copy_batches(&original, &data)?.finish()?;
        Mirror::open(&self.bench, trust).await
    }

    /// Brings `mirror` to the newest batch that anybody has heard of, or fails. Also gives the ids of
    /// those after it, which only a log has sealed.
    async fn catch_up(
        &self,
        mirror: &mut Mirror,
        round: Round,
    ) -> Result<(Arc<Published>, Vec<u64>)> {
        let mut testimony = self.hear_everyone().await?;
        let logs = self.salvage(mirror, &mut testimony).await?;
        let (batch, who) = testimony.furthest().unwrap_or_default();
        let feed = mirror.feed(self.cluster.transport()?, Sources::RelaysThenLedgers);
        let Restoring { lost_batches, patience, .. } = &self.restoring;

        let fetched_up_to = batch.saturating_sub(lost_batches.len() as u64);
        let mut reached = mirror.advance(&feed, fetched_up_to, *patience).await.map(drop);
        let last = if round == Round::Final { u64::MAX } else { batch };
        let mut from_log = self.replay_log(mirror, &feed, (&logs, &testimony), last).await?;
        if !from_log.is_empty() {
            reached = Ok(());
        }
        let own = mirror.newest().context("the backup holds no batch")?.batch();
        ensure!(
            own >= fetched_up_to,
            "{who} knows of batch {batch}, but no relay gives the delta of batch {}, and signing that again would fork the history. Bring back a relay or a backup that has it, or give the rows of the last {} with --batch",
            own + 1,
            if batch - own == 1 { "batch".to_owned() } else { format!("{} batches", batch - own) }
        );
        reached?;
        let still_lost = &lost_batches[lost_batches.len() - batch.saturating_sub(own) as usize..];
        for (rows, number) in still_lost.iter().zip(own + 1..) {
            let signed = testimony.headers.iter().find(|(_, signed)| signed.header.batch == number);
            let signed = match signed {
                Some((_, signed)) => *signed,
                None => feed.headers(number, 1).await.with_context(|| {
                    format!("nobody shows the header of batch {number}: give it with --headers")
                })?[0],
            };
            mirror.reenact(&self.cluster.secret()?, signed, rows.clone()).await?;
        }
        let newest = mirror.advance(&feed, batch, *patience).await?;
        testimony.check_against(mirror).await?;

        self.require_old_ledger_stopped().await?;
        let keys = self.cluster.folder(EXCHANGE).signing_keys()?;
        let has_key = keys.iter().any(|key| key.public() == newest.header().next_key);
        ensure!(has_key, "exchange/ lacks the signing key {}", newest.header().next_key);
        if self.bench.file(UNCHECKED).exists() {
            fs::remove_file(self.bench.file(UNCHECKED))?;
            fs::File::open(&self.bench.0)?.sync_all()?;
        }
        from_log.retain(|header| header.batch > batch);
        Ok((newest, from_log.iter().map(|header| header.id).collect()))
    }

    /// A relay may reach a node that this machine cannot.
    async fn require_old_ledger_stopped(&self) -> Result<()> {
        let listening = join_all(self.ledgers.iter().map(is_listening)).await;
        if let Some((alive, _)) = self.ledgers.iter().zip(listening).find(|(_, is_up)| *is_up) {
            bail!(
                "{} is still running, and could go on signing: stop it, and run this again",
                alive.name
            );
        }
        let (transport, deadline) =
            (self.cluster.transport()?, Instant::now() + self.restoring.patience);
        let is_fed = |node: &&NodeStatus| (node.role, node.state) == (Role::Relay, State::Ready);
        while let Some(relay) = Testimony::gather(&transport, &self.restoring.absent)
            .await
            .positions
            .iter()
            .find(is_fed)
        {
            ensure!(
                Instant::now() < deadline,
                "a ledger node is still running, since {} hears from it: stop it, and run this again",
                relay.name
            );
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn hear_everyone(&self) -> Result<Testimony> {
        let (transport, deadline) =
            (self.cluster.transport()?, Instant::now() + self.restoring.patience);
        let mut testimony = loop {
            let testimony = Testimony::gather(&transport, &self.restoring.absent).await;
            if testimony.silent.is_empty() && testimony.estranged.is_empty() {
                break testimony;
            }
            let advice = match self.bench.file(NEW_KEYS).exists() {
                true => {
                    "Copy the new roster.toml to relays and proof servers on other machines, start what is down"
                }
                false => "Start what is down",
            };
            ensure!(
                Instant::now() < deadline,
                "no answer from {}, and any of them may hold a later header. {advice}, and run this again. Name those that are gone for good with --absent",
                testimony.silent.join(", ")
            );
            sleep(RETRY_PAUSE).await;
        };
        let seen = self.cluster.read_seen().context(
            "the exchange may know of a later batch: copy exchange/seen again, or remove it if it is lost",
        )?;
        testimony.headers.extend(seen.map(|seen| ("the exchange".to_owned(), seen)));
        testimony
            .headers
            .extend(self.restoring.headers.iter().map(|one| ("--headers".to_owned(), *one)));
        Ok(testimony)
    }

    async fn salvage(&self, mirror: &Mirror, testimony: &mut Testimony) -> Result<OldLogs> {
        let backup = &self.restoring.backup;
        let mut disks = vec![(backup.display().to_string(), Folder(backup.clone()))];
        for member in &self.ledgers {
            let folder = self.cluster.folder(&member.name);
            // One that is running has been asked instead.
            if folder.file(folder::DATA).exists() && !is_listening(member).await {
                disks.push((member.name.clone(), folder));
            }
        }
        let mut logs = OldLogs::default();
        for disk in disks {
            logs.salvage(disk, self.cluster.trust()?, mirror, testimony).await?;
        }
        if !self.restoring.accepts_damaged_log {
            logs.require_whole()?;
        }
        Ok(logs)
    }

    /// Adds the batches up to `last` that only an old log holds, and gives their headers.
    async fn replay_log(
        &self,
        mirror: &mut Mirror,
        feed: &FeedClient,
        (logs, testimony): (&OldLogs, &Testimony),
        last: u64,
    ) -> Result<Vec<Header>> {
        let newest = |mirror: &Mirror| Some(*mirror.newest()?.header());
        let own = newest(mirror).context("the backup holds no batch")?;
        let (name, sealed) = logs.after(&own, testimony).unwrap_or_default();
        let sealed = &sealed[..sealed.partition_point(|sealed| sealed.batch <= last)];
        let mut added = Vec::new();
        if sealed.is_empty() {
            return Ok(added);
        }
        mirror.advance(feed, own.batch, self.restoring.patience).await?;
        self.bench.write(UNCHECKED, "", Readers::Owner)?;
        let (secret, keys) =
            (self.cluster.secret()?, self.cluster.folder(EXCHANGE).signing_keys()?);
        for one in sealed {
            let replayed = mirror.reenact_sealed(&secret, one, &keys).await;
            replayed
                .with_context(|| format!("cannot replay batch {} of {name}'s log", one.batch))?;
            added.extend(newest(mirror));
        }
        Ok(added)
    }

    /// Replaces the keys of the ledger nodes and the exchange, with no overlap. An old node can then
    /// reach no follower, and this exchange can ask it to sign nothing.
    fn shut_out_old_ledger(&self) -> Result<()> {
        let (cluster, keys) = (self.cluster, Folder(self.bench.file(NEW_KEYS)));
        if !keys.0.exists() {
            files::make_private_folder(&keys.0)?;
        }
        let old = cluster.roster()?;
        let mut members = old.members().to_vec();
        for member in &mut members {
            if member.role == Role::Ledger || member.name == EXCHANGE {
                let key = next_key(&keys, &member.name)?;
                member.key = key.public();
                if member.name == EXCHANGE {
                    cluster
                        .folder(EXCHANGE)
                        .write_credentials(&cluster.credentials_for(member, &key)?)?;
                }
            }
        }
        cluster.publish(&old.with_members(members)?, &cluster.trust()?)
    }

    /// The new keys leave the workbench first, so no later restore takes them for unused.
    fn install(&self, newest: &Header) -> Result<()> {
        let (cluster, keys) = (self.cluster, Folder(self.bench.file(NEW_KEYS)));
        let read = |member: &Member| keys.key(&member.name);
        let node_keys = self.ledgers.iter().map(read).collect::<Result<Vec<_>>>()?;
        fs::remove_dir_all(&keys.0)?;

        let voters: Vec<_> = self.ledgers.iter().map(|member| member.name.clone()).collect();
        self.ledgers.par_iter().zip(&node_keys).try_for_each(|(member, key)| {
            let folder = self.furnish(member)?;
            let data = folder.file(folder::DATA);
            if data.exists() {
                let mut names = (1..).map(|number| folder.file(&format!("data.old-{number}")));
                fs::rename(
                    &data,
                    names.find(|name| !name.exists()).expect("numbers do not run out"),
                )?;
            }
            let draft = copy_batches(&self.bench.file(folder::DATA), &data)?;
            let disk: Arc<dyn Disk> = Arc::new(OsDisk::lock(draft.path())?);
            rootbook_ledger::start_log(&disk, newest, cluster.max_rows()?, &voters)?;
            draft.finish()?;
            // Last, so that a node never joins with the new key and the old disk.
            self.admit(member, key, &folder)
        })?;
        Ok(fs::remove_dir_all(&self.bench.0)?)
    }

    /// The node's folder, which is made afresh if that was lost too.
    fn furnish(&self, member: &Member) -> Result<Folder> {
        let (folder, exchange) = (self.cluster.folder(&member.name), self.cluster.folder(EXCHANGE));
        if !folder.0.exists() {
            files::make_private_folder(&folder.0)?;
        }
        if !folder.file(folder::CONFIG).exists() {
            let (host, port) = parse_address(member.address.as_deref().unwrap_or_default())?;
            let listen = Some(listen_address(host, port));
            Config { listen, ..Config::new(&member.name, Role::Ledger, host) }.write(&folder)?;
        }
        folder.write_secret(&exchange.secret()?)?;
        for (number, key) in
            exchange.signing_key_numbers()?.into_iter().zip(exchange.signing_keys()?)
        {
            folder.write_signing_key(number, &key)?;
        }
        Ok(folder)
    }

    fn admit(&self, member: &Member, key: &NodeKey, folder: &Folder) -> Result<()> {
        folder.write_trust(&self.cluster.trust()?)?;
        folder.write_roster(&self.cluster.roster()?)?;
        folder.write_credentials(&self.cluster.credentials_for(member, key)?)
    }
}

/// The segments and the archive of one data folder, as a draft of another.
fn copy_batches<'a>(from: &Path, to: &'a Path) -> Result<Draft<'a>> {
    let draft = Draft::of(to)?;
    COPIED
        .iter()
        .try_for_each(|part| files::copy_folder(&from.join(part), &draft.path().join(part)))?;
    Ok(draft)
}
