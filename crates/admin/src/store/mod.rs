//! The store outside the ledger, which holds its anchor and history: naming it, opening it, and founding one.

mod flags;
mod leaving;
mod machines;
mod named;
mod opened;
mod section;

pub(crate) use flags::seen_from;
pub use flags::{Discreet, StoreFlags};
pub(crate) use machines::{
    BUCKET_ADVICE, require_reach, require_stopped, store_hosts, store_users, uses_store,
};
pub use named::Anchoring;
pub(crate) use opened::{OWNER, Store};
pub(crate) use section::holder_of;
pub use section::{Places, StoreSection};

/// In the cluster folder, unless another store is named.
pub(crate) const DEFAULT_FOLDER: &str = "store";
