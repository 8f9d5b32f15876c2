//! What `init` and `restore` do to a data folder, with no node running.

pub mod genesis;
pub mod old_log;
pub mod restore;
