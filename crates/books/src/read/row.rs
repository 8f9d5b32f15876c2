//! A row as a file has it, whatever the file's format, and the checks that make it a [`Row`].

use rootbook_protocol::{Account, Amount, Asset};
use rootbook_submit::{Kind, Row, Sign};

use super::number::Notation;
use crate::Cause;

pub(super) const BYTE_ORDER_MARK: char = '\u{feff}';

/// What a file must say in each row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// An account, an asset and an amount.
    Amounts,
    /// An account, and perhaps an asset.
    Accounts,
}

impl Wanted {
    pub(super) fn kind_with(self, has_balance: bool, has_change: bool) -> Result<Kind, Cause> {
        match (has_balance, has_change) {
            _ if self == Self::Accounts => Ok(Kind::Balances),
            (true, false) => Ok(Kind::Balances),
            (false, true) => Ok(Kind::Changes),
            (true, true) => Err(Cause::BalancesAndChanges),
            (false, false) => Err(Cause::NoAmounts),
        }
    }
}

/// A row's three values, as the file has them.
pub(super) struct RawRow<'a> {
    pub line: u64,
    pub account: &'a str,
    pub asset: &'a str,
    pub amount: &'a str,
}

impl<'a> RawRow<'a> {
    pub(super) fn check(&self, kind: Kind, notation: Notation) -> Result<Row<'a>, Cause> {
        let (account, asset) = (self.account()?, self.asset()?);
        let text = self.amount.trim();
        if text.is_empty() {
            return Err(Cause::MissingValue(amount_column(kind)));
        }
        let (negative, size) = notation.rewrite(text)?;
        let Amount(amount) = size.parse().map_err(Cause::Amount)?;
        let sign = if negative && amount != 0 { Sign::Minus } else { Sign::Plus };
        if sign == Sign::Minus && kind == Kind::Balances {
            return Err(Cause::NegativeBalance(text.to_owned()));
        }
        Ok(Row { account, asset, sign, amount })
    }

    pub(super) fn account(&self) -> Result<&'a str, Cause> {
        match self.account.len() {
            0 => Err(Cause::MissingValue("account")),
            1..=Account::MAX_BYTES => Ok(self.account),
            length => Err(Cause::Account(length)),
        }
    }

    pub(super) fn asset(&self) -> Result<Asset, Cause> {
        match self.asset.trim() {
            "" => Err(Cause::MissingValue("asset")),
            name => name.parse().map_err(|_| Cause::Asset),
        }
    }
}

pub(crate) fn amount_column(kind: Kind) -> &'static str {
    match kind {
        Kind::Balances => "balance",
        Kind::Changes => "change",
    }
}
