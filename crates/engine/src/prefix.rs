//! Subtrees, named by the leading bits that their paths share.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;

use rootbook_protocol::{Path, Slicing};

use crate::{Error, Flaw};

pub const PATH_BITS: u32 = 256;

/// For each depth, that many ones and then zeros.
static MASKS: [[u8; 32]; PATH_BITS as usize + 1] = {
    let (mut masks, mut bit) = ([[0; 32]; _], 0);
    while bit < PATH_BITS as usize {
        masks[bit + 1] = masks[bit];
        masks[bit + 1][bit / 8] |= 0x80 >> (bit % 8);
        bit += 1;
    }
    masks
};

/// The first `depth` bits of `start`. The rest are zeros, so `start` is also its lowest path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Prefix {
    pub start: Path,
    pub depth: u32,
}

impl Prefix {
    pub fn of_slice(slicing: Slicing, slice: usize) -> Self {
        Self { start: slicing.first_path(slice), depth: slicing.bits() as u32 }
    }

    #[inline]
    pub fn of(path: &Path, depth: u32) -> Self {
        let mask = &MASKS[depth.min(PATH_BITS) as usize];
        Self { start: Path(std::array::from_fn(|i| path.0[i] & mask[i])), depth }
    }

    /// The left or right half.
    pub fn child(mut self, side: usize) -> Self {
        self.start.0[self.depth as usize / 8] |= (side as u8) << (7 - self.depth % 8);
        Self { depth: self.depth + 1, ..self }
    }

    #[inline]
    pub fn contains(&self, path: &Path) -> bool {
        Self::of(path, self.depth).start == self.start
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let bytes = &self.start.0[..self.depth.div_ceil(8).max(1) as usize];
        bytes.iter().try_for_each(|byte| write!(out, "{byte:02x}"))?;
        write!(out, "/{}", self.depth)
    }
}

/// A slice cut into equal cells, numbered in path order.
#[derive(Clone, Copy)]
pub struct Grid {
    pub slice: Prefix,
    /// How many bits below the slice's own name a cell.
    pub levels: u32,
}

impl Grid {
    #[inline]
    pub fn cell_depth(self) -> u32 {
        self.slice.depth + self.levels
    }

    #[inline]
    pub fn cell_of(self, path: &Path) -> u32 {
        (leading_word(path) << self.slice.depth >> (64 - self.levels)) as u32
    }

    /// The cells under a node.
    #[inline]
    pub fn cells(self, level: u32, node: u32) -> Range<u32> {
        node << (self.levels - level)..(node + 1) << (self.levels - level)
    }

    pub fn prefix(self, level: u32, node: u32) -> Prefix {
        let (mut start, depth) = (self.slice.start, self.slice.depth + level);
        let word = leading_word(&start) | u64::from(node).checked_shl(64 - depth).unwrap_or(0);
        start.0[..8].copy_from_slice(&word.to_be_bytes());
        Prefix { start, depth }
    }

    pub fn cell_prefix(self, cell: u32) -> Prefix {
        self.prefix(self.levels, cell)
    }
}

/// The `width` bits of `path` from `depth` on, for a `width` of at most 8.
#[inline]
pub fn digit(path: &Path, depth: u32, width: u32) -> usize {
    let byte = |index: u32| usize::from(*path.0.get(index as usize).unwrap_or(&0));
    let window = byte(depth / 8) << 8 | byte(depth / 8 + 1);
    window >> (16 - depth % 8 - width) & ((1 << width) - 1)
}

#[inline]
pub fn leading_word(path: &Path) -> u64 {
    u64::from_be_bytes(path.0.as_chunks().0[0])
}

#[inline]
pub fn halves(path: &Path) -> (u128, u128) {
    let halves = path.0.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

/// The order of paths, without the call to `memcmp` that comparing arrays makes.
#[inline]
pub fn compare(left: &Path, right: &Path) -> Ordering {
    halves(left).cmp(&halves(right))
}

/// The depth at which two paths part, unless they are equal.
#[inline]
pub fn shared_bits(left: &Path, right: &Path) -> Option<u32> {
    let (left, right) = (halves(left), halves(right));
    match (left.0 ^ right.0, left.1 ^ right.1) {
        (0, 0) => None,
        (0, low) => Some(128 + low.leading_zeros()),
        (high, _) => Some(high.leading_zeros()),
    }
}

/// Checks, across any number of calls, that paths rise strictly and stay in one slice.
pub struct Rising {
    slice: Prefix,
    last: Option<Path>,
    count: u64,
}

impl Rising {
    pub fn within(slice: Prefix) -> Self {
        Self { slice, last: None, count: 0 }
    }

    pub fn check(&mut self, paths: &[Path]) -> Result<(), Error> {
        let slice = digit(&self.slice.start, 0, self.slice.depth);
        for path in paths {
            if digit(path, 0, self.slice.depth) != slice {
                return Err(Error::BadRecord { index: self.count, flaw: Flaw::OutsideSlice });
            }
            if self.last.is_some_and(|last| compare(&last, path).is_ge()) {
                return Err(Error::BadRecord { index: self.count, flaw: Flaw::Unsorted });
            }
            self.last = Some(*path);
            self.count += 1;
        }
        Ok(())
    }

    /// How many paths have passed.
    pub fn count(&self) -> u64 {
        self.count
    }
}
