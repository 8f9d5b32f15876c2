//! The cosignatures of the batches in an auditor's own history.
//!
//! New ones come from the feed, since the ledger may fall silent before its store has them. Late ones,
//! and those that a crash lost, are found by listing that store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use rootbook_feed::{CosignatureStore, CosignatureStoreSettings};
use rootbook_io::{Host, NoDisk};
use rootbook_protocol::{BatchNumber, Cosignature, Digest, PROVABLE_ROOTS};
use rootbook_store::{Document, Kept, Name};
use tokio::time::{Instant, sleep};

use super::{Failure, OwnHistory};
use crate::auditor::outbox::Outbox;

pub(super) const LOOK: Duration = Duration::from_secs(1);
/// Each write makes a file, so a busy ledger's are gathered for this long.
pub(super) const GATHERING: Duration = Duration::from_secs(30);
/// A listing takes longer as the history grows, so the pause after it grows by this for each pack.
const PAUSE_A_PACK: Duration = Duration::from_millis(5);
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
const PAGE_NAMES: usize = 1000;

impl OwnHistory {
    pub(super) async fn keep_new_cosignatures(&self) -> Result<Infallible, Failure> {
        let Outbox { host, transport, trust, settings, progress, .. } = &self.auditor;
        let diskless = Host { workers: host.workers.clone(), ..Host::inline(NoDisk) };
        let heard =
            CosignatureStore::open(&diskless, trust.clone(), CosignatureStoreSettings::default())
                .await?;
        let progress = progress.clone();
        let oldest_wanted = move || {
            let accepted = progress.borrow().accepted;
            accepted
                .map_or(BatchNumber::GENESIS, |it| it.header.batch.saturating_sub(PROVABLE_ROOTS))
        };
        tokio::select! {
            biased;
            never = heard.follow_feed_servers(transport, settings.feed, oldest_wanted) => Ok(never),
            failed = self.write_as_heard(&heard) => failed,
        }
    }

    async fn write_as_heard(&self, heard: &CosignatureStore) -> Result<Infallible, Failure> {
        let kept = self.own.current().await?;
        let mut taken = BTreeMap::<BatchNumber, Vec<Cosignature>>::new();
        let mut unwritten = Vec::new();
        let mut written_at = Instant::now();
        loop {
            sleep(LOOK).await;
            let headers: Vec<_> = {
                let accepted = self.auditor.recent.borrow();
                let newest = accepted.iter().rev().take(PROVABLE_ROOTS as usize);
                newest.map(|(it, _)| it.signed.header).collect()
            };
            let before = std::mem::take(&mut taken);
            let waiting = unwritten.len();
            for header in headers.iter().filter(|it| kept.policy.run_of(it.batch).is_some()) {
                let all = heard.cosignatures(header);
                let known = before.get(&header.batch).map_or(&[][..], Vec::as_slice);
                unwritten.extend(all.iter().filter(|one| !known.contains(one)));
                taken.insert(header.batch, all);
            }
            if unwritten.len() == waiting || written_at.elapsed() >= GATHERING {
                kept.store.put_cosignatures(&std::mem::take(&mut unwritten)).await?;
                written_at = Instant::now();
            }
        }
    }

    pub(super) async fn copy_late_cosignatures(&self) -> Result<Infallible, Failure> {
        let mut trust = self.auditor.trust.clone();
        self.copied.lock().clear();
        loop {
            // It may name auditors whose cosignatures were passed over.
            if trust.borrow_and_update().has_changed() {
                self.copied.lock().clear();
            }
            let stored = self.stored_so_far().await;
            let kept = self.own.current().await?;
            let listed = self.packs_by_group(kept.policy.floor()).await?;
            let packs: usize = listed.values().sum();
            let pause = PAUSE_A_PACK.mul_f64(packs as f64).clamp(LEAST_PAUSE, LONGEST_PAUSE);
            self.copied.lock().retain(|group, _| listed.contains_key(group));
            for (&group, &packs) in listed.iter().rev() {
                let last = stored.min(group + (Name::COSIGNED_BATCHES - 1));
                // Noted first, so that damage which is found meanwhile undoes it.
                let before = self.copied.lock().insert(group, (packs, last));
                if before != Some((packs, last)) && !self.copy_group(&kept, last).await? {
                    self.copied.lock().remove(&group);
                }
            }
            sleep(pause).await;
        }
    }

    /// From the group of `floor` on, by each group's first batch.
    async fn packs_by_group(
        &self,
        floor: BatchNumber,
    ) -> Result<BTreeMap<BatchNumber, usize>, Failure> {
        let first = floor.round_down(Name::COSIGNED_BATCHES);
        let start = Name::Document(Document::Cosignatures, first, Digest::ZERO);
        let stored = self.stored_so_far().await;
        let mut after = Some(start.to_string());
        let mut counts = BTreeMap::new();
        loop {
            let mut page =
                self.theirs.objects().list(start.folder(), after.as_deref(), PAGE_NAMES).await?;
            let groups = page.iter().filter_map(|text| Name::parse(text)?.batch());
            for group in groups.filter(|group| (first..=stored).contains(group)) {
                *counts.entry(group).or_default() += 1;
            }
            if page.len() < PAGE_NAMES {
                return Ok(counts);
            }
            after = page.pop();
        }
    }

    /// Takes what it lacks of the group of `last`, up to that batch. False if there may be more.
    async fn copy_group(&self, kept: &Kept, last: BatchNumber) -> Result<bool, Failure> {
        let held = kept.store.cosignatures_of_group(last).await.found;
        let mut offered =
            self.theirs.unfounded(kept.store.slicing()).cosignatures_of_group(last).await;
        let trust = self.auditor.trust.borrow().clone();
        offered.found.retain(|one| {
            let is_kept = one.batch <= last && kept.policy.run_of(one.batch).is_some();
            is_kept && !held.contains(one) && trust.ever_counts(one) && one.is_signed()
        });
        kept.store.put_cosignatures(&offered.found).await?;
        Ok(offered.doubt.is_none())
    }
}
