//! The hashes from the bottom of a walk up to its root, for many walks at once.
//!
//! Each needs the one below it, so a verifier alone keeps the processor waiting. Different walks
//! share the lanes. The verifier still reads the encoded proof, and takes a hash from here only for
//! the very same two children.

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::{Hash, Path, PathProof};

/// The inner nodes of one walk, from the bottom up: their children, and their hash.
pub struct Climb(Vec<([Digest; 2], Digest)>);

impl Climb {
    pub fn all(lanes: Lanes, walks: &[&(Path, PathProof)]) -> Vec<Self> {
        let height = |walk: &PathProof| walk.siblings.len().min(Path::BITS);
        let mut climbs: Vec<_> =
            walks.iter().map(|(_, walk)| Self(Vec::with_capacity(height(walk)))).collect();
        let (mut children, mut parents) =
            (Vec::with_capacity(walks.len()), vec![[0; 32]; walks.len()]);
        let highest = walks.iter().map(|(_, walk)| height(walk)).max().unwrap_or(0);
        // Deep walks start first, and all reach the root together.
        for depth in (0..highest).rev() {
            let has_begun = |(_, walk): &&&(Path, PathProof)| depth < height(walk);
            children.clear();
            for ((path, walk), climb) in walks.iter().zip(&climbs).filter(|it| has_begun(&it.0)) {
                let bottom = || walk.end.map_or(Hash::EMPTY, |leaf| leaf.hash()).0;
                let own = climb.0.last().map_or_else(bottom, |&(_, parent)| parent);
                let sibling = walk.siblings[depth].0;
                let (mut pair, side) = ([sibling; 2], usize::from(path.goes_right(depth)));
                pair[side] = own;
                children.push(pair);
            }
            lanes.inner_nodes(&children, &mut parents[..children.len()]);
            let climbing = walks.iter().zip(&mut climbs).filter(|it| has_begun(&it.0));
            for ((_, climb), (&children, &parent)) in climbing.zip(children.iter().zip(&parents)) {
                climb.0.push((children, parent));
            }
        }
        climbs
    }

    /// [`Hash::inner`], which is quick for this walk's nodes if they come from the bottom up.
    pub fn inner(self) -> impl FnMut(&Hash, &Hash) -> Hash {
        let mut known = self.0.into_iter().peekable();
        move |left, right| match known.next_if(|([l, r], _)| *l == left.0 && *r == right.0) {
            Some((_, parent)) => Hash(parent),
            None => Hash::inner(left, right),
        }
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{Leaf, Subtree, Tag};

    use super::*;

    #[test]
    fn every_climb_reaches_the_root_and_lends_no_hash_to_other_children() {
        let path = |number: u8| Tag([number; 32]).path();
        for (count, lanes) in (0..40).flat_map(|n| Lanes::available().map(move |it| (n, it))) {
            let mut leaves: Vec<_> =
                (0..count).map(|n| Leaf { path: path(n), ..Leaf::default() }).collect();
            leaves.sort();
            let walks: Vec<_> = (0..50)
                .map(path)
                .map(|path| (path, PathProof::through(&leaves, &path, 0)))
                .collect();
            for climb in Climb::all(lanes, &Vec::from_iter(&walks)) {
                let steps = climb.0.clone();
                let root = (count > 1).then(|| Subtree::of(&leaves, 0).hash.0);
                assert_eq!(steps.last().map(|&(_, top)| top), root);
                let (mut inner, other) = (climb.inner(), Hash([9; 32]));
                for [left, right] in steps.into_iter().map(|(children, _)| children.map(Hash)) {
                    for (left, right) in [(left, other), (other, right), (left, right)] {
                        assert_eq!(inner(&left, &right), Hash::inner(&left, &right));
                    }
                }
            }
        }
    }
}
