//! The commands as a user types them, against real processes.

mod backlogs;
mod close_times;
mod cluster;
mod configuration;
mod conform;
mod disputes;
mod forgery;
mod idle_connections;
mod inputs;
mod issuing;
mod lost_folders;
mod members;
mod monitoring;
mod offline;
mod past;
mod ranges;
mod reconcile;
mod released;
mod restarts;
mod retention;
mod rollback;
mod shell;
mod short_of_memory;
mod signing_key;
mod spool;
mod unread_output;
