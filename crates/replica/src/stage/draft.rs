//! One slice's deltas and rows as they will be hashed, kept up while the batch is open.
//!
//! Sorting, totalling and encoding every row took half of a streamed close. With a draft, the close
//! does that for the last few rows, and copies the rest in long runs.

use std::cmp::Ordering;

use rootbook_feed::Inserts;
use rootbook_protocol::{
    Amount, BatchNumber, Blinder, Encoded as _, Form, Leaf, OpenRecord, Path, Record, SliceHead,
    ValueHash,
};

use super::rows::{DIGESTED_ROW_BYTES, Entry};

/// What some steps did to one entry.
#[derive(Clone, Copy)]
pub struct Write {
    pub old: Amount,
    pub new: Amount,
    pub value_hash: ValueHash,
}

/// Each list is in order of path.
pub struct Draft {
    /// Each delta begins with room for its head.
    pub open: Vec<u8>,
    pub blind: Vec<u8>,
    pub rows: Vec<u8>,
    /// What each changed entry held before the batch.
    olds: Vec<Amount>,
}

/// Makes a draft from an earlier one and the entries of later rows, which come in order of path.
pub struct Merge<'a> {
    earlier: &'a Draft,
    /// How many of its rows and changes are passed.
    rows: usize,
    changes: usize,
    merged: Draft,
}

impl Draft {
    pub fn with_room(rows: usize, changes: usize) -> Self {
        let delta = |form: Form| {
            let mut bytes = Vec::with_capacity(offset(form, changes));
            bytes.resize(form.head_bytes(), 0);
            bytes
        };
        Self {
            open: delta(Form::Open),
            blind: delta(Form::Blind),
            rows: Vec::with_capacity(rows * DIGESTED_ROW_BYTES),
            olds: Vec::with_capacity(changes),
        }
    }

    pub fn row_count(&self) -> usize {
        self.rows.len() / DIGESTED_ROW_BYTES
    }

    pub fn merge(&self, more_rows: usize) -> Merge<'_> {
        let merged = Self::with_room(self.row_count() + more_rows, self.olds.len() + more_rows);
        Merge { earlier: self, rows: 0, changes: 0, merged }
    }

    pub fn inserts(&self) -> Inserts {
        Inserts::of(self.olds.iter().map(|&old| old == Amount::ZERO))
    }

    pub fn write_heads(&mut self, batch: BatchNumber, slice: usize, blinder: Blinder) {
        let count = self.olds.len() as u64;
        for (delta, blinder) in [(&mut self.open, Some(blinder)), (&mut self.blind, None)] {
            let head = SliceHead { batch, slice, count, blinder }.encode();
            delta[..head.len()].copy_from_slice(&head);
        }
    }
}

impl Merge<'_> {
    /// Says whether earlier rows named the entry too.
    pub fn add_rows(&mut self, entry: Entry<'_>) -> bool {
        let rest = &self.earlier.rows.as_chunks::<DIGESTED_ROW_BYTES>().0[self.rows..];
        let (before, same) = find(rest, &entry.any_row().path);
        let rows = &mut self.merged.rows;
        let start = rows.len() + before * DIGESTED_ROW_BYTES;
        rows.extend_from_slice(rest[..before + same].as_flattened());
        entry.write_for_digest(rows);
        if same > 0 {
            rows[start..].as_chunks_mut::<DIGESTED_ROW_BYTES>().0.sort();
        }
        self.rows += before + same;
        same > 0
    }

    /// `record` is the entry after `write`. Says whether that differs from before the batch.
    pub fn add_change(&mut self, path: Path, record: OpenRecord, write: Write) -> bool {
        let rest = &self.earlier.blind[offset(Form::Blind, self.changes)..];
        let (before, same) = find(rest.as_chunks::<{ Leaf::BYTES }>().0, &path);
        self.copy_changes(before);
        let old = if same > 0 { self.earlier.olds[self.changes] } else { write.old };
        self.changes += same;
        if old != write.new {
            Record::write(&record, &mut self.merged.open);
            Record::write(&Leaf { path, value_hash: write.value_hash }, &mut self.merged.blind);
            self.merged.olds.push(old);
        }
        old != write.new
    }

    fn copy_changes(&mut self, count: usize) {
        if count == 0 {
            return;
        }
        let Self { earlier, merged, changes, .. } = self;
        let bytes = |form| offset(form, *changes)..offset(form, *changes + count);
        merged.open.extend_from_slice(&earlier.open[bytes(Form::Open)]);
        merged.blind.extend_from_slice(&earlier.blind[bytes(Form::Blind)]);
        merged.olds.extend_from_slice(&earlier.olds[*changes..][..count]);
        *changes += count;
    }

    pub fn finish(mut self) -> Draft {
        self.copy_changes(self.earlier.olds.len() - self.changes);
        self.merged.rows.extend_from_slice(&self.earlier.rows[self.rows * DIGESTED_ROW_BYTES..]);
        self.merged
    }
}

fn offset(form: Form, records: usize) -> usize {
    form.head_bytes() + records * form.record_bytes()
}

/// How many of `records` begin with an earlier path, and how many then with this one. They are cold
/// and about to be copied, so a walk costs less than a search.
fn find<const BYTES: usize>(records: &[[u8; BYTES]], path: &Path) -> (usize, usize) {
    let leading = |bytes: &[u8]| u64::from_be_bytes(*bytes.first_chunk().expect("8 of 32"));
    let order = |record: &[u8; BYTES]| {
        leading(record).cmp(&leading(&path.0)).then_with(|| record[..path.0.len()].cmp(&path.0))
    };
    let before = records.iter().take_while(|it| order(it) == Ordering::Less).count();
    (before, records[before..].iter().take_while(|it| order(it) == Ordering::Equal).count())
}
