//! By how much a rejected batch would have overdrawn each entry.

use rootbook_protocol::Total;
use serde::{Deserialize, Serialize};

use crate::Reason;

/// It shows a balance, so only the submit itself is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// The entry's first debit.
    pub row: u32,
    /// How far below zero the whole batch would take it.
    pub amount: Total,
}

/// What is wrong with the rows of a batch, or of some of its slices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRows {
    /// About the first row that breaks any rule.
    #[serde(flatten)]
    pub first: Box<Reason>,
    #[serde(default)]
    pub shortfalls: Vec<Shortfall>,
}

impl BadRows {
    /// Keeps an answer under a megabyte.
    pub const MAX_SHORTFALLS: usize = 10_000;

    /// The first shortfalls of all the parts, in the order of their rows. `None` with no parts.
    pub fn join(parts: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut joined = parts.into_iter().reduce(|mut joined, part| {
            joined.first = std::cmp::min_by_key(joined.first, part.first, |it| it.row());
            joined.shortfalls.extend(part.shortfalls);
            joined
        })?;
        joined.shortfalls.sort_unstable_by_key(|it| it.row);
        joined.shortfalls.truncate(Self::MAX_SHORTFALLS);
        Some(joined)
    }
}

impl From<Reason> for BadRows {
    fn from(first: Reason) -> Self {
        Self { first: first.into(), shortfalls: Vec::new() }
    }
}
