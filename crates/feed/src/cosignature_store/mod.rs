//! Checked cosignatures, on their way to receipts and to the store.
//!
//! The *window* holds each auditor's newest in memory. A feed server also has an *outbox*, where each
//! stays until the feed server has itself read it from the store. Both are logged to
//! `board/cosignatures`. A feed server syncs before it answers a post, and a proof server once a
//! second. What damage takes is signed again by its auditor.

mod elsewhere;
mod file;
mod follow;
mod handle;
mod held;
mod offline;
mod outbox;
mod packing;
mod packs;
mod window;
mod writer;

pub use handle::{Beside, CosignatureStore, Unaccepted};
pub(crate) use offline::check;
pub(crate) use outbox::{Due, MOST_OFFERED};
