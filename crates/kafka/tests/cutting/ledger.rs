//! A model of the ledger, with its books, notes and limits.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::StdRng;
use rootbook_client::submit::{AssetLimits, BatchLimits};
use rootbook_exchange::{Amount, Reason, Row, Shortfall, Sign};
use rootbook_kafka::cutting::Cut;

pub const UNIT: u128 = 10u128.pow(18);
/// Each event credits an account named after it in this asset, so the books show how often it applied.
pub const TRACE: &str = "TRACE";

pub const LARGEST: i128 = 1_000_000_000;

pub type Entry = (String, String);
pub type Change = (Entry, i128);

pub fn change(row: Row) -> Change {
    let amount = (row.amount / UNIT) as i128;
    let entry = (row.account.to_owned(), row.asset.to_string());
    (entry, if row.sign == Sign::Minus { -amount } else { amount })
}

#[derive(Default)]
pub struct Ledger {
    pub books: BTreeMap<Entry, i128>,
    pub notes: Vec<Vec<u8>>,
    pub batches: Vec<Vec<Change>>,
    pub rejections: usize,
    /// How often the answer to an overdraft is that of a retry, which has no shortfalls.
    pub lost_answers: f64,
    /// Of BTC, unless the batch is `approved`.
    pub most_in: Option<i128>,
    /// A `most_in` for [`TRACE`] that only the connector goes by.
    pub most_traced: Option<i128>,
    pub most_owed: Option<i128>,
    pub approved: Option<(usize, Vec<Change>)>,
}

pub enum Answer {
    Saved,
    Overdraft(Vec<Shortfall>),
    Overflow,
    Limited(Reason),
    Taken,
}

impl Ledger {
    pub fn last_cut(&self) -> Cut {
        self.notes.last().map_or(Cut::start("t", &[]), |note| Cut::decode(note).unwrap())
    }

    pub fn limits(&self) -> BatchLimits {
        let units = |coins: i128| Amount(coins as u128 * UNIT);
        let btc = AssetLimits {
            most_in: self.most_in.map(units),
            most_owed: self.most_owed.map(units),
            ..AssetLimits::default()
        };
        BatchLimits {
            listed: [("BTC".parse().unwrap(), btc)].into(),
            others: Some(AssetLimits {
                most_in: self.most_traced.map(units),
                ..AssetLimits::default()
            }),
        }
    }

    pub fn submit(
        &mut self,
        after: usize,
        rows: Vec<Change>,
        note: &[u8],
        rng: &mut StdRng,
    ) -> Answer {
        if after != self.notes.len() {
            return Answer::Taken;
        }
        let mut books = self.books.clone();
        rows.iter().for_each(|(entry, amount)| *books.entry(entry.clone()).or_default() += amount);
        let mut overdrawn = BTreeMap::from_iter(books.iter().filter(|(_, balance)| **balance < 0));
        let debits = (0..).zip(&rows).filter(|(_, (_, amount))| *amount < 0);
        let mut shortfalls = Vec::from_iter(debits.filter_map(|(row, (entry, _))| {
            let amount = Amount(overdrawn.remove(entry)?.unsigned_abs() * UNIT).into();
            Some(Shortfall { row, amount })
        }));
        if !shortfalls.is_empty() {
            self.rejections += 1;
            if rng.random_bool(self.lost_answers) {
                shortfalls.clear();
            }
            return Answer::Overdraft(shortfalls);
        }
        if books.values().any(|balance| *balance > LARGEST) {
            return Answer::Overflow;
        }
        let owed = |books: &BTreeMap<Entry, i128>| -> i128 {
            books.iter().filter(|((_, asset), _)| asset == "BTC").map(|(_, it)| it).sum()
        };
        let (before, after) = (owed(&self.books), owed(&books));
        let asset = "BTC".parse().unwrap();
        let units = |coins: i128| Amount(coins as u128 * UNIT);
        if after > before && self.approved != Some((self.notes.len(), rows.clone())) {
            if let Some(most) = self.most_in.filter(|most| after - before > *most).map(units) {
                let amount = units(after - before).into();
                return Answer::Limited(Reason::TooMuchIn { asset, amount, most });
            } else if let Some(most) = self.most_owed.filter(|most| after > *most).map(units) {
                return Answer::Limited(Reason::TooMuchOwed {
                    asset,
                    amount: units(after).into(),
                    most,
                });
            }
        }
        self.books = books;
        self.notes.push(note.to_vec());
        self.batches.push(rows);
        Answer::Saved
    }
}
