//! The feed server, which ledger nodes and relays mount on their ports.
//!
//! It sends only as fast as each caller reads, and bounds what each may have open or stored, so no
//! follower can hold up a root or another follower. [`Route`](rootbook_rpc::Route) says who may
//! call what.

mod accusations;
mod batches;
mod collector;
mod handle;
mod inbox;
mod latencies;
mod obstacles;
mod pace;
mod precedence;
mod routes;
mod stored_evidence;
mod stored_pieces;
mod streams;
mod turns;

use std::io;

use futures::future::BoxFuture;
use rootbook_protocol::Form;
use rootbook_rpc::Refusal;

pub use handle::FeedServer;
pub use stored_pieces::piece_of;

use crate::Chunks;

/// Where a feed server gets snapshot pieces.
pub trait Pieces: Send + Sync {
    /// The encoding of a slice's newest piece. It is pulled only as fast as the caller reads.
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>>;
}

fn unreadable(error: io::Error) -> Refusal {
    Refusal::unavailable(format!("cannot use the disk: {error}"))
}
