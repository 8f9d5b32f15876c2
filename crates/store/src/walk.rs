//! Visiting a version's nodes in path order, a stretch at a time.

use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::fetch::Place;
use crate::tree::{DIGIT_BITS, FAN_OUT, NodeRef, dangling};
use crate::{Damage, Pinned};

#[derive(Default)]
pub struct Walk {
    /// In an outline, also the nodes at its edge.
    pub buckets: Vec<Place>,
    /// The inner nodes above those buckets, with their children.
    pub inner: Vec<(Place, [NodeRef; FAN_OUT])>,
    /// Where the next stretch begins, if there is one.
    pub next: Option<Path>,
}

impl Walk {
    /// Up to `limit` buckets, from the one that covers `start`.
    pub fn from<R: Hashable>(
        pinned: &Pinned<R>,
        start: Path,
        limit: usize,
    ) -> Result<Self, Damage> {
        let mut walk = Self::default();
        walk.visit(pinned, pinned.root(), &start, limit.max(1))?;
        Ok(walk)
    }

    fn visit<R: Hashable>(
        &mut self,
        pinned: &Pinned<R>,
        at: Place,
        start: &Path,
        limit: usize,
    ) -> Result<(), Damage> {
        if self.next.is_some() || at.node.is_empty() || at.prefix.is_before(start) {
            return Ok(());
        }
        if self.buckets.len() == limit {
            self.next = Some(at.prefix.start);
        } else if pinned.goes_below(at.node, at.prefix.depth) {
            let nodes = &pinned.shared.nodes;
            let children = nodes.children(at.node, at.prefix.depth);
            let children = children.ok_or_else(|| dangling(at.prefix))?;
            children.iter().for_each(|child| nodes.slab.prefetch(child.slot()));
            self.inner.push((at, children));
            for (child, node) in children.into_iter().enumerate() {
                let prefix = at.prefix.child(child, DIGIT_BITS);
                self.visit(pinned, Place { node, prefix }, start, limit)?;
            }
        } else {
            self.buckets.push(at);
        }
        Ok(())
    }
}
