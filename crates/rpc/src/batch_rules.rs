//! The part of the control record that decides batches.

use rootbook_submit::BatchLimits;
use serde::{Deserialize, Serialize};

/// The ledger's log holds a copy, so that every result follows from the log alone. Auditors are never
/// shown it, since a blind one may learn no asset's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchRules {
    #[serde(default, skip_serializing_if = "BatchLimits::is_empty")]
    pub limits: BatchLimits,
}

impl BatchRules {
    /// Whether every command gets the same result under both, so that the log need not hear of `other`.
    pub fn decides_like(&self, other: &Self) -> bool {
        self == other
    }

    /// Whether `next` may let a batch pass that these would reject.
    pub fn is_loosened_by(&self, next: &Self) -> bool {
        self.limits.is_loosened_by(&next.limits)
    }
}
