//! The archive: every signed header for ever, and a cache of the newest deltas. The store has the
//! older ones.
//!
//! An appended batch can be read at once, and is written behind. Batches may come in any order and
//! leave gaps, so a restart after an outage and a repair are just appends.
//!
//! - A batch file is written as a draft, and renamed once it and its header are synced. A crash
//!   leaves only drafts, which the next start removes.
//! - A failed write is tried again from the start. A failed sync stops the archive for good.
//! - Every read from disk is checked. A damaged delta is dropped, or fetched again if it is needed.
//! - Only the open form is stored. The blind and short forms are derived when they are asked for.
//! - No delta at or above the owner's *floor* is pruned, whatever the settings say.

mod asset_file;
mod batch_file;
mod bounds;
mod bundle;
mod fetch;
mod handle;
mod header_file;
mod header_repair;
mod held;
mod offline;
mod read;
mod repair;
mod state;
mod stopped;
mod stored;
mod unpacked;
mod writer;

use rootbook_io::Damage;
use rootbook_protocol::{BatchNumber, SignedHeader};

pub(crate) use batch_file::Wanted;
pub use bounds::LEAVE_FREE_BYTES;
pub(crate) use fetch::Unfetched;
pub use handle::DeltaCache;
pub(crate) use held::Held;
pub(crate) use offline::check;
pub use offline::{missing_deltas, newest_headers};
pub use stopped::DeltaCacheFiles;
pub(crate) use stored::Unstored;

const FOLDER: &str = "archive";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("batch {0} is not here yet")]
    NotYet(BatchNumber),
    /// Pruned, or in a gap. The store or a peer may have it.
    #[error("batch {0} is not kept here")]
    Gone(BatchNumber),
    /// [`DeltaCache::mend`] has been told. Meanwhile, ask a peer.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The same, but the disk may only have stumbled. If that lasts, it counts as damage.
    #[error(transparent)]
    Unreadable(Damage),
    #[error("batch {batch} has no slice {slice} in that form")]
    NoSuchSlice { batch: BatchNumber, slice: usize },
}

/// After either, the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// The header that was kept, then the one that was offered.
    #[error("the archive already has another header for batch {}", .0[0].header.batch)]
    Fork(Box<[SignedHeader; 2]>),
    #[error("the archive takes no more writes: {0}")]
    Stopped(String),
}

fn same_header(kept: &SignedHeader, offered: &SignedHeader) -> Result<(), WriteError> {
    if kept.header == offered.header {
        return Ok(());
    }
    Err(WriteError::Fork(Box::new([*kept, *offered])))
}
