//! What `init` and `restore` do to a data folder, with no node running.

pub mod genesis;
pub mod known_notes;
mod lost_headers;
pub mod old_log;
pub mod redo;
pub mod restore;
