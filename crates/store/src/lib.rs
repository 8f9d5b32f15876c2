//! A versioned sparse Merkle map, generic over open and blind records.
//!
//! Each slice of the path space is a map of its own, with one writer, the [`Slice`], and any
//! number of [`Reader`]s. A slice is three things:
//!
//! - a **segment** on disk: its records at some past batch, sorted and never changed;
//! - an **overlay** in memory: the changes since then;
//! - an **upper tree** in memory, copy-on-write, which ends in buckets of a few records.
//!
//! Applying a batch writes nothing to disk. The caller keeps the deltas, and after a restart opens
//! the segment and applies them again. A [`Folder`] rewrites segments in the background so that
//! this replay stays short. `docs/engine.md` has the formats and costs.
//!
//! Every call blocks and uses the calling thread alone. Callers run slices in parallel.

mod apply;
mod budget;
mod build;
mod error;
mod fetch;
mod fold;
mod load;
mod outline;
mod overlay;
mod prefix;
mod prove;
mod reader;
mod rebuild;
mod scout;
mod scrub;
mod segment;
mod settings;
mod shared;
mod slab;
mod slice;
mod store;
mod trail;
mod tree;
mod walk;

pub use apply::{Applied, Change};
pub use error::{ApplyError, Damage, Error, Flaw};
pub use fold::{Folded, Folder};
pub use load::{Loaded, Loader, SubtreeHasher};
pub use reader::{Pinned, Reader};
pub use rootbook_lanes::Hashable;
pub use scrub::Scrubber;
pub use segment::{Piece, check};
pub use settings::Settings;
pub use slice::{Slice, Usage};
pub use store::Store;
