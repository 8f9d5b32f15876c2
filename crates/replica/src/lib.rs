//! A copy of the ledger's tree, held to its signed headers.
//!
//! A [`Replica`] holds a range of slices in one form. It starts, catches up and repairs itself by
//! one procedure, [`Replica::restore`]. From there a ledger node [opens](Replica::open), closes and
//! publishes batches of its own making, while an auditor or proof server runs a [`Follower`], which
//! stages the ledger's deltas and compares. Other threads prove through a [`Reader`].

mod books;
mod check;
mod comparison;
mod edition;
mod follower;
mod genesis;
mod pieces;
mod reader;
mod replay;
mod replica;
mod restore;
mod segments;
mod settings;
mod slice;
mod stage;
mod upkeep;
mod verdict;

pub use books::Kept;
pub use check::check;
pub use comparison::{Comparison, Held};
pub use follower::logbook::ended_stretches;
pub use follower::{
    ACCEPTED_FILE, Accepted, EVIDENCE_FILE, Follower, NewestTotals, Phase, Progress,
};
pub use genesis::{FollowerSlice, GenesisSlice};
pub use pieces::{Blinders, Pieces};
pub use reader::{PinError, Pinned, ProveError, Reader};
pub use replica::Replica;
pub use restore::{PieceReader, RestoreError, Stuck};
pub use segments::{genesis_segments, keep_genesis, oldest_segment, release_genesis, segment_name};
pub use settings::{Hashing, Settings};
pub use stage::{Dealer, Dealt, Hurry, Part, RowKeys, RowsDigest, StageError, Staged, Tagger};

/// The folder under a node's `data/` that holds its segments.
pub const SEGMENTS_FOLDER: &str = "segments";

#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::follower::logbook::{Logbook, check};
}
