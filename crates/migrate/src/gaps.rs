//! Taking a late disk's batches into the gaps that its absence left.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use rootbook_admin::store::if_founded;
use rootbook_protocol::BatchNumber;
use rootbook_store::Policy;

use crate::losses::Accepts;
use crate::source::Source;
use crate::work::{Filling, KnownBy};

fn is_in_gap(policy: &Policy, batch: BatchNumber) -> bool {
    batch < policy.newest_run().base && policy.run_of(batch).is_none()
}

fn lacks_delta(policy: &Policy, batch: BatchNumber) -> bool {
    batch > 0 && batch <= policy.newest_run().base && !policy.has_delta(batch)
}

impl Filling {
    /// Comes before [`Self::fill`], which names whatever is still left out.
    ///
    /// Joining two runs replaces the blocks where they meet, which a ledger node would pack again or
    /// sweep meanwhile. So if there is anything to take in, `stopped` must succeed.
    pub(super) async fn fill_gaps(
        &self,
        sources: Vec<Source>,
        stopped: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Some(kept) = if_founded(&self.history).await? else { return Ok(()) };
        let policy = &*kept.policy;
        let batches = sources.iter().flat_map(Source::batches);
        let lacking = BTreeSet::from_iter(batches.filter(|&batch| lacks_delta(policy, batch)));
        let pinned = sources.iter().flat_map(|source| source.pins.fronts.keys().copied());
        let mut pinned = BTreeSet::from_iter(pinned.filter(|&batch| is_in_gap(policy, batch)));
        if !pinned.is_empty() {
            let (_, unpinned) = self.history.overruled(kept.edition).await?;
            pinned.retain(|batch| !unpinned.contains(batch));
        }
        if lacking.is_empty() && pinned.is_empty() {
            return Ok(());
        }
        match stopped.await {
            Err(_) if self.accepts == Accepts::Anything => return Ok(()),
            stopped => stopped.context(
                "these disks have batches that the store lacks, and it can take them only while no ledger node runs. Give them up with --accept-loss, or else",
            )?,
        }
        let begun = self.begin(sources, Default::default(), None, KnownBy::Reading).await?;
        let work = begun.expect("a founded store says how it is sliced");
        work.harmed.lock().extend(lacking);
        work.send().await?;

        let bare = policy.bare_deltas().iter().flat_map(|it| it.start().through(*it.end()));
        work.deltas.lock().extend(bare);
        work.deltas.lock().retain(|&batch| batch <= policy.newest_run().base);
        let mut bases = BTreeSet::new();
        for reach in work.reaches_from(BatchNumber::GENESIS) {
            let from = *reach.start();
            let is_in_run = policy.runs().iter().any(|run| run.contains(from));
            if is_in_run || (from == *reach.end() && !pinned.contains(&from)) {
                continue;
            }
            let base = if policy.run_of(from).is_some() || self.secret.is_some() {
                work.earliest_base(&reach).await?
            } else {
                // Only a batch's delta has its blinders then.
                work.base_from(from + 1, &reach).await?
            };
            bases.extend(base.filter(|&base| base < policy.newest_run().base));
        }
        Ok(self.history.take_in(bases).await??)
    }
}
