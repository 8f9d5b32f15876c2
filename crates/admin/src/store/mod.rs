//! The store outside the ledger, which holds its anchor and history: naming it, opening it, and founding one.

mod flags;
mod founded;
mod leaving;
mod machines;
mod named;
mod opened;
mod records;
mod section;

pub use flags::seen_from;
pub use flags::{Discreet, StoreFlags};
pub use founded::if_founded;
pub use leaving::UntilLeft;
pub use machines::{
    BUCKET_ADVICE, require_reach, require_stopped, store_hosts, store_users, uses_store,
};
pub use named::Anchoring;
pub use opened::{OWNER, Store};
pub use records::{AnchoredRecords, RecordFiler};
pub use rootbook_feed::{stored_records, stored_shut_outs};
pub use section::holder_of;
pub use section::{Places, StoreSection};

/// In the cluster folder, unless another store is named.
pub const DEFAULT_FOLDER: &str = "store";
