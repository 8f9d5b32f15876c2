//! A slice's delta on its way from a worker to its head, in a quarter of its bytes.
//!
//! The head tagged the rows, so a record need only name one of its entry's rows, and give the amount:
//! the row's number in 3 bytes, the amount's length in 1, and the amount without its leading zeros.

use bytes::Bytes;
use rootbook_protocol::{Amount, AssetIndex, DecodeError, Digest, Encoded, OpenRecord, Reader};
use rootbook_protocol::{Record, SliceHead, SliceSummary, Tag, decode_slice};

use super::{Dealt, Part};

const NUMBER_BYTES: usize = 3;

impl Part {
    /// Each slice's delta, for [`RowKeys::expand`].
    pub fn abridged(&self) -> Vec<Bytes> {
        self.open.iter().zip(&self.numbers).map(|(open, rows)| abridge(open, rows).into()).collect()
    }
}

fn abridge(open: &[u8], numbers: &[u32]) -> Vec<u8> {
    let (head, records) = decode_slice::<OpenRecord>(open).expect("it has just been encoded");
    let mut out = head.encode();
    out.reserve(numbers.len() * (NUMBER_BYTES + 1 + size_of::<Amount>()));
    for (record, number) in records.zip(numbers) {
        assert!(number >> (8 * NUMBER_BYTES) == 0, "a batch has a million rows at most");
        let amount = &record.amount.0.to_be_bytes()[record.amount.0.leading_zeros() as usize / 8..];
        out.extend_from_slice(&(number << 8 | amount.len() as u32).to_be_bytes());
        out.extend_from_slice(amount);
    }
    out
}

/// The tag and asset of each row of a batch, by its number.
#[derive(Default)]
pub struct RowKeys(Vec<(Tag, AssetIndex)>);

impl RowKeys {
    pub fn note(&mut self, dealt: &Dealt) {
        for row in dealt.0.iter().flat_map(|run| run.rows()) {
            let number = row.number as usize;
            if number >= self.0.len() {
                self.0.resize(number + 1, Default::default());
            }
            self.0[number] = (row.tag, row.asset);
        }
    }

    /// The open delta that `summary` names, or an error.
    pub fn expand(&self, abridged: &[u8], summary: &SliceSummary) -> Result<Bytes, DecodeError> {
        let mut reader = Reader::new(abridged);
        let head = SliceHead::read(&mut reader)?;
        let mut open = head.encode();
        open.reserve((head.count as usize).min(abridged.len()) * OpenRecord::BYTES);
        while !reader.rest().is_empty() {
            let (word, mut amount) = (reader.u32()?, [0; size_of::<Amount>()]);
            let (key, zeros) =
                (self.0.get(word as usize >> 8), amount.len().checked_sub(word as u8 as usize));
            let (&(tag, asset), zeros) =
                key.zip(zeros).ok_or(DecodeError::Invalid("a record is of no row"))?;
            amount[zeros..].copy_from_slice(reader.take(word as u8 as usize)?);
            OpenRecord { tag, asset, amount: Amount(u128::from_be_bytes(amount)) }.write(&mut open);
        }
        if Digest::of(&open) != summary.open {
            return Err(DecodeError::Invalid("a delta is not the one that its summary names"));
        }
        Ok(open.into())
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{Blinder, encode_slice};

    use super::*;

    #[test]
    fn amounts_of_every_length_come_back_and_no_damaged_copy_does() {
        let amounts = (0..128).step_by(7).map(|bits| 1 << bits).chain([0, u128::MAX]);
        let record = |(amount, n): (u128, u8)| OpenRecord {
            tag: Tag([n; 32]),
            asset: n.into(),
            amount: Amount(amount),
        };
        let records = Vec::from_iter(amounts.zip(1..).map(record));
        let keys = RowKeys(records.iter().rev().map(|it| (it.tag, it.asset)).collect());
        let numbers = Vec::from_iter((0..records.len() as u32).rev());
        let open = encode_slice(7, 3, Blinder([9; 32]), records.into_iter());
        let summary = SliceSummary { open: Digest::of(&open), ..Default::default() };

        let abridged = abridge(&open, &numbers);
        assert_eq!(keys.expand(&abridged, &summary).unwrap(), open);
        for byte in 0..abridged.len() {
            let mut flipped = abridged.clone();
            flipped[byte] ^= 0x80;
            assert!(keys.expand(&flipped, &summary).is_err());
            assert!(keys.expand(&abridged[..byte], &summary).is_err());
        }
    }
}
