//! Checking a stopped feed server's files.

use std::io;

use rootbook_io::{Damage, Disk};

use crate::{cosignature_store, delta_cache, seen};

/// Reads all of the deltas and the cosignatures in a stopped node's data folder, and changes
/// no file.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let fence = Vec::from_iter(seen::check_fence(data)?);
    Ok([delta_cache::check(data)?, cosignature_store::check(data)?, fence].concat())
}
