//! Submits batches, and fetches and checks proofs.

pub mod prove;
pub mod status;
pub mod submit;
