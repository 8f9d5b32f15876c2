//! SHA-256 of many short messages at once.
