//! A versioned sparse Merkle map, generic over open and blind records.
//!
//! Each slice of the path space is a map of its own, with one writer, the [`Slice`], and any
//! number of [`Reader`]s. A slice is three things:
//!
//! - a **segment** on disk: its records at some past batch, sorted and never changed;
//! - an **overlay** in memory: the changes since then;
//! - a **tree** of hashes in memory, which ends in buckets of a few records. It is updated in place,
//!   and each batch keeps a record of the hashes that it replaced.
//!
//! Applying a batch writes nothing to disk. The caller keeps the deltas, and after a restart opens
//! the segment and applies them again. A [`Folder`] rewrites segments in the background so that
//! this replay stays short. `docs/engine.md` has the formats and costs.
//!
//! Every call blocks and uses the calling thread alone, but for [`Folder::catch_up`]. Callers run
//! slices in parallel.

mod ahead;
mod budget;
mod build;
mod crowd;
mod error;
mod fetch;
mod fold;
mod load;
mod merge;
#[cfg(test)]
mod model;
mod overlay;
mod prefix;
mod prove;
mod reader;
mod resize;
mod scrub;
mod segment;
mod settings;
mod shelf;
mod slice;
mod spill;
mod state;
mod step;
mod store;
mod subtrees;
mod sync;
mod tree;
mod undo;
mod view;
mod words;

pub use error::{ApplyError, Damage, Error, Flaw};
pub use fold::{Folded, Folder};
pub use load::{Loaded, Loader, SubtreeHasher};
pub use reader::{Pinned, Reader};
pub use rootbook_hash::Hashable;
pub use scrub::Scrubber;
pub use segment::{Piece, check};
pub use settings::Settings;
pub use slice::{Slice, Usage};
pub use step::{Applied, Change};
pub use store::Store;
