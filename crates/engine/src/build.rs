//! Hashing a sorted stream of leaves, in bounded memory.

use rootbook_hash::{Digest, Lanes};
use rootbook_protocol::{Path, Subtree};

use crate::prefix::Prefix;
use crate::subtrees::hash_all;

/// The most leaves that are hashed as one subtree.
const MAX_RUN: usize = 4096;

pub struct Builder {
    lanes: Lanes,
    paths: Vec<Path>,
    leaves: Vec<Digest>,
    /// The subtree that the waiting leaves begin in.
    next: Prefix,
    /// Its ancestors, each with its left child once that is finished.
    ancestors: Vec<(Prefix, Option<Subtree>)>,
}

impl Builder {
    pub fn new(lanes: Lanes, top: Prefix) -> Self {
        Self { lanes, paths: Vec::new(), leaves: Vec::new(), next: top, ancestors: Vec::new() }
    }

    /// Takes the next leaves, whose paths rise strictly and lie under the top.
    pub fn push(&mut self, paths: &[Path], leaves: &[Digest]) {
        self.paths.extend_from_slice(paths);
        self.leaves.extend_from_slice(leaves);
        while self.paths.len() > MAX_RUN {
            let top = self.step();
            assert!(top.is_none(), "the leaves that are left lie under the top");
        }
    }

    pub fn finish(mut self) -> Subtree {
        loop {
            if let Some(top) = self.step() {
                return top;
            }
        }
    }

    /// Finishes one run, and every ancestor that it completes. Returns the top once that is done.
    fn step(&mut self) -> Option<Subtree> {
        while self.paths.get(MAX_RUN).is_some_and(|path| self.next.contains(path)) {
            self.ancestors.push((self.next, None));
            self.next = self.next.child(0);
        }
        let run = self.paths.partition_point(|path| self.next.contains(path));
        let (paths, leaves) = (&self.paths[..run], &self.leaves[..run]);
        let mut done = hash_all(self.lanes, paths, leaves, self.next.depth);
        self.paths.drain(..run);
        self.leaves.drain(..run);
        while let Some((parent, left)) = self.ancestors.pop() {
            let Some(left) = left else {
                self.ancestors.push((parent, Some(done)));
                self.next = parent.child(1);
                return None;
            };
            done = Subtree::join(left, done);
        }
        Some(done)
    }
}
