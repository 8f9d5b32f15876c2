//! The two numbers that a batch has. They are often equal, so only their types keep them apart.
//!
//! Both are plain numbers in JSON, in text and in logs, and 8 big-endian bytes in encodings.

use std::cmp::Ordering;
use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Bound, RangeBounds, Rem, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! number_type {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        #[repr(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            #[inline]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }

            #[inline]
            pub const fn to_be_bytes(self) -> [u8; 8] {
                self.0.to_be_bytes()
            }

            #[inline]
            pub const fn from_be_bytes(bytes: [u8; 8]) -> Self {
                Self(u64::from_be_bytes(bytes))
            }
        }

        impl From<u64> for $name {
            #[inline]
            fn from(number: u64) -> Self {
                Self(number)
            }
        }

        impl From<$name> for u64 {
            fn from(number: $name) -> Self {
                number.0
            }
        }

        impl PartialEq<u64> for $name {
            #[inline]
            fn eq(&self, other: &u64) -> bool {
                self.0 == *other
            }
        }

        impl PartialOrd<u64> for $name {
            #[inline]
            fn partial_cmp(&self, other: &u64) -> Option<Ordering> {
                self.0.partial_cmp(other)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, out)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
                fmt::Debug::fmt(&self.0, out)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    };
}

number_type!(
    /// A batch's place in the chain of headers. Genesis is 0, and there are no gaps.
    ///
    /// Adding or subtracting a count of batches gives another number, and the difference of two
    /// numbers is a count.
    BatchNumber
);

number_type!(
    /// The exchange's own number for a batch. Ids increase, and may leave gaps, so the difference of
    /// two means nothing.
    BatchId
);

impl BatchNumber {
    pub const GENESIS: Self = Self(0);

    #[inline]
    pub fn checked_add(self, batches: u64) -> Option<Self> {
        self.0.checked_add(batches).map(Self)
    }

    #[inline]
    pub fn saturating_add(self, batches: u64) -> Self {
        Self(self.0.saturating_add(batches))
    }

    #[inline]
    pub fn checked_sub(self, batches: u64) -> Option<Self> {
        self.0.checked_sub(batches).map(Self)
    }

    /// So many batches earlier, or genesis.
    #[inline]
    pub fn saturating_sub(self, batches: u64) -> Self {
        Self(self.0.saturating_sub(batches))
    }

    /// How many batches this is after `earlier`, unless it is before.
    #[inline]
    pub fn checked_since(self, earlier: Self) -> Option<u64> {
        self.0.checked_sub(earlier.0)
    }

    /// How many batches this is after `earlier`, or 0 if it is before.
    #[inline]
    pub fn saturating_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// The first number of its group, in groups of so many `batches` from genesis.
    pub fn round_down(self, batches: u64) -> Self {
        self - self % batches
    }

    pub fn midpoint(self, other: Self) -> Self {
        Self(self.0.midpoint(other.0))
    }

    /// Each number from this one up to and including `last`.
    #[inline]
    pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=last.0).map(Self)
    }

    /// Each number in `range`. Only the standard library's own types make a range an iterator.
    pub fn each<R: RangeBounds<Self>>(
        range: R,
    ) -> impl DoubleEndedIterator<Item = Self> + Clone + use<R> {
        let first = match range.start_bound() {
            Bound::Included(&first) => Some(first),
            Bound::Excluded(before) => before.checked_add(1),
            Bound::Unbounded => Some(Self::GENESIS),
        };
        let last = match range.end_bound() {
            Bound::Included(&last) => Some(last),
            Bound::Excluded(after) => after.checked_sub(1),
            Bound::Unbounded => Some(Self::MAX),
        };
        let (first, last) = first.zip(last).unwrap_or((Self::MAX, Self::GENESIS));
        first.through(last)
    }
}

impl Add<u64> for BatchNumber {
    type Output = Self;

    #[inline]
    fn add(self, batches: u64) -> Self {
        Self(self.0 + batches)
    }
}

impl AddAssign<u64> for BatchNumber {
    #[inline]
    fn add_assign(&mut self, batches: u64) {
        self.0 += batches;
    }
}

impl Sub<u64> for BatchNumber {
    type Output = Self;

    #[inline]
    fn sub(self, batches: u64) -> Self {
        Self(self.0 - batches)
    }
}

impl Sub for BatchNumber {
    type Output = u64;

    #[inline]
    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

/// A batch's place in a ring or group of so many.
impl Rem<u64> for BatchNumber {
    type Output = u64;

    #[inline]
    fn rem(self, batches: u64) -> u64 {
        self.0 % batches
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_are_plain_numbers_in_json_and_text() {
        let both = (BatchNumber(7), BatchId(u64::MAX));
        assert_eq!(serde_json::to_string(&both).unwrap(), "[7,18446744073709551615]");
        assert_eq!(serde_json::from_str("[7,18446744073709551615]").ok(), Some(both));
        assert_eq!(format!("{0} {0:?} {0:04}", both.0), "7 7 0007");
        assert_eq!("7".parse(), Ok(both.0));
    }

    #[test]
    fn a_range_gives_the_numbers_that_it_contains_even_at_the_ends() {
        let ends = [0, 1, 2, u64::MAX - 1, u64::MAX].map(BatchNumber);
        let bounds = [&ends.map(Bound::Included)[..], &ends.map(Bound::Excluded)].concat();
        for range in bounds.iter().flat_map(|&start| bounds.iter().map(move |&end| (start, end))) {
            let (low, high) = (BatchNumber::each(range).take(3), BatchNumber::each(range).rev());
            let given = Vec::from_iter(low.chain(high.take(3)));
            assert!(given.iter().all(|batch| range.contains(batch)), "{range:?}");
            assert!(ends.iter().all(|end| given.contains(end) == range.contains(end)), "{range:?}");
        }
    }
}
