//! A versioned sparse Merkle map, generic over open and blind records. It knows nothing of accounts
//! or networks.
//!
//! Each slice of the path space is a map of its own, with one writer, the [`Slice`], and any number
//! of [`Reader`]s. A slice is made of:
//!
//! | Part | Where | Holds | Module |
//! |---|---|---|---|
//! | Segment | disk | the records at one past batch, sorted | `segment` |
//! | Overlay | memory | the changes since then, in a chain for each cell | `overlay` |
//! | Tree | memory | the newest version's hashes, down to a fixed depth | `tree` |
//! | Undo records | memory | the hashes that each retained batch replaced | `undo` |
//! | Cache | disk | a copy of the overlay and the cells, which only makes a start quick | `cache` |
//!
//! The nodes of the tree's last level are its *cells*. The few records under a cell are its
//! *bucket*, which is rehashed whenever it is touched. The *window* is the published versions that
//! can still be proved.
//!
//! A batch is one or more steps (`step`), which update the tree in place and give a *staged*
//! version. Staged versions stack. Discarding one copies its undo records back, and publishing one
//! changes no node. A proof (`prove`, `view`) reads the tree, corrects it from the undo records of
//! later versions, and rehashes the records below the levels that those still have.
//!
//! A node that proves nothing can hold a slice as [`Leaves`] instead. Those have the same tree and
//! hashing, but no overlay, index, undo records or cache, and their records go to a [`Log`] beside
//! the segment. An [`Engine`] is either kind, and the rest of this page is about the first.
//!
//! # Invariants
//!
//! - No root or proof depends on the tree's depth, the memory or any other setting.
//! - A step that fails leaves no trace.
//! - Readers take no lock, and never wait for the writer. `state` has the rules.
//! - Applying a batch writes nothing to disk. The caller keeps the deltas, and after a restart opens
//!   the segment and applies them again. A [`Compactor`] rewrites segments in the background so that
//!   this replay stays short, and a [`Saver`] writes caches that spare nearly all of it.
//! - A segment is never later than the window's oldest version, so a restart can prove them all.
//! - A crash leaves a slice's old segment or its new one, whole.
//! - Records are checksummed at every read, so damage to them is an error and never a wrong answer.
//!   Hashes in memory are not. The [`Scrubber`] finds damage there, and until it does the caller's
//!   check of each root and proof must.
//!
//! A slice holds fewer than 2³² entries, and fewer than 2³¹ uncompacted changes.
//!
//! Every call blocks and uses the calling thread alone, but for [`Compactor::keep_up`] and
//! [`Compactor::catch_up`]. Callers run slices in parallel.

mod budget;
mod build;
mod cache;
mod compaction;
mod compactor;
mod cycle;
mod engine;
mod error;
mod fetch;
mod leaves;
mod load;
mod log;
#[cfg(test)]
mod loom_tests;
#[cfg(test)]
mod loom_types;
mod overflow;
mod overlay;
mod prefetch;
mod prefix;
mod prove;
mod reader;
mod resize;
mod scrub;
mod segment;
mod settings;
mod shared_queue;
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

pub use cache::{Note, NoteParts, Saved, Saver, Unusable};
pub use compactor::{Compacted, Compactor};
pub use cycle::{Backlog, Room};
pub use engine::{Choice, Engine};
pub use error::{ApplyError, Damage, Error, Flaw};
pub use leaves::{LeafHandle, LeafSettings, Leaves, Replayed};
pub use load::{Loaded, Loader, SubtreeHasher};
pub use log::{Log, Merger, Stored, Unlogged};
pub use reader::{Pinned, Reader};
pub use rootbook_hash::Hashable;
pub use scrub::Scrubber;
pub use segment::{Piece, check};
pub use settings::Settings;
pub use slice::{Slice, Usage};
pub use step::{Applied, Change};
pub use store::Store;
pub use subtrees::{Descent, hash_all, hash_ranges, walk_among, walk_each};
