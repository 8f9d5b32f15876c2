//! All the hashing that a job needs, worked out first and then done level by level.
//!
//! Nodes at one depth never depend on one another, so they fill the vector lanes. The stored hashes
//! that the next group needs are fetched from memory while this group is being hashed.

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::Path;

use super::{DIGIT_BITS, Kind, NodeRef, Nodes};
use crate::prefix::digit;

/// Nodes hashed in one call: two passes over sixteen lanes.
const GROUP: usize = 32;
/// Marks a source as a slot of the tree, and not a place among the plan's own hashes.
const STORED: u32 = 1 << 31;

/// How many records a subtree has, as far as hashing cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    None,
    One,
    Many,
}

/// A subtree whose hash will be known once the plan has run.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    source: u32,
    pub weight: Weight,
}

impl Part {
    pub const EMPTY: Self = Self { source: 0, weight: Weight::None };

    #[inline]
    pub fn stored(node: NodeRef) -> Self {
        let weight = match node.kind() {
            Kind::Empty => return Self::EMPTY,
            Kind::Lone => Weight::One,
            Kind::Bucket | Kind::Inner => Weight::Many,
        };
        Self { source: STORED | node.slot(), weight }
    }

    #[inline]
    fn leaf(index: usize) -> Self {
        Self { source: 1 + index as u32, weight: Weight::One }
    }
}

#[derive(Clone, Copy)]
struct Join {
    sources: [u32; 2],
    result: u32,
}

pub struct Plan<'a> {
    nodes: Option<&'a Nodes>,
    /// Zeros, then the leaves, then the result of each join.
    hashes: Vec<Digest>,
    results: u32,
    joins_by_depth: Vec<Vec<Join>>,
}

impl<'a> Plan<'a> {
    /// A plan over these leaf hashes and, if it is given them, stored nodes.
    pub fn new(nodes: Option<&'a Nodes>, leaves: &[Digest]) -> Self {
        let hashes = [&[[0; 32]], leaves].concat();
        Self { nodes, results: hashes.len() as u32, hashes, joins_by_depth: Vec::new() }
    }

    /// The parent at `depth` of two subtrees. A lone leaf is lifted, but never an inner node.
    #[inline]
    pub fn join(&mut self, left: Part, right: Part, depth: u32) -> Part {
        match (left.weight, right.weight) {
            (Weight::None | Weight::One, Weight::None) => return left,
            (Weight::None, Weight::One) => return right,
            _ => {}
        }
        if self.joins_by_depth.len() <= depth as usize {
            self.joins_by_depth.resize_with(depth as usize + 1, Vec::new);
        }
        let result = self.results;
        self.results += 1;
        self.joins_by_depth[depth as usize]
            .push(Join { sources: [left.source, right.source], result });
        Part { source: result, weight: Weight::Many }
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
    pub fn subtree(&mut self, paths: &[Path], first: usize, depth: u32) -> Part {
        match paths.len() {
            0 => Part::EMPTY,
            1 => Part::leaf(first),
            _ => {
                let split = paths.partition_point(|path| digit(path, depth, 1) == 0);
                let left = self.subtree(&paths[..split], first, depth + 1);
                let right = self.subtree(&paths[split..], first + split, depth + 1);
                self.join(left, right, depth)
            }
        }
    }

    pub fn run(&mut self, lanes: Lanes) {
        self.hashes.resize(self.results as usize, [0; 32]);
        let levels = std::mem::take(&mut self.joins_by_depth);
        let mut groups = levels.iter().rev().flat_map(|level| level.chunks(GROUP)).peekable();
        let (mut pairs, mut digests) = ([[[0; 32]; 2]; GROUP], [[0; 32]; GROUP]);
        while let Some(group) = groups.next() {
            for (pair, join) in pairs.iter_mut().zip(group) {
                *pair = [self.read(join.sources[0]), self.read(join.sources[1])];
            }
            if let (Some(nodes), Some(next)) = (self.nodes, groups.peek()) {
                let sources = next.iter().flat_map(|join| join.sources);
                sources.filter(|s| s & STORED != 0).for_each(|s| nodes.slab.prefetch(s ^ STORED));
            }
            lanes.inner_nodes(&pairs[..group.len()], &mut digests[..group.len()]);
            for (join, digest) in group.iter().zip(&digests) {
                self.hashes[join.result as usize] = *digest;
            }
        }
    }

    /// A part's hash, once the plan has run.
    #[inline]
    pub fn hash(&self, part: Part) -> Digest {
        self.read(part.source)
    }

    /// A damaged reference reads as zeros, and shows as a wrong hash like any other flipped bit.
    #[inline]
    fn read(&self, source: u32) -> Digest {
        if source & STORED == 0 {
            return self.hashes[source as usize];
        }
        self.nodes.and_then(|nodes| nodes.hash(source ^ STORED)).unwrap_or_default()
    }
}
