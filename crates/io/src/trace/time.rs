//! The unit of all times here, and how long they are kept.

/// A length of time, or a moment on some node's own clock. No setting of the wall clock moves that.
pub type Micros = i64;

pub(super) const KEPT_US: Micros = 65 * 60 * 1_000_000;
