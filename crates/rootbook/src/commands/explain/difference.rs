//! The first place at which a slice is not what replay makes of it.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rootbook_protocol::{Leaf, Path, Record, SliceWitness, Subtree, ValueHash};

#[derive(Debug, PartialEq)]
pub enum Difference {
    /// `None` is an absence.
    Entry { path: Path, replayed: Option<ValueHash>, held: Option<ValueHash> },
    /// Among the paths that start with the first `bits` of `path`. The batch touches none of them,
    /// so the evidence has only their hash.
    Untouched { path: Path, bits: usize, held: usize },
}

/// Compares `before`, once it is changed, with `held`. All three are in path order.
pub fn from_leaves(before: &[Leaf], changes: &[Leaf], held: &[Leaf]) -> Option<Difference> {
    let pairs = before.iter().chain(changes).map(|leaf| (leaf.path, *leaf));
    let after: BTreeMap<_, _> = pairs.collect();
    let mut replayed = after.values().filter(|leaf| !leaf.is_delete());
    let mut held = held.iter();
    let (replayed, held) = std::iter::repeat_with(|| (replayed.next(), held.next()))
        .find(|(replayed, held)| replayed != held || held.is_none())?;
    let (replayed, held) = match replayed.zip(held).map(|(a, b)| a.path.cmp(&b.path)) {
        Some(Ordering::Less) => (replayed, None),
        Some(Ordering::Greater) => (None, held),
        _ => (replayed, held),
    };
    let value = |leaf: Option<&Leaf>| leaf.map(|leaf| leaf.value_hash);
    let path = replayed.or(held)?.path;
    Some(Difference::Entry { path, replayed: value(replayed), held: value(held) })
}

/// The same from a witness, whose top node is reached by the first `depth` bits of `prefix`.
pub fn from_witness(
    before: &SliceWitness,
    prefix: Path,
    depth: usize,
    changes: &[Leaf],
    held: &[Leaf],
) -> Option<Difference> {
    match before {
        SliceWitness::Empty => from_leaves(&[], changes, held),
        SliceWitness::Leaf(leaf) => from_leaves(&[*leaf], changes, held),
        SliceWitness::Hidden(hash) => (Subtree::of(held, depth).hash != *hash)
            .then_some(Difference::Untouched { path: prefix, bits: depth, held: held.len() }),
        SliceWitness::Inner(children) => {
            let middle = prefix.turned(depth);
            let [changes, held] = [changes, held]
                .map(|leaves| leaves.split_at(leaves.partition_point(|leaf| leaf.path < middle)));
            from_witness(&children[0], prefix, depth + 1, changes.0, held.0)
                .or_else(|| from_witness(&children[1], middle, depth + 1, changes.1, held.1))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaves(values: [u8; 3]) -> Vec<Leaf> {
        let leaf =
            |(path, value)| Leaf { path: Path([path; 32]), value_hash: ValueHash([value; 32]) };
        (0..).zip(values).filter(|(_, value)| *value > 0).map(leaf).collect()
    }

    #[test]
    fn every_pair_of_small_trees_gives_its_first_difference() {
        let trees = || (0..27u8).map(|code| [code % 3, code / 3 % 3, code / 9]);
        for (ours, theirs) in trees().flat_map(|ours| trees().map(move |theirs| (ours, theirs))) {
            let value = |value| (value > 0).then_some(ValueHash([value; 32]));
            let first = (0..3).find(|&at| ours[at] != theirs[at]).map(|at| Difference::Entry {
                path: Path([at as u8; 32]),
                replayed: value(ours[at]),
                held: value(theirs[at]),
            });
            assert_eq!(from_leaves(&leaves(ours), &[], &leaves(theirs)), first);
        }
    }
}
