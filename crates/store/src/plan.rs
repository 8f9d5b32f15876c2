//! All the hashing of some small subtrees, worked out first and then done in rounds.
//!
//! Nodes of one height never depend on one another, so they fill the vector lanes.

use std::hint::select_unpredictable;
use std::ops::Range;

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::{Hash, Path, Subtree};

use crate::prefix::{digit, shared_bits};

/// Nodes hashed in one call.
const GROUP: usize = 32;

/// A subtree whose hash will be known once the plan has run.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    place: u32,
    /// The rounds of hashing that it waits for.
    height: u16,
}

impl Part {
    pub const EMPTY: Self = Self { place: 0, height: 0 };
}

/// Leaves that a plan holds, with their rising paths.
#[derive(Clone, Copy)]
pub struct Leaves<'a> {
    pub paths: &'a [Path],
    first_place: u32,
}

impl Leaves<'_> {
    #[inline]
    pub fn part(self, range: Range<usize>) -> Self {
        Self { first_place: self.first_place + range.start as u32, paths: &self.paths[range] }
    }
}

/// Places among the plan's hashes.
#[derive(Clone, Copy)]
struct Join {
    children: [u32; 2],
    result: u32,
}

pub struct Plan {
    /// Zeros, then what was given and the result of each join.
    hashes: Vec<Digest>,
    rounds: Vec<Vec<Join>>,
}

impl Plan {
    pub fn with_capacity(hashes: usize) -> Self {
        let mut plan = Self { hashes: Vec::with_capacity(hashes + 1), rounds: Vec::new() };
        plan.hashes.push([0; 32]);
        plan
    }

    /// The subtree at `depth` over some leaves.
    pub fn hash_all(lanes: Lanes, paths: &[Path], leaves: &[Digest], depth: u32) -> Subtree {
        let mut plan = Self::with_capacity(3 * leaves.len());
        let leaves = plan.leaves(paths, leaves);
        let top = plan.subtree(leaves, depth);
        plan.run(lanes);
        Subtree { hash: Hash(plan.hash(top)), count: paths.len() as u64 }
    }

    pub fn leaves<'a>(&mut self, paths: &'a [Path], hashes: &[Digest]) -> Leaves<'a> {
        let first_place = self.hashes.len() as u32;
        self.hashes.extend_from_slice(hashes);
        Leaves { paths, first_place }
    }

    pub fn known(&mut self, hash: Digest) -> Part {
        self.hashes.push(hash);
        Part { place: self.hashes.len() as u32 - 1, height: 0 }
    }

    #[inline]
    fn join(&mut self, left: Part, right: Part) -> Part {
        let round = left.height.max(right.height);
        if self.rounds.len() <= round.into() {
            self.rounds.push(Vec::with_capacity(GROUP));
        }
        let parent = Part { place: self.hashes.len() as u32, height: round + 1 };
        self.hashes.push([0; 32]);
        let join = Join { children: [left.place, right.place], result: parent.place };
        self.rounds[usize::from(round)].push(join);
        parent
    }

    /// The subtree at `depth` over `leaves`.
    #[inline]
    pub fn subtree(&mut self, leaves: Leaves, depth: u32) -> Part {
        match leaves.paths {
            [] => Part::EMPTY,
            [_] => Part { place: leaves.first_place, height: 0 },
            _ => self.fork(leaves, depth),
        }
    }

    /// The same for two leaves or more: where they part, then the lone children above that.
    fn fork(&mut self, leaves: Leaves, depth: u32) -> Part {
        let (paths, count) = (leaves.paths, leaves.paths.len());
        let Some(fork) = shared_bits(&paths[0], &paths[count - 1]) else {
            // Only damage repeats a path, and it shows as a wrong hash.
            return Part::EMPTY;
        };
        let split = 1 + paths[1..count - 1].partition_point(|path| digit(path, fork, 1) == 0);
        let left = self.subtree(leaves.part(0..split), fork + 1);
        let right = self.subtree(leaves.part(split..count), fork + 1);
        (depth..fork).rev().fold(self.join(left, right), |only, depth| {
            let goes_left = digit(&paths[0], depth, 1) == 0;
            let place = select_unpredictable(goes_left, only.place, 0);
            self.join(Part { place, ..only }, Part { place: only.place - place, ..only })
        })
    }

    pub fn run(&mut self, lanes: Lanes) {
        let (mut pairs, mut digests) = ([[[0; 32]; 2]; GROUP], [[0; 32]; GROUP]);
        for round in &mut self.rounds {
            for group in round.chunks(GROUP) {
                for (pair, Join { children: [left, right], .. }) in pairs.iter_mut().zip(group) {
                    *pair = [self.hashes[*left as usize], self.hashes[*right as usize]];
                }
                lanes.inner_nodes(&pairs[..group.len()], &mut digests[..group.len()]);
                for (join, digest) in group.iter().zip(&digests) {
                    self.hashes[join.result as usize] = *digest;
                }
            }
            round.clear();
        }
    }

    /// A part's hash, once the plan has run.
    #[inline]
    pub fn hash(&self, part: Part) -> Digest {
        self.hashes[part.place as usize]
    }
}
