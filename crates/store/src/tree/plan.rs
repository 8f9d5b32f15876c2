//! All the hashing that a job needs, worked out first and then done level by level.
//!
//! Nodes at one depth never depend on one another, so they fill the vector lanes. The stored hashes
//! that later groups need are fetched from memory while this group is being hashed.

use std::hint::select_unpredictable;
use std::sync::atomic::AtomicU64;

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::Path;

use super::{DIGIT_BITS, NodeRef, Nodes, StoredHash, read_hash};
use crate::prefix::{digit, shared_bits};
use crate::slab::{SLOT_BITS, prefetch};

/// Nodes hashed in one call.
const GROUP: usize = 16;
/// How many groups ahead stored hashes are asked for: about as long as memory takes to answer.
const GROUPS_AHEAD: usize = 2;

/// Marks a part as a slot of the tree, and not a place among the plan's own hashes.
const STORED: u32 = 1 << 31;
const PLACE: u32 = (1 << SLOT_BITS) - 1;
/// How many records a subtree has, as far as hashing cares: 0, 1 or "many".
const MANY: u32 = 2;

/// A subtree whose hash will be known once the plan has run.
#[derive(Clone, Copy, Debug)]
pub struct Part(u32);

impl Part {
    pub const EMPTY: Self = Self(0);

    #[inline]
    pub fn stored(node: NodeRef) -> Self {
        let weight = (node.kind() as u32).min(MANY);
        Self(select_unpredictable(weight == 0, 0, STORED | weight << SLOT_BITS | node.slot()))
    }

    #[inline]
    fn planned(place: usize, weight: u32) -> Self {
        Self(weight << SLOT_BITS | place as u32)
    }

    #[inline]
    pub fn weight(self) -> u32 {
        (self.0 & !STORED) >> SLOT_BITS
    }

    /// Its slot in the tree and its place in the plan. One of them is 0, which holds zeros.
    #[inline]
    fn places(self) -> (u32, usize) {
        let slot = select_unpredictable(self.0 & STORED == 0, 0, self.0 & PLACE);
        (slot, ((self.0 & PLACE) - slot) as usize)
    }
}

#[derive(Clone, Copy)]
struct Join {
    children: [Part; 2],
    result: u32,
}

pub struct Plan<'a> {
    nodes: Option<&'a Nodes>,
    /// Zeros, then the leaves, then the result of each join. They have the type of stored hashes so
    /// that choosing between the two needs no branch, which would be a coin toss.
    hashes: Vec<StoredHash>,
    results: usize,
    joins_by_depth: Vec<Vec<Join>>,
}

#[inline]
fn hold(digest: &Digest) -> StoredHash {
    std::array::from_fn(|i| AtomicU64::new(u64::from_ne_bytes(digest.as_chunks().0[i])))
}

impl<'a> Plan<'a> {
    /// A plan over these leaf hashes and, if it is given them, stored nodes.
    pub fn new(nodes: Option<&'a Nodes>, leaves: &[Digest]) -> Self {
        let mut hashes = Vec::with_capacity(3 * leaves.len() + 16);
        hashes.push(hold(&[0; 32]));
        hashes.extend(leaves.iter().map(hold));
        Self { nodes, results: hashes.len(), hashes, joins_by_depth: Vec::new() }
    }

    /// The parent at `depth` of two subtrees. A lone leaf is lifted, but never an inner node.
    #[inline]
    fn join(&mut self, left: Part, right: Part, depth: u32) -> Part {
        if left.weight() + right.weight() < MANY {
            return Part(left.0 | right.0);
        }
        if self.joins_by_depth.len() <= depth as usize {
            self.joins_by_depth.resize_with(depth as usize + 1, Vec::new);
        }
        let join = Join { children: [left, right], result: self.results as u32 };
        self.joins_by_depth[depth as usize].push(join);
        self.results += 1;
        Part::planned(self.results - 1, MANY)
    }

    /// The subtree at `depth` whose descendants, a power of two of them, are `parts`.
    #[inline]
    pub fn join_all(&mut self, parts: &mut [Part], depth: u32) -> Part {
        debug_assert!(parts.len().is_power_of_two() && parts.len() <= 1 << DIGIT_BITS);
        for level in (0..parts.len().ilog2()).rev() {
            for i in 0..1 << level {
                parts[i] = self.join(parts[2 * i], parts[2 * i + 1], depth + level);
            }
        }
        parts[0]
    }

    /// The subtree at `depth` over the leaves from `first` on, whose rising paths are `paths`.
    #[inline]
    pub fn subtree(&mut self, paths: &[Path], first: usize, depth: u32) -> Part {
        match paths {
            [] => Part::EMPTY,
            [_] => Part::planned(1 + first, 1),
            _ => self.fork(paths, first, depth),
        }
    }

    /// The same for two leaves or more: where they part, then the lone children above that.
    fn fork(&mut self, paths: &[Path], first: usize, depth: u32) -> Part {
        let Some(fork) = shared_bits(&paths[0], &paths[paths.len() - 1]) else {
            // Only damage repeats a path, and it shows as a wrong hash.
            return Part::EMPTY;
        };
        let split =
            paths.partition_point(|path| digit(path, fork, 1) == 0).clamp(1, paths.len() - 1);
        let left = self.subtree(&paths[..split], first, fork + 1);
        let right = self.subtree(&paths[split..], first + split, fork + 1);
        (depth..fork).rev().fold(self.join(left, right, fork), |only, depth| {
            let goes_left = digit(&paths[0], depth, 1) == 0;
            let left = select_unpredictable(goes_left, only.0, 0);
            self.join(Part(left), Part(only.0 - left), depth)
        })
    }

    pub fn run(&mut self, lanes: Lanes) {
        self.hashes.resize_with(self.results, Default::default);
        let levels = std::mem::take(&mut self.joins_by_depth);
        let groups = levels.iter().rev().flat_map(|level| level.chunks(GROUP));
        let mut ahead = groups.clone().skip(GROUPS_AHEAD);
        let (mut pairs, mut digests) = ([[[0; 32]; 2]; GROUP], [[0; 32]; GROUP]);
        for group in groups {
            for (pair, join) in pairs.iter_mut().zip(group) {
                *pair = [self.hash(join.children[0]), self.hash(join.children[1])];
            }
            for join in ahead.next().unwrap_or_default() {
                for [first, .., last] in [self.find(join.children[0]), self.find(join.children[1])]
                {
                    prefetch(first);
                    prefetch(last);
                }
            }
            lanes.inner_nodes(&pairs[..group.len()], &mut digests[..group.len()]);
            for (join, digest) in group.iter().zip(&digests) {
                self.hashes[join.result as usize] = hold(digest);
            }
        }
    }

    /// A part's hash, once the plan has run.
    #[inline]
    pub fn hash(&self, part: Part) -> Digest {
        read_hash(self.find(part))
    }

    /// A damaged reference reads as zeros, and shows as a wrong hash like any other flipped bit.
    #[inline]
    fn find(&self, part: Part) -> &StoredHash {
        let (slot, place) = part.places();
        let planned = &self.hashes[place];
        let stored = self.nodes.and_then(|nodes| nodes.hash(slot)).unwrap_or(planned);
        select_unpredictable(slot == 0, planned, stored)
    }
}
