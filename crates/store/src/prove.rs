//! One path's walk down a version: the hashes that are kept, then the rest from the records.

use rootbook_hash::Hashable;
use rootbook_protocol::{AssetList, Hash, Leaf, Path, PathProof, Subtree};

use crate::Error;
use crate::fetch::Entries;
use crate::subtrees::{hash_all, walk_among};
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
    let Entries { paths, records } = match old_head.filter(|_| level == grid.levels) {
        Some(head) => view.entries_from(cell..cell + 1, &[head])?,
        None => view.entries(grid.cells(level, above(level)))?,
    };
    let value_hashes = R::value_hashes(lanes, &records, assets)?;
    let depth = grid.slice.depth + level;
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

/// Works out a node from its records, a few thousand at a time.
fn subtree<R: Hashable>(
    view: &View<R>,
    level: u32,
    node: u32,
    assets: &AssetList,
) -> Result<Subtree, Error> {
    let (prefix, lanes) = (view.grid.prefix(level, node), view.lanes);
    if !is_read_whole(view, level, node) {
        let left = subtree(view, level + 1, 2 * node, assets)?;
        return Ok(Subtree::join(left, subtree(view, level + 1, 2 * node + 1, assets)?));
    }
    if let Some(subtrie) = view.overflow.under(prefix) {
        return Ok(subtrie.subtree(prefix.depth));
    }
    let Entries { paths, records } = view.entries(view.grid.cells(level, node))?;
    let leaves = lanes.leaves(&paths, &R::value_hashes(lanes, &records, assets)?);
    Ok(hash_all(lanes, &paths, &leaves, prefix.depth))
}
