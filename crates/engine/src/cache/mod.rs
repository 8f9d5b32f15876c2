//! A file beside each segment, from which a start gets the slice without reading a record.
//!
//! It begins with the segment's index and the cells at one batch, the *base*. An entry for each
//! version after the segment's follows, with its changes and its *difference*: the old hash of each
//! cell that it touched, XORed with the new. So differences lead from the base to any version, earlier
//! or later. Entries are appended as versions are published, and the file is begun afresh after each
//! compaction.
//!
//! - Nothing waits for it, and losing any part of it costs only time.
//! - It names its segment by that file's checksums, and each of its blocks vouches for all before.
//! - A start hashes every level above the cells again. So the caller's check of the subtree covers
//!   every cell, and the index still covers every record as it is read.

mod blocks;
mod format;
mod open;
mod progress;
mod saver;
mod unsaved;

pub use open::Unusable;
pub use progress::Caching;
pub use saver::{Saved, Saver};
pub use unsaved::{Flip, Note, NoteParts, Noted, Unsaved};
