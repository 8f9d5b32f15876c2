//! One path's walk down a version: the hashes that are kept, then the rest from the records.

use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, Hash, Leaf, Path, PathProof, Subtree};

use crate::Error;
use crate::fetch::{Entries, Fetched};
use crate::subtrees::{hash_ranges, walk_among};
use crate::view::View;

/// The siblings along a path, down to a node whose records were all read, and on among those.
/// In a sparse part of the tree the proof ends higher up, so `prove` cuts the walk back.
struct Walk<R> {
    siblings: Vec<Hash>,
    end: Option<(Leaf, R)>,
    /// Whether that node has two entries or more, so that nothing is lifted out of it.
    is_final: bool,
}

impl<R> Walk<R> {
    fn drop_empty_siblings(&mut self) {
        while self.siblings.pop_if(|sibling| *sibling == Hash::EMPTY).is_some() {}
    }
}

/// The proof of `path` within its slice, and the entry at `path` if there is one.
pub fn prove<R: Hashable>(
    view: &View<R>,
    path: &Path,
    assets: &AssetList,
) -> Result<(PathProof, Option<R>), Error> {
    let mut walk = walk(view, path, assets)?;
    if !walk.is_final {
        walk.drop_empty_siblings();
        // Beside an empty subtree, a lone leaf is lifted into their parent.
        if walk.end.is_none()
            && let Some(last) = walk.siblings.len().checked_sub(1)
            && let Some(lone) = lone_leaf(view, *path, last, assets)?
        {
            walk.end = Some(lone);
            walk.siblings.pop();
            walk.drop_empty_siblings();
        }
    }
    let record = walk.end.filter(|(leaf, _)| leaf.path == *path).map(|(_, record)| record);
    Ok((PathProof { siblings: walk.siblings, end: walk.end.map(|(leaf, _)| leaf) }, record))
}

/// The entry under `path`'s sibling at this `place` in its walk, if there is just one.
fn lone_leaf<R: Hashable>(
    view: &View<R>,
    mut path: Path,
    mut place: usize,
    assets: &AssetList,
) -> Result<Option<(Leaf, R)>, Error> {
    loop {
        path = path.turned(view.grid.slice.depth as usize + place);
        let Walk { siblings, end, is_final } = walk(view, &path, assets)?;
        let mut held = (place + 1..siblings.len()).filter(|&at| siblings[at] != Hash::EMPTY);
        match (held.next(), held.next(), end) {
            (None, _, end) => return Ok(end),
            (Some(only), None, None) if !is_final => place = only,
            _ => return Ok(None),
        }
    }
}

fn walk<R: Hashable>(view: &View<R>, path: &Path, assets: &AssetList) -> Result<Walk<R>, Error> {
    let (grid, lanes) = (view.grid, view.lanes);
    let cell = grid.cell_of(path);
    let (mut siblings, old_head) = view.siblings(cell)?;
    let above = |level: u32| cell >> (grid.levels - level);
    let mut level = siblings.len() as u32;
    while !is_read_whole(view, level, above(level)) {
        level += 1;
        siblings.push(subtree(view, level, above(level) ^ 1, assets)?.hash);
    }

    if let Some(subtrie) = view.overflow.under(grid.prefix(level, above(level))) {
        let end = subtrie.walk(path, grid.cell_depth(), &mut siblings);
        let end = end.map(|record| lanes.blind(&[record], assets).map(|it| (it[0], record)));
        return Ok(Walk {
            is_final: siblings.len() > level as usize,
            siblings,
            end: end.transpose()?,
        });
    }
    if level < grid.levels {
        let rows = rows_under(view, level, above(level), assets)?;
        for (row, below) in rows.iter().rev().skip(1).zip(level + 1..) {
            siblings.push(row[(above(below) ^ 1) as usize % row.len()].hash);
        }
    }
    let Entries { paths, records } = match old_head {
        Some(head) => view.entries_from(cell..cell + 1, &[head])?,
        None => view.entries(cell..cell + 1)?,
    };
    let value_hashes = R::value_hashes(lanes, &records, assets)?;
    let depth = grid.cell_depth();
    let end = walk_among(lanes, (&paths, &value_hashes), path, depth, &mut siblings)
        .map(|at| (Leaf { path: paths[at], value_hash: value_hashes[at] }, records[at]));
    Ok(Walk { siblings, end, is_final: paths.len() > 1 })
}

/// Whether a node is a cell, or else small and with no overflow cell under it.
fn is_read_whole<R: Hashable>(view: &View<R>, level: u32, node: u32) -> bool {
    level == view.grid.levels
        || level >= view.stretch_level()
            && view.overflow.under(view.grid.prefix(level, node)).is_none()
}

/// Works out a node, a few thousand records at a time. Only whether its count is 0, 1 or more is right.
fn subtree<R: Hashable>(
    view: &View<R>,
    level: u32,
    node: u32,
    assets: &AssetList,
) -> Result<Subtree, Error> {
    let prefix = view.grid.prefix(level, node);
    if !is_read_whole(view, level, node) {
        let left = subtree(view, level + 1, 2 * node, assets)?;
        return Ok(Subtree::join(left, subtree(view, level + 1, 2 * node + 1, assets)?));
    }
    if let Some(subtrie) = view.overflow.under(prefix) {
        return Ok(subtrie.subtree(prefix.depth));
    }
    Ok(rows_under(view, level, node, assets)?.pop().expect("there is a row of cells")[0])
}

/// The nodes of each level under one that [is read whole](is_read_whole), from the cells up to itself.
/// Most cells have not changed since even the oldest version, and only the others are hashed again.
fn rows_under<R: Hashable>(
    view: &View<R>,
    level: u32,
    node: u32,
    assets: &AssetList,
) -> Result<Vec<Vec<Subtree>>, Error> {
    let (lanes, cells) = (view.lanes, view.grid.cells(level, node));
    let (mut row, mut changed, mut heads) =
        (Vec::with_capacity(cells.len()), Vec::new(), Vec::new());
    for (cell, (head, hash)) in cells.clone().zip(view.unchanged(cells.clone())?) {
        if hash.is_none() {
            changed.push(cell);
            heads.push(head);
        }
        let hash = hash.map_or(Hash::EMPTY, Hash);
        let count = if hash == Hash::EMPTY { 0 } else { 2 - u64::from(head.is_lone()) };
        row.push(Subtree { hash, count });
    }
    let Fetched { buckets, entries } = view.fetch_scattered(&changed, &heads)?;
    let leaves = lanes.leaves(&entries.paths, &R::value_hashes(lanes, &entries.records, assets)?);
    let parts = buckets.iter().map(|bucket| (bucket.entries.clone(), view.grid.cell_depth()));
    let hashes = hash_ranges(lanes, &entries.paths, &leaves, parts);
    for ((cell, bucket), hash) in changed.iter().zip(&buckets).zip(hashes) {
        let count = bucket.entries.len() as u64;
        row[(cell - cells.start) as usize] = Subtree { hash: Hash(hash), count };
    }

    let mut rows = vec![row];
    while let Some(row) = rows.last().filter(|row| row.len() > 1) {
        let pairs = row.as_chunks::<2>().0;
        let children = Vec::from_iter(pairs.iter().map(|pair| pair.map(|child| child.hash.0)));
        let mut hashes = vec![Hash::EMPTY.0; pairs.len()];
        lanes.inner_nodes(&children, &mut hashes);
        let join = |(&[left, right], hash): (&[Subtree; 2], _)| match left.count + right.count {
            0 | 1 => Subtree::join(left, right),
            count => Subtree { hash: Hash(hash), count },
        };
        rows.push(pairs.iter().zip(hashes).map(join).collect());
    }
    Ok(rows)
}
