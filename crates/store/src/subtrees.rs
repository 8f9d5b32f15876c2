//! Hashing many small subtrees at once, from their leaves.
//!
//! All of them are split level by level from the top, and then hashed level by level from the
//! bottom. The nodes of a level never depend on one another, so they fill the vector lanes. Paths
//! are random, so a branch on the shape of a subtree would often be mispredicted, and there is next
//! to none.

use std::hint::select_unpredictable;
use std::ops::Range;

use rootbook_hash::{Digest, Lanes};
use rootbook_protocol::{Hash, Path, Subtree};

use crate::prefetch::{CALL, Prefetcher};
use crate::prefix::PATH_BITS;
use crate::tree::EMPTY;

/// Up to this many leaves are split by looking at each.
const FEW: usize = 4;

/// A node with two leaves or more.
#[derive(Clone, Copy, Default)]
struct Node {
    start: u32,
    end: u32,
    depth: u32,
    /// Where its hash goes.
    slot: u32,
}

/// The subtree at `depth` over some leaves, whose `paths` rise.
pub fn hash_all(lanes: Lanes, paths: &[Path], leaves: &[Digest], depth: u32) -> Subtree {
    let whole = [(0..paths.len(), depth)];
    let hash = Hash(hash_each(lanes, paths, leaves, whole, &mut Prefetcher::default())[0]);
    Subtree { hash, count: paths.len() as u64 }
}

/// The hash of each subtree, which is given as a range of the leaves and a depth.
pub fn hash_each(
    lanes: Lanes,
    paths: &[Path],
    leaves: &[Digest],
    subtrees: impl IntoIterator<Item = (Range<usize>, u32), IntoIter: ExactSizeIterator>,
    ahead: &mut Prefetcher,
) -> Vec<Digest> {
    let subtrees = subtrees.into_iter();
    let tops = subtrees.len();
    // The results come first, and then each node's two children.
    let mut hashes = Vec::with_capacity(tops + 3 * leaves.len());
    let (mut nodes, mut count) = (Vec::with_capacity(tops + 2 * leaves.len()), 0);
    // Gives the hash of a subtree of under two leaves, and lists any other.
    let visit = |nodes: &mut [Node],
                 count: &mut usize,
                 leaf: Range<usize>,
                 depth: u32,
                 slot: usize| {
        let (start, end) = (leaf.start as u32, leaf.end as u32);
        nodes[*count] = Node { start, end, depth, slot: slot as u32 };
        // Only damage repeats a path, and it shows as a wrong hash.
        *count += usize::from((end - start > 1) & (depth < PATH_BITS));
        *select_unpredictable(end - start == 1, leaves.get(leaf.start).unwrap_or(&EMPTY), &EMPTY)
    };
    nodes.resize(tops, Node::default());
    let top = |(slot, (range, depth))| visit(&mut nodes, &mut count, range, depth, slot);
    hashes.extend(subtrees.enumerate().map(top));

    let mut levels = Vec::with_capacity(16);
    let mut level = 0..count;
    while !level.is_empty() {
        nodes.resize(count + 2 * level.len(), Node::default());
        for at in level.clone() {
            let Node { start, end, depth, .. } = nodes[at];
            let (start, end, slot) = (start as usize, end as usize, hashes.len());
            let split = start + zeros_at(&paths[start..end], depth);
            let left = visit(&mut nodes, &mut count, start..split, depth + 1, slot);
            let right = visit(&mut nodes, &mut count, split..end, depth + 1, slot + 1);
            hashes.extend([left, right]);
        }
        levels.push(level.clone());
        level = level.end..count;
    }

    let mut digests = [EMPTY; CALL];
    for level in levels.into_iter().rev() {
        for call in ahead.calls(level.len()) {
            let (digests, call) =
                (&mut digests[..call.len()], level.start + call.start..level.start + call.end);
            lanes.inner_nodes(&hashes[tops..].as_chunks().0[call.clone()], digests);
            for (node, digest) in nodes[call].iter().zip(digests) {
                hashes[node.slot as usize] = *digest;
            }
        }
    }
    hashes.truncate(tops);
    hashes
}

/// How many of these paths, which agree before `depth`, go left there.
#[inline]
fn zeros_at(paths: &[Path], depth: u32) -> usize {
    let goes_left = |path: &Path| path.0[depth as u8 as usize / 8] & (0x80 >> (depth % 8)) == 0;
    if paths.len() > FEW {
        return paths.partition_point(goes_left);
    }
    let zeros: usize =
        (0..FEW).map(|at| usize::from(goes_left(&paths[at.min(paths.len() - 1)]))).sum();
    zeros.min(paths.len())
}
