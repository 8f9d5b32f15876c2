//! Keeps, serves and relays headers, deltas and cosignatures.
