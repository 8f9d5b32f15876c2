//! The exchange's books as a plain map, which is what the cluster's answers are held against.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rand::Rng;
use rand::rngs::SmallRng;
use rootbook_books::Generator;
use rootbook_client::submit::{Kind, Row, Rows, RowsBuilder, Sign};
use rootbook_protocol::*;

pub const SECRET: Secret = Secret([0x5E; 32]);
const CHUNK_ROWS: usize = 512;
const ACCOUNTS: usize = 12;
const ASSETS: [&str; 4] = ["BTC", "ETH", "NEW", "NEWER"];
/// Only the first two assets exist at genesis.
pub const GENESIS_ENTRIES: usize = 2 * ACCOUNTS;

pub struct Entry {
    pub account: Account,
    pub asset: Asset,
    pub tag: Tag,
    pub path: Path,
}

/// Every entry that a run can touch. They are few, so that batches keep meeting the same ones.
pub static ENTRIES: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let entry = |index: usize| {
        let account: Account = (index % ACCOUNTS).to_string().parse().expect("it is an account");
        let asset = ASSETS[index / ACCOUNTS].parse().expect("it is an asset");
        let tag = SECRET.tag(&account, &asset);
        Entry { account, asset, tag, path: tag.path() }
    };
    (0..ACCOUNTS * ASSETS.len()).map(entry).collect()
});

/// Amounts by index into [`ENTRIES`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Books(pub BTreeMap<usize, u128>);

#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub kind: Kind,
    pub rows: Vec<(usize, i128)>,
}

impl Books {
    /// `None` for an overdraft.
    pub fn after(&self, batch: &Batch) -> Option<Self> {
        let mut net: BTreeMap<_, _> =
            self.0.iter().map(|(&entry, &held)| (entry, held as i128)).collect();
        for &(entry, amount) in &batch.rows {
            let held = net.entry(entry).or_default();
            *held = if batch.kind == Kind::Changes { *held + amount } else { amount };
        }
        let held = net.into_iter().filter(|&(_, amount)| amount != 0);
        held.map(|(entry, amount)| Some((entry, amount.try_into().ok()?)))
            .collect::<Option<_>>()
            .map(Self)
    }

    /// The first row that debits an entry which the batch overdraws.
    pub fn first_overdraft(&self, batch: &Batch) -> Option<usize> {
        let (_, net) = batch.net();
        let is_overdrawn = |entry| self.amount(entry).0 as i128 + net[&entry] < 0;
        batch.rows.iter().position(|&(entry, amount)| amount < 0 && is_overdrawn(entry))
    }

    pub fn amount(&self, entry: usize) -> Amount {
        Amount(self.0.get(&entry).copied().unwrap_or_default())
    }

    pub fn root(&self) -> Root {
        let leaf = |&index: &usize| {
            let Entry { asset, tag, path, .. } = &ENTRIES[index];
            Leaf { path: *path, value_hash: value_hash(tag, self.amount(index), asset) }
        };
        let mut leaves: Vec<_> = self.0.keys().map(leaf).collect();
        leaves.sort();
        Subtree::of(&leaves, 0).root()
    }
}

impl Generator for Books {
    fn parts(&self) -> u64 {
        1
    }

    fn rows(&self, _part: u64, emit: &mut dyn FnMut(&str, Asset, u128)) {
        for (&entry, &amount) in &self.0 {
            emit(ENTRIES[entry].account.as_str(), ENTRIES[entry].asset, amount);
        }
    }

    fn rows_hint(&self) -> u64 {
        self.0.len() as u64
    }
}

impl Batch {
    /// Small amounts make overdrafts, deletes and repeated roots common. One large amount sets
    /// most batches apart, so that a root shows which of two submits of an id was applied.
    pub fn random(random: &mut SmallRng) -> Self {
        let kind = if random.random_bool(0.5) { Kind::Changes } else { Kind::Balances };
        let amounts = if kind == Kind::Changes { -1..8 } else { 0..3 };
        // The largest gives each slice several steps before the close.
        let (count, sweep) =
            ([0, 1, 3, 10, 40, 200][random.random_range(0..6)], random.random_bool(0.05));
        let row = |_| (random.random_range(1..ENTRIES.len()), random.random_range(amounts.clone()));
        let mut rows: Vec<_> = (0..count).map(row).collect();
        // A second chunk, so that nodes can start on the first while the request is arriving.
        if kind == Kind::Changes && random.random_bool(0.2) {
            rows.resize(CHUNK_ROWS, (1, 0));
        }
        if !rows.is_empty() {
            rows.push((0, random.random_range(1..1 << 60)));
        }
        if kind == Kind::Balances {
            rows.extend((0..ENTRIES.len()).filter(|_| sweep).map(|entry| (entry, 0)));
            rows = rows.into_iter().collect::<BTreeMap<_, _>>().into_iter().collect();
        }
        Self { kind, rows }
    }

    /// All that makes two batches the same.
    pub fn net(&self) -> (Kind, BTreeMap<usize, i128>) {
        let mut net = BTreeMap::new();
        self.rows.iter().for_each(|&(entry, amount)| *net.entry(entry).or_default() += amount);
        (self.kind, net)
    }

    pub fn to_csv(&self) -> String {
        let column = if self.kind == Kind::Changes { "change" } else { "balance" };
        let line = |&(entry, amount): &(usize, i128)| {
            let Entry { account, asset, .. } = &ENTRIES[entry];
            let sign = if amount < 0 { "-" } else { "" };
            format!("{},{asset},{sign}{}\n", account.as_str(), Amount(amount.unsigned_abs()))
        };
        format!("account,asset,{column}\n") + &String::from_iter(self.rows.iter().map(line))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'static>> {
        self.rows.iter().map(|&(entry, amount)| {
            let Entry { account, asset, .. } = &ENTRIES[entry];
            let sign = if amount < 0 { Sign::Minus } else { Sign::Plus };
            Row { account: account.as_str(), asset: *asset, sign, amount: amount.unsigned_abs() }
        })
    }

    pub fn encode(&self) -> Rows {
        let mut builder = RowsBuilder::new(self.kind);
        self.rows().for_each(|row| builder.push(row).expect("the row is valid"));
        builder.finish()
    }
}
