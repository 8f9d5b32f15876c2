//! The two roles that follow the ledger: each replays every published batch on a tree of its own.

pub mod auditor;
mod last_batches;
pub mod prover;
mod receipts;
mod recent_totals;
mod unconfirmed;

pub use last_batches::{LAST_BATCHES_FOLDER, LastBatches};
pub use recent_totals::Sums;
pub use unconfirmed::UNCONFIRMED_FILE;
