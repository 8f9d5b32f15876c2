//! The commit: one batch, from the exchange's request to its signed header. The steps are numbered as
//! in `docs/design.md`.
//!
//! | Step | On | Where | What happens |
//! |---|---|---|---|
//! | 1 | Client | `rootbook_client::submit` | Sends an open, rows and a close. |
//! | 2 | Leader | `frames` in `leader/requests.rs`, `Upload::read` in `leader/upload.rs` | Logs the rows as they come. |
//! | 3 | All | `rootbook_raft` | Replicates and syncs each entry.  |
//! | 4 | All | `Driver::follow` in `driver.rs`, `Tree::apply` in `tree.rs` | Meanwhile reads the log, and puts the rows in an unpublished version of the tree. |
//! | 5 | Leader | `Upload::close` in `leader/upload.rs` | Logs the close, which makes the batch a command. |
//! | 6 | All | `Executor::execute` in `rules/execute.rs` | Works out its result: a header, or a rejection. |
//! | 7 | Leader | `reports.rs`, `Machine::seal` in `rules/machine/` | Hears every node's result, and logs a seal once a majority has the same one. |
//! | 8 | Leader | `advance` in `anchor/keeper.rs` | Writes the result to the anchor, as a rule while the seal commits, and tells the others. |
//! | 8 | All | `Machine::apply`, then `Driver::publish` | Signs the header and hands the batch to the feed, or halts if its own result differs. |
//! | 8 | Leader | `answer` in `leader/upload.rs` | Tells the exchange. |
//!
//! `Machine` decides steps 4 and 6 to 8, and `Driver` carries them out. What a crash leaves:
//!
//! - **Before the close is committed:** rows that nobody can read. The exchange sends them again.
//! - **Before the seal is committed:** a command that the next leader seals, or cancels if it, or
//!   too many of those who agree, have restarted since it was logged and the anchor lacks it. Nothing is signed.
//! - **After that:** the rows, the close and the seal on a majority of disks. A node that restarts
//!   replays them to the same header. [`checkpoints`] trims them only once the archive has synced it.

pub mod checkpoints;
pub mod driver;
pub mod reports;
mod signing;
pub mod slow_archive;
mod tree;
