//! The way to the brokers. It joins no consumer group, since the ledger has the offsets.
//!
//! It sends its own fetches over the library's connections. A library's consumer hides which offsets
//! an answer covers, and when it reached a partition's end. See `journal/kafka-reader.md`.

mod account;
mod brokers;
mod calls;
mod feed;
mod layout;
mod remake;
mod survey;
mod trouble;

use rootbook_books::Columns;

pub(crate) use brokers::Brokers;
pub(crate) use feed::feed;
pub(crate) use layout::Layout;
pub use remake::Remaker;
pub(crate) use survey::{Finding, survey};

#[derive(Clone)]
pub struct Topic {
    /// `HOST:PORT`, with commas between.
    pub brokers: String,
    pub name: String,
    /// Which keys of its events' rows are read.
    pub columns: Columns,
}
