//! The fixed bounds of blocks. They are part of the stored format.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

use crate::spacing::Spacing;

/// Batches with no gap: a lasting snapshot at `base`, and every delta after it.
///
/// A new ledger has one, from genesis. An upgraded one has one for each stretch that it still had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub base: BatchNumber,
    /// `None` for the run that is still growing.
    pub last: Option<BatchNumber>,
    /// No span starts at or before this. It stays behind when the floor rises into a block that is
    /// made, which so keeps its name.
    pub(crate) origin: BatchNumber,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Small,
    Medium,
    Large,
}

/// The batches of one block. It ends at a multiple of its level's length, so that it starts just
/// after a snapshot. The ends of its run cut it short, but the floor may lie inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Span {
    pub level: Level,
    pub first: BatchNumber,
    pub last: BatchNumber,
}

impl Level {
    pub fn batches(self) -> u64 {
        let spacing = Spacing::current();
        match self {
            Self::Small => spacing.small,
            Self::Medium => spacing.medium,
            Self::Large => spacing.large,
        }
    }

    pub fn below(self) -> Option<Self> {
        match self {
            Self::Small => None,
            Self::Medium => Some(Self::Small),
            Self::Large => Some(Self::Medium),
        }
    }
}

impl Run {
    pub const FROM_GENESIS: Self = Self::new(BatchNumber::GENESIS, None);

    pub const fn new(base: BatchNumber, last: Option<BatchNumber>) -> Self {
        Self { base, last, origin: base }
    }

    /// With the deltas before its base that its first blocks still have. Its spans are the same, but
    /// its base may have no snapshot.
    pub(crate) fn with_cut_deltas(self) -> Self {
        Self::new(self.origin.max(self.base.round_down(Level::Large.batches())), self.last)
    }

    pub fn contains(self, batch: BatchNumber) -> bool {
        self.base <= batch && self.last.is_none_or(|last| batch <= last)
    }

    /// `None` unless the run has the batch's delta.
    pub fn span_of(self, level: Level, batch: BatchNumber) -> Option<Span> {
        (self.contains(batch) && batch > self.base).then(|| {
            let before = (batch - 1).round_down(level.batches());
            let last = before.saturating_add(level.batches());
            Span {
                level,
                first: before.max(self.origin) + 1,
                last: last.min(self.last.unwrap_or(last)),
            }
        })
    }

    /// The spans that hold `batches`, which the run must have the deltas of.
    pub fn spans(self, level: Level, batches: RangeInclusive<BatchNumber>) -> Vec<Span> {
        let mut spans = Vec::new();
        let mut next = *batches.start();
        while next <= *batches.end() {
            let span = self.span_of(level, next).expect("the run has these deltas");
            next = span.last + 1;
            spans.push(span);
        }
        spans
    }
}

impl Span {
    pub fn batches(self) -> RangeInclusive<BatchNumber> {
        self.first..=self.last
    }

    pub fn count(self) -> u64 {
        self.last - self.first + 1
    }

    /// For one that came from another process.
    pub(crate) fn is_well_formed(self) -> bool {
        let run = Run::new(self.first.saturating_sub(1), Some(self.last));
        run.span_of(self.level, self.first) == Some(self)
    }

    /// Whether its run ends inside it.
    pub(crate) fn is_cut(self) -> bool {
        self.last % self.level.batches() != 0
    }

    /// The spans of this or a lower level that it is made of.
    pub fn split(self, level: Level) -> Vec<Self> {
        assert!(level.batches() <= self.level.batches());
        Run::new(self.first - 1, Some(self.last)).spans(level, self.batches())
    }
}

/// Joins those of the stretches that share a batch.
pub(crate) fn without_overlaps(
    ends: BTreeSet<(BatchNumber, BatchNumber)>,
) -> Vec<RangeInclusive<BatchNumber>> {
    let mut stretches = Vec::<RangeInclusive<BatchNumber>>::new();
    for (first, last) in ends {
        let joined = stretches.pop_if(|stretch| first <= *stretch.end());
        stretches.push(joined.map_or(first..=last, |it| *it.start()..=last.max(*it.end())));
    }
    stretches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_end_at_multiples_and_at_the_ends_of_their_run() {
        let ends = |spans: Vec<Span>| -> Vec<_> {
            spans.iter().map(|span| (span.first.0, span.last.0)).collect()
        };
        let whole = Run::FROM_GENESIS.spans(Level::Small, BatchNumber(64)..=BatchNumber(65));
        assert_eq!(ends(whole), [(1, 64), (65, 128)]);

        let run = Run::new(BatchNumber(1950), Some(BatchNumber(2050)));
        let large = run.span_of(Level::Large, BatchNumber(2000)).unwrap();
        assert_eq!(ends(large.split(Level::Medium)), [(1951, 2048), (2049, 2050)]);
        assert_eq!(ends(large.split(Level::Small)), [(1951, 1984), (1985, 2048), (2049, 2050)]);
        for outside in [0, 1950, 2051] {
            assert_eq!(run.span_of(Level::Small, BatchNumber(outside)), None);
        }
    }
}
