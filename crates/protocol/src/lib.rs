//! Rootbook's encodings, hashing rules and checks.
