//! What readers and the writer meet through, in one place so that unit tests can put loom's instead.

#[cfg(not(test))]
pub use {
    arc_swap::{ArcSwap, Guard},
    std::sync::OnceLock,
    std::sync::atomic::{AtomicU64 as Word, fence},
};

#[cfg(test)]
pub use crate::model::{ArcSwap, Guard, OnceLock, Word, fence};
