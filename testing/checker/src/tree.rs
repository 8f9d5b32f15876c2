//! The sparse Merkle tree. It ends in buckets of leaves, so that 300 million fit in 32 GiB.
//! A bucket that changes is hashed from the definition.

use std::mem;

use crate::spec::{self, Claim, Hash, ZEROS};

const MOST_IN_A_BUCKET: usize = 16;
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
    Bucket(Box<[Leaf]>),
    Halves(Box<[Tree; 2]>),
}

impl Default for Below {
    fn default() -> Self {
        Self::Bucket(Box::default())
    }
}

/// With a hash of zeros, a delete.
#[derive(Clone, Copy)]
pub struct Leaf {
    /// Half of the path tells made-up entries apart, and `hash` covers all of it.
    half_path: u128,
    hash: Hash,
}

impl Leaf {
    pub fn new(Claim { path, value_hash }: &Claim) -> Self {
        Self {
            half_path: u128::from_be_bytes(*path.first_chunk().expect("a path has 32 bytes")),
            hash: if *value_hash == ZEROS { ZEROS } else { spec::leaf(path, value_hash) },
        }
    }
}

/// The root of books that have just these entries.
pub fn root_of(mut claims: Vec<Claim>) -> Hash {
    claims.sort_unstable_by_key(|claim| claim.path);
    let mut tree = Tree::default();
    tree.apply(&Vec::from_iter(claims.iter().map(Leaf::new)), 0);
    tree.hash
}

impl Tree {
    /// The changes' paths must rise strictly.
    pub fn apply(&mut self, changes: &[Leaf], depth: usize) {
        match &mut self.below {
            _ if changes.is_empty() => {}
            Below::Halves(halves) => {
                let [left, right] = &mut **halves;
                let (to_left, to_right) = halve(changes, depth);
                let mut on_left = || left.apply(to_left, depth + 1);
                let mut on_right = || right.apply(to_right, depth + 1);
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
            Below::Bucket(bucket) => {
                let leaves = mem::take(bucket);
                if leaves.len() + changes.len() > MOST_IN_A_BUCKET || depth < MOST_SLICE_BITS {
                    self.below = Below::Halves(Box::default());
                    self.apply(&leaves, depth);
                    self.apply(changes, depth);
                } else {
                    *bucket = merge(leaves.into_vec(), changes);
                    (self.hash, self.count) = (hash_of(bucket, depth), bucket.len() as u64);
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

fn merge(mut leaves: Vec<Leaf>, changes: &[Leaf]) -> Box<[Leaf]> {
    for (done, change) in changes.iter().enumerate() {
        let place = leaves.binary_search_by_key(&change.half_path, |leaf| leaf.half_path);
        match (place, change.hash == ZEROS) {
            (Ok(place), true) => drop(leaves.remove(place)),
            (Ok(place), false) => leaves[place] = *change,
            (Err(_), true) => {}
            (Err(place), false) => {
                leaves.reserve_exact(changes.len() - done);
                leaves.insert(place, *change);
            }
        }
    }
    leaves.into()
}

fn halve(sorted: &[Leaf], depth: usize) -> (&[Leaf], &[Leaf]) {
    sorted.split_at(sorted.partition_point(|leaf| leaf.half_path >> (127 - depth) & 1 == 0))
}

fn hash_of(sorted: &[Leaf], depth: usize) -> Hash {
    match sorted {
        [] => ZEROS,
        [leaf] => leaf.hash,
        _ => {
            let (left, right) = halve(sorted, depth);
            spec::inner(&hash_of(left, depth + 1), &hash_of(right, depth + 1))
        }
    }
}
