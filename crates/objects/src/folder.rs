//! A store in a folder, which several processes of one machine use at once.
//!
//! Any of them may be paused or killed at any point, so nothing takes a lock. Nothing is kept open
//! or remembered between calls, so a folder that is put back or unmounted is seen as it now is.

mod births;
mod objects;
mod record;
mod reserve;
mod root;
mod segment;
mod slots;

pub use root::Folder;
pub use slots::FolderSlots;
