//! The two numbers that a batch has.

/// A batch's place in the chain of headers. Genesis is 0, and there are no gaps.
pub type BatchNumber = u64;

/// The exchange's own number for a batch. Ids increase, and may leave gaps.
pub type BatchId = u64;
