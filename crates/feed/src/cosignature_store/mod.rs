//! Checked cosignatures, kept across restarts.
//!
//! The *window* holds each auditor's newest in memory, and is logged to `board/cosignatures`. On a
//! feed server, those that leave it move to *group files* of 64 batches each, which last as long as
//! the batches' deltas. A feed server syncs before it answers a post, and a proof server once a
//! second. What damage takes is fetched again from other feed servers, or from its auditor.

mod coverage;
mod file;
mod follow;
mod group_files;
mod groups;
mod handle;
mod mend;
mod offline;
mod window;
mod writer;

pub use coverage::Cosigner;
pub(crate) use group_files::GROUP_BATCHES;
pub use handle::{CosignatureStore, Unaccepted};
pub(crate) use offline::check;
