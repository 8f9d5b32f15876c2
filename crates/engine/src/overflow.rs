//! The entries of *overflow cells*, whose buckets would cost too much to rehash at every touch.
//!
//! Hashed paths spread evenly, but a ledger can send a blind auditor any paths it likes. A cell
//! overflows once it has 256 entries more than four times the average, or two paths that share 64
//! bits. Its entries then go into a plain binary trie in memory, which versions share. A change
//! there costs a few hundred hashes however many entries there are, and an entry about 350 bytes,
//! which the memory budget does not count.

use std::sync::Arc;

use rootbook_protocol::{Hash, Path, Subtree};

use crate::prefix::{Grid, PATH_BITS, Prefix, digit, leading_word, shared_bits};

pub struct Node<R> {
    /// All that its paths share, which for a leaf is the whole path.
    prefix: Prefix,
    count: u64,
    kind: Kind<R>,
}

enum Kind<R> {
    Leaf(R, Hash),
    /// Each child, with its hash at the depth just below this node.
    Fork([(Arc<Node<R>>, Hash); 2]),
}

/// Whether two of these rising paths share 64 bits, as hashed ones all but never do. Each further
/// bit would cost one more hash at every touch of their bucket.
#[inline]
pub fn has_shared_word(paths: &[Path]) -> bool {
    paths.windows(2).any(|pair| leading_word(&pair[0]) == leading_word(&pair[1]))
}

/// A path's new record and the hash of its leaf, or its removal.
pub type Edit<R> = (Path, Option<(R, Hash)>);

/// Every entry of every overflow cell in one version of a slice. Nearly always there is none.
#[derive(Clone)]
pub struct OverflowTrie<R>(Option<Arc<Node<R>>>);

impl<R: Copy> OverflowTrie<R> {
    pub const NONE: Self = Self(None);

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub fn in_cell(&self, grid: Grid, cell: u32) -> Option<&Node<R>> {
        self.0.as_ref().and_then(|_| self.under(grid.cell_prefix(cell)))
    }

    /// The node with all the entries under `prefix`, if there are any.
    pub fn under(&self, prefix: Prefix) -> Option<&Node<R>> {
        let mut node = self.0.as_deref()?;
        while let (Kind::Fork(children), true) = (&node.kind, node.prefix.depth < prefix.depth) {
            node = &children[digit(&prefix.start, node.prefix.depth, 1)].0;
        }
        prefix.contains(&node.prefix.start).then_some(node)
    }

    pub fn get(&self, path: &Path) -> Option<R> {
        self.under(Prefix { start: *path, depth: PATH_BITS })?.record()
    }

    /// The paths of `edits` rise strictly.
    pub fn edit(&mut self, edits: &[Edit<R>]) {
        self.0 = edited(self.0.as_ref(), edits);
    }
}

fn edited<R: Copy>(node: Option<&Arc<Node<R>>>, edits: &[Edit<R>]) -> Option<Arc<Node<R>>> {
    let ([(first, new), ..], [.., (last, _)]) = (edits, edits) else { return node.cloned() };
    let shared = |other| shared_bits(first, other).unwrap_or(PATH_BITS);
    let with_node = node.map_or(PATH_BITS, |it| shared(&it.prefix.start).min(it.prefix.depth));
    let prefix = Prefix::of(first, shared(last).min(with_node));
    if prefix.depth == PATH_BITS {
        let leaf = |(record, hash)| Node { prefix, count: 1, kind: Kind::Leaf(record, hash) };
        return new.map(leaf).map(Arc::new);
    }
    let side_of = |path: &Path| digit(path, prefix.depth, 1);
    let (left, right) = edits.split_at(edits.partition_point(|(path, _)| side_of(path) == 0));
    let children = [(0, left), (1, right)].map(|(side, edits)| {
        let old = match node.map(|node| (node.prefix, &node.kind)) {
            Some((old, Kind::Fork(children))) if old.depth == prefix.depth => {
                if edits.is_empty() {
                    return Some((children[side].0.clone(), Some(children[side].1)));
                }
                Some(&children[side].0)
            }
            _ => node.filter(|node| side_of(&node.prefix.start) == side),
        };
        Some((edited(old, edits)?, None))
    });
    match children {
        [Some(left), Some(right)] => {
            let count = left.0.count + right.0.count;
            let children = [left, right].map(|(child, hash)| {
                let hash = hash.unwrap_or_else(|| child.subtree(prefix.depth + 1).hash);
                (child, hash)
            });
            Some(Arc::new(Node { prefix, count, kind: Kind::Fork(children) }))
        }
        [left, right] => left.or(right).map(|(only, _)| only),
    }
}

impl<R: Copy> Node<R> {
    fn record(&self) -> Option<R> {
        if let Kind::Leaf(record, _) = self.kind { Some(record) } else { None }
    }

    /// Of the node at `depth` that has these entries and no others.
    pub fn subtree(&self, depth: u32) -> Subtree {
        let hash = match &self.kind {
            Kind::Leaf(_, hash) => *hash,
            Kind::Fork([(_, left), (_, right)]) => {
                let lift = |only, depth| match digit(&self.prefix.start, depth, 1) {
                    0 => Hash::inner(&only, &Hash::EMPTY),
                    _ => Hash::inner(&Hash::EMPTY, &only),
                };
                (depth..self.prefix.depth).rev().fold(Hash::inner(left, right), lift)
            }
        };
        Subtree { hash, count: self.count }
    }

    /// Appends the siblings on the way to `path` from `depth` down, and gives the entry it ends on.
    pub fn walk(&self, path: &Path, depth: u32, siblings: &mut Vec<Hash>) -> Option<R> {
        let children = match &self.kind {
            Kind::Leaf(record, _) => return Some(*record),
            Kind::Fork(children) => children,
        };
        let fork = self.prefix.depth;
        let parting = shared_bits(path, &self.prefix.start).unwrap_or(fork).min(fork);
        siblings.extend((depth..parting).map(|_| Hash::EMPTY));
        if parting < fork {
            siblings.push(self.subtree(parting + 1).hash);
            return None;
        }
        let side = digit(path, fork, 1);
        siblings.push(children[1 - side].1);
        children[side].0.walk(path, fork + 1, siblings)
    }

    /// Appends its records in path order.
    pub fn records(&self, out: &mut Vec<R>) {
        match &self.kind {
            Kind::Leaf(record, _) => out.push(*record),
            Kind::Fork(children) => children.iter().for_each(|(child, _)| child.records(out)),
        }
    }

    /// Whether each hash inside it fits the hashes below.
    pub fn is_sound(&self) -> bool {
        let Kind::Fork(children) = &self.kind else { return true };
        let depth = self.prefix.depth + 1;
        children.iter().all(|(child, hash)| child.subtree(depth).hash == *hash && child.is_sound())
    }
}
