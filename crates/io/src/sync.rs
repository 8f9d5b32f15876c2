//! What the pool is built on, in one place so that `tests/pool_model.rs` can put loom's instead.

pub use std::sync::atomic::AtomicUsize;
pub use std::thread;
pub use std::time::Instant;

pub use parking_lot::{Mutex, MutexGuard};
