//! Building a batch from values that are already valid, so that no step can fail.

use rootbook_client::submit::{Kind, Row, Rows, RowsBuilder, Sign};
use rootbook_protocol::{Account, Amount, Asset};

/// Credits and debits. Only each entry's net result counts, so their order never matters.
///
/// A rejection names a row by the order of the calls, from 0.
pub struct Changes(RowsBuilder);

impl Changes {
    pub fn new() -> Self {
        Self(RowsBuilder::new(Kind::Changes))
    }

    pub fn credit(&mut self, account: &Account, asset: Asset, amount: Amount) {
        push(&mut self.0, account, asset, Sign::Plus, amount);
    }

    pub fn debit(&mut self, account: &Account, asset: Asset, amount: Amount) {
        push(&mut self.0, account, asset, Sign::Minus, amount);
    }

    pub fn finish(self) -> Rows {
        self.0.finish()
    }
}

impl Default for Changes {
    fn default() -> Self {
        Self::new()
    }
}

/// New balances. The ledger rejects a batch that sets one entry twice.
pub struct Balances(RowsBuilder);

impl Balances {
    pub fn new() -> Self {
        Self(RowsBuilder::new(Kind::Balances))
    }

    /// Zero removes the entry.
    pub fn set(&mut self, account: &Account, asset: Asset, balance: Amount) {
        push(&mut self.0, account, asset, Sign::Plus, balance);
    }

    pub fn finish(self) -> Rows {
        self.0.finish()
    }
}

impl Default for Balances {
    fn default() -> Self {
        Self::new()
    }
}

fn push(rows: &mut RowsBuilder, account: &Account, asset: Asset, sign: Sign, amount: Amount) {
    let row = Row { account: account.as_str(), asset, sign, amount: amount.0 };
    rows.push(row).expect("an `Account` is valid, and no balance is given a minus");
}
