//! The commands as a user types them, against real processes.

mod cluster;
mod members;
mod offline;
mod ranges;
mod rollback;
mod shell;
mod signing_key;
