//! The part of the upper tree that a batch reaches, found from the top.

use std::ops::Range;

use rootbook_protocol::Path;

use crate::Damage;
use crate::prefix::{Prefix, digit};
use crate::tree::{DIGIT_BITS, FAN_OUT, Kind, NodeRef, Nodes, dangling};

/// Where a node hangs: its parent's place among the branches, and which child it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seat(u32);

impl Seat {
    const ROOT: Self = Self(0);

    fn new(branch: usize, child: usize) -> Self {
        Self((branch * FAN_OUT + child) as u32)
    }

    pub fn branch(self) -> usize {
        self.0 as usize / FAN_OUT
    }

    pub fn child(self) -> usize {
        self.0 as usize % FAN_OUT
    }
}

/// A node on one update's way down.
#[derive(Clone, Copy)]
pub struct Visit {
    pub node: NodeRef,
    pub seat: Seat,
    pub depth: u32,
    pub update: u32,
}

impl Visit {
    #[inline]
    pub fn prefix(&self, paths: &[Path]) -> Prefix {
        Prefix::of(&paths[self.update as usize], self.depth)
    }
}

/// An inner node that is reached, with its children as the batch has left them so far.
#[derive(Clone, Copy)]
pub struct Branch {
    pub visit: Visit,
    pub children: [NodeRef; FAN_OUT],
    pub is_changed: bool,
    /// Whether a bucket just below it has lost entries.
    pub has_lost: bool,
}

pub struct Descent {
    /// A level at a time, from the top. The first is no node: the root is its first child.
    pub branches: Vec<Branch>,
    pub levels: Vec<Range<usize>>,
    /// The bucket of each update.
    pub ends: Vec<Visit>,
}

impl Descent {
    /// Takes every update down one level at a time, so that the cache misses of a level overlap.
    /// Nothing branches on what is read: updates that share a node just write its branch again.
    pub fn new(nodes: &Nodes, root: NodeRef, depth: u32, paths: &[Path]) -> Result<Self, Damage> {
        let top = Visit { node: root, seat: Seat::ROOT, depth, update: 0 };
        let blank = Branch { visit: top, children: [root; _], is_changed: false, has_lost: false };
        let mut ends =
            Vec::from_iter((0..paths.len() as u32).map(|update| Visit { update, ..top }));
        let mut going = if root.kind() == Kind::Inner { ends.clone() } else { Vec::new() };
        let (mut branches, mut levels) = (Vec::with_capacity(8 * paths.len() + 1), Vec::new());
        branches.push(blank);
        while let Some(&Visit { depth, .. }) = going.first() {
            going.iter().for_each(|visit| nodes.prefetch_body(visit.node));
            let first = branches.len();
            let (mut branch, mut last_seat, mut kept) = (first - 1, None, 0);
            for at in 0..going.len() {
                let visit = going[at];
                let children = nodes.children(visit.node, depth);
                let children = children.ok_or_else(|| dangling(visit.prefix(paths)))?;
                branch += usize::from(last_seat.replace(visit.seat) != Some(visit.seat));
                branches.truncate(branch);
                branches.push(Branch { visit, children, ..blank });

                let child = digit(&paths[visit.update as usize], depth, DIGIT_BITS);
                let (node, seat) = (branches[branch].children[child], Seat::new(branch, child));
                let below = Visit { node, seat, depth: depth + DIGIT_BITS, ..visit };
                (ends[visit.update as usize], going[kept]) = (below, below);
                kept += usize::from(node.kind() == Kind::Inner);
            }
            going.truncate(kept);
            levels.push(first..branch + 1);
        }
        Ok(Self { branches, levels, ends })
    }

    /// Gives a seat a new node, which has fewer entries than the old if `has_lost`.
    #[inline]
    pub fn replace(&mut self, seat: Seat, node: NodeRef, has_lost: bool) {
        let parent = &mut self.branches[seat.branch()];
        (parent.children[seat.child()], parent.is_changed) = (node, true);
        parent.has_lost |= has_lost;
    }

    pub fn root(&self) -> NodeRef {
        self.branches[Seat::ROOT.branch()].children[Seat::ROOT.child()]
    }
}
