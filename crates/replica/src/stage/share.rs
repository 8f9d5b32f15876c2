//! One slice's share of the open batch.
//!
//! The working version of the tree holds each entry's running balance, so there is no table of
//! entries beside it. Only a sum that the tree cannot hold is kept aside, until later rows bring it
//! back in range. The close sorts the rows once, and reads the delta off what each step wrote.

use std::collections::BTreeMap;

use rootbook_feed::Inserts;
use rootbook_protocol::encode_slice;
use rootbook_protocol::{Amount, AssetList, Blinder, Leaf, OpenRecord, Path, ValueHash};
use rootbook_store::Error;
use rootbook_submit::{Kind, Reason};

use super::net::{Net, OutOfRange};
use super::rows::Rows;
use super::tagging::{Run, TaggedRow};
use super::write_reports::encode_write;
use crate::slice::Slice;

pub struct Share {
    kind: Kind,
    blinder: Blinder,
    rows: Rows,
    /// For each row that a step has taken: on an entry's first row of the step, the place in
    /// `writes` of what the step did to it, if anything.
    outcomes: Vec<Option<u32>>,
    writes: Vec<Write>,
    /// What is still to be added to the balance in the tree, and why it cannot be.
    held: BTreeMap<Path, (Net, OutOfRange)>,
    /// On a worker: how many of the outcomes its head has been told.
    reported: Option<usize>,
}

/// What one step did to one entry.
struct Write {
    old: Amount,
    new: Amount,
    value_hash: ValueHash,
}

/// The three things that are hashed for a slice.
pub struct Encoded {
    pub open: Vec<u8>,
    pub blind: Vec<u8>,
    pub inserts: Inserts,
    /// On a worker: the writes that its head has yet to be told.
    pub unreported: Vec<u8>,
    pub rows: Vec<u8>,
}

impl Share {
    pub fn new(kind: Kind, blinder: Blinder, has_head: bool) -> Self {
        let (rows, outcomes, writes, held) = Default::default();
        Self { kind, blinder, rows, outcomes, writes, held, reported: has_head.then_some(0) }
    }

    /// The rows that steps have taken since the last [`Self::report`].
    pub fn unreported(&self) -> usize {
        self.reported.map_or(0, |reported| self.outcomes.len() - reported)
    }

    /// What those steps wrote.
    pub fn report(&mut self) -> Vec<u8> {
        let (first, mut out) = (self.outcomes.len() - self.unreported(), Vec::new());
        for (row, outcome) in self.rows.as_slice()[first..].iter().zip(&self.outcomes[first..]) {
            if let Some(write) = *outcome {
                encode_write(row.number, Some(self.writes[write as usize].new), &mut out);
            }
        }
        self.reported = self.reported.map(|_| self.outcomes.len());
        out
    }

    /// The rows that no step has taken yet.
    pub fn waiting(&self) -> usize {
        self.rows.len() - self.outcomes.len()
    }

    /// Copies the slice's rows out of `runs`. They wait for the next step.
    pub fn gather(&mut self, slice: &Slice<OpenRecord>, runs: &[Run]) {
        let incoming = runs.iter().map(|run| run.in_slice(slice.number()));
        self.rows.reserve(incoming.clone().map(|rows| rows.len()).sum());
        incoming.for_each(|rows| self.rows.extend(rows));
    }

    /// Gathers, and starts the reads from disk that the rows' step will need.
    pub fn gather_ahead(&mut self, slice: &Slice<OpenRecord>, runs: &[Run]) {
        let first = self.rows.len();
        self.gather(slice, runs);
        if first < self.rows.len() {
            slice.start_reading(&Vec::from_iter(
                self.rows.as_slice()[first..].iter().map(|row| row.path),
            ));
        }
    }

    /// Nets the waiting rows, and amends the working version.
    pub fn step(&mut self, slice: &mut Slice<OpenRecord>, assets: &AssetList) -> Result<(), Error> {
        let (first, waiting) = (self.outcomes.len(), self.waiting());
        self.outcomes.resize(self.rows.len(), None);
        let (mut paths, mut nets) = (Vec::with_capacity(waiting), Vec::with_capacity(waiting));
        for entry in self.rows.entries_from(first) {
            let path = entry.any_row().path;
            let net =
                entry.added_to(self.held.remove(&path).map_or(Net::default(), |(net, _)| net));
            if self.kind == Kind::Balances || !net.is_zero() {
                paths.push(path);
                nets.push((entry.first_place(), net));
            }
        }
        if paths.is_empty() {
            return Ok(());
        }

        let first_write = self.writes.len();
        self.writes.reserve(paths.len());
        let changes = slice.amend(assets, &paths, |index, old| {
            let (place, net) = nets[index];
            let (row, old) =
                (&self.rows.as_slice()[place], old.map_or(Amount::ZERO, |it| it.amount));
            let base = if self.kind == Kind::Changes { old.0 } else { 0 };
            let new = net.applied_to(base).map(Amount).unwrap_or_else(|out_of_range| {
                self.held.insert(row.path, (net, out_of_range));
                old
            });
            if new != old {
                self.outcomes[place] = Some(self.writes.len() as u32);
                self.writes.push(Write { old, new, value_hash: ValueHash::ZERO });
            }
            (new != Amount::ZERO).then_some(OpenRecord {
                tag: row.tag,
                asset: row.asset,
                amount: new,
            })
        })?;
        let writes = &mut self.writes[first_write..];
        assert_eq!(writes.len(), changes.len(), "the store drops exactly what changes nothing");
        writes
            .iter_mut()
            .zip(&changes)
            .for_each(|(write, change)| write.value_hash = change.value_hash);
        Ok(())
    }

    /// Brings the rows back into the cache, which early ones left long ago. Read in order they
    /// stream back in, where the walk by path would wait for each.
    fn warm(&self) {
        let rows =
            self.rows.as_slice().iter().map(|row| row.path.0[0] ^ row.tag.0[31] ^ row.amount as u8);
        let writes = self.writes.iter().map(|write| write.value_hash.0[0]);
        std::hint::black_box(rows.chain(writes).fold(0, |all, byte| all ^ byte));
    }

    /// Brings the slice's totals up to the batch and encodes its delta, or names its first bad row.
    pub fn close(mut self, slice: &mut Slice<OpenRecord>) -> Result<Encoded, Reason> {
        assert_eq!(self.waiting(), 0, "a step has taken every row");
        self.warm();
        let (mut rows, mut unreported) = (self.rows.digest_buffer(), self.report());
        let (mut changes, mut refusals) = (Vec::with_capacity(self.writes.len()), Vec::new());
        for entry in self.rows.entries_from(0) {
            let row = entry.any_row();
            if let Some((row, first_row)) = entry.duplicate(self.kind) {
                refusals.push(Reason::Duplicate { row, first_row });
            } else if let Some(&(_, out_of_range)) = self.held.get(&row.path) {
                refusals.push(entry.blame(out_of_range));
            }
            entry.write_for_digest(&mut rows);
            let outcomes = entry.places().filter_map(|place| self.outcomes[place]);
            let mut writes = outcomes.map(|write| &self.writes[write as usize]);
            if let Some(first) = writes.next() {
                let last = writes.next_back().unwrap_or(first);
                if first.old != last.new {
                    changes.push((row, first.old, last));
                } else if self.reported.is_some() {
                    encode_write(row.number, None, &mut unreported);
                }
            }
        }
        if let Some(first) = refusals.into_iter().min_by_key(Reason::row) {
            return Err(first);
        }

        let record =
            |row: &TaggedRow, amount| OpenRecord { tag: row.tag, asset: row.asset, amount };
        let (batch, number) = (slice.staged_batch(), slice.number());
        let open = changes.iter().map(|&(row, _, last)| record(row, last.new));
        let blind = changes
            .iter()
            .map(|(row, _, last)| Leaf { path: row.path, value_hash: last.value_hash });
        let moved =
            changes.iter().map(|&(row, old, last)| (Some(record(row, old)), record(row, last.new)));
        slice.close(moved, Some(self.blinder));
        Ok(Encoded {
            open: encode_slice(batch, number, self.blinder, open),
            blind: encode_slice(batch, number, Blinder::ZERO, blind),
            inserts: Inserts::of(changes.iter().map(|&(_, old, _)| old == Amount::ZERO)),
            unreported,
            rows,
        })
    }
}
