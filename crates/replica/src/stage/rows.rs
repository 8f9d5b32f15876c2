//! Rows kept as they came, and read entry by entry in path order.

use rootbook_protocol::{Digest, sha256};
use rootbook_submit::{BadRows, Kind, Reason, Shortfall, Sign};

use super::net::{Net, OutOfRange};
use super::tagging::TaggedRow;

/// In the digest of the rows, a row is a path, a sign and an amount.
pub const DIGESTED_ROW_BYTES: usize = 32 + 1 + 16;

/// A path's first four bytes, then a row's place. Sorting these settles nearly every comparison
/// without a look at the row, and leaves an entry's rows in the order of their coming.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key(u64);

impl Key {
    fn new(row: &TaggedRow, place: usize) -> Self {
        let leading = u32::from_be_bytes(*row.path.0.first_chunk().expect("4 of 32"));
        Self(u64::from(leading) << 32 | place as u64)
    }

    fn place(self) -> usize {
        self.0 as u32 as usize
    }

    fn starts_like(&self, other: &Self) -> bool {
        self.0 >> 32 == other.0 >> 32
    }
}

#[derive(Default)]
pub struct Rows {
    rows: Vec<TaggedRow>,
    keys: Vec<Key>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn as_slice(&self) -> &[TaggedRow] {
        &self.rows
    }

    pub fn reserve(&mut self, more: usize) {
        self.rows.reserve(more);
        self.keys.reserve(more);
    }

    pub fn extend(&mut self, rows: impl Iterator<Item = TaggedRow>) {
        let first = self.len();
        self.rows.extend(rows);
        let added = self.rows[first..].iter().zip(first..);
        self.keys.extend(added.map(|(row, place)| Key::new(row, place)));
    }

    /// The entries of the rows from place `first` on, in path order. No earlier call may have had
    /// rows on both sides of `first`.
    pub fn entries_from(&mut self, first: usize) -> impl Iterator<Item = Entry<'_>> {
        let (rows, keys) = (&self.rows[..], &mut self.keys[first..]);
        let path = |key: &Key| &rows[key.place()].path;
        keys.sort_unstable();
        for alike in keys.chunk_by_mut(Key::starts_like).filter(|alike| alike.len() > 1) {
            alike.sort_by_key(path);
        }
        let by_entry = keys.chunk_by(move |a, b| a.starts_like(b) && path(a) == path(b));
        by_entry.map(move |keys| Entry { rows, keys })
    }

    /// An empty buffer with room for [`Entry::write_for_digest`] of every entry.
    pub fn digest_buffer(&self) -> Vec<u8> {
        Vec::with_capacity(self.len() * DIGESTED_ROW_BYTES)
    }
}

/// The digest of a batch's rows, from each slice's. Saved headers depend on it, so it never
/// changes.
pub fn join_digests(kind: Kind, slices: &[Digest]) -> Digest {
    Digest(sha256(&[&[kind as u8], &Vec::from_iter(slices.iter().flat_map(|digest| digest.0))]))
}

/// Some rows of one entry: at least one.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    rows: &'a [TaggedRow],
    keys: &'a [Key],
}

impl<'a> Entry<'a> {
    /// Where the rows are kept, in rising order.
    pub fn places(self) -> impl DoubleEndedIterator<Item = usize> {
        self.keys.iter().map(|key| key.place())
    }

    pub fn first_place(self) -> usize {
        self.keys[0].place()
    }

    /// For its path, tag and asset, which all the rows share.
    pub fn any_row(self) -> &'a TaggedRow {
        &self.rows[self.first_place()]
    }

    fn rows(self) -> impl Iterator<Item = &'a TaggedRow> {
        self.places().map(|place| &self.rows[place])
    }

    pub fn added_to(self, net: Net) -> Net {
        self.rows().fold(net, |net, row| net.add(row.sign, row.amount))
    }

    /// The number of the first row that moves anything, in the direction of `sign` if one is given.
    pub fn first_moving(self, sign: Option<Sign>) -> Option<u32> {
        let moves = |row: &&TaggedRow| row.amount != 0 && sign.is_none_or(|sign| sign == row.sign);
        self.rows().filter(moves).map(|row| row.number).min()
    }

    /// The second row and the first, if this `kind` of batch may name an entry only once.
    pub fn duplicate(self, kind: Kind) -> Option<(u32, u32)> {
        (kind == Kind::Balances && self.keys.len() > 1).then(|| {
            let mut numbers = Vec::from_iter(self.rows().map(|row| row.number));
            numbers.sort_unstable();
            (numbers[1], numbers[0])
        })
    }

    pub fn blame(self, out_of_range: OutOfRange) -> BadRows {
        let first = |sign| self.first_moving(Some(sign)).expect("some row took it out of range");
        match out_of_range {
            OutOfRange::Overdraft { by: amount } => {
                let row = first(Sign::Minus);
                BadRows {
                    first: Reason::Overdraft { row }.into(),
                    shortfalls: vec![Shortfall { row, amount }],
                }
            }
            OutOfRange::Overflow => Reason::Overflow { row: first(Sign::Plus) }.into(),
        }
    }

    /// Writes the rows in an order that does not depend on how they came.
    pub fn write_for_digest(self, out: &mut Vec<u8>) {
        let (path, signed) = (&self.any_row().path, |row: &TaggedRow| (row.sign, row.amount));
        let mut write = |(sign, amount): (Sign, u128)| {
            out.extend_from_slice(&path.0);
            out.push(u8::from(sign == Sign::Minus));
            out.extend_from_slice(&amount.to_be_bytes());
        };
        if self.keys.len() == 1 {
            return write(signed(self.any_row()));
        }
        let mut amounts = Vec::from_iter(self.rows().map(signed));
        amounts.sort_unstable();
        amounts.into_iter().for_each(write);
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{Path, Tag};

    use super::*;

    /// Paths that share a key's four bytes are too rare for a test of real rows to meet.
    #[test]
    fn paths_that_differ_only_in_their_last_byte_are_sorted_and_kept_apart() {
        let row = |last: u8| {
            let path = Path(std::array::from_fn(|byte| if byte == 31 { last } else { 7 }));
            TaggedRow { path, tag: Tag::ZERO, amount: 1, sign: Sign::Plus, asset: 0, number: 0 }
        };
        let places = |rows: &mut Rows, first| -> Vec<Vec<usize>> {
            rows.entries_from(first).map(|entry| entry.places().collect()).collect()
        };
        let mut rows = Rows::default();
        rows.extend([3, 1, 3].map(row).into_iter());
        assert_eq!(places(&mut rows, 0), [vec![1], vec![0, 2]]);
        rows.extend([2, 1].map(row).into_iter());
        assert_eq!(places(&mut rows, 3), [vec![4], vec![3]]);
        assert_eq!(places(&mut rows, 0), [vec![1, 4], vec![3], vec![0, 2]]);
    }
}
