//! CSV: picking our three columns out of each row.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use rootbook_submit::Kind;

use super::account;
use super::cells::{Cell, Cells, Record};
use super::number::{self, DecimalMark};
use super::row::RawRow;
use super::spare::Watch;
use crate::{Cause, Error};

/// What the header says about the rows below it.
pub struct Table {
    pub kind: Kind,
    pub separator: u8,
    /// Whether the file puts a space after each separator.
    pub spaced: bool,
    /// Whether we wrote it, and so put an apostrophe before some accounts.
    pub is_our_list: bool,
    pub account: usize,
    /// Only a list of accounts may lack these two.
    pub asset: Option<usize>,
    pub amount: Option<usize>,
    pub columns: usize,
    /// Columns up to the last one with a name.
    pub named_columns: usize,
    /// Spare columns whose values may change what a row means, with their names.
    pub watched: Vec<(usize, String, Watch)>,
    pub spill: Spill,
}

/// Where rows leave out their last cells, `1,000` may be one amount, or an amount and a note. The
/// two signs may be in different blocks, which are read on different threads.
#[derive(Default)]
pub struct Spill {
    has_short_row: AtomicBool,
    doubtful_line: OnceLock<u64>,
}

impl Table {
    pub fn rows(
        &self,
        text: &str,
        first_line: u64,
        mut take: impl FnMut(RawRow) -> Result<(), Cause>,
    ) -> Result<(), Error> {
        let mut cells = Cells::new(text, first_line, self.separator, self.spaced);
        let mut has_short_row = false;
        while let Some((line, record)) = cells.next_row() {
            let Record { cells, text, lines } = record.map_err(|cause| cause.at(line))?;
            if cells.iter().all(Cell::is_blank) && !self.lists_blank_name(cells) {
                continue;
            } else if lines > 1 && !self.quotes_asset(cells) && self.rows_within(text) > 1 {
                return Err(Cause::RowsInQuotes.at(line));
            }
            let row = self.pick(line, cells).map_err(|cause| cause.at(line))?;
            if cells.len() < self.named_columns && !has_short_row {
                if !text.ends_with(['\n', '\r']) && self.amount.is_some() {
                    return Err(Cause::LastRowCutShort.at(line));
                }
                has_short_row = true;
            }
            if self.spill.doubtful_line.get().is_none() && self.may_have_spilt(cells) {
                self.spill.doubtful_line.get_or_init(|| line);
            }
            for (place, name, watch) in &self.watched {
                let value = cells.get(*place).map_or("", |cell| &cell.text);
                watch.check(name, value, self.kind, row.amount).map_err(|cause| cause.at(line))?;
            }
            take(row).map_err(|cause| cause.at(line))?;
        }
        self.spill.has_short_row.fetch_or(has_short_row, Ordering::Relaxed);
        // Of two threads with a sign each, at least one then sees both.
        fence(Ordering::SeqCst);
        match self.spill.doubtful_line.get() {
            Some(&line) if self.spill.has_short_row.load(Ordering::Relaxed) => {
                Err(Cause::SpiltAmount.at(line))
            }
            _ => Ok(()),
        }
    }

    /// Columns up to the last of ours.
    pub fn needed_columns(&self) -> usize {
        self.account.max(self.asset.max(self.amount).unwrap_or(0)) + 1
    }

    pub fn pick<'a>(&self, line: u64, row: &'a [Cell]) -> Result<RawRow<'a>, Cause> {
        let needed = self.needed_columns();
        // An unquoted `1,5` pushes its second half into the next column, so a row that runs long
        // is trusted only if its spare cells are empty and could not have been pushed there.
        let runs_long =
            row.iter().skip(self.named_columns.max(needed)).any(|cell| !cell.is_blank());
        let spills = runs_long
            && (row.len() > self.columns
                || self.amount == Some(self.named_columns - 1)
                || self.may_have_spilt(row));
        let shifted = row.len() > self.columns && self.named_columns > needed;
        if row.len() < needed || spills || shifted {
            return Err(Cause::CellCount { found: row.len(), expected: self.named_columns });
        }
        let cell = &row[self.account];
        let account = if cell.quoted { &cell.text } else { account::unquoted(&cell.text)? };
        // A spreadsheet has to quote a decimal comma between commas, so those quotes say nothing.
        if account::is_rounded(account)
            && account.contains(char::from(self.separator))
            && !self.quotes_asset(row)
        {
            return Err(Cause::RoundedAccount);
        } else if !cell.quoted && account::has_escape(account, self.separator) {
            return Err(Cause::UnquotedEscape);
        } else if self.is_our_list && account.starts_with('\'') {
            return Err(Cause::MarkedAsText);
        } else if self
            .asset
            .is_some_and(|at| !row[at].quoted && row[at].text.trim_end().ends_with('.'))
        {
            return Err(Cause::UnquotedFullStop);
        }
        let text = |column: Option<usize>| column.map_or("", |column| &row[column].text);
        let is = |text: &str, name| text.trim().eq_ignore_ascii_case(name);
        if is(account, "account")
            && self.asset.map_or(!cell.quoted, |_| is(text(self.asset), "asset"))
            && !DecimalMark::reads(text(self.amount).trim())
        {
            return Err(Cause::RepeatedHeader);
        } else if number::is_rounded(text(self.amount)) {
            return Err(Cause::RoundedAmount);
        }
        Ok(RawRow { line, account, asset: text(self.asset), amount: text(self.amount) })
    }

    /// In a list with nothing but names, quotes are all that tells one of white space from a blank row.
    fn lists_blank_name(&self, row: &[Cell]) -> bool {
        self.asset.or(self.amount).is_none()
            && row.get(self.account).is_some_and(|cell| cell.quoted && !cell.text.is_empty())
    }

    /// No asset has a quote of its own, so this shows an export that quotes its cells.
    fn quotes_asset(&self, row: &[Cell]) -> bool {
        self.asset.and_then(|at| row.get(at)).is_some_and(|cell| cell.quoted)
    }

    /// Whether the amount and the cell after it also read as one number.
    fn may_have_spilt(&self, row: &[Cell]) -> bool {
        let Some([amount, next, ..]) = self.amount.map(|at| &row[at..]) else { return false };
        self.separator == b','
            && row.len() > self.needed_columns()
            && !(amount.quoted || next.quoted)
            && next.text.starts_with(|char: char| char.is_ascii_digit())
            && DecimalMark::reads(next.text.trim_end())
            && DecimalMark::reads(format!("{},{}", amount.text, next.text).trim())
    }

    pub fn is_row(&self, row: &RawRow) -> bool {
        (self.amount.is_none() || DecimalMark::reads(row.amount.trim()))
            && (self.asset.is_none() || row.asset().is_ok())
    }

    /// Our cells of a line, if its quotes mean nothing and it may have any number of spare cells.
    pub fn split<'a>(&self, line: &'a str) -> Option<RawRow<'a>> {
        let cell =
            |at| line.split(char::from(self.separator)).nth(at).map(|it| it.trim_matches('"'));
        let (asset, amount) = (cell(self.asset?)?, cell(self.amount?)?);
        Some(RawRow { line: 0, account: cell(self.account).unwrap_or(""), asset, amount })
    }

    /// How many lines of `text` would be rows in an export that quotes nothing.
    pub fn rows_within(&self, text: &str) -> usize {
        let lines = text.trim_end_matches(['\n', '\r']).split(['\n', '\r']);
        let cells = |line| str::split(line, char::from(self.separator));
        // An address has a space after each comma.
        let is_row = |line| {
            self.split(line).is_some_and(|row| {
                self.is_row(&row) && (self.spaced || !row.asset.starts_with(' '))
            })
        };
        // Text such as `USD 1,250,000` reads as a row that leaves out its last cells. But a stray
        // quote ends in a row, and in neither its asset nor its amount.
        let may_be_short = lines.clone().next_back().is_some_and(|last| {
            let is_ours = |at| [self.asset, self.amount].contains(&Some(at));
            is_row(last) && !cells(last).enumerate().any(|(at, it)| is_ours(at) && it.contains('"'))
        });
        let is_long_enough = |line| may_be_short || cells(line).count() >= self.named_columns;
        lines.filter(|&line| is_long_enough(line) && is_row(line)).count()
    }
}
