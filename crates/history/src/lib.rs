//! The ledger's past: batches that have left the window of recent roots.
//!
//! A slice at any batch is an earlier copy of it, the *base*, with the deltas since laid over it.
//! [`Rebuild`] does that merge without a tree, and checks the result against the batch's header.
//! [`Pins`] are such rebuilds kept on disk, and are the bases for later ones. Proof servers prove from
//! theirs. Ledger nodes keep those that the archive needs as bases, if proof servers do not.

mod archived;
mod catalog;
mod error;
mod holding;
mod offline;
mod only_base;
mod orders;
mod past;
mod pins;
mod rebuild;
mod vouching;

pub use archived::Archived;
pub use catalog::{Catalog, Front, Listed, ScheduleTime};
pub use error::PastError;
pub use holding::hold_deltas;
pub use orders::{Order, Orders};
pub use past::Past;
pub use pins::{
    Duty, Keeper, Pin, PinSettings, PinStatus, Pins, answer_for_workers, check, foreign_pin,
    merge_orders, pinned_headers,
};
pub use rebuild::{Entry, Rebuild, Sink};
