//! The anchor: a chain of write-once slots outside the ledger, which holds every result before
//! anybody hears of it. A ledger that was put back, or that a restore has replaced, finds its next
//! slot taken, and so can release nothing. `docs/design.md` has the invariants.
//!
//! | Where | What |
//! |---|---|
//! | `rules/slot.rs` | What a slot holds. |
//! | `rules/chain.rs` | Which results may take effect, and which are to be written. |
//! | `rules/machine/anchoring.rs` | When a slot is written beside its seal, and what later leaders make of that. |
//! | `handle.rs` | Reading and writing slots, and refusing any that are not this anchor's. |
//! | `known.rs` | What a running node knows of the anchor, and what the log's recovery asks of it. |
//! | `keeper.rs` | The node's tasks, which write and watch it. |
//! | `lease.rs` | For how long a read of its end lets the node vouch for freshness. |
//! | `slowness.rs` | How long such a read is worth waiting for. |
//! | `way.rs` | Keeping those reads off the slot that the node is writing. |

mod handle;
pub mod keeper;
mod known;
pub mod lease;
mod slowness;
mod way;

pub use self::handle::{Anchor, AnchorError};
pub use self::known::KnownAnchor;
