//! The paths under one node of the tree. Slices, parts, cells and chunks are all such.

use std::ops::{Range, RangeInclusive};

use rootbook_protocol::{Path, Tag};

use crate::versions::start_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    depth: usize,
    /// Among the nodes at that depth, from the left.
    number: u64,
}

impl Prefix {
    pub const ROOT: Self = Self { depth: 0, number: 0 };
    pub const MAX_DEPTH: usize = 48;

    pub fn new(depth: usize, number: u64) -> Self {
        assert!(depth <= Self::MAX_DEPTH && number < 1 << depth);
        Self { depth, number }
    }

    pub fn of(path: &Path, depth: usize) -> Self {
        Self::new(depth, start_of(path).unbounded_shr(64 - depth as u32))
    }

    /// The narrowest that hold these entries, in order and each once.
    pub(crate) fn of_tags(tags: &[Tag]) -> Vec<Self> {
        let mut all = Vec::from_iter(tags.iter().map(|tag| Self::of(&tag.path(), Self::MAX_DEPTH)));
        all.sort_unstable_by_key(|prefix| prefix.number);
        all.dedup();
        all
    }

    /// `all` are of one depth, and in order.
    pub(crate) fn any_contains(all: &[Self], path: &Path) -> bool {
        all.first().is_some_and(|first| Self::any_is(all, Self::of(path, first.depth)))
    }

    /// `all` are of the depth of `one`, and in order.
    pub(crate) fn any_is(all: &[Self], one: Self) -> bool {
        all.binary_search_by_key(&one.number, |it| it.number).is_ok()
    }

    /// Of its paths, by their first 64 bits.
    pub(crate) fn starts(self) -> RangeInclusive<u64> {
        let first = self.number.unbounded_shl(64 - self.depth as u32);
        first..=first | u64::MAX >> self.depth
    }

    /// Its ancestor at `depth`, or its first descendant.
    pub(crate) fn first_at(self, depth: usize) -> Self {
        Self::new(depth, self.numbers_at(depth).start)
    }

    pub fn depth(self) -> usize {
        self.depth
    }

    pub fn number(self) -> u64 {
        self.number
    }

    pub fn contains(self, path: &Path) -> bool {
        Self::of(path, self.depth) == self
    }

    /// The nodes at `depth` that share paths with this one: its ancestor, or its descendants.
    pub fn numbers_at(self, depth: usize) -> Range<u64> {
        let first =
            (self.number >> self.depth.saturating_sub(depth)) << depth.saturating_sub(self.depth);
        first..first + (1 << depth.saturating_sub(self.depth))
    }

    pub fn at(self, depth: usize) -> impl Iterator<Item = Self> {
        self.numbers_at(depth).map(move |number| Self::new(depth, number))
    }

    /// Of two that share paths, the one that is inside the other.
    pub fn narrower(self, other: Self) -> Self {
        if self.depth >= other.depth { self } else { other }
    }
}
