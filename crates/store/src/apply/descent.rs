//! The part of the upper tree that a batch reaches: found from the top, rebuilt from the bottom.

use std::ops::Range;

use rootbook_protocol::Path;

use crate::Damage;
use crate::prefix::{Prefix, digit};
use crate::slab::Slot;
use crate::tree::{Child, DIGIT_BITS, FAN_OUT, Growth, Kind, NodeRef, Nodes, dangling};

/// Where a node hangs: its parent's place among the branches, and which child it is.
#[derive(Clone, Copy)]
pub struct Seat(u32);

impl Seat {
    pub fn new(branch: usize, child: usize) -> Self {
        Self((branch * FAN_OUT + child) as u32)
    }

    pub fn branch(self) -> usize {
        self.0 as usize / FAN_OUT
    }

    pub fn child(self) -> usize {
        self.0 as usize % FAN_OUT
    }
}

/// A node that some of the updates reach.
#[derive(Clone)]
pub struct Visit {
    pub node: NodeRef,
    pub seat: Seat,
    pub depth: u32,
    pub updates: Range<u32>,
}

impl Visit {
    pub fn prefix(&self, paths: &[Path]) -> Prefix {
        Prefix::of(&paths[self.updates.start as usize], self.depth)
    }
}

/// An inner node that is reached.
pub struct Branch {
    pub visit: Visit,
    pub children: [Child; FAN_OUT],
    is_changed: bool,
}

pub struct Descent {
    /// Parents before children. The first is no node: the root is its first child.
    pub branches: Vec<Branch>,
    /// In path order.
    pub buckets: Vec<Visit>,
}

impl Descent {
    /// Goes down a level at a time. A node is asked for a whole level before it is read, so the
    /// cache misses of a level overlap.
    pub fn new(nodes: &Nodes, root: NodeRef, depth: u32, paths: &[Path]) -> Result<Self, Damage> {
        let top =
            Visit { node: root, seat: Seat::new(0, 0), depth, updates: 0..paths.len() as u32 };
        let mut branches = Vec::with_capacity(8 * paths.len());
        branches.push(Branch { visit: top.clone(), children: [root.into(); _], is_changed: false });
        // Each bucket goes in the place of its first update, which puts them in order.
        let mut buckets = vec![Visit { updates: 0..0, ..top }; paths.len()];
        let (mut level, mut below) =
            (Vec::with_capacity(paths.len()), Vec::with_capacity(paths.len()));
        level.extend(Some(top).filter(|_| !paths.is_empty()));
        while !level.is_empty() {
            for visit in level.drain(..) {
                let Range { mut start, end } = visit.updates;
                if visit.node.kind() != Kind::Inner {
                    buckets[start as usize] = visit;
                    continue;
                }
                let children = nodes.children(visit.node, visit.depth);
                let children = children.ok_or_else(|| dangling(visit.prefix(paths)))?;
                let child_of = |path: &Path| digit(path, visit.depth, DIGIT_BITS);
                while start < end {
                    let child = child_of(&paths[start as usize]);
                    let others = &paths[start as usize + 1..end as usize];
                    let count = 1 + others.partition_point(|path| child_of(path) == child) as u32;
                    nodes.prefetch_body(children[child]);
                    below.push(Visit {
                        node: children[child],
                        seat: Seat::new(branches.len(), child),
                        depth: visit.depth + DIGIT_BITS,
                        updates: start..start + count,
                    });
                    start += count;
                }
                let children = std::array::from_fn(|child| children[child].into());
                branches.push(Branch { visit, children, is_changed: false });
            }
            std::mem::swap(&mut level, &mut below);
        }
        buckets.retain(|bucket| !bucket.updates.is_empty());
        Ok(Self { branches, buckets })
    }

    #[inline]
    pub fn replace(&mut self, seat: Seat, node: Child) {
        let parent = &mut self.branches[seat.branch()];
        (parent.children[seat.child()], parent.is_changed) = (node, true);
    }

    /// Makes a new node for every branch above a replaced one, and returns the root.
    pub fn ascend(mut self, growth: &mut Growth, replaced: &mut Vec<Slot>) -> Child {
        for at in (1..self.branches.len()).rev() {
            let Branch { visit, children, is_changed } = &self.branches[at];
            if *is_changed {
                replaced.push(visit.node.slot());
                self.replace(visit.seat, growth.inner(children, visit.depth));
            }
        }
        self.branches[0].children[0]
    }
}
