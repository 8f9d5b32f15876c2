//! Checking a stopped feed server's files.

use std::io;

use rootbook_io::{Damage, Disk};

use crate::{cosignature_store, delta_cache};

/// Reads all of the deltas and the cosignatures in a stopped node's data folder, and changes
/// no file.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    Ok([delta_cache::check(data)?, cosignature_store::check(data)?].concat())
}
