//! Serves proofs under the latest roots.
