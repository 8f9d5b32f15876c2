//! Reads dumps and batches from files.
