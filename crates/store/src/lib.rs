//! A versioned sparse Merkle map.
