//! The sparse Merkle tree, as plainly as it can be written: one box for every node.

use std::mem;

use crate::spec::{self, Claim, Hash, ZEROS};

/// Fewer changes than this are not worth a second thread.
const PARALLEL_CHANGES: usize = 512;

#[derive(Default)]
pub enum Tree {
    #[default]
    Empty,
    Leaf(Box<Leaf>),
    Inner(Box<Inner>),
}

pub struct Leaf {
    path: Hash,
    hash: Hash,
}

pub struct Inner {
    hash: Hash,
    count: u64,
    left: Tree,
    right: Tree,
}

impl Tree {
    pub fn hash(&self) -> Hash {
        match self {
            Self::Empty => ZEROS,
            Self::Leaf(leaf) => leaf.hash,
            Self::Inner(inner) => inner.hash,
        }
    }

    pub fn count(&self) -> u64 {
        match self {
            Self::Empty => 0,
            Self::Leaf(_) => 1,
            Self::Inner(inner) => inner.count,
        }
    }

    /// Makes the claims true. Their paths must rise strictly.
    pub fn apply(&mut self, changes: &[Claim], depth: usize) {
        let is_replaced = |change: &Claim| match &*self {
            Self::Empty => true,
            Self::Leaf(leaf) => leaf.path == change.path,
            Self::Inner(_) => false,
        };
        *self = match changes {
            [] => return,
            [change] if is_replaced(change) && change.value_hash == ZEROS => Self::Empty,
            [change @ Claim { path, value_hash }] if is_replaced(change) => {
                Self::Leaf(Box::new(Leaf { path: *path, hash: spec::leaf(path, value_hash) }))
            }
            _ => {
                let mut inner = mem::take(self).into_inner(depth);
                let middle = changes.partition_point(|change| spec::goes_left(&change.path, depth));
                let mut on_left = || inner.left.apply(&changes[..middle], depth + 1);
                let mut on_right = || inner.right.apply(&changes[middle..], depth + 1);
                if changes.len() < PARALLEL_CHANGES {
                    on_left();
                    on_right();
                } else {
                    rayon::join(on_left, on_right);
                }
                Self::lift_or_hash(inner)
            }
        }
    }

    fn into_inner(self, depth: usize) -> Box<Inner> {
        let (left, right) = match self {
            Self::Inner(inner) => return inner,
            Self::Leaf(ref leaf) if spec::goes_left(&leaf.path, depth) => (self, Self::Empty),
            _ => (Self::Empty, self),
        };
        Box::new(Inner { hash: ZEROS, count: 0, left, right })
    }

    fn lift_or_hash(mut inner: Box<Inner>) -> Self {
        inner.count = inner.left.count() + inner.right.count();
        if inner.count <= 1 {
            return if inner.left.count() == 1 { inner.left } else { inner.right };
        }
        inner.hash = spec::inner(&inner.left.hash(), &inner.right.hash());
        Self::Inner(inner)
    }

    /// The subtree of the entries that share their first `bits` with `path`.
    pub fn under(&self, path: &Hash, bits: usize) -> &Self {
        (0..bits).fold(self, |tree, depth| match (tree, spec::goes_left(path, depth)) {
            (Self::Inner(inner), true) => &inner.left,
            (Self::Inner(inner), false) => &inner.right,
            (Self::Leaf(leaf), left) if spec::goes_left(&leaf.path, depth) == left => tree,
            _ => &Self::Empty,
        })
    }
}
