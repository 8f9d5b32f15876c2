//! How paths are cut into slices by their leading bits.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::codec::{require, serde_as_text};
use crate::{DecodeError, Path};

/// The number of leading bits that name a slice, fixed at genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Slicing(u8);

impl Slicing {
    pub const DEFAULT: Self = Self(6);

    pub fn new(bits: u8) -> Result<Self, DecodeError> {
        require(bits <= 8, "slices are named by at most 8 bits").map(|()| Self(bits))
    }

    /// Also the depth of each slice's subtree.
    #[inline]
    pub fn bits(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub fn count(self) -> usize {
        1 << self.0
    }

    #[inline]
    pub fn slice_of(self, path: &Path) -> usize {
        usize::from(path.0[0]) >> (8 - self.0)
    }

    /// The lowest path in a slice.
    pub fn first_path(self, slice: usize) -> Path {
        let mut path = Path::ZERO;
        path.0[0] = (slice << (8 - self.0)) as u8;
        path
    }

    pub fn all(self) -> SliceRange {
        SliceRange { first: 0, last: (self.count() - 1) as u8 }
    }

    /// All the slices in `count` ranges, as even as can be. `None` unless each gets a slice.
    pub fn ranges(self, count: usize) -> Option<Vec<SliceRange>> {
        let start = |index| index * self.count() / count;
        let range =
            |index| SliceRange { first: start(index) as u8, last: (start(index + 1) - 1) as u8 };
        (1..=self.count()).contains(&count).then(|| (0..count).map(range).collect())
    }

    /// The first run of slices that nobody holds. A holder with no range holds them all.
    pub fn gap(self, held: impl IntoIterator<Item = Option<SliceRange>>) -> Option<SliceRange> {
        let held: Vec<_> = held.into_iter().map(|range| range.unwrap_or(self.all())).collect();
        let is_unheld = |slice: &usize| held.iter().all(|range| !range.contains(*slice));
        let first = (0..self.count()).find(is_unheld)?;
        let last = (first..self.count()).take_while(is_unheld).last()?;
        Some(SliceRange { first: first as u8, last: last as u8 })
    }
}

impl TryFrom<u8> for Slicing {
    type Error = DecodeError;

    fn try_from(bits: u8) -> Result<Self, DecodeError> {
        Self::new(bits)
    }
}

impl From<Slicing> for u8 {
    fn from(slicing: Slicing) -> u8 {
        slicing.0
    }
}

/// A key range: slices `first` to `last`, both included. In text, `0-63`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SliceRange {
    first: u8,
    last: u8,
}

impl SliceRange {
    pub fn new(first: u8, last: u8) -> Result<Self, DecodeError> {
        require(first <= last, "a range of slices ends before it starts")?;
        Ok(Self { first, last })
    }

    pub fn first(self) -> usize {
        self.first.into()
    }

    pub fn last(self) -> usize {
        self.last.into()
    }

    pub fn slices(self) -> RangeInclusive<usize> {
        self.first()..=self.last()
    }

    pub fn contains(self, slice: usize) -> bool {
        self.slices().contains(&slice)
    }

    pub fn fits(self, slicing: Slicing) -> bool {
        self.last() < slicing.count()
    }
}

impl FromStr for SliceRange {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        match text.split_once('-').map(|(first, last)| (first.parse(), last.parse())) {
            Some((Ok(first), Ok(last))) => Self::new(first, last),
            _ => Err(DecodeError::Invalid("expected a range of slices, such as 0-31")),
        }
    }
}

impl fmt::Display for SliceRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.first, self.last)
    }
}

serde_as_text!(SliceRange);
