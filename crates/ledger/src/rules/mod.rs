//! Every decision about a batch. Nothing here does I/O, reads a clock or starts a task, so all nodes
//! decide alike, and tests need only hand in events.

pub mod approvals;
pub mod chain;
pub mod command;
pub mod execute;
pub mod fences;
pub mod format;
pub mod limits;
pub mod machine;
pub mod pending;
pub mod quorum;
pub mod record;
pub mod result;
pub mod sequencer;
pub mod slot;
pub mod state;
pub mod survivors;
