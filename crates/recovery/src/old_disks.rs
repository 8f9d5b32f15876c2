//! What the lost ledger's surviving disks add to a restore. None of them is written to.

use std::cmp::Reverse;

use anyhow::{Context, Result, bail, ensure};
use rootbook_feed::DeltaCache;
use rootbook_io::Host;
use rootbook_io::Knowledge::{Has, HasNone, Unknown};
use rootbook_ledger::{Memory, OldLog, Sealed};
use rootbook_protocol::{BatchId, BatchNumber, Form, Header, SignedHeader};

use crate::Recovery;
use crate::chain::Chain;
use crate::folder::Folder;
use crate::witnesses::Witnesses;

/// Each disk's log, with the disk's name. The first is the one that Raft would elect.
#[derive(Default)]
pub struct OldLogs(Vec<(String, OldLog)>);

impl OldLogs {
    /// Gives `chain` the later batches in a disk's archive, and `witnesses` all that it
    /// knows.
    pub async fn salvage(
        &mut self,
        (name, folder): (&str, &Folder),
        cluster: &Recovery,
        chain: &mut Chain,
        witnesses: &mut Witnesses,
    ) -> Result<()> {
        let read = async {
            let lock = || folder.claim_data(|data| cluster.platform().lock_to_read(data));
            let mut log = OldLog::read(&*lock()?, witnesses.anchored.last_slot.as_ref())?;
            chain.notes.extend(std::mem::take(&mut log.notes));
            let mut headers = salvage_archive(folder, cluster, chain).await?;
            match Memory::read(&*lock()?)?.contradiction {
                Has(shown) => headers.push(shown),
                HasNone => {}
                Unknown => bail!(
                    "`contradiction` is damaged, and held a header that may be the newest. Copy it from another node, or remove it"
                ),
            }
            Ok((headers, log))
        };
        let (headers, log) =
            read.await.with_context(|| format!("cannot read what is left of {name}'s data/"))?;
        let who = format!("{name}'s disk");
        witnesses.headers.extend(headers.into_iter().map(|signed| (who.clone(), signed)));
        witnesses.numbers.push((who, log.checkpoint_batch));
        self.0.push((name.to_owned(), log));
        self.0.sort_by_key(|(_, log)| Reverse((log.has_run, log.last)));
        Ok(())
    }

    /// Fails if damage has cut a log short. Another that seems to go as far is no excuse, since it
    /// may be from before an earlier restore.
    pub fn require_whole(&self) -> Result<()> {
        if let Some((name, _)) = self.0.iter().find(|(_, log)| log.lost_up_to > log.last) {
            bail!(
                "{name}'s log is damaged, and batches may have been published past the damage. Bring every disk that is left, and then go on with --accept-damaged-log"
            );
        }
        Ok(())
    }

    /// The seals that follow `newest`, and whose they are. Of the logs that no known header
    /// overrules and that reach that far, the latest decides: it knows which seals were voided.
    pub fn after(&self, newest: &Header, witnesses: &Witnesses) -> Option<(&str, &[Sealed])> {
        let logs = self.not_overruled(newest, witnesses).into_iter();
        let logs = logs.filter(|(_, log)| log.checkpoint_batch <= newest.batch);
        let furthest = witnesses.furthest().map_or(BatchNumber::GENESIS, |(batch, _)| batch);
        // Among equals `min_by_key` takes the first, which is the latest.
        let (name, log) =
            logs.min_by_key(|(_, log)| furthest.saturating_since(log.newest_batch()))?;
        Some((name, &log.sealed[log.sealed.partition_point(|it| it.batch <= newest.batch)..]))
    }

    /// Fails if any log has seals after the last known header. A later log that lacks them is no
    /// proof that they were voided: each restore begins a new log.
    pub fn require_none_unproven(&self, newest: &Header, witnesses: &Witnesses) -> Result<()> {
        let shown = witnesses.furthest_header().unwrap_or(BatchNumber::GENESIS).max(newest.batch);
        for (name, log) in self.not_overruled(newest, witnesses) {
            let unproven = log.sealed.iter().filter(|one| one.batch > shown);
            let ids = Vec::from_iter(unproven.map(|one| one.id.to_string()));
            ensure!(
                ids.is_empty(),
                "only {name}'s log holds the ids {}, and it cannot show whether they were saved or rejected. Give the last id that the exchange was told is saved, and its root, with --last-saved-id and --last-saved-root",
                ids.join(", ")
            );
        }
        Ok(())
    }

    /// Fails if another log has a rival to one of `name`'s seals that no header proves. Terms
    /// cannot settle that, for the same reason.
    pub fn require_no_rival(
        &self,
        (name, unproven): (&str, &[Sealed]),
        newest: &Header,
        witnesses: &Witnesses,
    ) -> Result<()> {
        for (other, log) in self.not_overruled(newest, witnesses) {
            let is_rival = |one: &&Sealed| {
                unproven.iter().any(|own| own.batch == one.batch && own.header != one.header)
            };
            if let Some(Sealed { batch, .. }) = log.sealed.iter().find(is_rival) {
                bail!(
                    "{name} and {other} sealed batch {batch} differently. Bring the exchange's `seen`. Or take away the disk that is from before an earlier restore, and if neither is, that of {other}"
                );
            }
        }
        Ok(())
    }

    /// Fails if a log holds the saved `id`, which `name`'s lacks though it passes for the latest.
    /// That seal was voided and the id sent again, unless a restore lies between the two
    /// logs.
    pub fn require_none_hidden(
        &self,
        (name, id): (&str, BatchId),
        newest: &Header,
        witnesses: &Witnesses,
    ) -> Result<()> {
        let holds_it = |(_, log): &&(_, OldLog)| log.sealed.iter().any(|one| one.id == id);
        let holder = self.not_overruled(newest, witnesses).into_iter().find(holds_it);
        if let Some((other, _)) = holder.filter(|(_, log)| log.checkpoint_batch <= newest.batch) {
            bail!(
                "{other}'s log holds id {id}, but that of {name} passes for later and lacks it. Move {name}'s data/raft away if it is from before an earlier restore, or from after one that lacked {other}'s log and no batch was saved since. If neither, bring the exchange's `seen`, or a newer disk"
            );
        }
        Ok(())
    }

    /// Those that no known header overrules.
    fn not_overruled(&self, newest: &Header, witnesses: &Witnesses) -> Vec<&(String, OldLog)> {
        let known = || witnesses.headers.iter().map(|(_, signed)| &signed.header).chain([newest]);
        let stands = |(_, log): &&(_, OldLog)| {
            !known().any(|it| log.is_overruled_by(it))
                && !log.sealed.iter().any(|sealed| witnesses.anchored.overrules(sealed))
        };
        self.0.iter().filter(stands).collect()
    }
}

/// Gives `chain` the batches that follow its own in the disk's archive, up to the first gap. Returns
/// the newest headers there.
pub async fn salvage_archive(
    folder: &Folder,
    cluster: &Recovery,
    chain: &mut Chain,
) -> Result<Vec<SignedHeader>> {
    let disk = folder.claim_data(|data| cluster.platform().lock_to_read(data))?;
    let host = Host { disk, metrics: Default::default(), ..chain.host.clone() };
    let old = DeltaCache::open(&host, Default::default()).await?;
    let is_ours = |head: &Header| head.ledger == chain.newest().header().ledger;
    ensure!(old.head().is_none_or(|it| is_ours(it.header())), "it belongs to another ledger");
    while let Ok(next) = old.batch(chain.newest().batch() + 1, Form::Open, None).await
        && next.header().check_follows(chain.newest().header()).is_ok()
    {
        chain.append(next).await?;
    }
    let mut newest = rootbook_feed::newest_headers(&*host.disk)?;
    newest.extend(old.head().map(|head| head.signed));
    Ok(newest)
}
