//! The walks to some paths, from one pass over a slice's entries.
//!
//! The slice is cut into cells, and only one cell's entries are in memory at a time. A walk's lower
//! part is taken as its cell goes by, and its upper part at the end, from the cells' hashes.

use std::collections::BTreeMap;

use rootbook_lanes::{Hashable, Lanes};
use rootbook_protocol::{AssetList, Leaf, Path, PathProof, Subtree};

use crate::Error;
use crate::build::{Assemble, HashOnly};
use crate::fetch::Entries;
use crate::outline::edge_depth;
use crate::prefix::{Grid, Prefix, Rising};

pub struct Walks<'a, R> {
    lanes: Lanes,
    grid: Grid,
    assets: &'a AssetList,
    rising: Rising,
    paths: &'a [Path],
    /// For each of those, the walk from the top of its cell.
    walks: Vec<(PathProof, Option<R>)>,
    /// The root is at 1, the children of `n` are at `2n` and `2n + 1`, and the cells come last.
    nodes: Vec<Subtree>,
    /// The cells' leaves that have no neighbour, and so are lifted higher, by their node.
    lone: BTreeMap<usize, Leaf>,
    cell: Entries<R>,
}

impl<'a, R: Hashable> Walks<'a, R> {
    pub fn new(
        lanes: Lanes,
        slice: Prefix,
        most_entries: u64,
        paths: &'a [Path],
        assets: &'a AssetList,
    ) -> Self {
        let bits = edge_depth(slice, most_entries) - slice.depth;
        Self {
            lanes,
            grid: Grid { slice_depth: slice.depth, bits },
            assets,
            rising: Rising::within(slice),
            paths,
            walks: vec![(PathProof { siblings: Vec::new(), end: None }, None); paths.len()],
            nodes: vec![Subtree::EMPTY; 2 << bits],
            lone: BTreeMap::new(),
            cell: Entries::with_capacity(0),
        }
    }

    /// Takes the next entry, in path order.
    pub fn push(&mut self, path: Path, record: R) -> Result<(), Error> {
        self.rising.check(&[path])?;
        if self.cell.paths.first().is_some_and(|first| self.node_of(first) != self.node_of(&path)) {
            self.end_cell()?;
        }
        self.cell.push(&path, &record);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<(PathProof, Option<R>)>, Error> {
        self.end_cell()?;
        let (nodes, cells) = (&mut self.nodes, 1 << self.grid.bits);
        for parent in (1..cells).rev() {
            nodes[parent] = Subtree::join(nodes[2 * parent], nodes[2 * parent + 1]);
        }
        for (path, (walk, _)) in self.paths.iter().zip(&mut self.walks) {
            let (mut node, mut upper) = (1, Vec::new());
            while node < cells && nodes[node].count > 1 {
                let depth = self.grid.slice_depth as usize + upper.len();
                node = 2 * node + usize::from(path.goes_right(depth));
                upper.push(nodes[node ^ 1].hash);
            }
            if nodes[node].count == 1 {
                while node < cells {
                    node = 2 * node + usize::from(nodes[2 * node].count == 0);
                }
                walk.end = Some(self.lone[&node]);
            }
            walk.siblings.splice(..0, upper);
        }
        Ok(self.walks)
    }

    fn node_of(&self, path: &Path) -> usize {
        (1 << self.grid.bits) + self.grid.cell_of(path)
    }

    fn end_cell(&mut self) -> Result<(), Error> {
        let Entries { paths, records } = &self.cell;
        let Some(node) = paths.first().map(|first| self.node_of(first)) else { return Ok(()) };
        let (lanes, depth) = (self.lanes, self.grid.cell_depth());
        let value_hashes = R::value_hashes(lanes, records, self.assets)?;
        self.nodes[node] = HashOnly(lanes).run(paths, &lanes.leaves(paths, &value_hashes), depth);
        let leaf = |(&path, value_hash)| Leaf { path, value_hash };
        let leaves = Vec::from_iter(paths.iter().zip(value_hashes).map(leaf));
        if let [only] = leaves[..] {
            self.lone.insert(node, only);
        }
        for (place, path) in self.paths.iter().enumerate() {
            if self.node_of(path) == node {
                let record = paths.binary_search(path).ok().map(|at| records[at]);
                self.walks[place] = (PathProof::through(&leaves, path, depth as usize), record);
            }
        }
        self.cell.truncate(0);
        Ok(())
    }
}
