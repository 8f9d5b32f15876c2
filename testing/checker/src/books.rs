//! The model: every balance, and the root that they make.

use std::collections::BTreeMap;

use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::hashing::{self, EMPTY, Hash, turns_right};
use crate::record::Recipe;

/// The number of one account's place for one asset, which may be empty.
pub type Entry = u32;

/// What the exchange had and sent, made again from the record's seeds.
pub trait Inputs: Sync {
    fn secret(&self) -> &Hash;
    /// No batch names an entry at or above this.
    fn entries(&self) -> Entry;
    fn account(&self, entry: Entry) -> String;
    fn asset(&self, entry: Entry) -> &str;
    fn opening_balance(&self, entry: Entry) -> u128;
    fn batch(&self, recipe: &Recipe) -> Batch;

    fn tag(&self, entry: Entry) -> Hash {
        hashing::tag(self.secret(), &self.account(entry), self.asset(entry))
    }
}

pub struct Batch {
    /// Otherwise the rows are credits and debits.
    pub gives_balances: bool,
    pub rows: Vec<(Entry, i128)>,
}

impl Batch {
    pub fn digest(&self) -> Hash {
        let mut hasher = Sha256::new_with_prefix([u8::from(self.gives_balances)]);
        for (entry, amount) in &self.rows {
            hasher.update(entry.to_be_bytes());
            hasher.update(amount.to_be_bytes());
        }
        hasher.finalize().into()
    }
}

/// New balances, each entry once.
pub type Writes = Vec<(Entry, u128)>;

#[derive(Clone, Copy)]
struct Subtree {
    hash: Hash,
    /// 2 stands for any more than one.
    count: u8,
}

impl Subtree {
    const EMPTY: Self = Self { hash: EMPTY, count: 0 };

    fn join(left: Self, right: Self) -> Self {
        match (left.count, right.count) {
            (0, 0 | 1) => right,
            (1, 0) => left,
            _ => Self { hash: hashing::inner(&left.hash, &right.hash), count: 2 },
        }
    }
}

struct Place {
    path: Hash,
    /// [`EMPTY`] while there is no balance.
    leaf: Hash,
    entry: Entry,
}

/// Every entry that a batch could name is known beforehand, so the tree never changes shape: a full
/// binary tree of remembered hashes stands on runs of places in path order.
pub struct Books<'a, I> {
    inputs: &'a I,
    balances: Vec<u128>,
    places: Vec<Place>,
    place_of: Vec<u32>,
    depth: usize,
    /// Where each of the `2^depth` runs starts among the places, and where the last ends.
    run_starts: Vec<u32>,
    /// The root is at 1, and the children of `n` at `2n` and `2n + 1`.
    nodes: Vec<Subtree>,
}

impl<'a, I: Inputs> Books<'a, I> {
    pub fn at_genesis(inputs: &'a I) -> Self {
        let entries = || (0..inputs.entries()).into_par_iter();
        let balances: Vec<_> = entries().map(|entry| inputs.opening_balance(entry)).collect();
        let mut places: Vec<_> =
            entries().map(|entry| place(inputs, entry, balances[entry as usize])).collect();
        places.par_sort_unstable_by_key(|place| place.path);
        let depth = (places.len() / 2).max(1).ilog2() as usize;
        let (mut place_of, mut run_starts) = (vec![0; places.len()], vec![0; (1 << depth) + 1]);
        for (index, place) in places.iter().enumerate() {
            place_of[place.entry as usize] = index as u32;
            run_starts[run_of(&place.path, depth) + 1] += 1;
        }
        (1..run_starts.len()).for_each(|run| run_starts[run] += run_starts[run - 1]);
        let nodes = vec![Subtree::EMPTY; 2 << depth];
        let mut books = Self { inputs, balances, places, place_of, depth, run_starts, nodes };
        books.rehash((0..1 << depth).collect());
        books
    }

    pub fn root(&self) -> Hash {
        self.nodes[1].hash
    }

    /// What the batch would write, or the row that a rejection must name.
    pub fn judge(&self, batch: &Batch) -> Result<Writes, u32> {
        let mut nets = BTreeMap::<Entry, i128>::new();
        for &(entry, amount) in &batch.rows {
            *nets.entry(entry).or_default() += amount;
        }
        let after = |entry: Entry| {
            let before = if batch.gives_balances { 0 } else { self.balances[entry as usize] };
            before.checked_add_signed(nets[&entry])
        };
        let overdraws = |&(entry, amount): &(Entry, i128)| amount < 0 && after(entry).is_none();
        match batch.rows.iter().position(overdraws) {
            Some(row) => Err(row as u32),
            None => Ok(nets.keys().filter_map(|&entry| Some((entry, after(entry)?))).collect()),
        }
    }

    /// Gives the writes that undo these.
    pub fn write(&mut self, writes: &Writes) -> Writes {
        let changed: Vec<_> =
            writes.par_iter().map(|&(entry, amount)| place(self.inputs, entry, amount)).collect();
        let mut runs: Vec<_> = changed.iter().map(|it| run_of(&it.path, self.depth)).collect();
        for place in changed {
            let index = self.place_of[place.entry as usize] as usize;
            self.places[index] = place;
        }
        runs.sort_unstable();
        self.rehash(runs);
        let swap = |&(entry, amount): &(Entry, u128)| {
            (entry, std::mem::replace(&mut self.balances[entry as usize], amount))
        };
        writes.iter().map(swap).collect()
    }

    fn rehash(&mut self, sorted_runs: Vec<usize>) {
        let first_run = 1 << self.depth;
        let mut level: Vec<_> = sorted_runs.into_iter().map(|run| first_run + run).collect();
        for _ in 0..=self.depth {
            level.dedup();
            let recompute = |&node: &usize| match node.checked_sub(first_run) {
                Some(run) => {
                    let places = self.run_starts[run] as usize..self.run_starts[run + 1] as usize;
                    subtree(&self.places[places], self.depth)
                }
                None => Subtree::join(self.nodes[2 * node], self.nodes[2 * node + 1]),
            };
            let fresh: Vec<_> = level.par_iter().with_min_len(256).map(recompute).collect();
            for (node, subtree) in level.iter_mut().zip(fresh) {
                self.nodes[*node] = subtree;
                *node /= 2;
            }
        }
    }
}

fn place(inputs: &impl Inputs, entry: Entry, amount: u128) -> Place {
    let tag = inputs.tag(entry);
    let path = hashing::path(&tag);
    let leaf = match amount {
        0 => EMPTY,
        _ => hashing::leaf(&path, &hashing::value_hash(&tag, amount, inputs.asset(entry))),
    };
    Place { path, leaf, entry }
}

fn run_of(path: &Hash, depth: usize) -> usize {
    (0..depth).fold(0, |run, at| run << 1 | usize::from(turns_right(path, at)))
}

fn subtree(places: &[Place], depth: usize) -> Subtree {
    match places {
        [] => Subtree::EMPTY,
        [only] => Subtree { hash: only.leaf, count: u8::from(only.leaf != EMPTY) },
        _ => {
            let (left, right) =
                places.split_at(places.partition_point(|it| !turns_right(&it.path, depth)));
            Subtree::join(subtree(left, depth + 1), subtree(right, depth + 1))
        }
    }
}
