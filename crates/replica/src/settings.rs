//! Sizes and periods. None of them affects a root.

use std::str::FromStr;
use std::time::Duration;

use rootbook_hash::Lanes;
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
    /// A proof server that is twice this far behind takes new pieces, and wants them within this of each
    /// other. At full load, so many batches have more changes than the tree has entries.
    pub longest_replay_batches: u32,
    /// A restore crosses the batches before the window in strides of this many bytes of deltas,
    /// which it holds in memory, or its share of them if it has under 64 slices.
    /// With 0 it replays each. It is never more than a third of the memory.
    pub stride_bytes: u64,
    /// The pause after the sources or the disk have failed.
    pub retry_ms: u64,
    /// The pause between two steps of compaction and scrubbing, and between two looks for evidence.
    pub upkeep_ms: u64,
    /// A round of the scrub takes each record twice: on disk, then in the tree. 0 turns it off.
    pub scrub_records_per_s: u64,
    /// The hashing back end for the tree. By default, the fastest that this processor has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hashing: Option<Hashing>,
    pub store: rootbook_engine::Settings,
    /// How many of the store's versions are [spare](Self::with_spare_versions).
    #[serde(skip)]
    pub spare_versions: usize,
    /// From so many entries, a burst of batches has it keep more spare versions for a moment. A smaller
    /// ledger's past is rebuilt about as soon as a request could be made again.
    #[serde(skip)]
    pub bursts_from_entries: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            slices: None,
            pieces_at_once: 8,
            longest_replay_batches: 8192,
            stride_bytes: 2 << 30,
            retry_ms: 200,
            upkeep_ms: 250,
            scrub_records_per_s: 100_000,
            hashing: None,
            store: rootbook_engine::Settings::default(),
            spare_versions: 0,
            bursts_from_entries: 5_000_000,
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

    /// Keeps so many more versions while it runs. A restore does not bring those back.
    pub fn with_spare_versions(mut self, versions: usize) -> Self {
        self.store.retained_versions = self.retained_versions() + versions;
        Self { spare_versions: versions, ..self }
    }

    /// Without the spare ones.
    pub fn retained_versions(&self) -> usize {
        self.store.retained_versions.saturating_sub(self.spare_versions).max(1)
    }

    /// A stride's deltas turn into changes that are not yet compacted, so the two share their
    /// memory. Each thread also works in several times one slice's part. Where it is known how much
    /// memory is `unused` beside the stride, the stride ends once it has taken as much.
    pub(crate) fn stride_bytes(
        &self,
        uncompacted_bytes: u64,
        unused: Option<u64>,
        threads: usize,
    ) -> u64 {
        let memory = match self.store.memory_mib {
            0 => return self.stride_bytes,
            mib => mib.saturating_mul(1 << 20),
        };
        let room = (memory / 3).saturating_sub(uncompacted_bytes) / (threads.max(4) as u64 + 4) * 8;
        self.stride_bytes.min(room.min(unused.unwrap_or(room)).max(memory / 64))
    }

    pub(crate) fn lanes(&self) -> Lanes {
        self.hashing.map_or_else(Lanes::fastest, |hashing| hashing.0)
    }

    pub(crate) fn upkeep_pause(&self) -> Duration {
        Duration::from_millis(self.upkeep_ms.max(1))
    }

    pub(crate) fn retry(&self) -> Duration {
        Duration::from_millis(self.retry_ms.max(1))
    }
}

/// A hashing back end that this processor can run, known by its name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hashing(Lanes);

impl Hashing {
    pub fn available() -> impl Iterator<Item = Self> {
        Lanes::available().map(Self)
    }
}

impl FromStr for Hashing {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::available().find(|hashing| hashing.0.name() == name).ok_or_else(|| {
            let names = Vec::from_iter(Lanes::available().map(Lanes::name));
            format!("this processor can hash with: {}", names.join(", "))
        })
    }
}

impl TryFrom<String> for Hashing {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<Hashing> for String {
    fn from(hashing: Hashing) -> Self {
        hashing.0.name().into()
    }
}
