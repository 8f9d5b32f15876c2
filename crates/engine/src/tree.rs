//! The hashes of a slice's newest version, at addresses that follow from the path.
//!
//! The tree is complete down to its last level, whose nodes are the **cells**. Level 0 is the
//! slice's top node, which is not stored. Two siblings share a cache line, and six levels share a
//! **tile** of about a page, so a path crosses few pages. A bottom tile also holds its cells'
//! heads.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_hash::{Digest, Lanes};
use rootbook_protocol::Path;

use crate::prefetch::Prefetcher;
use crate::prefix::Grid;
use crate::sync::Word;
use crate::words::{Line, Lines};

pub const FEWEST_LEVELS: u32 = 2;
pub const MOST_LEVELS: u32 = 31;
pub const EMPTY: Digest = [0; 32];
/// With its share of the levels above.
pub const CELL_BYTES: u64 = 72;

const TILE_LEVELS: u32 = 6;
const PAIR_LINES: usize = (1 << TILE_LEVELS) - 1;
const HEAD_LINES: usize = (1 << TILE_LEVELS) / 8;

/// What the tree knows of a cell besides its hash.
#[derive(Clone, Copy)]
pub struct Head(u64);

impl Head {
    #[inline]
    pub fn new(newest_change: u64, is_lone: bool) -> Self {
        Self(newest_change << 1 | u64::from(is_lone))
    }

    /// The number in the overlay at which its chain starts, or 0.
    #[inline]
    pub fn newest_change(self) -> u64 {
        self.0 >> 1
    }

    /// In a slice of leaves: of a bucket with `count` entries, fewer than 256, from `start` on.
    #[inline]
    pub fn of_bucket(start: usize, count: usize) -> Self {
        Self::new((start as u64) << 8 | count as u64, count == 1)
    }

    #[inline]
    pub fn bucket(self) -> Range<usize> {
        let start = (self.0 >> 9) as usize;
        start..start + usize::from((self.0 >> 1) as u8)
    }

    /// Whether it holds exactly one entry.
    #[inline]
    pub fn is_lone(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Where one level's pairs lie: 2^`bits` of them in each tile.
#[derive(Clone, Copy, Default)]
struct Row {
    first_line: usize,
    tile_lines: usize,
    bits: u32,
}

impl Row {
    #[inline]
    fn line(self, parent: u32) -> usize {
        let (tile, within) = (parent >> self.bits, parent & ((1 << self.bits) - 1));
        self.first_line + tile as usize * self.tile_lines + within as usize
    }
}

pub struct Tree {
    pub grid: Grid,
    lines: Lines,
    rows: [Row; MOST_LEVELS as usize + 1],
}

impl Tree {
    pub fn empty(grid: Grid) -> Self {
        assert!((FEWEST_LEVELS..=MOST_LEVELS).contains(&grid.levels));
        let mut rows = [Row::default(); _];
        // Tiles are counted from the bottom, so that only the top one can be short.
        let (mut lines, mut bottom) = (0, grid.levels);
        while bottom > 0 {
            let top = bottom.saturating_sub(TILE_LEVELS);
            let tile_lines = PAIR_LINES + if bottom == grid.levels { HEAD_LINES } else { 0 };
            for bits in 0..bottom - top {
                let first_line = lines + (1 << bits) - 1;
                rows[(top + bits + 1) as usize] = Row { first_line, tile_lines, bits };
            }
            (lines, bottom) = (lines + (tile_lines << top), top);
        }
        Self { grid, lines: Lines::new(lines), rows }
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(self.lines.all()) as u64
    }

    /// The line with the two children, at `level`, of `parent`.
    #[inline]
    fn line(&self, level: u32, parent: u32) -> &Line {
        &self.lines.all()[self.rows[level as usize].line(parent)]
    }

    #[inline]
    pub fn words(&self, level: u32, node: u32) -> &[Word; 4] {
        &self.line(level, node >> 1).as_chunks().0[node as usize & 1]
    }

    #[inline]
    pub fn head_word(&self, cell: u32) -> &Word {
        let (tile, within) = (cell as usize >> TILE_LEVELS, cell as usize % (1 << TILE_LEVELS));
        let line = tile * (PAIR_LINES + HEAD_LINES) + PAIR_LINES + within / 8;
        &self.lines.all()[line][within % 8]
    }

    #[inline]
    pub fn hash(&self, level: u32, node: u32) -> Digest {
        load(self.words(level, node))
    }

    #[inline]
    pub fn set_hash(&self, level: u32, node: u32, hash: &Digest) {
        store(self.words(level, node), hash);
    }

    #[inline]
    pub fn head(&self, cell: u32) -> Head {
        Head(self.head_word(cell).load(Relaxed))
    }

    #[inline]
    pub fn set_head(&self, cell: u32, head: Head) {
        self.head_word(cell).store(head.0, Relaxed);
    }

    #[inline]
    pub fn prefetch_head(&self, cell: u32, ahead: &mut Prefetcher) {
        ahead.add(self.head_word(cell));
    }

    /// The nodes on the way to rising `cells`, and their siblings. They go level by level, so that
    /// the processor looks up many pages at once.
    pub fn prefetch_paths(&self, cells: &[u32], ahead: &mut Prefetcher) {
        let (mut nodes, lines) = (cells.to_vec(), self.lines.all());
        for row in self.rows[1..=self.grid.levels as usize].iter().rev() {
            nodes.iter_mut().for_each(|node| *node >>= 1);
            nodes.dedup();
            nodes.iter().for_each(|&parent| ahead.add(&lines[row.line(parent)]));
        }
    }

    /// Gives rising `cells` new hashes, and rehashes all above them. Their heads must have been
    /// set. Returns the slice's hash.
    pub fn rehash(
        &self,
        lanes: Lanes,
        cells: &[u32],
        hashes: &[Digest],
        ahead: &mut Prefetcher,
    ) -> Digest {
        let (mut nodes, mut hashes) = (cells.to_vec(), hashes.to_vec());
        let (mut pairs, mut sparse) = (vec![[EMPTY; 2]; cells.len()], Vec::new());
        let lines = self.lines.all();
        for level in (1..=self.grid.levels).rev() {
            let row = self.rows[level as usize];
            let (mut parents, mut last) = (0, u32::MAX);
            for at in 0..nodes.len() {
                let (parent, side) = (nodes[at] >> 1, nodes[at] as usize & 1);
                let halves = lines[row.line(parent)].as_chunks().0;
                store(&halves[side], &hashes[at]);
                // A second child writes its parent's pair again, which is cheaper than a branch.
                parents += usize::from(std::mem::replace(&mut last, parent) != parent);
                let pair = &mut pairs[parents - 1];
                (pair[side], pair[1 - side]) = (hashes[at], load(&halves[1 - side]));
                nodes[parents - 1] = parent;
                if halves[0][0].load(Relaxed) == 0 || halves[1][0].load(Relaxed) == 0 {
                    sparse.push(parents - 1);
                }
            }
            nodes.truncate(parents);
            for call in ahead.calls(parents) {
                lanes.inner_nodes(&pairs[call.clone()], &mut hashes[call]);
            }
            for at in sparse.drain(..) {
                if let Some(lifted) = self.lifted(level, nodes[at], &pairs[at]) {
                    hashes[at] = lifted;
                }
            }
        }
        hashes[0]
    }

    /// The hash of a `parent` that has fewer than two entries under it.
    fn lifted(&self, level: u32, parent: u32, pair: &[Digest; 2]) -> Option<Digest> {
        let side = usize::from(pair[0] == EMPTY);
        let (node, hash) = (2 * parent + side as u32, pair[side]);
        // A lone leaf above the cells has been lifted already, so it equals one of its children.
        let is_lone = || match level == self.grid.levels {
            true => self.head(node).is_lone(),
            false => [2 * node, 2 * node + 1].iter().any(|&it| self.hash(level + 1, it) == hash),
        };
        (pair[1 - side] == EMPTY && (hash == EMPTY || is_lone())).then_some(hash)
    }

    /// See [`Reader::flip_bit`](crate::Reader::flip_bit).
    pub fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        let cell = self.grid.cell_of(path);
        let level = levels.clamp(1, self.grid.levels as usize) as u32;
        let words = self.words(level, cell >> (self.grid.levels - level));
        words.get(bit / 64).unwrap_or(self.head_word(cell)).fetch_xor(1 << (bit % 64), Relaxed);
    }
}

#[inline]
fn load(words: &[Word; 4]) -> Digest {
    let mut hash = EMPTY;
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.load(Relaxed).to_ne_bytes();
    }
    hash
}

#[inline]
fn store(words: &[Word; 4], hash: &Digest) {
    for (bytes, word) in hash.as_chunks().0.iter().zip(words) {
        word.store(u64::from_ne_bytes(*bytes), Relaxed);
    }
}
