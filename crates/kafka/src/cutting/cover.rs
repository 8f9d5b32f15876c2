//! Which events to hold back from a batch that overdraws.
//!
//! The connector knows no balances. But a shortfall, with the rows that were sent, gives what an entry
//! held before the batch. From there it is plain which of its debits are covered.
//!
//! An event that is held back takes its credits with it, which may overdraw an entry that no
//! rejection has named yet. The next rejection names that, and so on down a chain of trades. So after
//! a few, such an entry is taken to have held the least that it can have, and the batch must pass.

use std::collections::{BTreeSet, HashMap};

use rootbook_exchange::{Amount, Asset, Shortfall, Sign};
use rootbook_protocol::Total;

use super::held::Entry;
use super::item::{Fate, Item, Source};

/// Each costs a commit.
const MOST_REJECTIONS: u32 = 3;

/// What the rejections of one batch have shown.
#[derive(Default)]
pub(super) struct Openings {
    known: HashMap<Entry, Total>,
    rejections: u32,
}

/// What the events that are in do to one entry.
#[derive(Default)]
struct Tally {
    /// Before the batch: exactly if `is_known`, and otherwise at least.
    opening: Total,
    is_known: bool,
    credits: Total,
    debits: Total,
    legs: Vec<Leg>,
}

/// What one event does to one entry.
#[derive(Clone, Copy)]
struct Leg {
    item: usize,
    credit: Total,
    debit: Total,
}

struct Books<'a> {
    entries: Vec<(&'a str, Asset)>,
    tallies: Vec<Tally>,
    /// The entry of each row that was sent.
    entry_of_row: Vec<usize>,
    /// For each item, the entries of its legs, and their places there.
    legs_of_item: Vec<Vec<(usize, usize)>>,
    /// For each item, the entry for which it is held back.
    held_for: Vec<Option<usize>>,
}

impl Openings {
    /// With no `shortfalls` the ledger's first answer was lost, and the batch is sent again as it is.
    pub fn hold_uncovered(&mut self, items: &mut [Item], shortfalls: &[Shortfall]) {
        if shortfalls.is_empty() {
            return;
        }
        self.rejections += 1;
        let mut books = Books::of(items);
        self.learn(&mut books, shortfalls);
        books.settle(items, self.rejections >= MOST_REJECTIONS);
        let fates = Vec::from_iter(items.iter().enumerate().map(|(at, it)| books.fate(at, it)));
        items.iter_mut().zip(fates).for_each(|(item, fate)| item.fate = fate);
    }

    fn learn(&mut self, books: &mut Books, shortfalls: &[Shortfall]) {
        for &Shortfall { row, amount } in shortfalls {
            let at = books.entry_of_row[row as usize];
            let (account, asset) = books.entries[at];
            self.known.insert((account.to_owned(), asset), less(books.tallies[at].opening, amount));
        }
        let known = self.known.iter().map(|((account, asset), it)| ((&**account, *asset), *it));
        let known: HashMap<_, _> = known.collect();
        for (entry, tally) in books.entries.iter().zip(&mut books.tallies) {
            if let Some(&opening) = known.get(entry) {
                tally.opening = opening;
                tally.is_known = true;
            }
        }
    }
}

impl<'a> Books<'a> {
    /// Each entry opens with just enough for the rows that were sent.
    fn of(items: &'a [Item]) -> Self {
        let mut books = Self {
            entries: Vec::new(),
            tallies: Vec::new(),
            entry_of_row: Vec::new(),
            legs_of_item: vec![Vec::new(); items.len()],
            held_for: vec![None; items.len()],
        };
        let mut numbers = HashMap::new();
        for (item, event) in items.iter().enumerate().filter_map(|(at, it)| Some((at, it.sent()?)))
        {
            for row in event.rows() {
                let entry = *numbers.entry((row.account, row.asset)).or_insert_with(|| {
                    books.entries.push((row.account, row.asset));
                    books.tallies.push(Tally::default());
                    books.entries.len() - 1
                });
                books.entry_of_row.push(entry);
                books.add(item, entry, row.sign, Amount(row.amount).into());
            }
        }
        books.tallies.iter_mut().for_each(|it| it.opening = less(it.debits, it.credits));
        books
    }

    fn add(&mut self, item: usize, entry: usize, sign: Sign, amount: Total) {
        let Tally { credits, debits, legs, .. } = &mut self.tallies[entry];
        if legs.last().is_none_or(|leg| leg.item != item) {
            self.legs_of_item[item].push((entry, legs.len()));
            legs.push(Leg { item, credit: Total::default(), debit: Total::default() });
        }
        let leg = legs.last_mut().expect("it was just added");
        let (own, all) = match sign {
            Sign::Plus => (&mut leg.credit, credits),
            Sign::Minus => (&mut leg.debit, debits),
        };
        *own = own.plus(amount);
        *all = all.plus(amount);
    }

    /// Holds events back until no entry is overdrawn whose opening is known, or none at all.
    fn settle(&mut self, items: &[Item], doubts_the_unknown: bool) {
        let mut unsettled = BTreeSet::from_iter(0..self.tallies.len());
        while let Some(entry) = unsettled.pop_first() {
            let tally = &self.tallies[entry];
            if tally.funds() >= tally.debits || !(tally.is_known || doubts_the_unknown) {
                continue;
            }
            for item in self.uncovered(tally, items) {
                self.held_for[item] = Some(entry);
                for &(other, at) in &self.legs_of_item[item] {
                    let Tally { credits, debits, legs, .. } = &mut self.tallies[other];
                    *credits = credits.minus(legs[at].credit);
                    *debits = debits.minus(legs[at].debit);
                    unsettled.insert(other);
                }
            }
        }
    }

    /// A debit that was covered in its turn goes ahead of any that came before its credit.
    fn uncovered(&self, tally: &Tally, items: &[Item]) -> Vec<usize> {
        let mut legs =
            Vec::from_iter(tally.legs.iter().filter(|it| self.held_for[it.item].is_none()));
        legs.sort_by_key(|leg| (items[leg.item].record.time_ms, items[leg.item].place));
        let mut balance = tally.opening;
        for _in_its_turn_and_then_with_every_credit in 0..2 {
            legs.retain(|leg| {
                let funds = balance.plus(leg.credit);
                if funds >= leg.debit {
                    balance = funds.minus(leg.debit);
                }
                funds < leg.debit
            });
        }
        legs.iter().map(|leg| leg.item).collect()
    }

    fn fate(&self, at: usize, item: &Item) -> Fate {
        let Some(entry) = self.held_for[at] else { return item.fate.clone() };
        let tally = &self.tallies[entry];
        let leg = self.legs_of_item[at].iter().find(|(its, _)| *its == entry);
        let leg = tally.legs[leg.expect("it debits that entry").1];
        let (account, asset) = self.entries[entry];
        Fate::Held(match &item.source {
            // Another of the entry's debits was held back after it, and has left room.
            _ if tally.funds().plus(leg.credit) >= tally.debits.plus(leg.debit) => None,
            _ if tally.is_known => Some((account.to_owned(), asset)),
            Source::Holds(waited_for) => waited_for.clone(),
            Source::Queue => None,
        })
    }
}

impl Tally {
    fn funds(&self) -> Total {
        self.opening.plus(self.credits)
    }
}

/// Never below zero.
fn less(total: Total, part: Total) -> Total {
    total.minus(part.min(total))
}
