//! Fetches and checks proofs.
