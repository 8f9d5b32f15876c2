//! A ledger node whose tree is in other processes. See `docs/split.md`.
//!
//! The *head* is the node as ever, with the log, the secret and the key. Each *worker* holds a key
//! range. It follows the published batches as any replica would, and computes ahead when its head asks.
//!
//! A head either has a [`RemoteTree`], with a link to every worker and all of them at its own batch,
//! or it is [gathering](gather) one. Any fault ends the links, so nothing is ever resumed.

mod gather;
mod link;
mod messages;
mod pieces;
mod remote_tree;
mod states;
mod worker;

pub use gather::{gather, gather_ahead};
pub use pieces::{BLINDERS_PREFIX, WorkersPieces, serve_blinder};
pub use remote_tree::RemoteTree;
pub use states::WorkerStates;
pub use worker::{run_worker, run_worker_on};

/// A head opens its link to a worker here.
const LINK_PATH: &str = "/v1/work";
