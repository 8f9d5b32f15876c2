//! Asking ahead for the memory that several proofs will read.
//!
//! One walk waits for memory at every level. Walks that take their steps in turn wait together.

use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::Pinned;
use crate::overlay::{Link, Target};
use crate::prefix::{PATH_BITS, Prefix, digit};
use crate::tree::{DIGIT_BITS, Kind, NodeRef};

/// More than a usual walk and its chain take. Damage could lead round a cycle.
const MOST_STEPS: usize = 24;

/// What a walk reads next, which has been asked for.
enum Step {
    Node { node: NodeRef, depth: u32 },
    Change(Link),
}

impl<R: Hashable> Pinned<R> {
    /// Makes [`Self::prove`] quicker for each of `walks`, and has no other effect.
    pub fn scout<'a>(walks: impl IntoIterator<Item = (&'a Self, &'a Path)>) {
        let start = |(pinned, path): (&'a Self, &'a Path)| {
            pinned.window.segment.index.prefetch(Prefix { start: *path, depth: PATH_BITS });
            let (node, depth) = (pinned.version.root, pinned.shared.prefix.depth);
            pinned.shared.nodes.prefetch_body(node);
            (pinned, path, Step::Node { node, depth })
        };
        let walks = walks.into_iter().filter(|(pinned, path)| pinned.shared.prefix.contains(path));
        let mut unfinished: Vec<_> = walks.map(start).collect();
        for _ in 0..MOST_STEPS {
            unfinished.retain_mut(|(pinned, path, step)| {
                pinned.take(step, path).map(|next| *step = next).is_some()
            });
        }
    }

    fn take(&self, step: &Step, path: &Path) -> Option<Step> {
        let (nodes, segment) = (&self.shared.nodes, &self.window.segment);
        let link = match *step {
            Step::Node { node, depth } if node.kind() == Kind::Inner => {
                let children = nodes.children(node, depth)?;
                children.iter().for_each(|child| nodes.slab.prefetch(child.slot()));
                let node = children[digit(path, depth, DIGIT_BITS)];
                return Some(Step::Node { node, depth: depth + DIGIT_BITS });
            }
            Step::Node { node, .. } => {
                segment.prefetch(&segment.index.span(Prefix { start: *path, depth: PATH_BITS }));
                nodes.bucket(node)?.chain
            }
            Step::Change(link) => self.shared.overlay.read(link)?.1,
        };
        let Target::Change(slot) = link.target(segment.piece.batch()) else { return None };
        self.shared.overlay.slab.prefetch(slot);
        Some(Step::Change(link))
    }
}
