//! Making new nodes: shapes and slots first, then all their hashes at once.

use std::ops::Range;

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::Path;

use super::{Body, Bucket, DIGIT_BITS, FAN_OUT, Kind, NodeRef, Nodes, Part, Plan};
use crate::overlay::Link;
use crate::prefix::digit;
use crate::slab::{Allocator, Slot};

/// How far ahead of the writes their slots are fetched. A reused slot is anywhere in memory.
const WRITE_AHEAD: usize = 16;

/// A node, old or new, as its parent needs it.
#[derive(Clone, Copy)]
pub struct Child {
    pub node: NodeRef,
    part: Part,
}

impl From<NodeRef> for Child {
    #[inline]
    fn from(node: NodeRef) -> Self {
        Self { node, part: Part::stored(node) }
    }
}

pub struct Growth<'a> {
    nodes: &'a Nodes,
    allocator: Allocator<'a>,
    /// The paths of the plan's leaves.
    paths: &'a [Path],
    plan: Plan<'a>,
    slots: Vec<Slot>,
    contents: Vec<(Part, Body)>,
}

impl<'a> Growth<'a> {
    pub fn new(nodes: &'a Nodes, paths: &'a [Path], leaves: &[Digest]) -> Self {
        let (allocator, plan) = (Allocator::new(&nodes.slab), Plan::new(Some(nodes), leaves));
        Self { nodes, allocator, paths, plan, slots: Vec::new(), contents: Vec::new() }
    }

    /// A subtree over a range of the leaves, split until every bucket is within `capacity`.
    /// `chain` says where a bucket's records are kept.
    pub fn subtree(
        &mut self,
        leaves: Range<usize>,
        depth: u32,
        capacity: usize,
        chain: &mut impl FnMut(Range<usize>) -> Link,
    ) -> Child {
        if leaves.len() <= capacity {
            return self.bucket(leaves.clone(), depth, chain(leaves));
        }
        let mut start = leaves.start;
        let children = std::array::from_fn(|child| {
            let rest = &self.paths[start..leaves.end];
            let end = start + rest.partition_point(|path| digit(path, depth, DIGIT_BITS) <= child);
            let share = std::mem::replace(&mut start, end)..end;
            self.subtree(share, depth + DIGIT_BITS, capacity, chain)
        });
        self.inner(&children, depth)
    }

    #[inline]
    pub fn bucket(&mut self, leaves: Range<usize>, depth: u32, chain: Link) -> Child {
        let kind = match leaves.len() {
            0 => return NodeRef::EMPTY.into(),
            1 => Kind::Lone,
            _ => Kind::Bucket,
        };
        let part = self.plan.subtree(&self.paths[leaves.clone()], leaves.start, depth);
        self.add(kind, part, Bucket { count: leaves.len() as u32, chain }.into())
    }

    #[inline]
    pub fn inner(&mut self, children: &[Child; FAN_OUT], depth: u32) -> Child {
        let mut parts: [Part; FAN_OUT] = std::array::from_fn(|i| children[i].part);
        let nodes: [NodeRef; FAN_OUT] = std::array::from_fn(|i| children[i].node);
        let part = self.plan.join_all(&mut parts, depth);
        self.add(Kind::Inner, part, nodes.into())
    }

    pub fn reserve(&mut self, nodes: usize) {
        self.slots.reserve(nodes + nodes / 8);
        self.contents.reserve(nodes + nodes / 8);
    }

    #[inline]
    fn add(&mut self, kind: Kind, part: Part, body: Body) -> Child {
        let slot = self.allocator.allocate();
        self.slots.push(slot);
        self.contents.push((part, body));
        Child { node: NodeRef::new(kind, slot), part }
    }

    /// Hashes and writes the new nodes. Returns the hash of `top`, and the slots that were taken.
    pub fn finish(mut self, lanes: Lanes, top: Child) -> (Digest, Vec<Slot>) {
        self.plan.run(lanes);
        for (i, (&slot, &(part, body))) in self.slots.iter().zip(&self.contents).enumerate() {
            if let Some(&ahead) = self.slots.get(i + WRITE_AHEAD) {
                self.nodes.slab.prefetch(ahead);
            }
            self.nodes.write(slot, &self.plan.hash(part), body);
        }
        (self.plan.hash(top.part), self.slots)
    }
}
