//! The sparse Merkle tree. It ends in buckets that hold only entries' numbers, so that 300 million
//! fit in memory. A bucket that changes is hashed from the definition.

use std::mem;

use crate::{
    books::Entry,
    spec::{self, Claim, Hash, ZEROS},
};

const MOST_IN_A_BUCKET: usize = 12;
/// No entry lies above this depth, so that every slice is a subtree of its own.
const MOST_SLICE_BITS: usize = 8;
/// Fewer changes than this are not worth a second thread.
const PARALLEL_CHANGES: usize = 512;

#[derive(Default)]
pub struct Tree {
    pub hash: Hash,
    pub count: u64,
    below: Below,
}

enum Below {
    Bucket(Box<[Entry]>),
    Halves(Box<[Tree; 2]>),
}

impl Default for Below {
    fn default() -> Self {
        Self::Bucket(Box::default())
    }
}

type Change = (Entry, Claim);

impl Tree {
    /// Makes the claims true. Their paths must rise strictly. `claim_of` gives those of other entries.
    pub fn apply(
        &mut self,
        changes: &[Change],
        claim_of: &(impl Fn(Entry) -> Claim + Sync),
        depth: usize,
    ) {
        match &mut self.below {
            _ if changes.is_empty() => {}
            Below::Halves(halves) => {
                let [left, right] = &mut **halves;
                let (to_left, to_right) = halve(changes, depth);
                let mut on_left = || left.apply(to_left, claim_of, depth + 1);
                let mut on_right = || right.apply(to_right, claim_of, depth + 1);
                if changes.len() < PARALLEL_CHANGES {
                    on_left();
                    on_right();
                } else {
                    rayon::join(on_left, on_right);
                }
                self.count = left.count + right.count;
                self.hash = match (left.count, right.count) {
                    (0 | 1, 0) => left.hash,
                    (0, 1) => right.hash,
                    _ => spec::inner(&left.hash, &right.hash),
                };
            }
            Below::Bucket(entries) => {
                let untouched = mem::take(entries)
                    .into_iter()
                    .filter(|entry| changes.iter().all(|change| change.0 != *entry));
                let present = changes.iter().filter(|change| change.1.value_hash != ZEROS);
                let mut all: Vec<_> = untouched
                    .map(|entry| (entry, claim_of(entry)))
                    .chain(present.copied())
                    .collect();
                all.sort_unstable_by_key(|change| change.1.path);
                if all.len() > MOST_IN_A_BUCKET || depth < MOST_SLICE_BITS {
                    *self = Self { below: Below::Halves(Box::default()), ..Self::default() };
                    self.apply(&all, claim_of, depth);
                } else {
                    let below = Below::Bucket(all.iter().map(|change| change.0).collect());
                    *self = Self { hash: hash_of(&all, depth), count: all.len() as u64, below };
                }
            }
        }
    }

    /// The subtree of the entries that share their first `bits` with `path`, for up to 8 bits.
    pub fn under(&self, path: &Hash, bits: usize) -> &Self {
        (0..bits).fold(self, |tree, depth| match &tree.below {
            Below::Halves(halves) => &halves[usize::from(!spec::goes_left(path, depth))],
            Below::Bucket(_) => tree,
        })
    }
}

fn halve(sorted: &[Change], depth: usize) -> (&[Change], &[Change]) {
    sorted.split_at(sorted.partition_point(|change| spec::goes_left(&change.1.path, depth)))
}

fn hash_of(sorted: &[Change], depth: usize) -> Hash {
    match sorted {
        [] => ZEROS,
        [(_, Claim { path, value_hash })] => spec::leaf(path, value_hash),
        _ => {
            let (left, right) = halve(sorted, depth);
            spec::inner(&hash_of(left, depth + 1), &hash_of(right, depth + 1))
        }
    }
}
