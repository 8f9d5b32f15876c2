//! The auditor's own cosignatures in its history. It signs those that the exchange has not given back,
//! as when it fell silent, or its store had already dropped those batches.

use std::convert::Infallible;
use std::ops::RangeInclusive;

use rootbook_protocol::{BatchNumber, Cosignature};
use rootbook_replica::Accepted;
use rootbook_store::{HistoryError, Kept, Name};
use tokio::time::{sleep, timeout};

use super::cosignatures::{GATHERING, LOOK};
use super::trail::Trail;
use super::{Failure, OwnHistory};

impl OwnHistory {
    pub(super) async fn keep_own_cosignatures(&self) -> Result<Infallible, Failure> {
        loop {
            let _or_it_is_busy = timeout(GATHERING, self.until_idle()).await;
            let stored = self.stored_so_far().await;
            if *self.cosigned_before.lock() > stored {
                continue;
            }
            let kept = self.own.current().await?;
            let stretches = self.auditor.stretches().await;
            let mut trail = Trail::default();
            while let from = { *self.cosigned_before.lock() }
                && let first = kept.policy.first_kept_from(from).0
                && let Some(end) = stretches.last().map(|newest| newest.batch().min(stored))
                && first <= end
            {
                let group = first.round_down(Name::COSIGNED_BATCHES);
                let last = end.min(group + (Name::COSIGNED_BATCHES - 1));
                self.cosign(&kept, first..=last, &stretches, &mut trail).await?;
                // Unless damage has set it back meanwhile.
                let mut before = self.cosigned_before.lock();
                if *before == from {
                    *before = last + 1;
                }
            }
        }
    }

    async fn until_idle(&self) {
        loop {
            let before = self.stored_so_far().await;
            sleep(2 * LOOK).await;
            if self.stored_so_far().await == before {
                return;
            }
        }
    }

    /// `batches` are of one group.
    async fn cosign(
        &self,
        kept: &Kept,
        batches: RangeInclusive<BatchNumber>,
        stretches: &[Accepted],
        trail: &mut Trail,
    ) -> Result<(), Failure> {
        let key = &self.auditor.key;
        let mut held = kept.store.cosignatures_of_group(*batches.end()).await.found;
        held.retain(|one| one.auditor == key.public());
        let mut new = Vec::new();
        for batch in BatchNumber::each(batches) {
            let replayed = stretches.iter().rfind(|it| (it.since..=it.batch()).contains(&batch));
            let Some(&Accepted { form, slices, since, .. }) = replayed else { continue };
            if batch < self.auditor.first_batch()
                || kept.policy.run_of(batch).is_none()
                || held.iter().any(|one| one.batch == batch)
            {
                continue;
            }
            let header = match kept.claimed_published(batch).await {
                // It has no use for a cosignature until that is mended.
                Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) => continue,
                published => published?.signed.header,
            };
            self.require_accepted(&header, trail).await?;
            new.push(Cosignature::new(&header, form, slices, since, key));
        }
        kept.store.put_cosignatures(&new).await?;
        Ok(())
    }
}
