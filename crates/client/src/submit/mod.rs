//! Submits batches to the ledger and learns what became of them.
//!
//! Build [`Rows`] with a [`RowsBuilder`], hand them to a [`Submitter`] and act on the [`Outcome`].
//! The bytes on the wire are in [`rootbook_submit`], all of which is exported here too.

mod attempts;
mod batch;
mod close_time;
mod keeper;
mod leader;
mod open;
mod outbox;
mod outcome;
mod overtime;
mod pipeline;
mod round_trips;
mod settings;
mod shared;
mod sleep;
mod submitter;
mod ticket;

pub use batch::{Batch, Dated};
pub use close_time::{CloseTime, SlowClock};
pub use keeper::{FenceKeeper, HeaderKeeper};
pub use open::{OpenBatch, Pending};
pub use outcome::{Breaches, Details, Outcome, Shortfalls};
pub use rootbook_submit::*;
pub use settings::{FULL_DISK_PAUSE, SubmitterSettings};
pub use submitter::Submitter;
