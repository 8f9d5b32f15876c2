//! Hashing many small subtrees at once, from their leaves.
//!
//! Each two neighbouring leaves part at one node, their *fork*, whose depth is the bits that they
//! share. The forks of all the subtrees are sorted by depth, and hashed from the deepest up, together
//! with the nodes that have only one child. The nodes of a depth never depend on one another, so they
//! fill the vector lanes. Paths are random, so a branch on the shape of a subtree would often be
//! mispredicted, and there is next to none.

use std::ops::Range;

use rootbook_hash::{Digest, Lanes};
use rootbook_protocol::{Hash, Path, Subtree, ValueHash};

use crate::prefetch::{CALL, Prefetcher};
use crate::prefix::{PATH_BITS, digit, shared_bits};
use crate::tree::EMPTY;

/// A leaf, as the first or last of those under a node that has no parent yet.
#[derive(Clone, Copy)]
struct End {
    /// The leaf at the other end.
    other: u32,
    /// Only for the first: where the node's hash is.
    slot: u32,
    /// The depth just below the fork before the leaf and after it, or else that of its subtree.
    before: u16,
    after: u16,
}

/// The subtree at `depth` over some leaves, whose `paths` rise.
pub fn hash_all(lanes: Lanes, paths: &[Path], leaves: &[Digest], depth: u32) -> Subtree {
    let whole = [(0..paths.len(), depth)];
    let hash = Hash(hash_each(lanes, paths, leaves, whole, &mut Prefetcher::default())[0]);
    Subtree { hash, count: paths.len() as u64 }
}

/// [`hash_each`], for leaves that are in the processor's cache.
pub fn hash_ranges(
    lanes: Lanes,
    paths: &[Path],
    leaves: &[Digest],
    subtrees: impl IntoIterator<Item = (Range<usize>, u32)>,
) -> Vec<Digest> {
    hash_each(lanes, paths, leaves, subtrees, &mut Prefetcher::default())
}

/// A walk down from the node at `depth` over some of the entries.
pub struct Descent<'a> {
    path: &'a Path,
    depth: u32,
    entries: Range<usize>,
    siblings: &'a mut Vec<Hash>,
    steps: usize,
}

impl<'a> Descent<'a> {
    /// It adds to the `siblings`.
    pub fn new(
        path: &'a Path,
        depth: u32,
        entries: Range<usize>,
        siblings: &'a mut Vec<Hash>,
    ) -> Self {
        Self { path, depth, entries, siblings, steps: 0 }
    }

    /// The place of the entry that it has ended on.
    pub fn end(&self) -> Option<usize> {
        self.entries.clone().next()
    }
}

/// Walks `path` down from the node at `depth` over some entries, whose paths rise. Adds the `siblings`,
/// and gives the place of the entry that it ends on.
pub fn walk_among(
    lanes: Lanes,
    entries: (&[Path], &[ValueHash]),
    path: &Path,
    depth: u32,
    siblings: &mut Vec<Hash>,
) -> Option<usize> {
    let mut walks = [Descent::new(path, depth, 0..entries.0.len(), siblings)];
    walk_each(lanes, entries, &mut walks);
    walks[0].end()
}

/// No two of the `walks` have an entry in common, and the paths of each one's entries rise.
pub fn walk_each(
    lanes: Lanes,
    (paths, value_hashes): (&[Path], &[ValueHash]),
    walks: &mut [Descent],
) {
    let mut parts = Vec::with_capacity(8 * walks.len());
    for Descent { path, depth, entries: left, steps, .. } in &mut *walks {
        while left.len() > 1 {
            let zeros = paths[left.clone()].partition_point(|held| digit(held, *depth, 1) == 0);
            let halves = [left.start..left.start + zeros, left.start + zeros..left.end];
            let taken = digit(path, *depth, 1);
            *depth += 1;
            *steps += 1;
            parts.push((halves[1 - taken].clone(), *depth));
            *left = halves[taken].clone();
        }
    }
    if !parts.is_empty() {
        // The siblings do not depend on one another, so all share the lanes.
        let leaves = lanes.leaves(paths, value_hashes);
        let mut hashes = hash_ranges(lanes, paths, &leaves, parts).into_iter().map(Hash);
        for walk in walks {
            walk.siblings.extend(hashes.by_ref().take(walk.steps));
        }
    }
}

/// The hash of each subtree, which is given as a depth and a range of the leaves. No two overlap.
pub fn hash_each<K: Key>(
    lanes: Lanes,
    keys: &[K],
    leaves: &[Digest],
    subtrees: impl IntoIterator<Item = (Range<usize>, u32)>,
    ahead: &mut Prefetcher,
) -> Vec<Digest> {
    let subtrees = Vec::from_iter(subtrees);
    let (mut ends, forks, depths) = find_forks(keys, &subtrees);
    // The empty hash comes first, then the leaves, and then each node as it is hashed.
    let mut hashes = Vec::with_capacity(1 + 3 * leaves.len());
    hashes.push(EMPTY);
    hashes.extend_from_slice(leaves);
    let mut children: Vec<[u32; 2]> = Vec::with_capacity(forks.len() / 2);
    // The first leaves of the nodes that are their parents' only children.
    let mut alone = vec![0; forks.len() + 1];
    let mut alone_count = 0;
    let mut pairs = [[EMPTY; 2]; CALL];
    let top = subtrees.iter().map(|(_, depth)| *depth).min().unwrap_or(0);
    let mut hashed = 0;
    for depth in (top..depths.len() as u32).rev() {
        let here = &forks[hashed..depths[depth as usize] as usize];
        hashed += here.len();
        let lifted = std::mem::take(&mut alone_count);
        let first_slot = hashes.len();
        children.resize(lifted + here.len(), [0; 2]);
        let mut add = |at: usize, first: usize, ends: &mut [End], alone: &mut [u32]| {
            ends[first].slot = (first_slot + at) as u32;
            let below_parent = ends[first].before.max(ends[ends[first].other as usize].after);
            alone[alone_count] = first as u32;
            alone_count += usize::from(u32::from(below_parent) < depth);
        };
        let (of_lifted, of_forks) = children.split_at_mut(lifted);
        for (at, children) in of_lifted.iter_mut().enumerate() {
            let first = alone[at] as usize;
            let (slot, side) = (ends[first].slot, keys[first].bit(depth));
            *children = [slot * (1 - side), slot * side];
            add(at, first, &mut ends, &mut alone);
        }
        for ((at, children), &fork) in (lifted..).zip(of_forks).zip(here) {
            let right = ends[fork as usize + 1];
            let first = ends[fork as usize].other;
            *children = [ends[first as usize].slot, right.slot];
            ends[first as usize].other = right.other;
            ends[right.other as usize].other = first;
            add(at, first as usize, &mut ends, &mut alone);
        }

        hashes.resize(first_slot + children.len(), EMPTY);
        for call in ahead.calls(children.len()) {
            for (pair, [left, right]) in pairs.iter_mut().zip(&children[call.clone()]) {
                *pair = [hashes[*left as usize], hashes[*right as usize]];
            }
            lanes.inner_nodes(&pairs[..call.len()], &mut hashes[first_slot..][call]);
        }
    }
    let hash = |(leaves, _): &(Range<usize>, u32)| match leaves.is_empty() {
        true => EMPTY,
        false => hashes[ends[leaves.start].slot as usize],
    };
    subtrees.iter().map(hash).collect()
}

/// Each leaf as a node by itself; the leaves that a fork follows, deepest fork first; and where
/// those of each depth end.
fn find_forks<K: Key>(
    keys: &[K],
    subtrees: &[(Range<usize>, u32)],
) -> (Vec<End>, Vec<u32>, Vec<u32>) {
    // For each leaf, the depth just below the fork that follows it. Only damage repeats a key, and
    // it shows as a wrong hash.
    let below = |pair: &[K]| pair[0].shared_bits(&pair[1]).min(K::BITS - 1) as u16 + 1;
    let mut belows = Vec::with_capacity(keys.len());
    belows.extend(keys.windows(2).map(below));
    belows.resize(keys.len(), 0);
    let mut ends = Vec::with_capacity(keys.len());
    let mut before = 0;
    ends.extend((0..).zip(&belows).map(|(at, &after)| End {
        other: at,
        slot: at + 1,
        before: std::mem::replace(&mut before, after),
        after,
    }));
    let mut covered = 0;
    let mut rising = Vec::from_iter(subtrees.iter().filter(|(leaves, _)| !leaves.is_empty()));
    rising.sort_unstable_by_key(|(leaves, _)| leaves.start);
    for (leaves, depth) in rising {
        ends[leaves.start].before = *depth as u16;
        ends[leaves.end - 1].after = *depth as u16;
        if covered < leaves.start {
            belows[covered..leaves.start].fill(0);
        }
        belows[leaves.end - 1] = 0;
        covered = leaves.end;
    }
    belows.truncate(covered);

    // A counting sort, in which the leaves with no fork come last.
    let mut places = vec![0; usize::from(belows.iter().copied().max().unwrap_or(0)) + 1];
    belows.iter().for_each(|&below| places[usize::from(below)] += 1);
    places.iter_mut().rev().fold(0, |start, place| start + std::mem::replace(place, start));
    let mut forks = vec![0; belows.len()];
    for (at, &below) in (0..).zip(&belows) {
        let place: &mut u32 = &mut places[usize::from(below)];
        forks[*place as usize] = at;
        *place += 1;
    }
    places.remove(0);
    (ends, forks, places)
}

/// What places a leaf: its path, or enough bits of it.
pub trait Key {
    const BITS: u32;

    /// [`Self::BITS`] if they are equal.
    fn shared_bits(&self, other: &Self) -> u32;
    fn bit(&self, depth: u32) -> u32;
}

impl Key for Path {
    const BITS: u32 = PATH_BITS;

    #[inline]
    fn shared_bits(&self, other: &Self) -> u32 {
        shared_bits(self, other).unwrap_or(PATH_BITS)
    }

    #[inline]
    fn bit(&self, depth: u32) -> u32 {
        digit(self, depth, 1) as u32
    }
}

impl Key for u32 {
    const BITS: u32 = u32::BITS;

    #[inline]
    fn shared_bits(&self, other: &Self) -> u32 {
        (self ^ other).leading_zeros()
    }

    #[inline]
    fn bit(&self, depth: u32) -> u32 {
        self << depth >> 31
    }
}
