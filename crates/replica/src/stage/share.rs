//! One slice's share of the open batch.
//!
//! The working version of the tree holds each entry's running balance, so there is no table of
//! entries beside it. Only a sum that the tree cannot hold is kept aside, until later rows bring it
//! back in range. The delta is read off what each step wrote.

use std::collections::BTreeMap;

use rootbook_engine::Error;
use rootbook_feed::Inserts;
use rootbook_protocol::{Amount, AssetList, Blinder, OpenRecord, Path, Totals, ValueHash};
use rootbook_submit::{BadRows, Kind, Reason};

use super::draft::{Draft, Write};
use super::net::{Net, OutOfRange};
use super::rows::Rows;
use super::tagging::{Run, TaggedRow};
use super::write_reports::encode_write;
use crate::slice::Slice;

/// Each redraft copies the whole draft. So it waits for this many rows, and for this share of those
/// that it has. Fewer would leave less for the close.
const ROWS_A_REDRAFT: usize = 96;
const DRAFTED_FOR_EACH_NEW_ROW: usize = 8;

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
    /// On a worker: each entry that is back where it began, with the number of one of its rows.
    undone: BTreeMap<Path, u32>,
    draft: Draft,
    /// The slice's, after the draft. `None` while that has changed nothing.
    totals: Option<Totals>,
    /// Whether the draft has two rows of one entry.
    has_repeats: bool,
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
        Self {
            kind,
            blinder,
            rows: Rows::default(),
            outcomes: Vec::new(),
            writes: Vec::new(),
            held: BTreeMap::new(),
            reported: has_head.then_some(0),
            undone: BTreeMap::new(),
            draft: Draft::with_room(0, 0),
            totals: None,
            has_repeats: false,
        }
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

    /// Follows a step.
    pub fn redraft_if_due(&mut self, slice: &Slice<OpenRecord>) {
        let drafted = self.draft.row_count();
        if self.rows.len() - drafted >= ROWS_A_REDRAFT.max(drafted / DRAFTED_FOR_EACH_NEW_ROW) {
            self.redraft(slice);
        }
    }

    fn redraft(&mut self, slice: &Slice<OpenRecord>) {
        assert_eq!(self.waiting(), 0, "a step has taken every row");
        let drafted = self.draft.row_count();
        let mut merge = self.draft.merge(self.rows.len() - drafted);
        for entry in self.rows.entries_from(drafted) {
            self.has_repeats |= merge.add_rows(entry) || entry.places().nth(1).is_some();
            let outcomes = entry.places().filter_map(|place| self.outcomes[place]);
            let mut writes = outcomes.map(|write| self.writes[write as usize]);
            let Some(first) = writes.next() else { continue };
            let write = Write { old: first.old, ..writes.next_back().unwrap_or(first) };
            let &TaggedRow { path, tag, asset, number, .. } = entry.any_row();
            let record = OpenRecord { tag, asset, amount: write.new };
            let totals =
                self.totals.get_or_insert_with(|| Totals::clone(&slice.slice_totals().totals));
            totals.remove(&OpenRecord { amount: write.old, ..record });
            totals.add(&record);
            if merge.add_change(path, record, write) {
                self.undone.remove(&path);
            } else if self.reported.is_some() {
                self.undone.insert(path, number);
            }
        }
        self.draft = merge.finish();
    }

    fn bad_rows(&mut self) -> Option<BadRows> {
        if self.held.is_empty() && !(self.kind == Kind::Balances && self.has_repeats) {
            return None;
        }
        BadRows::join(self.rows.entries_from(0).filter_map(
            |entry| match entry.duplicate(self.kind) {
                Some((row, first_row)) => Some(Reason::Duplicate { row, first_row }.into()),
                None => self.held.get(&entry.any_row().path).map(|&(_, fault)| entry.blame(fault)),
            },
        ))
    }

    /// Brings the slice's totals up to the batch and encodes its delta, or names its bad rows.
    pub fn close(mut self, slice: &mut Slice<OpenRecord>) -> Result<Encoded, BadRows> {
        self.redraft(slice);
        if let Some(bad_rows) = self.bad_rows() {
            return Err(bad_rows);
        }
        let mut unreported = self.report();
        self.undone.values().for_each(|&row| encode_write(row, None, &mut unreported));
        self.draft.write_heads(slice.staged_batch(), slice.number(), self.blinder);
        slice.close_at(self.totals, self.blinder);
        let inserts = self.draft.inserts();
        let Draft { open, blind, rows, .. } = self.draft;
        Ok(Encoded { open, blind, inserts, unreported, rows })
    }
}
