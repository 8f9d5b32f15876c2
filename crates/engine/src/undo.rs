//! The hashes and heads that one step replaced, from which it is undone and older roots are proved.
//!
//! For each changed cell in turn, a record holds the old hashes on the way down to it, without
//! those that the cell before has too. So the first cell under a node has that node's hash.
//!
//! A large batch changes nearly every upper node, so nearly half of what is kept of it would be the few
//! levels just above its deepest. Those are left out as a *gap*, and a proof hashes them again.

use std::ops::Range;
use std::sync::atomic::Ordering::Release;

use rootbook_hash::Digest;

use crate::sync::{OnceLock, fence};
use crate::tree::{Head, Tree};
use crate::words::prefetch;

/// Cells that are saved and then rehashed together: enough to fill the lanes, few enough that
/// their lines stay in the cache in between.
pub const GROUP: usize = 128;

/// A search starts with this many nodes on each side: a cache line in all.
const NEAR: usize = 8;

/// A proof then reads 16 hashes and makes 14. A fourth level would double that, and save 6% more.
const GAP_LEVELS: u32 = 3;

pub struct Undo {
    /// The deepest level that it has.
    pub levels: u32,
    /// How many of the levels just above that it lacks.
    gap: u32,
    /// The changed nodes at that level, rising.
    nodes: Vec<u32>,
    /// Each one's old head if they are cells, or else empty.
    heads: Vec<Head>,
    /// Where each one's hashes end within its group.
    ends: Vec<u16>,
    /// A group is set before any of its nodes is overwritten.
    groups: Vec<OnceLock<Vec<Digest>>>,
}

/// The place of one hash in a record.
#[derive(Clone, Copy)]
pub struct OldHash<'a> {
    undo: &'a Undo,
    at: usize,
    below: u32,
}

impl<'a> OldHash<'a> {
    /// Asks ahead for what leads to it.
    #[inline]
    pub fn prefetch(self) {
        prefetch(&self.undo.groups[self.at / GROUP]);
        prefetch(&self.undo.ends[self.at]);
    }

    /// `None` if it is not saved yet, and so not overwritten either.
    #[inline]
    pub fn get(self) -> Option<&'a Digest> {
        self.undo.hashes(self.at).iter().nth_back(self.below as usize)
    }
}

/// How many levels, from the top, have one node above both of these.
#[inline]
fn shared_levels(levels: u32, left: u32, right: u32) -> u32 {
    (left ^ right).leading_zeros() - (u32::BITS - levels)
}

impl Undo {
    /// A record with no hash yet.
    pub fn new(levels: u32, nodes: Vec<u32>, heads: Vec<Head>) -> Self {
        Self::with_gap(levels, 0, nodes, heads)
    }

    fn with_gap(levels: u32, gap: u32, nodes: Vec<u32>, heads: Vec<Head>) -> Self {
        let groups = Vec::from_iter(nodes.chunks(GROUP).map(|_| OnceLock::new()));
        let ends = Vec::with_capacity(nodes.len());
        let mut undo = Self { levels, gap, ends, nodes, heads, groups };
        let mut end = 0;
        for at in 0..undo.nodes.len() {
            let above = (levels - gap).saturating_sub(undo.top(at));
            end = if at % GROUP == 0 { 0 } else { end } + above as u16 + 1;
            undo.ends.push(end);
        }
        undo
    }

    /// A bit for each level in its gap.
    #[inline]
    pub fn lacking(&self) -> u64 {
        (1 << self.levels) - (1 << (self.levels - self.gap))
    }

    pub fn nodes(&self) -> &[u32] {
        &self.nodes
    }

    /// The highest level whose hash is kept with the node at this place.
    #[inline]
    pub fn top(&self, at: usize) -> u32 {
        let shared = |before: usize| shared_levels(self.levels, self.nodes[before], self.nodes[at]);
        at.checked_sub(1).map_or(0, shared) + 1
    }

    /// The places of each group's nodes.
    pub fn groups(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = self.nodes.len();
        (0..count).step_by(GROUP).map(move |first| first..count.min(first + GROUP))
    }

    /// Copies a group's hashes from the tree, before anything that this thread writes next can be
    /// seen.
    pub fn save(&self, tree: &Tree, group: Range<usize>) {
        self.fill(group, |at, hashes| {
            let (cell, levels) = (self.nodes[at], self.top(at)..self.levels + 1);
            hashes.extend(levels.map(|level| tree.hash(level, cell >> (self.levels - level))));
        });
        fence(Release);
    }

    #[inline]
    fn fill(&self, group: Range<usize>, mut push: impl FnMut(usize, &mut Vec<Digest>)) {
        let mut hashes = Vec::with_capacity(self.ends[group.end - 1].into());
        group.clone().for_each(|at| push(at, &mut hashes));
        self.groups[group.start / GROUP].set(hashes).expect("a group is saved once");
    }

    /// From [`Self::top`] down, without the gap. Empty if they are not saved yet.
    #[inline]
    fn hashes(&self, at: usize) -> &[Digest] {
        let start = if at.is_multiple_of(GROUP) { 0 } else { self.ends[at - 1] };
        let group = self.groups[at / GROUP].get();
        group.map_or(&[], |hashes| &hashes[start.into()..self.ends[at].into()])
    }

    /// The old head of a cell that the step changes.
    #[inline]
    pub fn head(&self, cell: u32) -> Head {
        self.heads[self.place_of(cell)]
    }

    /// Each changed cell that is saved so far, with its old head and hash.
    pub fn cells(&self) -> impl Iterator<Item = (u32, Head, &Digest)> {
        let cells = self.nodes.iter().zip(&self.heads).enumerate();
        cells.filter_map(|(at, (&cell, &head))| Some((cell, head, self.hashes(at).last()?)))
    }

    /// Puts every hash and head back.
    pub fn restore(&self, tree: &Tree) {
        for (at, cell) in self.nodes.iter().enumerate() {
            for (level, hash) in (self.top(at)..).zip(self.hashes(at)) {
                tree.set_hash(level, cell >> (self.levels - level), hash);
            }
        }
        self.nodes.iter().zip(&self.heads).for_each(|(&cell, &old)| tree.set_head(cell, old));
    }

    /// Where the old hash of a node is, if the step changes that node. `level` is not in the gap.
    #[inline]
    pub fn find(&self, level: u32, node: u32) -> Option<OldHash<'_>> {
        let below = self.levels - level;
        let at = self.place_of(node << below);
        let is_changed = self.nodes.get(at).is_some_and(|first| first >> below == node);
        is_changed.then_some(OldHash { undo: self, at, below: below.saturating_sub(self.gap) })
    }

    /// How far down the way to `node`, which is at the deepest level, the step changed anything.
    #[inline]
    pub fn reach(&self, node: u32) -> u32 {
        let at = self.place_of(node);
        let beside = &self.nodes[at.saturating_sub(1)..self.nodes.len().min(at + 1)];
        beside.iter().map(|&other| shared_levels(self.levels, node, other)).max().unwrap_or(0)
    }

    /// Asks ahead for what [`Self::reach`] reads first.
    #[inline]
    pub fn prefetch(&self, node: u32) {
        prefetch(&self.nodes[self.scaled(node)]);
    }

    /// Asks ahead for what it reads next.
    #[inline]
    pub fn prefetch_more(&self, node: u32) {
        let near = self.near(node, NEAR);
        [near.start, near.end - 1].into_iter().for_each(|at| prefetch(&self.nodes[at]));
    }

    /// Where `node` would lie among nodes that are spread evenly, as all but crafted ones are.
    #[inline]
    fn scaled(&self, node: u32) -> usize {
        ((u64::from(node) * self.nodes.len() as u64) >> self.levels) as usize
    }

    /// The places within `reach` of a guess at that of `node`, once corrected by what lies there.
    #[inline]
    fn near(&self, node: u32, reach: usize) -> Range<usize> {
        let (first, count) = (self.scaled(node), self.nodes.len());
        let second = (2 * first).saturating_sub(self.scaled(self.nodes[first])).min(count - 1);
        second.saturating_sub(reach)..count.min(second + reach)
    }

    /// How many nodes are below `node`.
    #[inline]
    fn place_of(&self, node: u32) -> usize {
        let mut reach = NEAR;
        loop {
            let Range { start, end } = self.near(node, reach);
            let at = start + self.nodes[start..end].partition_point(|&other| other < node);
            if (at > start || start == 0) && (at < end || end == self.nodes.len()) {
                return at;
            }
            reach *= 4;
        }
    }

    pub fn bytes(&self) -> u64 {
        let hashes = self.groups().map(|group| u64::from(self.ends[group.end - 1])).sum();
        Self::size(self.nodes.len() as u64, hashes)
    }

    pub fn size(nodes: u64, hashes: u64) -> u64 {
        size_of::<Self>() as u64 + 14 * nodes + size_of::<Digest>() as u64 * hashes
    }

    /// As many of the upper levels as fit in `bytes`, if any do. A part that would reach no further than
    /// `gapped_level` ends there and has a gap, if that fits.
    pub fn upper_part(&self, bytes: u64, gapped_level: u32) -> Option<Self> {
        let mut starting_at = [0; u32::BITS as usize];
        (0..self.nodes.len()).for_each(|at| starting_at[self.top(at) as usize] += 1);
        let changed = |level: u32| starting_at[..=level as usize].iter().sum::<u64>();
        let fits = |&(levels, gap): &(u32, u32)| {
            let hashes = (1..levels - gap).chain([levels]).map(changed).sum();
            Self::size(changed(levels), hashes) <= bytes
        };
        let whole = (1..=self.levels).map(|levels| (levels, 0)).take_while(fits).last();
        // Every gap is in one place, so that no record lacks the level at which another ends.
        let may_have_gap = (GAP_LEVELS + 1..self.levels).contains(&gapped_level)
            && whole.is_none_or(|(levels, _)| levels <= gapped_level);
        let gapped = may_have_gap.then_some((gapped_level, GAP_LEVELS)).filter(fits);
        let (levels, gap) = gapped.or(whole)?;
        let places = Vec::from_iter((0..self.nodes.len()).filter(|&at| self.top(at) <= levels));
        let below = self.levels - levels;
        let nodes = places.iter().map(|&at| self.nodes[at] >> below).collect();
        let heads = if below == 0 { self.heads.clone() } else { Vec::new() };
        let upper = Self::with_gap(levels, gap, nodes, heads);
        for group in upper.groups() {
            upper.fill(group, |at, hashes| {
                let all = self.hashes(places[at]);
                let deepest = all.len() - 1 - below as usize;
                hashes.extend_from_slice(&all[..deepest.saturating_sub(gap as usize)]);
                hashes.push(all[deepest]);
            });
        }
        Some(upper)
    }
}
