//! One path's walk down the binary tree, recovered from wide nodes and a bucket.

use rootbook_lanes::Hashable;
use rootbook_protocol::{AssetList, Hash, Leaf, Path, PathProof};

use crate::fetch::Place;
use crate::prefix::{PATH_BITS, Prefix, digit};
use crate::tree::{DIGIT_BITS, FAN_OUT, Kind, NodeRef, Plan, dangling};
use crate::{Damage, Error, Pinned};

/// The index and then the records are fetched while the walk waits for its own nodes. By this many
/// levels down, the index has answered.
const LEVELS_FOR_INDEX: usize = 6 * DIGIT_BITS as usize;

/// Part of an inner node that the walk passes by: a power of two of its children.
struct Passed {
    children: [NodeRef; FAN_OUT / 2],
    count: usize,
}

pub fn prove<R: Hashable>(
    pinned: &Pinned<R>,
    path: &Path,
    assets: &AssetList,
) -> Result<(PathProof, Option<R>), Error> {
    let lanes = pinned.shared.store.lanes;
    let mut passed = Vec::with_capacity(32);
    pinned.window.segment.index.prefetch(Prefix { start: *path, depth: PATH_BITS });
    let bucket = descend(pinned, path, &mut passed)?;
    let entries = pinned.entries(&[bucket])?;
    let value_hashes = R::value_hashes(lanes, &entries.records, assets)?;

    // The missing hashes along the way do not depend on one another, so all share the lanes.
    let mut plan = Plan::with_capacity(3 * (passed.len() + entries.len()));
    let leaves = plan.leaves(&entries.paths, &lanes.leaves(&entries.paths, &value_hashes));
    let mut siblings = Vec::with_capacity(passed.len() + 8);
    for Passed { children, count } in passed {
        let mut parts = children.map(|child| pinned.shared.nodes.part(child, &mut plan));
        siblings.push(plan.join_all(&mut parts[..count]));
    }
    let (mut left, mut depth) = (0..entries.len(), bucket.prefix.depth);
    while left.len() > 1 {
        let zeros = entries.paths[left.clone()].partition_point(|held| digit(held, depth, 1) == 0);
        let halves = [left.start..left.start + zeros, left.start + zeros..left.end];
        let taken = digit(path, depth, 1);
        let other = halves[1 - taken].clone();
        depth += 1;
        siblings.push(plan.subtree(leaves.part(other), depth));
        left = halves[taken].clone();
    }
    plan.run(lanes);

    let siblings = siblings.into_iter().map(|part| Hash(plan.hash(part))).collect();
    let end = left.next();
    let record = end.filter(|&at| entries.paths[at] == *path).map(|at| entries.records[at]);
    let end = end.map(|at| Leaf { path: entries.paths[at], value_hash: value_hashes[at] });
    Ok((PathProof { siblings, end }, record))
}

/// Walks to the bucket where the proof ends. That is the path's own, unless the walk meets a lone
/// leaf that was lifted out of a neighbouring one.
fn descend<R: Hashable>(
    pinned: &Pinned<R>,
    path: &Path,
    passed: &mut Vec<Passed>,
) -> Result<Place, Damage> {
    let nodes = &pinned.shared.nodes;
    let (mut node, mut depth) = (pinned.version.root, pinned.shared.prefix.depth);
    while pinned.goes_below(node, depth) {
        let children =
            nodes.children(node, depth).ok_or_else(|| dangling(Prefix::of(path, depth)))?;
        children.iter().for_each(|child| nodes.slab.prefetch(child.slot()));
        if passed.len() == LEVELS_FOR_INDEX {
            let segment = &pinned.window.segment;
            segment.prefetch(&segment.index.span(Prefix { start: *path, depth: PATH_BITS }));
        }
        let own = digit(path, depth, DIGIT_BITS);
        for level in 1..=DIGIT_BITS {
            let count = FAN_OUT >> level;
            let first = own / count * count;
            let mut other = [NodeRef::EMPTY; FAN_OUT / 2];
            other[..count].copy_from_slice(&children[first ^ count..][..count]);
            passed.push(Passed { children: other, count });

            let mut held = (first..first + count).filter(|&i| !children[i].is_empty());
            let end = match (held.next(), held.next()) {
                (None, _) => own,
                (Some(only), None) if children[only].kind() == Kind::Lone => only,
                _ => continue,
            };
            let prefix = Prefix::of(path, depth).child(end, DIGIT_BITS);
            return Ok(Place { node: children[end], prefix });
        }
        (node, depth) = (children[own], depth + DIGIT_BITS);
    }
    Ok(Place { node, prefix: Prefix::of(path, depth) })
}
