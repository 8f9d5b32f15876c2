//! The obviously right ledger: a map, whose root is computed from scratch.

use std::collections::BTreeMap;

use rootbook_client::submit::{Kind, Row, Rows, RowsBuilder, Sign};
use rootbook_protocol::{
    Account, Amount, Asset, BatchId, Leaf, Root, Secret, Subtree, Tag, value_hash,
};

pub const SECRET: Secret = Secret([7; 32]);

/// An account's number, an asset, and a change or a balance.
pub type Line = (u64, &'static str, i128);

pub fn asset(name: &str) -> Asset {
    name.parse().unwrap()
}

pub fn tag(account: u64, asset: &Asset) -> Tag {
    SECRET.tag(&Account::new(account.to_string().as_bytes()).unwrap(), asset)
}

pub fn wide_rows(kind: Kind, lines: impl IntoIterator<Item = (u64, Asset, Sign, u128)>) -> Rows {
    let mut rows = RowsBuilder::new(kind);
    for (account, asset, sign, amount) in lines {
        rows.push(Row { account: &account.to_string(), asset, sign, amount }).unwrap();
    }
    rows.finish()
}

pub fn rows(kind: Kind, lines: &[Line]) -> Rows {
    let sign = |amount: i128| if amount < 0 { Sign::Minus } else { Sign::Plus };
    let widen = |&(account, name, amount): &Line| {
        (account, asset(name), sign(amount), amount.unsigned_abs())
    };
    wide_rows(kind, lines.iter().map(widen))
}

pub fn changes(lines: &[Line]) -> Rows {
    rows(Kind::Changes, lines)
}

/// A batch that always applies, once the one before has: it moves the last one's deposits on.
pub fn traffic(id: BatchId) -> Vec<Line> {
    let deposits = (0..8).map(|n| (1000 + 8 * id.0 + n, "USD", 10));
    let withdrawals =
        (0..8).filter(|_| id > 1).map(|n| (992 + 8 * id.0 + n, "USD", -3 - n as i128));
    deposits.chain(withdrawals).collect()
}

#[derive(Clone, Default)]
pub struct Books(pub BTreeMap<(u64, Asset), u128>);

impl Books {
    /// Accounts 0 to 199 each hold 100 BTC.
    pub fn genesis() -> Self {
        Self((0..200).map(|account| ((account, asset("BTC")), 100)).collect())
    }

    /// The new root, or `None` and no change if a balance would be negative.
    pub fn apply(&mut self, lines: &[Line]) -> Option<Root> {
        let mut nets = BTreeMap::<_, i128>::new();
        for &(account, name, change) in lines {
            *nets.entry((account, asset(name))).or_default() += change;
        }
        let mut next = self.clone();
        for (key, net) in nets {
            let balance = next.0.entry(key).or_default();
            *balance = balance.checked_add_signed(net)?;
        }
        *self = next;
        Some(self.root())
    }

    pub fn root(&self) -> Root {
        let leaf = |(&(account, asset), &amount): (&(u64, Asset), &u128)| {
            let tag = tag(account, &asset);
            Leaf { path: tag.path(), value_hash: value_hash(&tag, Amount(amount), &asset) }
        };
        let mut leaves: Vec<_> =
            self.0.iter().filter(|(_, amount)| **amount > 0).map(leaf).collect();
        leaves.sort();
        Subtree::of(&leaves, 0).root()
    }
}
