//! Versions that have kept only the top of their tree.
//!
//! A large batch replaces little at the top that a small one would not, and ten times as much
//! below. So where a window of large batches would cost the tree its fineness, the older versions
//! give up their lower nodes. What was under a node at the edge is then put together as a fold
//! would: from the segment, and the changes of each batch since.

use std::ops::Range;

use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::fetch::Entries;
use crate::fold::last_changes;
use crate::overlay::Link;
use crate::prefix::{Grid, Prefix};
use crate::slab::prefetch;
use crate::tree::{DIGIT_BITS, FAN_OUT, dangling};
use crate::{Damage, Pinned};

/// A node at the edge has at least this many records under it on average, and a proof rehashes
/// them all. One level more would make an outline more than twice as large.
const EDGE_RECORDS: u64 = 512;
const CHANGES_IN_A_CELL: usize = 4;

/// How many levels of nodes the outline of a slice has below its root.
pub fn levels(count: u64) -> u32 {
    (count / EDGE_RECORDS).max(1).ilog(FAN_OUT as u64)
}

/// The depth of the lowest nodes in the outline of a slice of `count` entries.
pub fn edge_depth(slice: Prefix, count: u64) -> u32 {
    slice.depth + levels(count) * DIGIT_BITS
}

/// Finds a prefix among one batch's changes, whose paths are not kept.
#[derive(Default)]
pub struct Directory {
    grid: Grid,
    /// For each cell, the changes before it. Then all of them.
    starts: Vec<u32>,
}

impl Directory {
    /// `paths` rise, and lie in `slice`.
    pub fn new<'a>(slice: Prefix, paths: impl ExactSizeIterator<Item = &'a Path>) -> Self {
        let bits = paths.len().div_ceil(CHANGES_IN_A_CELL).next_power_of_two().ilog2();
        let (grid, mut starts) =
            (Grid { slice_depth: slice.depth, bits }, vec![0; (1 << bits) + 1]);
        paths.for_each(|path| starts[grid.cell_of(path) + 1] += 1);
        (1..starts.len()).for_each(|cell| starts[cell] += starts[cell - 1]);
        Self { grid, starts }
    }

    /// Changes that include all those under `prefix`.
    fn span(&self, prefix: Prefix) -> Range<usize> {
        let cells = self.grid.cells_of(prefix);
        self.starts[cells.start] as usize..self.starts[cells.end] as usize
    }
}

/// Appends the version's entries under `prefix`, without reading a node.
pub fn recall<R: Hashable>(
    pinned: &Pinned<R>,
    prefix: Prefix,
    out: &mut Entries<R>,
) -> Result<(), Damage> {
    let Pinned { shared, window, .. } = pinned;
    let runs = &window.runs[..window.runs.partition_point(|run| run.batch <= pinned.batch())];
    // Each step is taken for every batch before the next, so that the cache misses overlap.
    let spans = Vec::from_iter(runs.iter().map(|run| &run.changes[run.directory.span(prefix)]));
    spans.iter().filter_map(|slots| slots.first()).for_each(prefetch);
    spans.iter().copied().flatten().for_each(|&slot| shared.overlay.slab.prefetch(slot));

    let mut records = Vec::new();
    window.segment.read(shared.store.lanes, &[prefix], &mut records, |_, _| {})?;
    for (run, slots) in runs.iter().zip(spans) {
        for &slot in slots {
            let change = shared.overlay.read(Link { batch: run.batch, slot });
            records.push(change.ok_or_else(|| dangling(prefix))?.0);
        }
    }
    for (path, record) in last_changes(&R::paths(shared.store.lanes, &records), &records) {
        if prefix.contains(&path) && !record.is_delete() {
            out.push(&path, &record);
        }
    }
    Ok(())
}
