//! One row of a batch.

use rootbook_protocol::{Account, Asset};

/// What the amounts of a batch mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Credits and debits. An entry may appear many times, and only its net result counts.
    Changes = 1,
    /// New balances. Each entry appears once.
    Balances = 2,
}

impl Kind {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Changes, Self::Balances].into_iter().find(|kind| *kind as u8 == byte)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    Plus,
    Minus,
}

/// One row. `amount` counts units of 10^-18.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    pub account: &'a str,
    pub asset: Asset,
    pub sign: Sign,
    pub amount: u128,
}

/// Why bytes or a row cannot be part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the request is not in a format that this version reads")]
    Format,
    #[error("the request does not match its checksum")]
    Checksum,
    #[error("an account must be 1 to 128 bytes of UTF-8")]
    Account { row: u32 },
    #[error("an asset must be 1 to 20 characters of A-Z 0-9 . _ -")]
    Asset { row: u32 },
    #[error("a balance cannot be negative")]
    NegativeBalance { row: u32 },
}

impl Row<'_> {
    /// Applies the rules that builder and reader share. Minus zero is zero.
    pub(crate) fn checked(self, kind: Kind, row: u32) -> Result<Self, Malformed> {
        let sign = if self.amount == 0 { Sign::Plus } else { self.sign };
        if !(1..=Account::MAX_BYTES).contains(&self.account.len()) {
            Err(Malformed::Account { row })
        } else if kind == Kind::Balances && sign == Sign::Minus {
            Err(Malformed::NegativeBalance { row })
        } else {
            Ok(Self { sign, ..self })
        }
    }
}
