//! A whole level of a tree with every node above it, so that a walk down to it hashes nothing.

use rootbook_protocol::{Hash, Path, Subtree};

use crate::prefix::Prefix;

/// Node 1 is the top, and the children of `n` are `2n` and `2n + 1`.
pub(crate) struct Levels(Vec<Subtree>);

impl Levels {
    pub fn over(level: &[Subtree]) -> Self {
        assert!(level.len().is_power_of_two());
        let mut nodes = vec![Subtree::EMPTY; level.len()];
        nodes.extend(level);
        for node in (1..level.len()).rev() {
            nodes[node] = Subtree::join(nodes[2 * node], nodes[2 * node + 1]);
        }
        Self(nodes)
    }

    pub fn lowest(&self) -> &[Subtree] {
        &self.0[self.0.len() / 2..]
    }

    /// The node at `prefix`, counted from the top of these levels.
    pub fn at(&self, prefix: Prefix) -> Subtree {
        self.0[(1 << prefix.depth()) + prefix.number() as usize]
    }

    /// Goes on from the node that `siblings` lead to, which is the top here. A lone leaf is lifted, so
    /// the walk may end above the lowest level.
    pub fn descend(&self, path: &Path, siblings: &mut Vec<Hash>) -> (Prefix, Subtree) {
        let mut node = 1;
        while 2 * node < self.0.len() && self.0[node].count > 1 {
            node = 2 * node + usize::from(path.goes_right(siblings.len()));
            siblings.push(self.0[node ^ 1].hash);
        }
        (Prefix::of(path, siblings.len()), self.0[node])
    }
}
