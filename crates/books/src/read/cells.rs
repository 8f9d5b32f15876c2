//! Splits CSV rows into cells, remembering which were quoted.
//!
//! `csv_core` never fails: it makes what it can of a stray or unclosed quote. Here that would turn
//! one account into another, so each cell is held against the bytes that it came from.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use super::blocks::{line_breaks, split_line};
use super::row::BYTE_ORDER_MARK;
use crate::Cause;

pub struct Cells<'a> {
    /// Built at the first quote. Its tables cost far more than a line, and each line that might
    /// be the header is tried with every separator.
    reader: Option<Reader>,
    separator: u8,
    /// Whether the file puts a space after each separator.
    spaced: bool,
    rest: &'a str,
    next_line: u64,
    row: Vec<Cell<'a>>,
    unquoted: Vec<u8>,
}

/// One row of the file.
pub struct Record<'a, 'row> {
    pub cells: &'row [Cell<'a>],
    /// As the file has it, with its line break.
    pub text: &'a str,
    pub lines: u64,
}

pub struct Cell<'a> {
    pub text: std::borrow::Cow<'a, str>,
    pub quoted: bool,
}

impl Cell<'_> {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }
}

impl<'a> Cells<'a> {
    pub fn new(text: &'a str, first_line: u64, separator: u8, spaced: bool) -> Self {
        let (reader, unquoted) = (None, Vec::new());
        Self { reader, separator, spaced, rest: text, next_line: first_line, row: vec![], unquoted }
    }

    /// The next row and the line that it starts on.
    pub fn next_row(&mut self) -> Option<(u64, Result<Record<'a, '_>, Cause>)> {
        if self.rest.is_empty() {
            return None;
        }
        let (line, start) = (self.next_line, self.rest);
        if self.rest.starts_with(BYTE_ORDER_MARK) {
            return Some((line, Err(Cause::ByteOrderMark)));
        }
        self.row.clear();
        loop {
            match self.next_cell() {
                Ok(cell) => self.row.push(cell),
                Err(cause) => return Some((line, Err(cause))),
            }
            match self.rest.as_bytes().first() {
                Some(&byte) if byte == self.separator => {
                    self.rest = &self.rest[1..];
                    if self.spaced {
                        self.rest = self.rest.strip_prefix(' ').unwrap_or(self.rest);
                    }
                }
                _ => break,
            }
        }
        self.rest = self.rest.strip_prefix('\n').unwrap_or_else(|| split_line(self.rest).1);
        self.next_line += 1;
        let text = &start[..start.len() - self.rest.len()];
        Some((line, Ok(Record { cells: &self.row, text, lines: self.next_line - line })))
    }

    /// Reads up to, but not including, the separator or line break that ends the cell.
    fn next_cell(&mut self) -> Result<Cell<'a>, Cause> {
        if self.rest.starts_with('"') {
            return self.next_quoted_cell();
        }
        let (text, rest) = self.rest.split_at(unquoted_length(self.rest, self.separator));
        if rest.starts_with('"') {
            return Err(Cause::StrayQuote);
        }
        self.rest = rest;
        Ok(Cell { text: text.into(), quoted: false })
    }

    fn next_quoted_cell(&mut self) -> Result<Cell<'a>, Cause> {
        self.unquoted.resize(self.unquoted.len().max(self.rest.len()), 0);
        let build = || ReaderBuilder::new().delimiter(self.separator).build();
        let (result, read, written) = self
            .reader
            .get_or_insert_with(build)
            .read_field(self.rest.as_bytes(), &mut self.unquoted);
        let length = read - usize::from(matches!(result, ReadFieldResult::Field { .. }));
        let (raw, rest) = self.rest.split_at(length);
        let unquoted = &self.unquoted[..written];
        let inner_quotes = unquoted.iter().filter(|&&byte| byte == b'"').count();
        if !raw.ends_with('"') || raw.len() != written + inner_quotes + 2 {
            return Err(Cause::StrayQuote);
        }
        self.rest = rest;
        self.next_line += line_breaks(unquoted);
        let text = match inner_quotes {
            0 => raw[1..length - 1].into(),
            _ => str::from_utf8(unquoted).expect("only quotes were removed").to_owned().into(),
        };
        Ok(Cell { text, quoted: true })
    }
}

/// The bytes before the first separator, line break or quote.
fn unquoted_length(text: &str, separator: u8) -> usize {
    let ends = |byte: u8| (byte == separator) | (byte == b'\n') | (byte == b'\r') | (byte == b'"');
    super::scan::length_until(text.as_bytes(), ends)
}
