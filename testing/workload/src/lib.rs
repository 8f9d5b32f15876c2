//! Seeded books and batches for every test tool and benchmark. Nothing here uses the nodes' code.
//!
//! [`Books`] names every entry by a number, its [`Slot`], and works out names and opening balances
//! from a seed, so 300 million entries need no table. A [`Batch`] is rows over slots:
//!
//! | Made by | Holds | Needs to know |
//! |---|---|---|
//! | [`Traffic::next_batch`] | The benchmark's mix: skew, hot entries, inserts, deletes | A [`BalanceModel`] |
//! | [`Batch::independent`] | Rows that are valid whichever batches came before | Nothing |
//! | [`Batch::affordable`] | Deletes, round amounts, a debit that only its net makes valid | The balances |
//! | [`Batch::crowded`] | Tiny amounts on few entries, so overdrafts are common | Nothing |
//!
//! [`Batch::overdraw`] turns a batch of changes into one that must be rejected. [`keys`] has
//! batches for a bare tree, which knows no accounts.
//!
//! Speed figures are compared across commits, and `load.json` names a cluster's batches by their
//! seed, so what [`Books`], [`Traffic`] and [`keys`] make of a seed must never change.

mod accounts;
pub mod arrivals;
mod batch;
mod books;
pub mod keys;
mod model;
mod random;
mod traffic;

pub use accounts::{Accounts, NameBuffer};
pub use batch::{Batch, Kind};
pub use books::{ASSET_NAMES, Books, SLOTS_AN_ACCOUNT, Slot};
pub use model::{BalanceModel, View};
pub use random::{Purpose, Random};
pub use traffic::{Spread, Traffic, percent};
