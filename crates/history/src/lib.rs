//! The one reader of the ledger's past, for commands.
//!
//! [`Past`] finds a batch's signed header and its cosignatures, and reads its entries from the
//! store: through the nodes, or offline. It believes only what the header binds.

mod error;
mod every_core;
mod headers;
mod past;
mod period_copy;
mod rebuild;
mod scratch_file;
mod search;
mod statement;
mod vouching;

pub use error::PastError;
pub use every_core::try_map_on_every_core;
pub use past::Past;
pub use period_copy::PeriodCopy;
pub use rebuild::{Entry, Rebuild, Sink};
pub use search::require_possible_time;
pub use statement::{Heading, StatementOrder, StatementSink};
