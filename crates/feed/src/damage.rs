//! What is wrong with a file, and where.

use std::io;

use rootbook_host::Disk;

use crate::{archive, board};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file} at byte {offset}: {problem}")]
pub struct Damage {
    /// From the node's data folder.
    pub file: String,
    pub offset: u64,
    pub problem: String,
}

impl Damage {
    pub(crate) fn new(folder: &str, name: &str, offset: u64, problem: impl ToString) -> Self {
        Self { file: format!("{folder}/{name}"), offset, problem: problem.to_string() }
    }
}

/// Reads all of the archive and the board in a stopped node's data folder, and changes no file.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    Ok([archive::check(data)?, board::check(data)?].concat())
}
