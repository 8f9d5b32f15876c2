//! A copy of the ledger's tree, checked against its signed headers.
//!
//! A [`Replica`] holds a range of slices in one form, and is their one writer. Other threads prove
//! through a [`Reader`].
//!
//! | Job | Modules |
//! |---|---|
//! | Starting, catching up and repairing, all by [`Replica::restore`] | `restore` |
//! | A ledger node's batches: [open](Replica::open), apply, close, publish | `stage` |
//! | An auditor's or proof server's [`Follower`], which replays deltas | `follower`, `replay` |
//! | Telling a wrong batch from damage of our own | `dispute`, `comparison` |
//! | Proofs and snapshot pieces | `reader`, `pieces` |
//! | Compaction, logs and scrubbing | `upkeep` |
//! | Moving an auditor's slices between leaves and records | `refit` |
//!
//! # Invariants
//!
//! - Every slice that is published matches the signed slice table of its batch.
//! - Outside a restore, all slices are at the same published batch.
//! - A follower shows and cosigns a batch only once its header is durable, so no crash lets it accept
//!   a fork of that batch.
//! - A node accuses the ledger only with evidence that a third party's check confirms. Any other
//!   mismatch is its own damage, and the slice is restored.

mod batch_info;
mod check;
mod compaction;
mod comparison;
mod dispute;
mod follower;
mod genesis;
mod handle;
mod pieces;
mod reader;
mod refit;
mod refits;
mod replay;
mod replica;
mod restore;
mod segments;
mod settings;
mod slice;
mod stage;
mod totals;
mod upkeep;
mod versions;

pub use check::{Holder, check, check_complete};
pub use compaction::Compaction;
pub use comparison::{AcceptedHeaders, Comparison};
pub use follower::accepted_log::{add_stretch, ended_stretches, newest_accepted};
pub use follower::{
    ACCEPTED_FILE, Accepted, AcceptedBatches, BatchTotals, EVIDENCE_FILE, Follower, NewestTotals,
    Phase, Progress, accepted_sums, founded,
};
pub use genesis::{FollowerSlice, GenesisSlice};
pub use pieces::{Blinders, Pieces};
pub use reader::{PinError, Pinned, ProveError, Reader};
pub use replica::Replica;
pub use restore::{RestoreError, SavedBatches, check_oldest_table};
pub use rootbook_engine::LeafSettings;
pub use segments::{oldest_segment, segment_name};
pub use settings::{Hashing, Settings};
pub use stage::{
    Hurry, Owing, Part, PartitionedRows, Partitioner, RowKeys, RowsDigest, StageError, Staged,
    Tagger,
};
pub use totals::StoredRecord;

/// The folder under a node's `data/` that holds its segments.
pub const SEGMENTS_FOLDER: &str = "segments";

#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::follower::accepted_log::{AcceptedLog, check};
}
