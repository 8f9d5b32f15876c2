//! Making new nodes: shapes and slots first, then their hashes, many at once.

use std::ops::Range;

use rootbook_lanes::{Digest, Lanes};
use rootbook_protocol::Path;

use super::{Bucket, DIGIT_BITS, FAN_OUT, Kind, Leaves, NodeRef, Nodes, Part, Plan};
use crate::overlay::Link;
use crate::prefix::digit;
use crate::slab::{Allocator, Slot};

/// Inner nodes hashed together.
const GROUP: usize = 16;
/// Buckets are hashed once this many hashes wait, while those are still in the cache.
const MAX_WAITING_HASHES: usize = 4096;

struct NewInner {
    slot: Slot,
    children: [NodeRef; FAN_OUT],
}

/// Dropping it unfinished gives its slots back.
pub struct Growth<'a> {
    nodes: &'a Nodes,
    lanes: Lanes,
    allocator: Allocator<'a>,
    slots: Vec<Slot>,
    plan: Plan,
    /// Written but for their hashes, so they can already be fetched.
    buckets: Vec<(Slot, Part)>,
    inner_by_depth: Vec<Vec<NewInner>>,
}

impl<'a> Growth<'a> {
    pub fn new(nodes: &'a Nodes, lanes: Lanes, expected_nodes: usize) -> Self {
        Self {
            nodes,
            lanes,
            allocator: Allocator::new(&nodes.slab),
            slots: Vec::with_capacity(expected_nodes),
            plan: Plan::with_capacity(2 * expected_nodes.min(MAX_WAITING_HASHES)),
            buckets: Vec::new(),
            inner_by_depth: Vec::new(),
        }
    }

    /// Takes the leaves of about `buckets` more buckets, in place of any earlier leaves.
    pub fn leaves<'p>(
        &mut self,
        paths: &'p [Path],
        hashes: &[Digest],
        buckets: usize,
    ) -> Leaves<'p> {
        if self.plan.len() > MAX_WAITING_HASHES {
            self.hash_buckets();
        }
        self.allocator.prefetch(buckets);
        self.plan.leaves(paths, hashes)
    }

    /// A subtree over a share of the leaves, split until every bucket is within `capacity`.
    /// `chain` says where a bucket's records are kept.
    pub fn subtree(
        &mut self,
        leaves: Leaves,
        share: Range<usize>,
        depth: u32,
        capacity: usize,
        chain: &mut impl FnMut(Range<usize>) -> Link,
    ) -> NodeRef {
        if share.len() <= capacity {
            return self.bucket(leaves.part(share.clone()), depth, chain(share));
        }
        let mut start = share.start;
        let children = std::array::from_fn(|child| {
            let rest = &leaves.paths[start..share.end];
            let end = start + rest.partition_point(|path| digit(path, depth, DIGIT_BITS) <= child);
            let share = std::mem::replace(&mut start, end)..end;
            self.subtree(leaves, share, depth + DIGIT_BITS, capacity, chain)
        });
        self.inner(children, depth)
    }

    #[inline]
    pub fn bucket(&mut self, leaves: Leaves, depth: u32, chain: Link) -> NodeRef {
        let count = leaves.paths.len() as u32;
        if count == 0 {
            return NodeRef::EMPTY;
        }
        let slot = self.allocate();
        self.nodes.write_body(slot, Bucket { count, chain }.into());
        self.buckets.push((slot, self.plan.subtree(leaves, depth)));
        NodeRef::new(if count == 1 { Kind::Lone } else { Kind::Bucket }, slot)
    }

    #[inline]
    pub fn inner(&mut self, children: [NodeRef; FAN_OUT], depth: u32) -> NodeRef {
        let (slot, level) = (self.allocate(), (depth / DIGIT_BITS) as usize);
        if self.inner_by_depth.len() <= level {
            self.inner_by_depth.resize_with(level + 1, Vec::new);
        }
        self.inner_by_depth[level].push(NewInner { slot, children });
        NodeRef::new(Kind::Inner, slot)
    }

    #[inline]
    fn allocate(&mut self) -> Slot {
        let slot = self.allocator.allocate();
        self.slots.push(slot);
        slot
    }

    /// Hashes and writes the new nodes, and returns their slots.
    pub fn finish(mut self) -> Vec<Slot> {
        self.hash_buckets();
        let groups = self.inner_by_depth.iter().rev().flat_map(|level| level.chunks(GROUP));
        let mut ahead = groups.clone();
        self.prefetch(ahead.next().unwrap_or_default());
        for group in groups {
            self.prefetch(ahead.next().unwrap_or_default());
            self.hash_inner(group);
        }
        std::mem::take(&mut self.slots)
    }

    fn hash_buckets(&mut self) {
        self.plan.run(self.lanes);
        for (slot, part) in self.buckets.drain(..) {
            self.nodes.write_hash(slot, &self.plan.hash(part));
        }
        self.plan.clear();
    }

    fn prefetch(&self, group: &[NewInner]) {
        for NewInner { slot, children } in group {
            children.iter().for_each(|&child| self.nodes.prefetch_hash(child));
            self.nodes.slab.prefetch(*slot);
        }
    }

    /// Every node has the same three hashes to do, so they need no plan. The rare half that is
    /// lifted is hashed with the others, and put right afterwards.
    fn hash_inner(&self, group: &[NewInner]) {
        let (mut quarters, mut halves) = ([[[0; 32]; 2]; 2 * GROUP], [[0; 32]; 2 * GROUP]);
        let (quarters, halves) = (&mut quarters[..2 * group.len()], &mut halves[..2 * group.len()]);
        let pairs = || group.iter().flat_map(|node| node.children.as_chunks::<2>().0);
        for (hashes, &[left, right]) in quarters.iter_mut().zip(pairs()) {
            *hashes = [self.nodes.hash(left), self.nodes.hash(right)];
        }
        self.lanes.inner_nodes(quarters, halves);
        for ((half, hashes), [left, right]) in halves.iter_mut().zip(&*quarters).zip(pairs()) {
            if left.weight().is_lifted_beside(right.weight()) {
                *half = hashes[usize::from(left.is_empty())];
            }
        }
        let wholes = &mut [[0; 32]; GROUP][..group.len()];
        self.lanes.inner_nodes(halves.as_chunks().0, wholes);
        for (node, hash) in group.iter().zip(&*wholes) {
            self.nodes.write_hash(node.slot, hash);
            self.nodes.write_body(node.slot, node.children.into());
        }
    }
}

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        self.nodes.slab.free(std::mem::take(&mut self.slots));
    }
}
