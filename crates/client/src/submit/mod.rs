//! Submits batches to the ledger and learns what became of them.
//!
//! Build [`Rows`] with a [`RowsBuilder`], hand them to a [`Submitter`] and act on the [`Outcome`].
//! [`request`] and [`api`] are the bytes on the wire, which ledger nodes share.

pub mod api;
mod attempts;
mod batch;
mod chunk;
pub mod frames;
mod leader;
mod open;
mod outbox;
mod outcome;
mod packed;
mod pipeline;
mod plain;
pub mod request;
mod rows;
mod submitter;
mod ticket;

pub use batch::{Batch, Dated};
pub use chunk::{ChunkBuilder, ChunkTable, Encoding, PlainChunk, RowsChunk};
pub use open::{OpenBatch, Pending};
pub use outcome::{Outcome, Reason};
pub use rows::{Kind, Malformed, Row, Rows, RowsBuilder, Sign};
pub use submitter::{Submitter, SubmitterSettings};
