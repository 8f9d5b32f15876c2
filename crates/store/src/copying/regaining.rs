//! Giving a store all that it or a backup can prove.
//!
//! The runs of both are [joined](joining), the store [gets the objects](filling) that those need, and
//! one edition then makes them count. Until that edition the store's own policy holds as it did, so a
//! run that is killed anywhere can be repeated. See `journal/what-a-backup-keeps.md`.

mod filling;
mod joining;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use rootbook_protocol::BatchNumber;
use tokio::time::sleep;

use self::filling::Filling;
use self::joining::Joining;
use super::holdings::{Holding, Holdings};
use super::notes::Notes;
use super::{Copier, Need};
use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::Name;
use crate::retention::{Command, Policy, Refusal};
use crate::spans::{Run, without_overlaps};

/// A sweep reads the policy again each second.
const SWEEPERS_HEED_WITHIN: Duration = Duration::from_secs(2);

/// What a restore does with a backup's editions, before it [regains](Copier::regain) the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupEditions {
    /// The store's own policy leads to the newest batch.
    Ignored,
    /// They follow on from the store's, and let go of nothing that it is meant to keep.
    Copied,
    /// They lead to the newest batch, but the store must keep its own.
    OnlyRead,
}

impl Copier {
    /// For a copier from a backup to a store.
    pub async fn use_of_editions(&self) -> Result<BackupEditions, HistoryError> {
        let store = match self.to.current().await {
            Err(HistoryError::Unfounded) => return Ok(BackupEditions::Copied),
            found => found?,
        };
        let backup = self.from.current().await?;
        let footing = backup.policy.footing();
        let follows = backup.edition > store.edition && self.from.has_edition_of(&store).await?;
        Ok(if follows && !store.policy.keeps_more_than(&backup.policy, footing) {
            BackupEditions::Copied
        } else if follows || store.unbroken_up_to(footing).await? < footing {
            BackupEditions::OnlyRead
        } else {
            BackupEditions::Ignored
        })
    }

    /// For a store of the same headers that was founded again, was put back, has lost objects, has
    /// recorded a gap, or has had too short a retention or a mistaken `unpin`. Nothing may sweep it
    /// meanwhile. Gives the batches that it could not take back.
    pub async fn regain(
        &self,
    ) -> Result<Result<Vec<RangeInclusive<BatchNumber>>, Refusal>, HistoryError> {
        let Holdings { newest, spared, .. } = Holdings::of(&self.from).await?;
        let spared = spared.transpose().unwrap_or_else(|failure| {
            tracing::warn!("the backup cannot give what it keeps beyond its store: {failure}");
            None
        });
        let store = self.to.current().await?;
        // Otherwise nothing shows that the store ever had the backup's holds, so they come back.
        let follows = self.to.has_edition_of(&newest.kept).await?;
        if follows {
            let pass = self.begin(&newest.kept);
            let editions = pass.lacking((0..newest.kept.edition).map(Name::Policy).collect());
            pass.offer_all(editions.await?, Need::Optional).await?;
        }
        let has_more = !follows || newest.kept.policy.keeps_more_than(&store.policy, newest.last);
        let wanted = Vec::from_iter(spared.iter().chain(has_more.then_some(&newest)));
        if !wanted.is_empty() {
            // A backup may lack the cosignatures of its last batches, and auditors must then be asked.
            let oldest = store.policy.newest_run().base;
            store.store.doubt_coverage_before(oldest, store.last_batch().await?).await?;
        }
        let holdings = Vec::from_iter(spared.iter().chain([&newest]));
        let joined = self.join(&store, &newest, wanted, holdings).await?;
        if joined.is_ok() {
            self.hold_again(&newest.kept.policy, &store.policy).await?;
        }
        Ok(joined)
    }

    /// A batch that the store still keeps needs none of the backup's runs, only its hold. `before` is
    /// the store's policy as the restore found it.
    async fn hold_again(&self, backup: &Policy, before: &Policy) -> Result<(), HistoryError> {
        let store = self.to.current().await?.policy;
        let mut holds = Notes::of(&self.from).await?.shortened_in(&store);
        holds.extend(backup.holds_cut_short_by(&store));
        let holds = holds.into_iter().map(|(batch, term)| Command::Hold { batch, term });
        // If the store still had the hold, the operator may have ended its serving since.
        let served = backup.served().iter().filter(|&&batch| !before.is_held(batch));
        for hold in holds.chain(served.copied().map(Command::Serve)).collect::<Vec<_>>() {
            match self.to.change(&hold).await? {
                // Joining has named each batch that is gone.
                Ok(_) | Err(Refusal::Gone(_) | Refusal::NotHeld(_)) => {}
                Err(refusal) => tracing::warn!(?hold, "a pin does not come back: {refusal}"),
            }
        }
        Ok(())
    }

    async fn join(
        &self,
        store: &Kept,
        newest: &Holding,
        wanted: Vec<&Holding>,
        holdings: Vec<&Holding>,
    ) -> Result<Result<Vec<RangeInclusive<BatchNumber>>, Refusal>, HistoryError> {
        let mut joining = Joining::of(self.begin(&newest.kept), store, newest, &wanted).await?;
        let mut filled = Vec::new();
        let joined = loop {
            let joined = Kept { policy: joining.policy().await?.into(), ..newest.kept.clone() };
            let filling = Filling::new(self.begin(&joined), &store.policy, &joining, &holdings);
            let lost = filling.fill(&mut filled).await?;
            if lost.is_empty() {
                break joined;
            }
            joining.do_without(lost);
        };
        if wanted.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let coming_back = joined.policy.batches_not_in(&store.policy, joining.own_end);
        store.store.excuse_cosignatures(&coming_back, store.last_batch().await?).await?;
        let backup = Box::new(Policy::clone(&joined.policy));
        let regained =
            match self.to.change(&Command::Regain { backup, last: joining.own_end }).await? {
                Ok(regained) => regained.policy,
                Err(refusal) => return Ok(Err(refusal)),
            };
        // A node that this restore replaces may have swept some again before it saw that edition.
        if !regained.keeps_the_same_as(&store.policy) {
            sleep(SWEEPERS_HEED_WITHIN).await;
            let filling = Filling::new(self.begin(&joined), &regained, &joining, &holdings);
            filling.fill(&mut Vec::new()).await?;
        }
        Ok(Ok(left_out(&wanted, &regained)))
    }
}

impl History {
    /// Makes objects count that were written into its gaps: the snapshots of `bases`, and the batches'
    /// own objects that carry on those or its runs. Nothing may sweep it meanwhile.
    pub async fn take_in(
        &self,
        bases: BTreeSet<BatchNumber>,
    ) -> Result<Result<(), Refusal>, HistoryError> {
        let store = self.current().await?;
        let last = store.policy.newest_run().base;
        let runs = bases.range(..last).map(|&base| Run::new(base, Some(base)));
        let policy = Policy::new(runs.chain([Run::new(last, None)]).collect(), 0);
        let kept = Kept { policy: policy.into(), ..store.clone() };
        let added = Holding { kept, packed: BatchNumber::GENESIS, last };
        let copier = Copier::new(self.clone(), self.clone());
        Ok(copier.join(&store, &added, vec![&added], Vec::new()).await?.map(drop))
    }

    /// Whether this history has come through the edition `other`, as a backup's source must.
    pub async fn has_edition_of(&self, other: &Kept) -> Result<bool, HistoryError> {
        match self.policy_of(other.edition).await {
            Err(failure) if failure.is_fault() => Ok(false),
            read => Ok(read? == *other.policy),
        }
    }
}

fn left_out(holdings: &[&Holding], store: &Policy) -> Vec<RangeInclusive<BatchNumber>> {
    let mut ends = BTreeSet::new();
    for Holding { kept, last, .. } in holdings {
        let of_runs = kept.policy.batches_not_in(store, *last);
        ends.extend(of_runs.into_iter().map(RangeInclusive::into_inner));
        for (batch, _) in kept.policy.holds().filter(|&(batch, _)| store.run_of(batch).is_none()) {
            tracing::warn!("batch {batch} is lost, so its pin does not come back");
            ends.extend((batch <= *last).then_some((batch, batch)));
        }
    }
    without_overlaps(ends)
}
