//! What a feed server reads from the store's packs: to answer for old batches, to empty its outbox,
//! and to tell each auditor its gaps.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_io::Retry;
use rootbook_protocol::{BatchNumber, Cosignature, Digest, PROVABLE_ROOTS, PublicKey};
use rootbook_rpc::Refusal;
use rootbook_store::{Cosigned, Cosigner, Coverage, Document, HistoryError, Kept, Name};
use tokio::time::{sleep, timeout};

use super::CosignatureStore;
use super::handle::is_unlisted;
use super::outbox::group_of;
use super::window::PER_AUDITOR_AND_BATCH;

pub(super) const GROUPS_AT_ONCE: usize = 8;
/// Older groups that one refresh reads again: nine hours of batches.
const MOST_DISPUTED: usize = 1024;
const TICK: Duration = Duration::from_millis(500);
const FIRST_REFRESH: Duration = Duration::from_secs(5);
pub(super) const REFRESH: Duration = Duration::from_secs(600);
const LOOK_FOR_LOSSES: Duration = Duration::from_secs(10);
/// Less than its callers wait.
const LOOK_UP_TIMEOUT: Duration = Duration::from_millis(2500);

/// The store's cosignatures of one group of batches.
pub(super) struct Packed {
    sound: BTreeMap<(BatchNumber, PublicKey), Vec<Cosignature>>,
    /// Why there were more.
    damage: Option<HistoryError>,
}

impl Packed {
    pub(super) fn wants(&self, new: &Cosignature) -> bool {
        let kept = self.sound.get(&(new.batch, new.auditor));
        kept.is_none_or(|kept| kept.len() < PER_AUDITOR_AND_BATCH && !kept.contains(new))
    }

    pub(super) fn add(&mut self, new: Cosignature) {
        self.sound.entry((new.batch, new.auditor)).or_default().push(new);
    }

    fn all(&self) -> impl Iterator<Item = &Cosignature> {
        self.sound.values().flatten()
    }
}

fn is_kept(kept: &Kept, batch: BatchNumber) -> bool {
    kept.policy.keeps(Name::Document(Document::Cosignatures, group_of(batch), Digest::ZERO))
}

fn has_more(now: &[RangeInclusive<BatchNumber>], before: &[RangeInclusive<BatchNumber>]) -> bool {
    now.iter().any(|stretch| !before.iter().any(|earlier| earlier.contains(stretch.start())))
}

/// The first batch of each group that `batches` touch, newest first.
pub(super) fn groups(batches: RangeInclusive<BatchNumber>) -> Vec<BatchNumber> {
    let numbers =
        batches.start().0 / Name::COSIGNED_BATCHES..=batches.end().0 / Name::COSIGNED_BATCHES;
    numbers.rev().map(|group| BatchNumber(group * Name::COSIGNED_BATCHES)).collect()
}

impl CosignatureStore {
    /// Puts back in the outbox those of a group that it still has, and the store has lost.
    fn offer_again(&self, kept: &Kept, first: BatchNumber, packed: &Packed) {
        let belongs = self.belonging(kept);
        let head = self.beside().head();
        let held = &mut *self.0.held.lock();
        let batches = first.through(first.saturating_add(Name::COSIGNED_BATCHES - 1));
        for one in batches.flat_map(|batch| held.window.of_batch(batch)) {
            if Some(one.batch) <= head
                && packed.wants(one)
                && belongs(one)
                && held.outbox.wants(one)
            {
                held.outbox.add(*one);
            }
        }
    }

    /// All that it and the store have for a batch of any age, under whatever header and key.
    pub(crate) async fn of_batch(&self, batch: BatchNumber) -> Result<Vec<Cosignature>, Refusal> {
        // Memory first, since a cosignature leaves it only once it is in the store.
        let mut all: Vec<_> = {
            let held = self.0.held.lock();
            held.window.of_batch(batch).chain(held.outbox.of_batch(batch)).copied().collect()
        };
        let Some(beside) = &self.0.beside else { return Ok(all) };
        let look_up = async {
            let kept = match beside.history.last_known() {
                Some(kept) => kept,
                None => beside.history.current().await?,
            };
            // The whole group, so that auditors are asked for whatever it has lost.
            let read = kept.store.cosignatures_around(batch).await;
            let packed = self.take_in(group_of(batch), read).await?;
            // A sweep may have come in between.
            Ok::<_, HistoryError>((packed, beside.history.current().await?))
        };
        let answer = timeout(LOOK_UP_TIMEOUT, look_up).await;
        let answer = answer.map_err(|_| Refusal::unavailable("the store does not answer"))?;
        let (packed, kept) = answer.map_err(Refusal::unavailable)?;
        if !is_kept(&kept, batch) {
            return Err(Refusal::gone(format!("batch {batch} is no longer kept")));
        }
        self.offer_again(&kept, group_of(batch), &packed);
        all.extend(packed.all().filter(|one| one.batch == batch));
        all.sort_unstable_by_key(|one| (one.auditor, one.signature.0));
        all.dedup();
        let Some(damage) = packed.damage else { return Ok(all) };
        // Damage lasts, and must not hide a receipt that the rest can make.
        if let Ok(own) = beside.archive.headers(batch, 1).await
            && let about =
                Vec::from_iter(all.iter().filter(|it| it.is_about(&own[0].header)).copied())
            && self.trust().count_cosigners(&own[0].header, &about).is_ok()
        {
            return Ok(all);
        }
        Err(Refusal::unavailable(damage))
    }

    /// Those of `batches` that are kept, and that it knows to lack `cosigner`'s cosignature.
    pub(crate) fn uncosigned(
        &self,
        cosigner: Cosigner,
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<Vec<RangeInclusive<BatchNumber>>, Refusal> {
        let Some(beside) = &self.0.beside else { return Ok(Vec::new()) };
        let from = self.trust().earliest_batch_of(cosigner.auditor).max(*batches.start());
        let known = beside.history.last_known().zip(beside.head());
        let held = self.0.held.lock();
        let Some((kept, head)) = known.filter(|_| held.packed.known_from < BatchNumber::MAX) else {
            return Err(Refusal::unavailable("it has yet to read the store"));
        };
        let to = head.min(*batches.end());
        let waiting = held.outbox.of_auditor(cosigner.auditor);
        let waiting = waiting.filter(|one| Cosigner::of(one) == cosigner).map(|one| one.batch);
        let waiting = Vec::from_iter(waiting);
        let needed = kept.policy.cosigned().into_iter();
        let asked = needed.map(|batches| from.max(*batches.start())..=to.min(*batches.end()));
        let asked = asked.filter(|batches| !batches.is_empty());
        Ok(asked.flat_map(|it| held.packed.gaps(cosigner, it, waiting.iter().copied())).collect())
    }

    pub(super) async fn watch_the_store(&self) -> Infallible {
        let emptying = async {
            let mut retry = Retry::doubling(TICK, FIRST_REFRESH);
            loop {
                match self.release_the_stored().await {
                    Ok(()) => retry.reset(),
                    Err(error) => tracing::debug!(%error, "cannot look for cosignatures"),
                }
                sleep(retry.next_pause()).await;
            }
        };
        let refreshing = async {
            let mut pauses = Retry::doubling(FIRST_REFRESH, REFRESH);
            drop(self.beside().archive.watch_head().wait_for(Option::is_some).await);
            loop {
                let retry = Retry::doubling(TICK, FIRST_REFRESH);
                let _only_success_ends_it = retry.run(|| self.refresh()).await;
                if timeout(pauses.next_pause(), self.until_packs_are_lost()).await.is_ok() {
                    pauses.reset();
                }
            }
        };
        let timing = async {
            let help = "How long the oldest cosignature here has waited to be seen in the store";
            let gauge = self.0.metrics.gauge("cosignature_unstored_seconds", help);
            loop {
                let head = self.beside().head().unwrap_or_default();
                gauge.set(self.0.held.lock().outbox.longest_wait(head).as_secs_f64());
                sleep(2 * TICK).await;
            }
        };
        tokio::select! {
            biased;
            never = emptying => never,
            never = refreshing => never,
            never = timing => never,
        }
    }

    /// A store that is put back loses its newest packs, so only those are read again. Batches that a
    /// restore brings back may have lost theirs to a sweep.
    async fn until_packs_are_lost(&self) {
        let recent = || self.beside().head().unwrap_or_default().saturating_sub(PROVABLE_ROOTS);
        let needed = || self.beside().history.last_known().map(|kept| kept.policy.cosigned());
        let mut from = recent();
        loop {
            let needed_before = needed();
            // Other tasks read groups too, and so may be the first to forget what was lost.
            let mut remembered = self.0.held.lock().packed.clone();
            sleep(LOOK_FOR_LOSSES).await;
            remembered.merge(&self.0.held.lock().packed);
            let next = recent();
            match self.read_groups(from..=next + PROVABLE_ROOTS).await {
                Ok(()) => from = next,
                Err(error) => tracing::debug!(%error, "cannot look for cosignatures"),
            }
            let has_regained =
                needed().zip(needed_before).is_some_and(|(now, before)| has_more(&now, &before));
            if has_regained || remembered.beyond(&self.0.held.lock().packed).next().is_some() {
                return;
            }
        }
    }

    async fn read_groups(&self, batches: RangeInclusive<BatchNumber>) -> Result<(), HistoryError> {
        let kept = self.beside().history.current().await?;
        for first in groups(batches) {
            self.read_group(&kept, first).await?;
        }
        Ok(())
    }

    async fn release_the_stored(&self) -> Result<(), HistoryError> {
        let firsts = self.0.held.lock().outbox.to_look_for();
        if firsts.is_empty() {
            return Ok(());
        }
        let kept = &self.beside().history.current().await?;
        let release = |first| async move {
            let packed = self.read_group(kept, first).await?;
            let belongs = self.belonging(kept);
            self.0.held.lock().outbox.release(first, |one| !(packed.wants(one) && belongs(one)));
            Ok(())
        };
        stream::iter(firsts).map(release).buffer_unordered(GROUPS_AT_ONCE).try_collect().await
    }

    /// Which cosignatures belong in the store. Feed servers wait only for those that ledger nodes pack.
    pub(super) fn belonging(&self, kept: &Kept) -> impl Fn(&Cosignature) -> bool + use<> {
        let trust = self.trust();
        let roster = self.beside().transport.roster();
        let kept = kept.clone();
        move |one| {
            let is_admitted =
                || roster.with_key(&one.auditor.0).is_some_and(|it| it.role.is_auditor());
            is_kept(&kept, one.batch)
                && (trust.ever_counts(one) || (is_unlisted(&trust, one) && is_admitted()))
        }
    }

    /// Reads the newest stored coverage, and the packs since. Gives the newest batch, and that coverage.
    pub(super) async fn refresh(
        &self,
    ) -> Result<(BatchNumber, Option<(BatchNumber, Coverage)>), HistoryError> {
        let kept = &self.beside().history.current().await?;
        let head = self.beside().head().unwrap_or_default();
        let newest = kept.last_batch().await?.max(head);
        let stored = kept.store.coverage(newest).await?;
        let mut from = newest.saturating_sub(PROVABLE_ROOTS);
        let mut known_from = group_of(from);
        // Those were packed late, or else the store has lost them, perhaps with every coverage.
        let told = stored.as_ref().map(|(_, coverage)| coverage.clone()).unwrap_or_default();
        let remembered = self.0.held.lock().packed.clone();
        let disputed = BTreeSet::from_iter(remembered.beyond(&told).flat_map(|(_, it)| groups(it)));
        if let Some((batch, coverage)) = &stored {
            from = from.min(batch.saturating_sub(PROVABLE_ROOTS));
            known_from = known_from.min(coverage.known_from);
            let packed = &mut self.0.held.lock().packed;
            // Until the packs since have been read, they would pass for a gap.
            let before = packed.known_from;
            packed.merge(coverage);
            packed.known_from = before;
        } else {
            // All that it remembers is read again below, so it still knows where the gaps are.
            known_from = known_from.min(remembered.known_from);
        }
        let read = |first| async move {
            let packed = self.read_group(kept, first).await?;
            self.offer_again(kept, first, &packed);
            // Proof servers need these, and their auditors may be away.
            let provable = packed.all().filter(|one| one.batch + PROVABLE_ROOTS >= newest);
            let provable = Vec::from_iter(provable.copied());
            let _only_sound_ones_are_kept = self.add_within(None, None, provable).await;
            Ok::<_, HistoryError>(())
        };
        let mut firsts = groups(from..=newest);
        let mut older = disputed.range(..group_of(from)).rev();
        firsts.extend(older.by_ref().take(MOST_DISPUTED));
        // The rest count as absent. Their auditors offer them again, and packing reads before it writes.
        for &first in older {
            self.0.held.lock().packed.forget(first..first + Name::COSIGNED_BATCHES);
        }
        let reads = stream::iter(firsts).map(read);
        reads.buffer_unordered(GROUPS_AT_ONCE).try_collect::<()>().await?;
        self.0.held.lock().packed.known_from = known_from;
        Ok((newest, stored))
    }

    /// What damage took counts as absent, so that it is asked for and packed again.
    pub(super) async fn read_group(
        &self,
        kept: &Kept,
        first: BatchNumber,
    ) -> Result<Packed, HistoryError> {
        self.take_in(first, kept.store.cosignatures_of_group(first).await).await
    }

    async fn take_in(
        &self,
        first: BatchNumber,
        Cosigned { found, doubt }: Cosigned,
    ) -> Result<Packed, HistoryError> {
        if let Some(silence @ HistoryError::Unknown(_)) = &doubt
            && !silence.is_unreadable()
        {
            return Err(silence.clone());
        }
        let mut packed = Packed { sound: BTreeMap::new(), damage: doubt };
        found.into_iter().for_each(|one| packed.add(one));
        self.note_group(first, &packed).await;
        Ok(packed)
    }

    /// An auditor that has followed a thief has cosigned other headers for the same batches, and
    /// those leave a gap. Without its own header a feed server cannot tell, and asks for nothing.
    pub(super) async fn note_group(&self, first: BatchNumber, packed: &Packed) {
        let count = Name::COSIGNED_BATCHES as usize;
        let headers = self.beside().archive.run_of_headers(first, count, true).await;
        let hashes = headers.iter().flatten().map(|it| (it.header.batch, it.header.hash()));
        let hashes = BTreeMap::from_iter(hashes);
        let is_own = |one: &&Cosignature| hashes.get(&one.batch).is_none_or(|&it| it == one.header);
        let coverage = &mut self.0.held.lock().packed;
        coverage.forget(first..first.saturating_add(Name::COSIGNED_BATCHES));
        packed.all().filter(is_own).for_each(|one| coverage.insert(one));
    }
}
