//! Backups, which are copies of the store, and restoring a ledger from either.
//!
//! | Subject | Modules |
//! |---|---|
//! | Taking and checking a backup, and checking a store | `copy`, `place`, `age`, `verifying` |
//! | The order of a restore, and a trial of one | `restore`, `drill` |
//! | How far the lost ledger had got | `anchored`, `witnesses`, `machine` |
//! | Which ledger nodes can carry on | `survivors` |
//! | Putting its history together | `chain`, `overlay`, `headers`, `old_disks`, `redo`, `trees` |
//! | The new nodes | `segments`, `start`, `install`, `swap`, `work` |

mod age;
mod anchored;
mod chain;
mod copy;
mod drill;
mod headers;
mod install;
mod machine;
mod old_disks;
mod overlay;
mod place;
mod redo;
mod restore;
mod segments;
mod start;
mod survivors;
mod swap;
mod trees;
mod verifying;
mod witnesses;
mod work;

use rootbook_protocol::{BatchId, BatchNumber, Published, Root};
use serde::Serialize;

pub(crate) use self::age::show_backup_age;
pub use self::copy::{BackingUp, Depth, verify_backup};
pub use self::restore::{Restored, RestoredAs, Restoring};
pub(crate) use self::segments::fetch_owed_segments;
pub use self::start::SegmentsBy;
pub(crate) use self::verifying::{mend, verify_store};

/// The batch that a backup holds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Backup {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub root: Root,
    pub entries: u64,
    pub time_ms: u64,
}

impl Backup {
    fn at(published: &Published) -> Self {
        let header = published.header();
        let (root, entries) = (header.post_root, published.top_tree().entries());
        Self { batch: header.batch, id: header.id, root, entries, time_ms: header.time_ms }
    }
}
