//! Putting every published batch in the store. `journal/uploading.md` has the reasons and numbers.
//!
//! No root waits for any of this, until the [`queue`] is full.

pub mod cells;
pub mod keeper_node;
pub mod orders;
pub mod promises;
pub mod queue;
mod queue_note;
pub mod room;
mod snapshot;
pub mod tending;
mod turns;
pub mod uploader;
