//! The packed encoding of a chunk, as `clients/README.md` gives it.
//!
//! Each account and asset is spelt once, and an amount loses its trailing zeros. The accounts' bytes
//! follow the rows, in [`columns`]. `journal/row-bytes.md` says why no general compressor is used.

mod amounts;
mod columns;
#[cfg(test)]
mod tests;

use std::ops::Range;

use foldhash::HashMap;
use rootbook_protocol::{Account, Asset};

use super::plain::{PlainRow, take_byte, take_text};
use super::{Kind, Malformed, Row};

/// An index from here on takes two bytes. For accounts, those below are the lengths of new ones.
const LONG_INDEX: usize = 128;
const _: () = assert!(Account::MAX_BYTES <= LONG_INDEX);

/// `plain` holds `count` rows from a builder, which has checked them.
pub fn pack(count: u32, mut plain: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(plain.len());
    let mut new_accounts = Vec::with_capacity(count as usize);
    let mut accounts = HashMap::with_capacity_and_hasher(count as usize, Default::default());
    let mut assets = HashMap::with_capacity_and_hasher(count.min(200) as usize, Default::default());
    for _ in 0..count {
        let PlainRow { account, asset, sign, amount } =
            PlainRow::take(&mut plain).expect("a builder wrote it");
        let index = *accounts.entry(account).or_insert(new_accounts.len());
        if index == new_accounts.len() {
            put_index(&mut out, account.len() - 1);
            new_accounts.push(account);
        } else {
            put_index(&mut out, LONG_INDEX + index);
        }
        let next = assets.len();
        let index = *assets.entry(asset).or_insert(next);
        put_index(&mut out, index);
        if index == next {
            out.push(asset.len() as u8);
            out.extend_from_slice(asset);
        }
        amounts::put(&mut out, sign, amount);
    }
    columns::put(&mut out, &new_accounts);
    out
}

/// Spells the accounts out in `scratch`, in at most 128 bytes for each row.
pub fn read<'a>(
    kind: Kind,
    indexes: Range<u32>,
    mut rest: &[u8],
    scratch: &'a mut Vec<u8>,
) -> Result<Vec<Row<'a>>, Malformed> {
    let mut rows = Vec::with_capacity(indexes.len());
    let mut account_indexes = Vec::with_capacity(indexes.len());
    let (mut lengths, mut assets) = (Vec::with_capacity(indexes.len()), Vec::new());
    for row in indexes.clone() {
        account_indexes.push(match take_index(&mut rest)? {
            short @ ..LONG_INDEX => {
                lengths.push(short as u8 + 1);
                lengths.len() - 1
            }
            long if long - LONG_INDEX < lengths.len() => long - LONG_INDEX,
            _ => return Err(Malformed::Format),
        });
        let index = take_index(&mut rest)?;
        if index == assets.len() {
            assets.push(Asset::new(take_text(&mut rest)?).map_err(|_| Malformed::Asset { row })?);
        }
        let asset = *assets.get(index).ok_or(Malformed::Format)?;
        let (sign, amount) = amounts::take(&mut rest)?;
        rows.push(Row { account: "", asset, sign, amount });
    }
    let accounts = columns::read(rest, &lengths, scratch)?;
    for ((read, index), row) in rows.iter_mut().zip(account_indexes).zip(indexes) {
        let account = str::from_utf8(accounts[index]).map_err(|_| Malformed::Account { row })?;
        *read = Row { account, ..*read }.checked(kind, row)?;
    }
    Ok(rows)
}

fn put_index(out: &mut Vec<u8>, index: usize) {
    match index {
        ..LONG_INDEX => out.push(index as u8),
        _ => out.extend_from_slice(&((index - LONG_INDEX) as u16 | 0x8000).to_be_bytes()),
    }
}

fn take_index(rest: &mut &[u8]) -> Result<usize, Malformed> {
    Ok(match usize::from(take_byte(rest)?) {
        short @ ..LONG_INDEX => short,
        high => LONG_INDEX + ((high - 0x80) << 8 | usize::from(take_byte(rest)?)),
    })
}
