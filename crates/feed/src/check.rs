//! Checking a stopped hub's files.

use std::io;

use rootbook_io::{Damage, Disk};

use crate::{archive, board};

/// Reads all of the archive and the board in a stopped node's data folder, and changes no file.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    Ok([archive::check(data)?, board::check(data)?].concat())
}
