//! The plain encoding of a chunk, as `clients/README.md` gives it: one row after another.

use std::ops::Range;

use rootbook_protocol::{Account, Asset};

use crate::{Kind, Malformed, Row, Sign};

pub const MAX_ROW_BYTES: usize = 1 + Account::MAX_BYTES + 1 + Asset::MAX_BYTES + 1 + 16;
pub const MINUS_BIT: u8 = 0x80;

impl Sign {
    pub(crate) fn bit(self) -> u8 {
        if self == Self::Minus { MINUS_BIT } else { 0 }
    }

    pub(crate) fn of_marker(marker: u8) -> Self {
        if marker & MINUS_BIT == 0 { Self::Plus } else { Self::Minus }
    }
}

pub fn read(kind: Kind, indexes: Range<u32>, mut rest: &[u8]) -> Result<Vec<Row<'_>>, Malformed> {
    let mut rows = Vec::with_capacity(indexes.len());
    for row in indexes {
        let PlainRow { account, asset, sign, amount } = PlainRow::take(&mut rest)?;
        let account = str::from_utf8(account).map_err(|_| Malformed::Account { row })?;
        let asset = Asset::new(asset).map_err(|_| Malformed::Asset { row })?;
        rows.push(Row { account, asset, sign, amount }.checked(kind, row)?);
    }
    if rest.is_empty() { Ok(rows) } else { Err(Malformed::Format) }
}

/// A row of the plain encoding, whose names are not checked.
pub struct PlainRow<'a> {
    pub account: &'a [u8],
    pub asset: &'a [u8],
    pub sign: Sign,
    pub amount: u128,
}

impl<'a> PlainRow<'a> {
    #[inline]
    pub fn take(rest: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (account, asset, marker) = (take_text(rest)?, take_text(rest)?, take_byte(rest)?);
        let amount = take_digits(rest, marker & !MINUS_BIT)?;
        Ok(Self { account, asset, sign: Sign::of_marker(marker), amount })
    }
}

pub fn put(out: &mut Vec<u8>, row: Row<'_>) {
    for text in [row.account.as_bytes(), row.asset.as_bytes()] {
        out.push(text.len() as u8);
        out.extend_from_slice(text);
    }
    put_digits(out, row.sign.bit(), row.amount);
}

/// Writes `marker` plus the number's length, and then the number with no leading zero bytes.
#[inline]
pub fn put_digits(out: &mut Vec<u8>, marker: u8, number: u128) {
    let spare = number.leading_zeros() / 8;
    out.push(marker + 16 - spare as u8);
    // A copy of a fixed length needs no call and no branch.
    out.extend_from_slice(&number.unbounded_shl(8 * spare).to_be_bytes());
    out.truncate(out.len() - spare as usize);
}

#[inline]
pub fn take_digits(rest: &mut &[u8], length: u8) -> Result<u128, Malformed> {
    let spare = 16u8.checked_sub(length).ok_or(Malformed::Format)?;
    let (ahead, digits) = (rest.first_chunk().copied(), take(rest, length.into())?);
    Ok(match ahead {
        Some(ahead) => u128::from_be_bytes(ahead).unbounded_shr(8 * u32::from(spare)),
        None => digits.iter().fold(0, |number, &digit| number << 8 | u128::from(digit)),
    })
}

#[inline]
pub fn take<'a>(rest: &mut &'a [u8], length: usize) -> Result<&'a [u8], Malformed> {
    rest.split_off(..length).ok_or(Malformed::Format)
}

#[inline]
pub fn take_byte(rest: &mut &[u8]) -> Result<u8, Malformed> {
    Ok(take(rest, 1)?[0])
}

#[inline]
pub fn take_text<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = take_byte(rest)?;
    take(rest, length.into())
}
