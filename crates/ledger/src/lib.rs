//! A ledger node: orders, recomputes, seals and signs batches.
//!
//! Whatever the exchange asks becomes a *command* in the replicated log, and a batch's rows go in
//! ahead of its close. Every node *executes* each command for itself, on an unpublished version of
//! its tree. When a majority reports the same *result*, the leader logs a *seal*, and once that is
//! committed and *anchored*, the result takes effect. Start with `commit/mod.rs`, which follows one batch through the code.
//! `docs/design.md` says why it is safe.
//!
//! | Folder | Holds |
//! |---|---|
//! | `rules/` | Every decision about a batch, with no I/O, clock or task. |
//! | `leader/` | Taking the exchange's requests, and logging them. |
//! | `commit/` | Every node's loop, from the log to the signed header. |
//! | `anchor/` | The record outside the ledger, which has each result before anybody hears of it. |
//! | `storing/` | Putting each published batch in the store. |
//! | `node/` | The state that those tasks share. |
//! | `rollback/` | The check, after each start, that most disks were not put back. |
//! | `split/` | Keeping the tree in worker processes. |
//! | `offline/` | Founding a data folder, and reading a stopped node's. |

mod anchor;
mod commit;
mod delegates;
mod halt;
mod leader;
mod node;
mod offline;
mod rollback;
mod routes;
mod rules;
mod run;
mod settings;
mod split;
mod status;
mod storing;
mod succession;
mod tokens;

pub use anchor::lease::LEASE;
pub use anchor::{Anchor, AnchorError};
pub use node::Keys;
pub use node::timings::{BatchTimings, Stage};
pub use offline::genesis::{Genesis, found};
pub use offline::known_notes::KnownNotes;
pub use offline::old_log::{OldLog, Sealed, kept_tip};
pub use offline::redo::{LostRows, Redoing, Redone};
pub use offline::restore::{Inherited, is_unstarted, start_log};
pub use rollback::{
    Answers, Awaited, Memory, Reach, Rule, SILENT_WITNESS_WAIT, STORE, Survey, Why,
};
pub use rules::chain::{MAX_UNANCHORED, Tip};
pub use rules::command::highest_id_after;
pub use rules::slot::{AnchorId, Anchored, Content, Effect, Generation, Past, SavedBatch, Slot};
pub use rules::survivors::{Survivor, Survivors};
pub use run::{Error, run, run_on};
pub use settings::Settings;
pub use split::{run_worker, run_worker_on};
pub use status::Status;
pub use storing::keeper_node::{KeeperNodeSettings, run_keeper};
pub use storing::orders::order_for;
pub use succession::{NewLog, SuccessionOrder};

#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::rules::command::{Command, Submit};
    pub use crate::rules::fences::Rejection;
    pub use crate::rules::record::{Record, Seal};
    pub use crate::rules::result::CommandResult;
    pub use crate::rules::state::State;
}
