//! Backups, which are copies of the store, and restoring a ledger from either.
//!
//! | Subject | Modules |
//! |---|---|
//! | Taking and checking a backup, and checking a store | `backup`, `place`, `verifying`, `check`, `holes` |
//! | Replacing a lost anchor or store | `next_anchor` |
//! | The order of a restore, and a trial of one | `restore`, `drill` |
//! | How far the lost ledger had got | `anchored`, `witnesses`, `last_batches`, `machine` |
//! | Which ledger nodes can carry on | `survivors` |
//! | Putting its history together | `chain`, `overlay`, `headers`, `old_disks`, `redo`, `trees` |
//! | The new nodes | `start`, `install`, `swap`, `work` |

mod anchored;
mod backup;
mod chain;
mod check;
mod drill;
mod headers;
mod holes;
mod install;
mod last_batches;
mod machine;
mod next_anchor;
mod old_disks;
mod overlay;
mod place;
mod recovery;
mod redo;
mod restore;
mod start;
mod survivors;
mod swap;
mod trees;
mod verifying;
mod witnesses;
mod work;

use rootbook_client::folder::{files, member as folder};
use rootbook_protocol::{BatchId, BatchNumber, Published, Root};
use serde::Serialize;

pub use self::backup::{BackingUp, Depth, Unconfirmed, verify_backup};
pub use self::check::{Checked, Damage, check, check_store};
pub use self::next_anchor::OldAnchor;
pub use self::recovery::Recovery;
pub use self::restore::{Restored, RestoredAs, Restoring};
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
