//! A ledger node whose tree is in other processes.
//!
//! The *head* is the node as ever, with the log, the secret and the key. Each *worker* holds a key
//! range. It follows the published batches as any replica would, and computes ahead when its head asks.
//! A worker is *level* when it is at its head's newest batch, and the head *gathers* until all are.
//! Meanwhile it *borrows* sealed batches from its peers, and reports no result for them.
//!
//! - A result is that of a whole tree at one batch. The head computes only with a [`RemoteTree`]: one
//!   link to every worker, each begun at the same signed header. Any fault ends all the links, and
//!   nothing is resumed, so no old disk or half-applied batch can go into a result.
//! - A batch is all or nothing. Its parts stay staged until the head says that it is sealed, and a new
//!   link discards all that is staged.
//! - A worker cannot undo a published batch, so it publishes none that its head's archive has not
//!   synced.
//! - A worker never sees an account's name or the secret, and its key signs nothing.

mod cells;
mod gather;
mod link;
mod messages;
mod pieces;
mod remote_tree;
mod states;
mod worker;

pub use cells::cells_of_workers;
pub use gather::{gather, gather_ahead, have_workers_rebuild};
pub use pieces::{WorkersPieces, serve_blinder};
pub use remote_tree::RemoteTree;
pub use states::WorkerStates;
pub use worker::{run_worker, run_worker_on};
