//! Building a tree from a sorted stream of leaves, in bounded memory.

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::{Hash, Path, Subtree};

use crate::overlay::Link;
use crate::prefix::Prefix;
use crate::settings::MAX_BUCKET_CAPACITY;
use crate::tree::{DIGIT_BITS, FAN_OUT, Growth, NodeRef, Nodes, Plan};

/// The most leaves that are hashed as one subtree. Anything larger is certainly no bucket.
const MAX_RUN: usize = 4 * MAX_BUCKET_CAPACITY;

/// What to make of the subtrees that a [`Builder`] cuts a stream into.
pub trait Assemble {
    type Subtree: Copy;

    fn run(&mut self, paths: &[Path], leaves: &[Digest], depth: u32) -> Self::Subtree;
    fn join(&mut self, children: [Self::Subtree; FAN_OUT], depth: u32) -> Self::Subtree;
}

pub struct Builder<A: Assemble> {
    assembler: A,
    paths: Vec<Path>,
    leaves: Vec<Digest>,
    /// The subtree that the waiting leaves begin in.
    next: Prefix,
    /// Its ancestors, each with the children finished so far.
    ancestors: Vec<(Prefix, Vec<A::Subtree>)>,
}

impl<A: Assemble> Builder<A> {
    pub fn new(assembler: A, top: Prefix) -> Self {
        Self { assembler, paths: Vec::new(), leaves: Vec::new(), next: top, ancestors: Vec::new() }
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

    pub fn finish(mut self) -> A::Subtree {
        loop {
            if let Some(top) = self.step() {
                return top;
            }
        }
    }

    /// Finishes one run, and every ancestor that it completes. Returns the top once that is done.
    fn step(&mut self) -> Option<A::Subtree> {
        while self.paths.get(MAX_RUN).is_some_and(|path| self.next.contains(path)) {
            self.ancestors.push((self.next, Vec::with_capacity(FAN_OUT)));
            self.next = self.next.child(0, DIGIT_BITS);
        }
        let run = self.paths.partition_point(|path| self.next.contains(path));
        let mut done = self.assembler.run(&self.paths[..run], &self.leaves[..run], self.next.depth);
        self.paths.drain(..run);
        self.leaves.drain(..run);
        while let Some((parent, children)) = self.ancestors.last_mut() {
            children.push(done);
            let Ok(children) = children[..].try_into() else {
                self.next = parent.child(children.len(), DIGIT_BITS);
                return None;
            };
            done = self.assembler.join(children, parent.depth);
            self.ancestors.pop();
        }
        Some(done)
    }
}

/// Keeps nothing but hashes.
pub struct HashOnly(pub Lanes);

impl Assemble for HashOnly {
    type Subtree = Subtree;

    fn run(&mut self, paths: &[Path], leaves: &[Digest], depth: u32) -> Subtree {
        let mut plan = Plan::with_capacity(3 * leaves.len());
        let leaves = plan.leaves(paths, leaves);
        let top = plan.subtree(leaves, depth);
        plan.run(self.0);
        Subtree { hash: Hash(plan.hash(top)), count: paths.len() as u64 }
    }

    fn join(&mut self, mut children: [Subtree; FAN_OUT], _depth: u32) -> Subtree {
        for i in (0..DIGIT_BITS).rev().flat_map(|level| 0..1 << level) {
            children[i] = Subtree::join(children[2 * i], children[2 * i + 1]);
        }
        children[0]
    }
}

/// Makes the nodes of a tree whose records are all in the segment.
pub struct IntoNodes<'a> {
    pub lanes: Lanes,
    pub nodes: &'a Nodes,
    pub capacity: usize,
}

impl Assemble for IntoNodes<'_> {
    type Subtree = NodeRef;

    fn run(&mut self, paths: &[Path], leaves: &[Digest], depth: u32) -> NodeRef {
        let mut growth = Growth::new(self.nodes, self.lanes, 2 * paths.len());
        let leaves = growth.leaves(paths, leaves, 0);
        let top =
            growth.subtree(leaves, 0..paths.len(), depth, self.capacity, &mut |_| Link::SEGMENT);
        growth.finish();
        top
    }

    fn join(&mut self, children: [NodeRef; FAN_OUT], depth: u32) -> NodeRef {
        let mut growth = Growth::new(self.nodes, self.lanes, 1);
        let top = growth.inner(children, depth);
        growth.finish();
        top
    }
}
