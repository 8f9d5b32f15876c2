//! What an exchange sends to the ledger, and what it is answered. The client and the nodes share it.
//!
//! A batch is a list of [`Row`]s, cut into [`RowsChunk`]s that each have a checksum. It travels as
//! [`frames`] while it is still open, or whole as a [`request`]. [`api`] has the JSON around both.
//! There is no I/O here.

pub mod api;
mod chunk;
mod flows;
pub mod frames;
mod limits;
mod note;
mod packed;
mod plain;
mod reason;
pub mod request;
mod row;
mod rows;
mod shortfall;

pub use chunk::{ChunkBuilder, ChunkTable, Encoding, PlainChunk, RowsChunk};
pub use flows::{BadFlows, Flow, Flows};
pub use limits::{AssetLimits, BatchLimits, approval_digest};
pub use note::{LastNote, Note, NoteTooLong, SavedNote};
pub use reason::Reason;
pub use row::{Kind, Malformed, Row, Sign};
pub use rows::{Rows, RowsBuilder};
pub use shortfall::{BadRows, Shortfall};

/// The most rows that any ledger can be set to take in a batch.
pub const MAX_ROWS: u32 = 1_000_000;
