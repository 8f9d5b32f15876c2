//! Runs one node from its folder.

mod after_sync;
mod copied;
pub(crate) mod editions;
pub(crate) mod first_relay;
mod memory;
pub(crate) mod process;
pub(crate) mod reload;
mod reserves;
pub(crate) mod roles;
pub(crate) mod run;
pub(crate) mod settings;
pub(crate) mod systemd;
pub(crate) mod vitals;
