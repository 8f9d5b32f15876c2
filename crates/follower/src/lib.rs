//! The two roles that follow the ledger: each replays every published batch on a tree of its own.

pub mod auditor;
pub mod prover;
mod recent_totals;
mod unconfirmed;

pub use recent_totals::Sums;
pub use unconfirmed::UNCONFIRMED_FILE;
