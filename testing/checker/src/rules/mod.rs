//! One module for each kind of thing that a client is told.

pub mod abandoned;
pub mod answers;
pub mod archive;
pub mod commands;
pub mod history;
pub mod limits;
pub mod nodes;
pub mod outages;
pub mod polls;
pub mod proofs;
pub mod recovery;
pub mod rosters;
mod service;
