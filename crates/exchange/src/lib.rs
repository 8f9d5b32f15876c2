//! What an exchange's back end needs. `docs/exchange.md` is the manual.
//!
//! | To | Use |
//! |---|---|
//! | Submit batches, with safe retries | [`Exchange`], with [`Changes`] or [`Balances`] |
//! | Send rows as they happen | [`Exchange::open_changes`] |
//! | Give users their proof keys and links | [`Issuer`] |
//! | Keep trading while the ledger is loading or down | [`spool`] |
//! | Take batches from a pipe | [`stream`] |
//!
//! ```no_run
#![doc = include_str!("../examples/back_end.rs")]
//! ```

mod exchange;
mod issuer;
mod limits;
mod open;
mod rows;
pub mod spool;
pub mod stream;

pub use exchange::Exchange;
pub use issuer::Issuer;
pub use limits::KnownLimits;
pub use open::OpenBatch;
pub use rootbook_client::submit::api::{Bounds, Position};
pub use rootbook_client::submit::{
    BadFlows, Batch, Breaches, Dated, Flow, Flows, Kind, LastNote, Malformed, Note, Outcome,
    Reason, Row, Rows, SavedNote, Shortfall, Shortfalls, Sign,
};
pub use rootbook_protocol::{Account, Amount, Asset, Credential};
pub use rows::{Balances, Changes};
