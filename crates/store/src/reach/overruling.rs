//! What has been taken back since a store was founded, which a disk from before must not bring again.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use rootbook_protocol::BatchNumber;

use crate::error::HistoryError;
use crate::history::History;

const EDITIONS_AT_ONCE: usize = 16;

impl History {
    /// The floor when the store was founded, unless that edition is lost.
    pub async fn first_floor(&self) -> Option<BatchNumber> {
        Some(self.policy_of(0).await.ok()?.floor())
    }

    /// Whether any edition up to `last` has changed the retention, and each batch whose hold one has
    /// ended. It passes over those that are damaged.
    pub async fn overruled(
        &self,
        last: u64,
    ) -> Result<(bool, BTreeSet<BatchNumber>), HistoryError> {
        let mut policies =
            stream::iter(0..=last).map(|number| self.policy_of(number)).buffered(EDITIONS_AT_ONCE);
        let (mut retentions, mut held, mut ended) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        while let Some(read) = policies.next().await {
            let policy = match read {
                Err(failure) if failure.is_fault() => continue,
                read => read?,
            };
            retentions.insert(policy.keep_ms());
            let before = std::mem::replace(&mut held, policy.holds().map(|it| it.0).collect());
            ended.extend(before.difference(&held));
        }
        Ok((retentions.len() > 1, ended))
    }
}
