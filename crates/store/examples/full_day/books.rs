//! A share of the full ledger, with a true root at every batch.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use rootbook_protocol::{Amount, AssetList, Leaf, OpenRecord, Record, Subtree, Tag};
use rootbook_store::Prefix;
use rootbook_workload::{Books, Purpose, Random, Spread};

const ENTRIES: u64 = 300_000_000;
/// A sixteenth of them are empty at any time.
const SLOTS: u32 = 320_000_000;
const CHANGES_PER_BATCH: u64 = 50_000;
pub const FULL_CELL_DEPTH: usize = 12;
/// A cell keeps this many levels of hashes.
const TWIG_DEPTH: usize = 16;

/// One 4,096th of the full ledger.
pub struct Cell {
    twig_depth: usize,
    /// In order of path, with the empty ones.
    slots: Vec<OpenRecord>,
    leaves: Vec<Leaf>,
    /// Each twig's first slot, and then their count.
    starts: Vec<usize>,
    /// The children of `n` are `2n` and `2n + 1`.
    nodes: Vec<Subtree>,
    random: Random,
}

/// A cell's part in one batch.
pub struct Step {
    pub changes: Vec<OpenRecord>,
    pub subtree: Subtree,
    /// A slot as that batch left it.
    pub sample: OpenRecord,
}

fn amount(random: &mut Random) -> Amount {
    Amount(Books::new(ENTRIES, 1).opening_balance(random.slot(SLOTS)))
}

pub fn cells(depth: usize, assets: &AssetList) -> Vec<Cell> {
    let mut random = SmallRng::seed_from_u64(1);
    let count = SLOTS >> (FULL_CELL_DEPTH - depth);
    let mut tags = vec![Vec::new(); 1 << depth];
    for tag in (0..count).map(|_| Tag(random.random())) {
        tags[Prefix::of(&tag.path(), depth).number() as usize].push(tag);
    }
    let cell = |(number, tags)| Cell::new(Prefix::new(depth, number as u64), tags, assets);
    tags.into_par_iter().enumerate().map(cell).collect()
}

pub fn join(level: &[Subtree]) -> Subtree {
    match level.split_at(level.len() / 2) {
        ([], [only]) => *only,
        (left, right) => Subtree::join(join(left), join(right)),
    }
}

impl Cell {
    fn new(prefix: Prefix, mut tags: Vec<Tag>, assets: &AssetList) -> Self {
        let mut random = Random::new(1, Purpose::Batch, prefix.number());
        tags.sort_by_cached_key(Tag::path);
        let slot = |tag| OpenRecord { tag, asset: 0, amount: amount(&mut random) };
        let slots = Vec::from_iter(tags.into_iter().map(slot));
        let leaves = Vec::from_iter(slots.iter().filter_map(|slot| slot.blind(assets)));
        let twig_depth = prefix.depth() + TWIG_DEPTH;
        let start =
            |twig| leaves.partition_point(|it| Prefix::of(&it.path, twig_depth).number() < twig);
        let starts = prefix.numbers_at(twig_depth).map(start).chain([slots.len()]).collect();
        let nodes = vec![Subtree::EMPTY; 2 << TWIG_DEPTH];
        let mut cell = Self { twig_depth, slots, leaves, starts, nodes, random };
        (0..cell.slots.len()).for_each(|slot| cell.rehash(slot));
        cell
    }

    fn rehash(&mut self, slot: usize) {
        let twig = Prefix::of(&self.leaves[slot].path, self.twig_depth).number() as usize;
        let twig = twig % (1 << TWIG_DEPTH);
        let mut leaves = self.leaves[self.starts[twig]..self.starts[twig + 1]].to_vec();
        leaves.retain(|leaf| !leaf.is_delete());
        let mut node = (1 << TWIG_DEPTH) + twig;
        self.nodes[node] = Subtree::of(&leaves, self.twig_depth);
        while node > 1 {
            node /= 2;
            self.nodes[node] = Subtree::join(self.nodes[2 * node], self.nodes[2 * node + 1]);
        }
    }

    pub fn subtree(&self) -> Subtree {
        self.nodes[1]
    }

    pub fn entries_under(&self, prefix: Prefix) -> impl Iterator<Item = OpenRecord> {
        let slots = self.slots.iter().zip(&self.leaves);
        slots
            .filter(move |(_, leaf)| !leaf.is_delete() && prefix.contains(&leaf.path))
            .map(|(slot, _)| *slot)
    }

    pub fn step(&mut self, spread: Spread, assets: &AssetList) -> Step {
        let slots = self.slots.len() as u32;
        let count =
            (CHANGES_PER_BATCH + self.random.below(1 << FULL_CELL_DEPTH)) >> FULL_CELL_DEPTH;
        let mut changed = BTreeSet::new();
        while (changed.len() as u64) < count {
            changed.insert(spread.pick(slots, &mut self.random) as usize);
        }
        for &slot in &changed {
            let record = &mut self.slots[slot];
            let old = record.amount;
            while record.amount == old {
                record.amount = amount(&mut self.random);
            }
            self.leaves[slot] = record.blind(assets).expect("the asset is listed");
            self.rehash(slot);
        }
        Step {
            changes: changed.into_iter().map(|slot| self.slots[slot]).collect(),
            subtree: self.subtree(),
            sample: self.slots[spread.pick(slots, &mut self.random) as usize],
        }
    }
}
