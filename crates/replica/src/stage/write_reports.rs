//! How a split node's head gets its workers' deltas with almost nothing sent after the close.
//!
//! A worker reports what each step wrote, all through the interval. The head tagged the rows, so a
//! write need only name one of its entry's rows: that row's number in 3 bytes, the amount's length
//! in 1, and the amount without its leading zeros. An entry's last write counts.

use bytes::Bytes;
use rootbook_protocol::{
    Amount, AssetIndex, BatchNumber, Blinder, DecodeError, Digest, OpenRecord, Path,
};
use rootbook_protocol::{Reader, SliceSummary, Tag, encode_slice};

use super::PartitionedRows;

/// In place of a length: the entry has ended where it began, and has no record.
const UNCHANGED: u8 = u8::MAX;

/// `amount` is `None` for an entry that is unchanged after all.
pub fn encode_write(row: u32, amount: Option<Amount>, out: &mut Vec<u8>) {
    assert!(row >> 24 == 0, "a batch has a million rows at most");
    let bytes = amount.unwrap_or_default().0.to_be_bytes();
    let bytes = &bytes[amount.unwrap_or_default().0.leading_zeros() as usize / 8..];
    let length = amount.map_or(UNCHANGED, |_| bytes.len() as u8);
    out.extend_from_slice(&(row << 8 | u32::from(length)).to_be_bytes());
    out.extend_from_slice(bytes);
}

fn read_write(reader: &mut Reader<'_>) -> Result<(usize, Option<Amount>), DecodeError> {
    let (word, mut bytes) = (reader.u32()?, [0; size_of::<Amount>()]);
    let (row, length) = (word as usize >> 8, word as u8);
    if length == UNCHANGED {
        return Ok((row, None));
    }
    let zeros = bytes.len().checked_sub(length.into()).ok_or(DecodeError::Long)?;
    bytes[zeros..].copy_from_slice(reader.take(length.into())?);
    Ok((row, Some(Amount(u128::from_be_bytes(bytes)))))
}

/// The entry of each row of a batch, by the row's number.
#[derive(Default)]
pub struct RowKeys(Vec<(Path, Tag, AssetIndex)>);

impl RowKeys {
    pub fn note(&mut self, partitioned: &PartitionedRows) {
        for row in partitioned.0.iter().flat_map(|run| run.rows()) {
            let number = row.number as usize;
            if number >= self.0.len() {
                self.0.resize(number + 1, Default::default());
            }
            self.0[number] = (row.path, row.tag, row.asset);
        }
    }

    /// From all of one slice's writes in order, the open delta that `summary` names, or an error.
    pub fn delta<'a>(
        &self,
        (batch, slice, blinder): (BatchNumber, usize, Blinder),
        writes: impl Iterator<Item = &'a [u8]>,
        summary: &SliceSummary,
    ) -> Result<Bytes, DecodeError> {
        let mut written = Vec::new();
        for mut reader in writes.map(Reader::new) {
            while !reader.rest().is_empty() {
                let (row, amount) = read_write(&mut reader)?;
                written.push((self.0.get(row).ok_or(DecodeError::Invalid("no such row"))?, amount));
            }
        }
        // Stable, and quick over the steps' runs.
        written.sort_by_key(|((path, ..), _)| path);
        let entries = written.chunk_by(|(one, _), (next, _)| one.0 == next.0);
        let records = Vec::from_iter(entries.filter_map(|writes| {
            let &(&(_, tag, asset), amount) = writes.last()?;
            Some(OpenRecord { tag, asset, amount: amount? })
        }));
        let open = encode_slice(batch, slice, blinder, records.into_iter());
        if Digest::of(&open) != summary.open {
            return Err(DecodeError::Invalid("a delta is not the one that its summary names"));
        }
        Ok(open.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_write_of_each_entry_counts_and_no_damaged_copy_passes() {
        let amounts = (0..128).step_by(7).map(|bits| 1 << bits).chain([0, u128::MAX]);
        let record = |(amount, n): (u128, u8)| OpenRecord {
            tag: Tag([n; 32]),
            asset: n.into(),
            amount: Amount(amount),
        };
        let records = Vec::from_iter(amounts.zip(0..).map(record));
        // Each entry has two rows, and one more entry ends where it began.
        let entries = records.len() as u32 + 1;
        let key = |row: u32| (row % entries) as u8;
        let keys = (0..2 * entries).map(key).map(|n| (Path([n; 32]), Tag([n; 32]), n.into()));
        let keys = RowKeys(keys.collect());
        let (mut early, mut late) = (Vec::new(), Vec::new());
        for row in (0..entries).rev() {
            encode_write(row, Some(Amount(5)), &mut early);
            encode_write(entries + row, records.get(row as usize).map(|it| it.amount), &mut late);
        }

        let place @ (batch, slice, blinder) = (BatchNumber(7), 3, Blinder([9; 32]));
        let open = encode_slice(batch, slice, blinder, records.into_iter());
        let summary = SliceSummary { open: Digest::of(&open), ..Default::default() };
        let delta = |late: &[u8]| keys.delta(place, [&early[..], late].into_iter(), &summary);
        assert_eq!(delta(&late).unwrap(), open);
        for byte in 0..late.len() {
            let mut flipped = late.clone();
            flipped[byte] ^= 0x80;
            assert!(delta(&flipped).is_err() && delta(&late[..byte]).is_err());
        }
    }
}
