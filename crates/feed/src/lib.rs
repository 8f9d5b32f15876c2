//! Keeps, serves, fetches and relays headers, deltas and cosignatures.
//!
//! A *feed server*, which is a ledger node or a [`relay`], holds a [`DeltaCache`] of batches and a
//! [`CosignatureStore`] of cosignatures, and mounts a [`FeedServer`] over them. Followers read
//! several feed servers through one [`FeedClient`], which trusts none of them, and post to each
//! through [`calls`]. `docs/spec.md` has the bytes on the wire, and [`Settings`] the limits.

mod ages;
mod batch;
pub mod calls;
mod check;
mod client;
mod cosignature_store;
mod delta_cache;
mod evidence_files;
mod frames;
mod patience;
pub mod recent;
mod recent_policy;
pub mod relay;
pub mod seen;
mod served_store;
mod server;
mod settings;
mod short;
mod standby;
mod stored_records;

use std::sync::Arc;

use rootbook_protocol::Trust;
use tokio::sync::watch;

pub use ages::Ages;
pub use batch::Batch;
pub use check::check;
pub use client::{FeedClient, FeedError, Follower, Piece, Sources};
pub use cosignature_store::{Beside, CosignatureStore, Unaccepted};
pub use delta_cache::{
    DeltaCache, DeltaCacheFiles, LEAVE_FREE_BYTES, ReadError, WriteError, missing_deltas,
    newest_headers,
};
pub use evidence_files::check_evidence;
pub use frames::Chunks;
pub use patience::Failures;
pub use recent_policy::RecentPolicy;
pub use rootbook_io::Damage;
pub use seen::{SEEN, seen_header};
pub use served_store::{ServedStore, StoreRoutes};
pub use server::{FeedServer, Pieces, piece_of};
pub use settings::{
    ClientSettings, CosignatureStoreSettings, DeltaCacheSettings, ServerSettings, Settings,
};
pub use short::{Inserts, ShortSlice, shorten};
pub use standby::Standby;
pub use stored_records::{SHUT_OUT_MARK, all_stored_records, stored_records, stored_shut_outs};

/// The trust file as it is now. For one that never changes, `watch::channel(trust).1` will do.
pub type LiveTrust = watch::Receiver<Arc<Trust>>;

/// The most headers in one answer.
pub const MAX_HEADERS: usize = 4096;
