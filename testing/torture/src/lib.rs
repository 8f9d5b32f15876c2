//! `rootbook torture`: faults under load on real processes.
//!
//! The clients put a cluster under load and record all that they send and get back, while faults
//! strike its processes, links and disks. Then `rootbook_checker` holds the record against the
//! promises in `docs/guarantees.md`.

mod books;
mod clients;
mod command;
mod faults;
mod local;
mod recorder;
mod sabotage;

pub use command::Torture;
pub use sabotage::Sabotaged;
