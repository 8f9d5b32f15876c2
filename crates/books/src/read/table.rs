//! CSV: finding the header, and picking our three columns out of each row.

use rootbook_submit::Kind;

use super::account;
use super::blocks::split_line;
use super::cells::{Cell, Cells};
use super::number::DecimalMark;
use super::row::{RawRow, Wanted, amount_column};
use crate::{Cause, Error};

const SEPARATORS: [u8; 4] = *b",;\t|";
const MOST_TITLE_LINES: u64 = 100;

/// What the header says about the rows below it.
pub struct Table {
    pub kind: Kind,
    pub separator: u8,
    spaced: bool,
    account: usize,
    /// Only a list of accounts may lack these two.
    pub asset: Option<usize>,
    amount: Option<usize>,
    columns: usize,
    /// Columns up to the last one with a name.
    named_columns: usize,
}

impl Table {
    /// Skips any title. Returns the table, the header's line, and the text below the header.
    pub fn find(text: &str, wanted: Wanted) -> Result<(Self, u64, &str), Error> {
        let mut rest = text;
        let mut nearest_miss = None;
        for line in 1..=MOST_TITLE_LINES + 1 {
            let (header, below) = split_line(rest);
            for separator in SEPARATORS {
                match Self::from_header(header, separator, wanted) {
                    Some(Ok(table)) => {
                        table.check_title(&text[..text.len() - rest.len()], line)?;
                        return Ok((table, line, below));
                    }
                    Some(Err(cause)) => drop(nearest_miss.get_or_insert(cause.at(line))),
                    None => {}
                }
            }
            rest = below;
        }
        Err(nearest_miss.unwrap_or_else(|| match wanted {
            Wanted::Amounts => other_header(text).unwrap_or(Cause::NoHeader.at(1)),
            Wanted::Accounts => Cause::MissingColumn("account").at(1),
        }))
    }

    /// `None` if the line looks nothing like our header.
    fn from_header(header: &str, separator: u8, wanted: Wanted) -> Option<Result<Self, Cause>> {
        let spaced = header.as_bytes().windows(2).any(|pair| pair == [separator, b' ']);
        let mut cells = Cells::new(header, 1, separator, spaced);
        let names = cells.next_row()?.1.ok()?.iter().map(|cell| cell.text.trim().to_lowercase());
        let names: Vec<String> = names.collect();
        let has = |name: &str| names.iter().any(|found| found == name);
        let ours = ["account", "asset", "balance", "change"].into_iter().filter(|name| has(name));
        if ours.count() < 2 && !(wanted == Wanted::Accounts && has("account")) {
            return None;
        }
        let column = |name: &'static str| {
            let mut found = (0..names.len()).filter(|&index| names[index] == name);
            match (found.next(), found.next()) {
                (Some(index), None) => Ok(index),
                (Some(_), Some(_)) => Err(Cause::RepeatedColumn(name)),
                (None, _) => Err(Cause::MissingColumn(name)),
            }
        };
        let detail = |name| match wanted {
            Wanted::Accounts if !has(name) => Ok(None),
            _ => column(name).map(Some),
        };
        Some(wanted.kind_with(has("balance"), has("change")).and_then(|kind| {
            Ok(Self {
                kind,
                separator,
                spaced,
                account: column("account")?,
                asset: detail("asset")?,
                amount: detail(amount_column(kind))?,
                columns: names.len(),
                named_columns: names
                    .iter()
                    .rposition(|name| !name.is_empty())
                    .map_or(0, |at| at + 1),
            })
        }))
    }

    /// Sorting a file can move its header down. The rows above it must not pass for a title.
    fn check_title(&self, mut title: &str, header_line: u64) -> Result<(), Error> {
        let mut row_line = None;
        for line in 1..header_line {
            let (text, rest) = split_line(title);
            let mut is_blank = true;
            // A padded row sorts first, and its padding must not make it a title.
            let text = text.trim_start_matches(' ');
            let read = self.rows(text, line, |row| {
                (is_blank, row_line) = (false, row_line.or(self.is_row(&row).then_some(line)));
                Ok(())
            });
            if read.is_err() && self.is_faulty_row(text) {
                row_line.get_or_insert(line);
            }
            // Any text could be an account, but a sort leaves no empty row between two others.
            if self.amount.is_none() && is_blank && read.is_ok() {
                row_line = None;
            }
            title = rest;
        }
        row_line.map_or(Ok(()), |line| Err(Cause::RowAboveHeader { header_line }.at(line)))
    }

    fn is_row(&self, row: &RawRow) -> bool {
        (self.amount.is_none() || DecimalMark::reads(row.amount.trim()))
            && (self.asset.is_none() || row.asset().is_ok())
    }

    /// Whether a line with a stray quote or a spare cell has an asset and an amount in their places.
    fn is_faulty_row(&self, text: &str) -> bool {
        let cell = |column: Option<usize>| {
            text.split(char::from(self.separator)).nth(column?).map(|cell| cell.trim_matches('"'))
        };
        let (Some(asset), Some(amount)) = (cell(self.asset), cell(self.amount)) else {
            return false;
        };
        self.is_row(&RawRow { line: 0, account: "", asset, amount })
    }

    pub fn rows(
        &self,
        text: &str,
        first_line: u64,
        mut take: impl FnMut(RawRow) -> Result<(), Cause>,
    ) -> Result<(), Error> {
        let mut cells = Cells::new(text, first_line, self.separator, self.spaced);
        while let Some((line, row)) = cells.next_row() {
            row.and_then(|row| match row.iter().all(Cell::is_blank) {
                true => Ok(()),
                false => take(self.pick(line, row)?),
            })
            .map_err(|cause| cause.at(line))?;
        }
        Ok(())
    }

    fn pick<'a>(&self, line: u64, row: &'a [Cell]) -> Result<RawRow<'a>, Cause> {
        let needed = self.account.max(self.asset.max(self.amount).unwrap_or(0)) + 1;
        // An unquoted `1,5` pushes its second half into the next column, so a row that runs long
        // is trusted only if its spare cells are empty and could not have been pushed there.
        let runs_long =
            row.iter().skip(self.named_columns.max(needed)).any(|cell| !cell.is_blank());
        let spills =
            runs_long && (row.len() > self.columns || self.amount == Some(self.named_columns - 1));
        let shifted = row.len() > self.columns && self.named_columns > needed;
        if row.len() < needed || spills || shifted {
            return Err(Cause::CellCount { found: row.len(), expected: self.named_columns });
        }
        let cell = &row[self.account];
        let account = if cell.quoted { &cell.text } else { account::unquoted(&cell.text)? };
        let text = |column: Option<usize>| column.map_or("", |column| &row[column].text);
        let is = |text: &str, name| text.trim().eq_ignore_ascii_case(name);
        if is(account, "account")
            && self.asset.map_or(!cell.quoted, |_| is(text(self.asset), "asset"))
            && !DecimalMark::reads(text(self.amount).trim())
        {
            return Err(Cause::RepeatedHeader);
        }
        Ok(RawRow { line, account, asset: text(self.asset), amount: text(self.amount) })
    }
}

/// The fault of a file whose header has other names for our columns: three or more cells with no
/// number among them, above the first row that has one.
fn other_header(text: &str) -> Option<Error> {
    SEPARATORS.into_iter().find_map(|separator| {
        let (mut cells, mut names_line) = (Cells::new(text, 1, separator, false), None);
        while let Some((line @ ..=MOST_TITLE_LINES, Ok(row))) = cells.next_row() {
            if row.iter().any(|cell| DecimalMark::reads(cell.text.trim())) {
                break;
            } else if row.iter().filter(|cell| !cell.is_blank()).count() >= 3 {
                names_line = Some(line);
            }
        }
        names_line.map(|line| Cause::OtherColumnNames.at(line))
    })
}
