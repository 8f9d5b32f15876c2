//! Sizes and periods. None of them affects a root.

use std::time::Duration;

use rootbook_protocol::SliceRange;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The slices to hold. By default, all of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slices: Option<SliceRange>,
    /// Snapshot pieces downloaded at once. Each takes a few MiB of buffers, whatever its size.
    pub pieces_at_once: usize,
    /// The pause after the sources or the disk have failed.
    pub retry_ms: u64,
    /// The pause between two steps of folding and scrubbing.
    pub upkeep_ms: u64,
    /// A round of the scrub takes each record twice: on disk, then in the tree. 0 turns it off.
    pub scrub_records_per_s: u64,
    pub store: rootbook_store::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            slices: None,
            pieces_at_once: 3,
            retry_ms: 200,
            upkeep_ms: 250,
            scrub_records_per_s: 100_000,
            store: rootbook_store::Settings::default(),
        }
    }
}

impl Settings {
    /// The defaults, with this many versions kept readable. `default()` keeps 100.
    pub fn retaining(versions: usize) -> Self {
        let mut settings = Self::default();
        settings.store.retained_versions = versions;
        settings
    }

    pub fn retained_versions(&self) -> usize {
        self.store.retained_versions.max(1)
    }

    pub(crate) fn retry(&self) -> Duration {
        Duration::from_millis(self.retry_ms.max(1))
    }
}
