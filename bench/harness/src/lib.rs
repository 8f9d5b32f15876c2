//! What the engine's benchmark and the comparison with its peers have in common.

pub mod allocator;
pub mod disk;
pub mod measure;
pub mod rootbook;

pub use rootbook_workload::keys as traffic;
