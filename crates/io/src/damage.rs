//! What is wrong with a stored file, and where.

use std::fmt;

/// A spot on disk that fails its checksum, or something needed that is missing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// From the node's `data/` folder.
    pub file: String,
    pub offset: u64,
    pub problem: String,
}

impl Damage {
    /// For a file that is sound or not as a whole.
    pub fn in_whole(file: impl Into<String>, problem: impl ToString) -> Self {
        Self { file: file.into(), offset: 0, problem: problem.to_string() }
    }

    pub fn new(folder: &str, name: &str, offset: u64, problem: impl ToString) -> Self {
        Self { file: format!("{folder}/{name}"), offset, problem: problem.to_string() }
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at byte {}: {}", self.file, self.offset, self.problem)
    }
}

impl std::error::Error for Damage {}
