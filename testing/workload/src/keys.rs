//! Seeded batches of bare keys, for timing a tree without the ledger around it.
//!
//! The live entries are a range of numbers: inserts extend its end and deletes eat its start. Keys
//! are scrambled numbers, so this is uniform to a store, and costs the generator no memory.

use std::collections::HashSet;
use std::ops::Range;

pub use crate::random::scramble;

pub type Key = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// 90% updates, 5% inserts and 5% deletes.
    Uniform,
    /// The same, with updates drawn by Zipf's law.
    Skewed,
    Inserts,
    Deletes,
}

/// An entry's new amount. Zero deletes it.
#[derive(Clone, Copy)]
pub struct Update {
    pub key: Key,
    pub amount: u64,
}

pub fn key(entry: u64) -> Key {
    let words = [1, 2, 3, 4].map(|word| scramble(4 * entry + word).to_le_bytes());
    words.as_flattened().try_into().expect("four words are 32 bytes")
}

/// An entry as it is before the first batch.
pub fn genesis(entry: u64) -> Update {
    Update { key: key(entry), amount: scramble(!entry) | 1 }
}

pub struct Traffic {
    mix: Mix,
    live: Range<u64>,
    draws: u64,
}

impl Traffic {
    pub fn new(mix: Mix, entries: u64) -> Self {
        Self { mix, live: 0..entries, draws: 1 << 62 }
    }

    pub fn entries(&self) -> u64 {
        self.live.end - self.live.start
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        scramble(self.draws)
    }

    /// The key of some live entry.
    pub fn any_key(&mut self) -> Key {
        let place = self.draw() % self.entries().max(1);
        key(self.live.start + place)
    }

    /// `size` updates to distinct entries, in no order. Fewer only if the ledger is too small.
    pub fn batch(&mut self, size: u64) -> Vec<Update> {
        let (inserts, deletes) = match self.mix {
            Mix::Uniform | Mix::Skewed => (size / 20, size / 20),
            Mix::Inserts => (size, 0),
            Mix::Deletes => (0, size),
        };
        let updates = size - inserts - deletes;
        let deleted = self.live.start..self.live.end.min(self.live.start + deletes);
        self.live.start = deleted.end;
        let mut batch: Vec<_> =
            deleted.map(|entry| Update { key: key(entry), amount: 0 }).collect();

        let (updates, mut chosen) = (updates.min(self.entries() / 2), HashSet::new());
        while (chosen.len() as u64) < updates {
            let entry = self.choose();
            if chosen.insert(entry) {
                batch.push(Update { key: key(entry), amount: self.draw() | 1 });
            }
        }
        batch.extend((self.live.end..self.live.end + inserts).map(genesis));
        self.live.end += inserts;
        batch
    }

    fn choose(&mut self) -> u64 {
        if self.mix != Mix::Skewed {
            return self.live.start + self.draw() % self.entries();
        }
        // Ranks count from the middle, so that the busiest entries are not the next to be deleted.
        let rank = (self.entries() as f64).powf(self.draw() as f64 / u64::MAX as f64) as u64;
        let middle = self.live.start.midpoint(self.live.end).next_multiple_of(1 << 20);
        self.live.start + (middle - self.live.start + rank) % self.entries()
    }
}
