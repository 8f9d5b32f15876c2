//! A folder of closed batches, which waits for the ledger so that trading never has to.
//!
//! ```text
//! 42.csv   42.csv.sha256                        id 42, which follows 41
//! 57.after-42.jsonl   57.after-42.jsonl.sha256  id 57, which follows 42
//! 58.comma.csv   58.comma.csv.sha256            its amounts have decimal commas
//! saved/                                        those that the ledger has
//! saved/1-10000/                                the older of those
//! saved/until-stored/                           those that go as soon as the store has them
//! STOPPED                                       there while the submitter needs help, and says why
//! ```
//!
//! The names make a chain, which the ledger itself enforces, so a missing file cannot be skipped.
//! The checksum says that a file is whole, and may say when its batch closed, and its flows.
//! The submitter keeps no position: a file that is still in
//! the folder is sent, and the ledger applies an id only once.

mod drain;
mod folder;
mod moves;
mod name;
mod stop;
mod times;
mod trim;
mod unstored;

pub use drain::{Drain, Event, Until};
pub use folder::{Adding, MOST_BATCH_MIB, Spool};
pub use name::{Format, Name};
pub use stop::Stop;
