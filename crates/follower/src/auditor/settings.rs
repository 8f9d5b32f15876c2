//! An auditor's `[settings]`.

use rootbook_feed::ClientSettings;
use rootbook_replica::LeafSettings;
use rootbook_store::KeeperSettings;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often each feed server hears where the auditor stands.
    pub report_ms: u64,
    /// How often each feed server is asked which cosignatures it lacks, and sent the recent ones
    /// again.
    pub repost_ms: u64,
    /// Whether to ask for slices in their short form, which has two fifths fewer bytes or better.
    /// One that holds leaves cannot use them.
    pub short_slices: bool,
    /// Whether to hold slices as leaf hashes in memory where they fit, so that no batch reads the disk.
    pub leaves: bool,
    /// A slice with fewer entries keeps its records, which at that size costs next to nothing.
    pub leaves_from_entries: u64,
    /// Of a leaf's key and fingerprint. Only tests want fewer than all, to make collisions common.
    #[serde(skip)]
    pub leaf_bits: [u32; 2],
    /// For how many days an open auditor keeps every batch, to answer from with `--offline`. With
    /// 0 it keeps only the newest totals, which is the default because history takes a second stream
    /// and much disk. Set it where the past must be known without the exchange: `journal/own-history.md`.
    pub history_days: u32,
    /// Whether a whole line of `node.toml` gives `history_days`. If not, the file may have been cut
    /// short, and a history that exists goes on and gets no shorter.
    #[serde(skip)]
    pub is_history_stated: bool,
    /// Of its own history.
    pub keeper: KeeperSettings,
    /// An auditor proves nothing, so it keeps one version, or two if open, whatever this says.
    pub replica: rootbook_replica::Settings,
    pub feed: ClientSettings,
}

impl Settings {
    pub(super) fn leaf_settings(&self) -> Option<LeafSettings> {
        let [key_bits, fingerprint_bits] = self.leaf_bits;
        let from_entries = self.leaves_from_entries;
        self.leaves.then_some(LeafSettings { from_entries, key_bits, fingerprint_bits })
    }
}

impl Default for Settings {
    fn default() -> Self {
        let (mut replica, feed) =
            (rootbook_replica::Settings::retaining(1), ClientSettings::default());
        // Blind records are larger, and this keeps 300 million of them under 15 MB written a batch.
        replica.store.fold_cycle_batches = 1400;
        Self {
            report_ms: 500,
            repost_ms: 10_000,
            short_slices: true,
            leaves: true,
            leaves_from_entries: 16_384,
            leaf_bits: LeafSettings::ALL_BITS,
            history_days: 0,
            is_history_stated: false,
            keeper: KeeperSettings::default(),
            replica,
            feed,
        }
    }
}
