//! Reads the exchange's books: batches and dumps, as CSV or JSON Lines.
//!
//! [`read_batch`] turns a file into rows to submit. [`Sorted`] takes a [`Dump`] of any size to the
//! tree's path order in bounded memory, for genesis and for reconciling. `docs/exchange.md` has the rules.

mod accounts;
mod arriving;
mod batch;
mod bulk;
mod error;
mod find;
mod flows;
mod gather;
mod limits;
mod read;
mod restate;
mod sort;

pub use accounts::{Accounts, Holder};
pub use arriving::ArrivingFile;
pub use batch::{BatchFile, BatchReader, RowLines, read_batch};
pub use bulk::{Dump, Generator, Loading, Passes, Run, Runs, Sorted, finest_slicing};
pub use error::{Cause, Error, Meaning, without_amounts};
pub use find::{account_on_line, scan};
pub use flows::{read_flows, read_json_flows};
pub use gather::Gathered;
pub use limits::{LIMITS_COLUMNS, OTHER_ASSETS, read_limits};
pub use read::{Columns, DecimalMark, Ending, Input, Mark, Source, StreamReader, read_json_row};
pub use restate::restate;
