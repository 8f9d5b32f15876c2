//! The sparse Merkle tree's hashing rules.
//!
//! ```text
//! leaf  = SHA256(0x00 ‖ path ‖ SHA256(value))
//! inner = SHA256(0x01 ‖ left ‖ right)
//! ```
//!
//! An empty subtree is 32 zero bytes, and a subtree with one entry is that entry's leaf.

use crate::codec::{bytes_type, sha256};

bytes_type!(
    /// The hash of a subtree.
    Hash, 32
);
bytes_type!(
    /// The hash of the whole tree.
    Root, 32
);
bytes_type!(
    /// An entry's place, read from the top bit of the first byte; 0 goes left.
    Path, 32
);
bytes_type!(
    /// The SHA-256 of an entry's value.
    ValueHash, 32
);

impl Hash {
    pub const EMPTY: Self = Self::ZERO;

    pub fn inner(left: &Self, right: &Self) -> Self {
        Self(sha256(&[&[0x01], &left.0, &right.0]))
    }
}

impl Path {
    pub const BITS: usize = 256;

    /// Whether the path goes right below a node at `depth`, the root's being 0.
    #[inline]
    pub fn goes_right(&self, depth: usize) -> bool {
        self.0[depth / 8] & (0x80 >> (depth % 8)) != 0
    }

    /// The same path, but turning the other way at `depth`.
    pub fn turned(mut self, depth: usize) -> Self {
        self.0[depth / 8] ^= 0x80 >> (depth % 8);
        self
    }

    /// How many leading bits two paths have in common.
    pub fn shared_bits(&self, other: &Self) -> usize {
        let differences = self.0.iter().zip(other.0).map(|(ours, theirs)| ours ^ theirs);
        let first = differences.enumerate().find(|&(_, difference)| difference != 0);
        first
            .map_or(Self::BITS, |(byte, difference)| byte * 8 + difference.leading_zeros() as usize)
    }
}

/// Splits items that are in path order, and under one node at `depth`, between its children.
pub(crate) fn split<T>(items: &[T], depth: usize, path: impl Fn(&T) -> &Path) -> (&[T], &[T]) {
    items.split_at(items.partition_point(|item| !path(item).goes_right(depth)))
}

/// An entry as the tree sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leaf {
    pub path: Path,
    pub value_hash: ValueHash,
}

impl Leaf {
    pub fn hash(&self) -> Hash {
        Hash(sha256(&[&[0x00], &self.path.0, &self.value_hash.0]))
    }
}

/// A subtree's hash with its number of entries, without which a lone leaf, which is lifted, could
/// not be told from an inner node, which is hashed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Subtree {
    pub hash: Hash,
    pub count: u64,
}

impl Subtree {
    pub const EMPTY: Self = Self { hash: Hash::EMPTY, count: 0 };

    /// The parent of two subtrees.
    pub fn join(left: Self, right: Self) -> Self {
        match (left.count, right.count) {
            (0, 0 | 1) => right,
            (1, 0) => left,
            _ => Self {
                hash: Hash::inner(&left.hash, &right.hash),
                count: left.count.saturating_add(right.count),
            },
        }
    }

    /// The definition itself, one hash at a time. `leaves` are in strictly rising path order and
    /// share their first `depth` bits.
    pub fn of(leaves: &[Leaf], depth: usize) -> Self {
        match leaves {
            [] => Self::EMPTY,
            [leaf] => Self { hash: leaf.hash(), count: 1 },
            _ => {
                let (left, right) = split(leaves, depth, |leaf| &leaf.path);
                Self::join(Self::of(left, depth + 1), Self::of(right, depth + 1))
            }
        }
    }

    /// The root, if this is the whole tree.
    pub fn root(self) -> Root {
        Root(self.hash.0)
    }
}
