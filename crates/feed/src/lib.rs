//! Keeps, serves, fetches and relays headers, deltas and cosignatures.
//!
//! A *feed server*, which is a ledger node or a [`relay`], holds an [`Archive`] of batches and a
//! [`CosignatureStore`] of cosignatures, and mounts a [`FeedServer`] over them. Followers read
//! several feed servers through one [`FeedClient`], which believes none of them. `docs/feed.md` has
//! the limits and the file formats, and `docs/spec.md` the bytes on the wire.

mod ages;
mod archive;
mod batch;
mod check;
mod client;
mod cosignature_store;
pub mod feed_server;
mod frames;
pub mod recent;
pub mod relay;
mod retention_clock;
mod server;
mod settings;
mod short;
pub mod witness;

use std::sync::Arc;

use rootbook_protocol::Trust;
use tokio::sync::watch;

pub use ages::Ages;
pub use archive::{Archive, ReadError, WriteError};
pub use batch::Batch;
pub use check::check;
pub use client::{FeedClient, FeedError, Follower, Piece, Sources};
pub use cosignature_store::{CosignatureStore, Unaccepted};
pub use retention_clock::RetentionClock;
pub use rootbook_io::Damage;
pub use rootbook_rpc::newest;
pub use server::{Chunks, FeedServer, Pieces, SEEN, seen_header};
pub use settings::{
    ArchiveSettings, ClientSettings, CosignatureStoreSettings, ServerSettings, Settings,
};
pub use short::{Inserts, ShortSlice, shorten};

/// The trust file as it is now. For one that never changes, `watch::channel(trust).1` will do.
pub type LiveTrust = watch::Receiver<Arc<Trust>>;

/// The most headers in one answer.
pub const MAX_HEADERS: usize = 4096;
