//! Filling a store from data folders. Nothing else reads the files of earlier releases.
//!
//! Each disk first *sends* what it has, which needs no other disk. The store's contents then decide
//! its runs, and the policy is founded. Only after that is a disk *cleared* of its old files.
//! `journal/upgrading-to-the-store.md` has the reasons.
//!
//! | Subject | Modules |
//! |---|---|
//! | Reading a disk | `source`, `old_pins`, `pieces`, `checksum`, `chain` |
//! | Filling a store | `fill`, `gaps`, `work`, `send`, `read_back`, `staging`, `notes`, `runs`, `listing`, `losses`, `lost_pins` |
//! | Old data and settings | `gate`, `settings` |
//! | The commands | `flags`, `cluster`, `machine`, `refill`, `own_history` |

mod chain;
mod checksum;
mod cluster;
mod fill;
mod flags;
mod gaps;
mod gate;
mod listing;
mod losses;
mod lost_pins;
mod machine;
mod migration;
mod notes;
mod old_pins;
mod own_history;
mod pieces;
mod read_back;
mod refill;
mod runs;
mod send;
mod settings;
mod source;
mod staging;
mod work;

use anyhow::Result;
use rootbook_client::folder::{files, member as folder};
use tokio::task::JoinSet;

pub use fill::Filled;
pub use flags::{UpgradeFlags, Upgraded};
pub use gate::{admit, mark_moved};
pub use losses::{Accepts, SHOWN};
pub use lost_pins::give_back_lost_pins;
pub use machine::upgrade_nodes;
pub use migration::Migration;
pub use own_history::move_own_history;
pub use settings::require_none_removed;
pub use source::Source;
pub use work::{Filling, Whose};

/// Gives each job a task, since jobs hash and wait for disks. The answers are in no order.
async fn side_by_side<T: Send + 'static>(
    at_once: usize,
    jobs: Vec<impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let mut waiting = jobs.into_iter();
    let mut running = JoinSet::from_iter(waiting.by_ref().take(at_once));
    let mut answers = Vec::new();
    while let Some(ended) = running.join_next().await {
        answers.push(ended??);
        running.extend(waiting.next());
    }
    Ok(answers)
}
