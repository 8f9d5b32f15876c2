//! Beginning a run of the auditor's own history, and adding each accepted batch to it.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_feed::{Batch, FeedError};
use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, Form, Header, SignedHeader};
use rootbook_store::{Command, HistoryError, HistoryStore, Kept, Life, Policy, Run};

use super::trail::Trail;
use super::{Failure, OwnHistory};
use crate::auditor::header_ring::kept_header;

impl OwnHistory {
    pub(super) async fn found(&self, beginning: BatchNumber, keep_ms: u64) -> Result<(), Failure> {
        let base = self.write_base(beginning).await?.header;
        self.own
            .found(base.slicing, Policy::new(vec![Run::new(base.batch, None)], keep_ms))
            .await?;
        tracing::info!(batch = base.batch.0, "this auditor's own history begins");
        Ok(())
    }

    pub(super) async fn record(&self) -> Result<Infallible, Failure> {
        let kept = self.own.current().await?;
        let mut last = self.last_sound(&kept).await?;
        loop {
            self.stored.send_replace(Some(last.header.batch));
            let end = tokio::select! {
                biased;
                () = self.found_a_hole.notified() => {
                    // Following on from before the hole ends the run there.
                    last = self.last_sound(&self.own.current().await?).await?;
                    continue;
                }
                end = self.follow(&kept.store, last) => end?,
            };
            last = self.write_base(end + 1).await?;
            let base = last.header.batch;
            self.begin_run(end, base).await?;
            tracing::warn!(last = end.0, next = base.0, "this auditor's history has a gap");
        }
    }

    /// If a batch was lost both here and in the ledger, the policy may already count later ones as
    /// stored. The old run then keeps its hole, so that new batches are still recorded.
    async fn begin_run(&self, end: BatchNumber, base: BatchNumber) -> Result<(), Failure> {
        let mut trial = Policy::clone(&self.own.current().await?.policy);
        let mut commands = BatchNumber::each(end..base).map(|last| Command::NewRun { last, base });
        let command = commands.find(|command| trial.apply(command).is_ok());
        self.own.change(&command.ok_or("its store is ahead of the auditor")?).await??;
        Ok(())
    }

    /// What follows it is fetched again, which mends the newest batches at every start.
    async fn last_sound(&self, kept: &Kept) -> Result<SignedHeader, Failure> {
        let mut last = kept.last_packed().await?;
        loop {
            match kept.store.claimed_batch(last + 1, 0..kept.store.slicing().count()).await {
                Ok(_) => last += 1,
                Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) => break,
                Err(unknown) => return Err(unknown.into()),
            }
        }
        match kept.claimed_published(last).await {
            Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) => {
                self.old_header(last).await
            }
            published => Ok(published?.signed),
        }
    }

    /// Adds each batch after `last`. Once the ledger no longer keeps the next, it gives the last added.
    async fn follow(
        &self,
        store: &HistoryStore,
        mut last: SignedHeader,
    ) -> Result<BatchNumber, Failure> {
        // The auditor's own client, which notices if the two streams fork.
        let mut batches = self.auditor.feed.follow(last, Form::Open, None);
        let mut assets = None;
        let mut trail = Trail::default();
        loop {
            let batch = match batches.next().await {
                Err(FeedError::Gone) => return Ok(last.header.batch),
                next => next?,
            };
            last = batch.published.signed;
            self.require_accepted(&last.header, &mut trail).await?;
            if assets.replace(last.header.assets) != Some(last.header.assets) {
                store.put_assets(&last.header, &batch.assets).await?;
            }
            self.entries.store(batch.published.top_tree().entries(), Relaxed);
            put(store, &batch).await?;
            self.stored.send_replace(Some(last.header.batch));
        }
    }

    /// Copies the entries at the first batch from `least` on that the auditor has accepted and the ledger
    /// keeps. It waits for a store that is behind or away, so that no later batch is left out.
    async fn write_base(&self, mut least: BatchNumber) -> Result<SignedHeader, Failure> {
        loop {
            let base = self.first_to_be_had(least).await?;
            if !super::persist("begin", || self.copy_snapshot(Life::Lasting, &base.header)).await {
                // The floor has overtaken the copy, and could overtake the next. The newest lasts longest.
                least = self.accepted_from(base.header.batch + 1).await?.header.batch;
                continue;
            }
            let mut handovers = self.auditor.feed.handovers_to(&base.header).await?;
            handovers.retain(|it| it.header.batch < base.header.batch);
            handovers.push(base);
            self.own.unfounded(base.header.slicing).put_headers(&handovers).await?;
            return Ok(base);
        }
    }

    async fn first_to_be_had(&self, least: BatchNumber) -> Result<SignedHeader, Failure> {
        self.accepted_from(least).await?;
        let stretch = self.auditor.stretches().await.into_iter().find(|last| last.batch() >= least);
        let least = stretch.map_or(least, |last| last.since.max(least));
        let mut runs = self.theirs.current().await?.policy.runs().into_iter();
        let run = runs.find(|run| run.last.is_none_or(|last| least <= last));
        self.old_header(run.map_or(least, |run| run.base.max(least))).await
    }

    /// False if the ledger no longer keeps that batch.
    pub(super) async fn copy_snapshot(&self, life: Life, header: &Header) -> Result<bool, Failure> {
        let theirs = self.theirs.current().await?;
        let Some(run) = theirs.policy.run_of(header.batch) else { return Ok(false) };
        let own = self.own.unfounded(header.slicing);
        own.put_assets(header, &theirs.store.assets(header).await?).await?;
        own.derive_snapshot_from(&theirs.store, run, life, header).await?;
        Ok(true)
    }

    /// The newest accepted header, once it is of batch `least` or later.
    async fn accepted_from(&self, least: BatchNumber) -> Result<SignedHeader, Failure> {
        let mut progress = self.auditor.progress.clone();
        let reached =
            progress.wait_for(|it| it.accepted.is_some_and(|it| it.header.batch >= least));
        Ok(reached.await?.accepted.expect("it was waited for"))
    }

    /// Waits until the auditor has accepted that batch, and fails if it did so under another header.
    pub(super) async fn require_accepted(
        &self,
        header: &Header,
        trail: &mut Trail,
    ) -> Result<(), Failure> {
        let newest = self.accepted_from(header.batch).await?.header;
        let batch = header.batch;
        let accepted = if newest.batch == batch {
            newest
        } else if let Some(kept) = self.in_ring(batch).await {
            kept.header
        } else {
            trail.back_to(batch, newest, &self.old_feed).await?
        };
        let other = || format!("the feed has another batch {batch} than was accepted").into();
        (accepted == *header).then_some(()).ok_or_else(other)
    }

    async fn in_ring(&self, batch: BatchNumber) -> Option<SignedHeader> {
        let data = self.auditor.host.disk.clone();
        let keyring = self.auditor.feed.keyring();
        let read = move || kept_header(&*data, batch, &keyring);
        self.auditor.host.workers.run(Lane::Background, read).await
    }

    /// One that the auditor accepted, and of which its store has no sound copy.
    pub(super) async fn old_header(&self, batch: BatchNumber) -> Result<SignedHeader, Failure> {
        let signed = self.old_feed.headers(batch, 1).await?[0];
        self.require_accepted(&signed.header, &mut Trail::default()).await.map(|()| signed)
    }
}

/// A reader with no feed needs each change of key without searching for it.
pub(super) async fn put(store: &HistoryStore, batch: &Batch) -> Result<(), HistoryError> {
    if batch.published.header().hands_over() {
        store.put_headers(&[batch.published.signed]).await?;
    }
    store.put_batch(&batch.published, &batch.slices, None).await
}
