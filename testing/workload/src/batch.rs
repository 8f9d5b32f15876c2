//! A batch's rows, and the awkward batches that fault tests send.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::books::{Books, LEAST_BALANCE, Slot};
use crate::random::{Purpose, Random};

/// A request is sent in chunks of this many rows.
const CHUNK_ROWS: usize = 512;
/// One whole coin, in units.
const COIN: u128 = 10u128.pow(18);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Credits and debits. An entry may have many, and only their sum counts.
    Changes,
    /// New balances, one for each entry named. Zero deletes the entry.
    Balances,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub kind: Kind,
    /// Amounts are in units, and debits are negative.
    pub rows: Vec<(Slot, i128)>,
}

impl Batch {
    /// A batch that is valid whichever other independent batches were saved before it, so that a
    /// record can name it by its seed. With no `kind`, three in ten give balances.
    ///
    /// The even slots of genesis are never emptied and take only tiny debits. The others take no
    /// debits at all.
    pub fn independent(books: &Books, seed: u64, rows: u32, kind: Option<Kind>) -> Self {
        let mut random = Random::new(seed, Purpose::Batch, 0);
        let kind = kind.unwrap_or(if random.chance(30) { Kind::Balances } else { Kind::Changes });
        let (slots, count) = (books.slots(), rows.min(books.slots()));
        let is_never_emptied = |slot: Slot| slot.is_multiple_of(2) && books.is_in_genesis(slot);
        let row = |index: u32| {
            let large = LEAST_BALANCE as i128 * i128::from(1 + random.below(u32::MAX.into()));
            if kind == Kind::Balances {
                // Each row has a stretch of its own, so no entry is named twice.
                let stretch = slots / count;
                let slot = index * stretch + random.slot(stretch);
                (slot, if !is_never_emptied(slot) && random.chance(50) { 0 } else { large })
            } else {
                let slot = random.slot(slots);
                let is_debit = is_never_emptied(slot) && random.chance(50);
                (slot, if is_debit { -i128::from(1 + random.below(999)) } else { large })
            }
        };
        Self { kind, rows: (0..count).map(row).collect() }
    }

    /// Updates, inserts and deletes that `balances`, indexed by slot, can bear. Changes get one
    /// row more than was asked for, since they name their first entry twice.
    pub fn affordable(balances: &[u128], rows: u32, kind: Kind, random: &mut Random) -> Self {
        let slots = balances.len() as u32;
        let (first, step) = (random.slot(slots), 1 + random.slot(slots / rows.max(1)));
        let row = |index: u32| {
            let slot = (first + index * step) % slots;
            let old = balances[slot as usize] as i128;
            let new = match random.below(15) {
                0 => 0,
                // Round amounts are packed in another way.
                1 => old + 10i128.pow(random.below(20) as u32),
                _ => {
                    1 + (random.below(1000) as u128 * COIN) as i128
                        + random.below(COIN as u64) as i128
                }
            };
            (slot, if kind == Kind::Balances { new } else { new - old })
        };
        let mut rows: Vec<_> = (0..rows.min(slots)).map(row).collect();
        if let (Kind::Changes, Some(&(slot, _))) = (kind, rows.first()) {
            // Only the net change counts, so this debit is no overdraft.
            rows[0].1 -= 1 << 90;
            rows.push((slot, 1 << 90));
        }
        Self { kind, rows }
    }

    /// Rows for books of a few dozen `slots` with tiny balances, which make overdrafts, deletes and
    /// repeated roots common. One large amount in slot 0 sets most batches apart, so that a root
    /// shows which of two submits of an id was applied.
    pub fn crowded(slots: u32, random: &mut Random) -> Self {
        let kind = if random.chance(50) { Kind::Changes } else { Kind::Balances };
        let (least, choices) = if kind == Kind::Changes { (-1, 9) } else { (0, 3) };
        // The largest gives each slice several steps before the close.
        let count = [0, 1, 3, 10, 40, 200][random.below(6) as usize];
        let row = |_| (1 + random.slot(slots - 1), least + i128::from(random.below(choices)));
        let mut rows: Vec<_> = (0..count).map(row).collect();
        // A second chunk, so that nodes can start on the first while the request is arriving.
        if kind == Kind::Changes && random.chance(20) {
            rows.resize(CHUNK_ROWS, (1, 0));
        }
        if !rows.is_empty() {
            rows.push((0, i128::from(1 + random.below(1 << 60))));
        }
        if kind == Kind::Balances {
            if random.chance(5) {
                rows.extend((0..slots).map(|slot| (slot, 0)));
            }
            rows = BTreeMap::from_iter(rows).into_iter().collect();
        }
        Self { kind, rows }
    }

    /// Makes one row of a batch of changes a debit beyond any made-up balance.
    pub fn overdraw(&mut self, random: &mut Random) {
        assert_eq!(self.kind, Kind::Changes, "a new balance cannot overdraw");
        let row = random.below(self.rows.len() as u64) as usize;
        if let Some((_, amount)) = self.rows.get_mut(row) {
            *amount = -(1 << 120);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `None` if the ledger would reject the batch.
    fn after(balances: &[u128], batch: &Batch) -> Option<Vec<u128>> {
        let mut nets = BTreeMap::new();
        for &(slot, amount) in &batch.rows {
            assert!(batch.kind == Kind::Changes || !nets.contains_key(&slot), "a balance repeats");
            *nets.entry(slot).or_insert(0) += amount;
        }
        let mut balances = balances.to_vec();
        for (slot, net) in nets {
            let held = &mut balances[slot as usize];
            *held = if batch.kind == Kind::Changes { *held } else { 0 }.checked_add_signed(net)?;
        }
        Some(balances)
    }

    #[test]
    fn batches_are_valid_until_they_are_overdrawn() {
        let (books, mut random) = (Books::new(300, 1), Random::new(1, Purpose::Batch, 1));
        let genesis = Vec::from_iter((0..books.slots()).map(|slot| books.opening_balance(slot)));
        let (mut independent, mut affordable) = (genesis.clone(), genesis);
        for seed in 0..200 {
            let batch = Batch::independent(&books, seed, 100, None);
            independent = after(&independent, &batch).unwrap();

            let kind = [Kind::Changes, Kind::Balances][seed as usize % 2];
            let mut batch = Batch::affordable(&affordable, 100, kind, &mut random);
            let next = after(&affordable, &batch).unwrap();
            if kind == Kind::Changes {
                batch.overdraw(&mut random);
                assert_eq!(after(&affordable, &batch), None);
            }
            affordable = next;
        }
    }

    #[test]
    fn crowded_batches_overdraw_and_empty_the_books() {
        let (mut balances, mut random) = (vec![1; 48], Random::new(1, Purpose::Batch, 1));
        let (mut rejected, mut emptied) = (0, 0);
        for _ in 0..1000 {
            match after(&balances, &Batch::crowded(48, &mut random)) {
                Some(next) => balances = next,
                None => rejected += 1,
            }
            emptied += u32::from(balances.iter().all(|&held| held == 0));
        }
        assert!(rejected > 20 && emptied > 5, "{rejected}, {emptied}");
    }
}
