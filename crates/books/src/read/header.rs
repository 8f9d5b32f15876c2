//! CSV: finding the header, below any title.

use super::blocks::split_line;
use super::cells::{Cell, Cells, Record};
use super::columns::{Columns, ROLES};
use super::number::DecimalMark;
use super::row::{RawRow, Wanted, amount_column};
use super::spare;
use super::table::Table;
use crate::{Cause, Error};

pub(super) const SEPARATORS: [u8; 4] = *b",;\t|";
pub(super) const MOST_TITLE_LINES: u64 = 100;
/// Columns that show each list which `reconcile`, `key`, `link` and `statement` write.
const COLUMNS_OF_OUR_LISTS: [&[&str]; 5] =
    [&["difference"], &["proof_key"], &["link"], &["file", "changes"], &["line", "batch"]];

pub struct Header<'a> {
    pub table: Table,
    pub line: u64,
    /// The text below it, and the line on which that starts.
    pub below: &'a str,
    pub next_line: u64,
    text: &'a str,
    /// As the file spells them.
    pub names: Vec<String>,
    /// How many it has of an account, an asset and an amount.
    fullness: usize,
}

impl<'a> Header<'a> {
    pub fn find(text: &'a str, columns: &Columns, wanted: Wanted) -> Result<Self, Error> {
        let (mut rest, mut is_below_blank) = (text, false);
        let (mut best, mut rival_line, mut nearest_miss) = (None::<Self>, None, None);
        for line in 1..=MOST_TITLE_LINES + 1 {
            for found in
                SEPARATORS.map(|separator| Self::at(rest, line, separator, columns, wanted))
            {
                // A list needs only `account`, which a title may have as a cell too.
                let fullest = best.as_ref().map_or(0, |best| best.fullness);
                match found {
                    Some(Ok(found)) if found.fullness > fullest => {
                        (best, rival_line) = (Some(found), None);
                    }
                    Some(Ok(found)) if found.fullness == fullest && is_below_blank => {
                        let is_lower = best.as_ref().is_some_and(|best| best.line < line);
                        rival_line = rival_line.or(is_lower.then_some(line));
                    }
                    Some(Err(cause)) => drop(nearest_miss.get_or_insert(cause.at(line))),
                    _ => {}
                }
            }
            if best.as_ref().is_some_and(|best| best.fullness == 3) {
                break;
            }
            let (passed, below) = split_line(rest);
            (rest, is_below_blank) = (below, is_blank(passed));
        }
        let mut header = best.ok_or_else(|| {
            nearest_miss.unwrap_or_else(|| match wanted {
                Wanted::Amounts => other_header(text).unwrap_or(Cause::NoHeader.at(1)),
                Wanted::Accounts => Cause::MissingColumn("account").at(1),
            })
        })?;
        if let Some(line) = rival_line {
            return Err(Cause::RepeatedHeader.at(line));
        }
        header.check_title(&text[..text.len() - header.text.len() - header.below.len()])?;
        header.check_for_rows().map_err(|cause| cause.at(header.line))?;
        header.check_names(columns, wanted).map_err(|cause| cause.at(header.line))?;
        Ok(header)
    }

    fn check_names(&mut self, columns: &Columns, wanted: Wanted) -> Result<(), Cause> {
        if columns.are_stated() {
            return columns
                .require(|role| self.names.iter().any(|it| columns.role_of(it) == Some(role)));
        }
        for (place, name) in self.names.iter().enumerate() {
            if columns.role_of(name).is_none()
                && let Some(watch) = spare::check_name(name, wanted)?
            {
                self.table.watched.push((place, name.clone(), watch));
            }
        }
        Ok(())
    }

    /// `None` if `rest` starts with nothing like our header.
    fn at(
        rest: &'a str,
        line: u64,
        separator: u8,
        columns: &Columns,
        wanted: Wanted,
    ) -> Option<Result<Self, Cause>> {
        let mut cells = Cells::new(rest, line, separator, true);
        let Record { cells, text, lines } = cells.next_row()?.1.ok()?;
        let names = Vec::from_iter(cells.iter().map(|cell| cell.text.trim().to_owned()));
        let roles =
            Vec::from_iter(names.iter().map(|name| columns.role_of(name).map(|it| ROLES[it])));
        let has = |role| roles.contains(&Some(role));
        let is_named = |name: &&str| names.iter().any(|found| found.eq_ignore_ascii_case(name));
        let fullness = ROLES.into_iter().filter(|role| has(role)).count().min(3);
        if fullness < 2 && !(wanted == Wanted::Accounts && has("account")) {
            return None;
        }
        let column = |name: &'static str| {
            let mut found = (0..names.len()).filter(|&index| roles[index] == Some(name));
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
            let table = Table {
                kind,
                separator,
                spaced: is_spaced(text, separator),
                is_our_list: wanted == Wanted::Accounts
                    && COLUMNS_OF_OUR_LISTS.iter().any(|list| list.iter().all(is_named)),
                account: column("account")?,
                asset: detail("asset")?,
                amount: detail(amount_column(kind))?,
                columns: names.len(),
                named_columns: names.iter().rposition(|it| !it.is_empty()).map_or(0, |at| at + 1),
                watched: Vec::new(),
                spill: Default::default(),
            };
            let (below, next_line) = (&rest[text.len()..], line + lines);
            Ok(Self { table, line, below, next_line, text, names: names.clone(), fullness })
        }))
    }

    /// Rows can pass for the names of spare columns, or for part of one.
    fn check_for_rows(&self) -> Result<(), Cause> {
        let table = &self.table;
        if table.rows_within(self.text) > 0 {
            return Err(Cause::RowsInQuotes);
        }
        // Without its line breaks, a file's first row adds at least three cells to its header.
        let is_wide = table.named_columns >= table.needed_columns() + 3;
        let names = self.text.split(char::from(table.separator));
        let count = names.clone().count();
        let is_amount = |at: usize, name: &str| match table.amount {
            // The first of a row's cells is joined to the last of the line before, and `at` more follow.
            Some(0) if 2 * at < count && name.ends_with(|char: char| char.is_ascii_digit()) => true,
            // A row may leave out its last cells.
            Some(0) => name.rsplit(' ').next().is_some_and(DecimalMark::reads),
            _ => DecimalMark::reads(name),
        };
        let is_flat = is_wide
            && is_blank(self.below)
            && (!self.text.ends_with(['\n', '\r'])
                || names
                    .enumerate()
                    .any(|(at, name)| is_amount(at, name.trim().trim_matches('"'))));
        if is_flat { Err(Cause::NoLineBreaks) } else { Ok(()) }
    }

    /// Sorting a file can move its header down. The rows above it must not pass for a title.
    fn check_title(&self, mut title: &str) -> Result<(), Error> {
        let table = &self.table;
        let (mut row_line, mut maybe_line) = (None, None);
        for line in 1..self.line {
            let (text, rest) = split_line(title);
            // A padded row sorts first, and its padding must not make it a title.
            let padless = title.trim_start_matches(' ');
            let mut cells = Cells::new(padless, line, table.separator, table.spaced);
            let cells = cells.next_row().and_then(|(_, record)| Some(record.ok()?.cells));
            let row = cells.and_then(|cells| table.pick(line, cells).ok());
            let row = row.or_else(|| table.split(text.trim_start_matches(' ')));
            match row {
                // A sort leaves no empty row between two others.
                _ if cells.is_some_and(|cells| cells.iter().all(Cell::is_blank)) => {
                    maybe_line = None
                }
                Some(row) if table.is_row(&row) && table.amount.is_some() => {
                    row_line = row_line.or(Some(line));
                }
                Some(row) if table.is_row(&row) || is_half_a_row(&row, table.spaced) => {
                    maybe_line = maybe_line.or(Some(line));
                }
                _ => {}
            }
            title = rest;
        }
        let fault = |line| Err(Cause::RowAboveHeader { header_line: self.line }.at(line));
        row_line.or(maybe_line).map_or(Ok(()), fault)
    }
}

/// Whether just its asset or its amount is faulty. Prose has a space after each comma, and a label
/// such as `Coin` has letters of both cases.
fn is_half_a_row(row: &RawRow, is_spaced: bool) -> bool {
    let is_prose = !is_spaced && [row.asset, row.amount].iter().any(|it| it.starts_with(' '));
    let is_code = row.asset().is_ok()
        && row.asset.contains(char::is_uppercase) != row.asset.contains(char::is_lowercase);
    let is_filled = !row.account.is_empty() && !row.amount.trim().is_empty();
    is_filled && !is_prose && (is_code || DecimalMark::reads(row.amount.trim()))
}

fn is_blank(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_whitespace() || SEPARATORS.contains(&byte))
}

/// Whether a space comes between every separator and the name after it.
fn is_spaced(header: &str, separator: u8) -> bool {
    let outside_quotes = Vec::from_iter(header.split('"').step_by(2)).join("\"");
    let names = outside_quotes.split(char::from(separator)).skip(1);
    let mut names = names.filter(|name| !name.trim().is_empty()).peekable();
    names.peek().is_some() && names.all(|name| name.starts_with(' '))
}

/// The fault of a file whose header has other names for our columns: three or more cells with no
/// number among them, above the first row that has one.
fn other_header(text: &str) -> Option<Error> {
    SEPARATORS.into_iter().find_map(|separator| {
        let (mut cells, mut names_line) = (Cells::new(text, 1, separator, false), None);
        while let Some((line @ ..=MOST_TITLE_LINES, Ok(Record { cells: row, .. }))) =
            cells.next_row()
        {
            if row.iter().any(|cell| DecimalMark::reads(cell.text.trim())) {
                break;
            } else if row.iter().filter(|cell| !cell.is_blank()).count() >= 3 {
                names_line = Some(line);
            }
        }
        names_line.map(|line| Cause::OtherColumnNames.at(line))
    })
}
