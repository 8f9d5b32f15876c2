//! Finding damage and gaps in the background, and filling them from the store or from peers.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use rootbook_io::{Lane, Retry};
use rootbook_protocol::{BatchNumber, Form};
use tokio::time::sleep;

use super::bounds::MOST_FILES;
use super::header_file::{self, Slot};
use super::state::State;
use super::{DeltaCache, ReadError, Unfetched, Unstored, Wanted, asset_file};
use crate::{FeedClient, FeedError, MAX_HEADERS};

pub(super) const RUN: u64 = MAX_HEADERS as u64;
const QUEUED_AT_ONCE: usize = 8;

#[derive(Debug, thiserror::Error)]
pub(super) enum RepairError {
    #[error(transparent)]
    Fetch(#[from] FeedError),
    #[error(transparent)]
    Unfetched(#[from] Unfetched),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] super::WriteError),
    #[error("the peers' headers do not join ours at batch {0}")]
    Unjoined(BatchNumber),
    /// Every peer has said so.
    #[error("no peer has the header of batch {0}")]
    Lost(BatchNumber),
    #[error("only {holders} may have the header of batch {batch}, but is silent or cannot read it")]
    Withheld { batch: BatchNumber, holders: String },
}

/// Deltas that are missing from here on are fetched unasked, and older ones only once they are read.
/// So a floor that is far behind does not bring the whole store onto this disk.
fn unbroken_from(state: &State, newest: BatchNumber) -> BatchNumber {
    let furthest = newest.saturating_sub(MOST_FILES).min(state.queue_start.unwrap_or(newest));
    state.floor.unwrap_or(newest).clamp(furthest, newest)
}

impl DeltaCache {
    /// Scrubs the files. From the store or from `peers`, it fetches every header that is damaged or
    /// missing, and every such delta that is needed. Drop the future to stop it.
    pub async fn mend(&self, peers: &FeedClient) -> Infallible {
        tokio::select! {
            biased;
            never = self.repair(peers) => never,
            never = self.sample_headers().then(|()| self.scrub_headers()) => never,
            never = self.scrub_batches() => never,
        }
    }

    /// Headers are kept for ever, so each pass reads only so many, from where the last left off.
    async fn scrub_headers(&self) -> Infallible {
        let settings = self.0.settings;
        let runs_per_pass = settings.scrub_header_bytes.div_ceil(header_file::bytes(MAX_HEADERS));
        let mut unread_runs = 0;
        loop {
            let end = self.until(|state| state.newest()).await + 1;
            let last = if unread_runs == 0 { end.0.div_ceil(RUN) } else { unread_runs };
            unread_runs = last.saturating_sub(runs_per_pass.max(1));
            // Newest first, since those are the ones asked for.
            for first in (unread_runs..last).rev().map(|run| BatchNumber(run * RUN)) {
                let slots = self.slots(Lane::Background, first..end.min(first + RUN)).await;
                self.0.state.lock().note_handovers(slots.iter().filter_map(Slot::header));
                let absent = BatchNumber::each(first..)
                    .zip(&slots)
                    .filter(|(_, slot)| slot.header().is_none());
                if let Some((batch, _)) = absent.last() {
                    self.found_absent_header(batch, &slots);
                }
                self.pace(header_file::bytes(slots.len())).await;
            }
            sleep(Duration::from_millis(settings.scrub_pause_ms)).await;
        }
    }

    async fn pace(&self, bytes_read: u64) {
        let rate = self.0.settings.scrub_bytes_per_s.max(1);
        sleep(Duration::from_secs_f64(bytes_read as f64 / rate as f64)).await;
    }

    async fn scrub_batches(&self) -> Infallible {
        let settings = self.0.settings;
        loop {
            let end = self.until(|state| state.newest()).await + 1;
            self.scrub_assets().await;
            let mut before = end;
            while let Some((batch, size)) = self.next_to_scrub(before) {
                let _damage_is_queued =
                    self.read_file(Lane::Background, batch, Wanted::Whole).await;
                self.pace(size).await;
                before = batch;
            }
            self.0.meters.scrubs.inc();
            sleep(Duration::from_millis(settings.scrub_pause_ms)).await;
        }
    }

    /// The list is in memory, so this needs no peer.
    async fn scrub_assets(&self) {
        let expected = self.0.state.lock().filed_assets.count();
        let filed = self.on_disk(Lane::Background, asset_file::read).await;
        for damage in &filed.damage {
            tracing::warn!(%damage, "found damage in the archive");
            self.0.meters.damaged.inc();
        }
        // A longer list than ours is being written now, or could not be read at the start.
        if filed.list.count() < expected || (filed.list.count() == expected && !filed.is_doubled) {
            self.0.state.lock().must_refile_assets = true;
            self.0.to_write.notify_one();
        }
    }

    fn next_to_scrub(&self, before: BatchNumber) -> Option<(BatchNumber, u64)> {
        let state = self.0.state.lock();
        state.stored.range(..before).next_back().map(|(&batch, &size)| (batch, size))
    }

    async fn repair(&self, peers: &FeedClient) -> Infallible {
        let shortest = Duration::from_millis(self.0.settings.retry_ms);
        let (mut retry, mut is_failing) = (Retry::doubling(shortest, 16 * shortest), false);
        loop {
            let mut failure = self.reread_past_head().await.err();
            failure = self.repair_absent_headers(peers).await.err().or(failure);
            let at_once = self.0.state.lock().queue_start.map_or(1, |_| QUEUED_AT_ONCE);
            let repairs = stream::iter(self.batches_due()).map(|it| self.repair_batch(peers, it));
            let mut repairs = repairs.buffer_unordered(at_once);
            while let Some(repaired) = repairs.next().await {
                failure = repaired.err().or(failure);
            }
            let Some(error) = failure else {
                is_failing = false;
                retry.reset();
                self.0.to_repair.notified().await;
                continue;
            };
            if !std::mem::replace(&mut is_failing, true) {
                tracing::warn!(%error, "cannot repair the archive yet");
            }
            retry.pause().await;
        }
    }

    /// Finds where a copy of the headers was cut short, far sooner than the scrub would. They are
    /// copied downwards a run at a time, so what is left ends with a run, or just behind a delta.
    async fn sample_headers(&self) {
        let ends =
            BatchNumber(RUN).through(self.until(|state| state.newest()).await).step_by(MAX_HEADERS);
        let starts = self.delta_ranges().into_iter().map(|stretch| stretch.start);
        for batch in ends.chain(starts).filter_map(|end| end.checked_sub(1)) {
            let slots = self.slots(Lane::Disk, batch..batch + 1).await;
            if slots[0].header().is_none() && Some(batch) < self.0.state.lock().newest() {
                self.0.state.lock().uncopied_headers.insert(batch);
                self.found_absent_header(batch, &slots);
            }
        }
        self.0.state.lock().is_sampled = true;
    }

    /// What [`Self::mend`] has yet to make durable before this archive can stand in for its peers'.
    /// That is every header, and the deltas from the floor on, as far as they can be had.
    pub fn uncopied(&self) -> Option<&'static str> {
        let durable = self.0.durable.borrow().unwrap_or(BatchNumber::GENESIS);
        let state = self.0.state.lock();
        if !state.is_sampled || !state.uncopied_headers.is_empty() {
            return Some("older headers");
        }
        let needed = unbroken_from(&state, durable)..durable;
        let lacks_some = |offered: &Range<BatchNumber>| {
            let end = offered.end.min(needed.end);
            let wanted = offered.start.max(needed.start).min(end)..end;
            let lost =
                state.unrepaired.range(wanted.clone()).filter(|it| !state.stored.contains_key(it));
            let settled = state.stored.range(wanted.clone()).count() + lost.count();
            (settled as u64) < wanted.end - wanted.start
        };
        let offered = state.on_offer.as_deref().unwrap_or(std::slice::from_ref(&needed));
        offered.iter().any(lacks_some).then_some("the deltas that a restart or the store needs")
    }

    /// The newest files may have failed at the start through a passing fault, and so may the peers'.
    async fn reread_past_head(&self) -> Result<(), RepairError> {
        let unread = {
            let state = self.0.state.lock();
            Vec::from_iter(state.suspects.iter().copied().filter(|it| Some(*it) > state.newest()))
        };
        let mut outcome = Ok(());
        for batch in unread {
            match self.read_file(Lane::Background, batch, Wanted::Whole).await {
                Ok(whole) => self.append(whole).await?,
                Err(error) => outcome = Err(error.into()),
            }
        }
        outcome
    }

    /// The batches to fetch, newest first.
    fn batches_due(&self) -> Vec<BatchNumber> {
        let state = self.0.state.lock();
        let newest = state.newest().unwrap_or(BatchNumber::GENESIS);
        let needed = unbroken_from(&state, newest)..newest;
        let is_missing =
            |batch: &BatchNumber| !state.stored.contains_key(batch) && !state.is_unwritten(*batch);
        // Only its owner may bring the archive a peer's batch that is past the head.
        let suspects = state.suspects.iter().rev().filter(|&&batch| Some(batch) <= state.newest());
        suspects.copied().chain(BatchNumber::each(needed).rev().filter(is_missing)).collect()
    }

    async fn repair_batch(
        &self,
        peers: &FeedClient,
        batch: BatchNumber,
    ) -> Result<(), RepairError> {
        // The writer drops any other. A start needs the newest file, whatever the floor.
        if !self.may_need(batch) && Some(batch) < *self.0.durable.borrow() {
            return Ok(());
        }
        // A file that the disk would not give may be sound.
        if self.read_file(Lane::Background, batch, Wanted::Whole).await.is_ok() {
            let mut state = self.0.state.lock();
            state.suspects.remove(&batch);
            state.unrepaired.remove(&batch);
            return Ok(());
        }
        // Giving the failing store its head start for each batch of a queue would take an hour.
        let is_queued = self.0.state.lock().queue_start.is_some_and(|start| start <= batch);
        let fetched = if is_queued && let Ok(whole) = peers.batch(batch, Form::Open, None).await {
            Ok(whole)
        } else {
            self.fetch(batch, Wanted::Whole, Some(peers)).await
        };
        if let Err(Unfetched { store, peers: FeedError::Gone }) = &fetched
            && store.is_lack()
        {
            let mut state = self.0.state.lock();
            if state.unrepaired.insert(batch) {
                tracing::error!(batch = batch.0, %store, "no peer has a batch that is needed here");
            }
            if matches!(store, Unstored::Gone) && !state.unread.contains(&batch) {
                return Ok(());
            }
        }
        let whole = fetched?;
        self.append(whole).await?;
        self.flush().await?;
        tracing::info!(batch = batch.0, "repaired a batch in the archive");
        self.0.meters.repaired.inc();
        Ok(())
    }
}
