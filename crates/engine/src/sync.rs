//! The synchronisation types of readers and the writer, which unit tests replace with loom's.

#[cfg(not(test))]
pub use {
    arc_swap::{ArcSwap, Guard},
    std::sync::OnceLock,
    std::sync::atomic::{AtomicU64 as Word, fence},
};

#[cfg(test)]
pub use crate::loom_types::{ArcSwap, Guard, OnceLock, Word, fence};
