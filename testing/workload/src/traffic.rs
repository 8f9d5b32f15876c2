//! The benchmark's batches.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Kind};
use crate::books::Slot;
use crate::model::BalanceModel;
use crate::random::{Purpose, Random};

/// How many slots to try for one that suits a row. One in sixteen is empty, so an insert finds
/// one 98 times in 100. Otherwise the row does what it can with the last.
const TRIES: usize = 64;
/// The slots of the first two accounts, which stand for those that collect fees.
const HOT_SLOTS: u32 = 16;

/// Which entries are busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Spread {
    /// Every entry alike, which is the hardest case for the tree
    Uniform,
    /// Zipf's law: of 20 million entries, the busiest 4,000 get half of the traffic
    Skewed,
}

impl Spread {
    pub fn pick(self, slots: u32, random: &mut Random) -> Slot {
        let slots = u64::from(slots);
        match self {
            Self::Uniform => random.below(slots) as Slot,
            // Each doubling of the rank gets an equal share. No floats: they differ by platform.
            Self::Skewed => {
                let first = 1 << random.below(u64::from(slots.ilog2()) + 1);
                (first - 1 + random.below(first.min(slots + 1 - first))) as Slot
            }
        }
    }
}

/// What batches hold. With the seed, this decides every row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// Rows in each batch
    #[arg(long, default_value_t = Self::KESTREL.changes, value_name = "ROWS")]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=1_000_000))]
    pub changes: u32,
    /// Which entries are changed and proved
    #[arg(long = "traffic", value_enum, default_value_t = Self::KESTREL.spread)]
    pub spread: Spread,
    /// The share of rows that make a new entry
    #[arg(long, default_value_t = Self::KESTREL.inserts, value_name = "PERCENT")]
    #[arg(value_parser = percent())]
    pub inserts: u8,
    /// The share of rows that empty an entry
    #[arg(long, default_value_t = Self::KESTREL.deletes, value_name = "PERCENT")]
    #[arg(value_parser = percent())]
    pub deletes: u8,
    /// The share of batches that give new balances, not credits and debits
    #[arg(long, default_value_t = Self::KESTREL.balances, value_name = "PERCENT")]
    #[arg(value_parser = percent())]
    pub balances: u8,
    /// The share of credits and debits that go to the same 16 entries, all through every batch
    #[arg(long, default_value_t = Self::KESTREL.hot, value_name = "PERCENT")]
    #[arg(value_parser = percent())]
    #[serde(default)]
    pub hot: u8,
}

pub fn percent() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(0..=100)
}

impl Traffic {
    pub const KESTREL: Self = Self {
        changes: 50_000,
        spread: Spread::Uniform,
        inserts: 5,
        deletes: 5,
        balances: 10,
        hot: 0,
    };

    /// Makes up the batch after the model's newest, and applies it to the model.
    pub fn next_batch(&self, model: &BalanceModel) -> Batch {
        let books = model.books();
        let batch = model.newest_batch() + 1;
        let mut random = Random::new(books.seed, Purpose::Batch, batch);
        let gives_balances = random.chance(self.balances);

        let size = self.changes as usize;
        let mut rows: Vec<(Slot, i128)> = Vec::with_capacity(size);
        let mut outcomes = Vec::with_capacity(size);
        let mut first_rows = FxHashMap::with_capacity_and_hasher(size, Default::default());
        for _ in 0..size {
            let roll = random.below(100) as u8;
            let inserts = roll < self.inserts;
            let deletes = !inserts && roll - self.inserts < self.deletes;
            let is_hot = self.hot > 0 && !gives_balances && random.chance(self.hot);
            let (slots, tries) = match is_hot {
                true => (HOT_SLOTS.min(books.slots()), 1),
                false => (books.slots(), TRIES),
            };
            let is_free = |slot: &Slot| !(gives_balances && first_rows.contains_key(slot));
            let mut last_free = None;
            let suitable = (0..tries)
                .map(|_| self.spread.pick(slots, &mut random))
                .filter(is_free)
                .inspect(|&slot| last_free = Some(slot))
                .find(|&slot| (model.balance(slot) == 0) == inserts);
            // Only a batch of balances with about as many rows as there are slots falls short.
            let Some(slot) = suitable.or(last_free) else { continue };
            match first_rows.entry(slot) {
                Entry::Vacant(first_row) => {
                    let after = if deletes { 0 } else { books.amount(slot, batch) as i128 };
                    let before = if gives_balances { 0 } else { model.balance(slot) as i128 };
                    first_row.insert(rows.len());
                    rows.push((slot, after - before));
                    outcomes.push((slot, !deletes));
                }
                // The entry's first row makes up for this one, so its net result stands.
                Entry::Occupied(first_row) => {
                    let change = i128::from(random.word() as i64);
                    rows[*first_row.get()].1 -= change;
                    rows.push((slot, change));
                }
            }
        }
        model.apply(&outcomes);
        Batch { kind: if gives_balances { Kind::Balances } else { Kind::Changes }, rows }
    }
}
