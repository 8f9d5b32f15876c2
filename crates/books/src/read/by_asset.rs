//! A small CSV file with a row for each asset, such as flows or limits.

use std::io::Read;

use rootbook_protocol::Amount;
use rootbook_submit::{Flow, Sign};

use super::blocks::{Block, Blocks, split_line};
use super::cells::{Cells, Record};
use super::header::{MOST_TITLE_LINES, SEPARATORS};
use super::number::{self, DecimalMark, Notation};
use super::{BYTE_ORDER_MARK, Input};
use crate::{Cause, Error};

const MOST_MIB: usize = 4;

/// Each row has its cells in the order that was asked for, and an empty one for a column that the file lacks.
pub(crate) struct AssetTable<const N: usize> {
    pub rows: Vec<(u64, [String; N])>,
    pub notation: Notation,
    /// The last line, if it lacks its line break, and is the header or has nothing in its last column.
    pub cut_line: Option<u64>,
}

impl<const N: usize> AssetTable<N> {
    /// `names` begins with `asset`. Any other column is refused, since a misspelt one would check nothing.
    pub fn read(input: Input, names: &'static [&'static str; N]) -> Result<Self, Error> {
        let whole = whole(input)?;
        let text = whole.text()?.trim_start_matches(BYTE_ORDER_MARK);
        let (mut cells, separator, places) = header(text, names)?;
        let is_ended = text.ends_with(['\n', '\r']);
        let (mut rows, mut cut_line) =
            (Vec::new(), (!is_ended).then(|| text.lines().count() as u64));
        while let Some((line, record)) = cells.next_row() {
            let Record { cells, .. } = record.map_err(|cause| cause.at(line))?;
            let mut row = [const { String::new() }; N];
            for (at, cell) in cells.iter().enumerate().filter(|(_, cell)| !cell.is_blank()) {
                let place = places.get(at).copied().flatten().ok_or(Cause::UnnamedCell.at(line))?;
                row[place] = cell.text.trim().to_owned();
            }
            if row.iter().any(|cell| !cell.is_empty()) {
                let last_place = places.iter().flatten().next_back();
                let is_short = last_place.is_some_and(|&place| row[place].is_empty());
                cut_line = (is_short && !is_ended).then_some(line);
                rows.push((line, row));
            }
        }
        let mut amounts = rows.iter().flat_map(|(_, row)| &row[1..]);
        let notation = match separator {
            b',' => Notation::Fixed,
            _ => (amounts.find_map(|cell| DecimalMark::shown_by(cell)))
                .map_or(Notation::Unknown, Notation::Seen),
        };
        Ok(Self { rows, notation, cut_line })
    }
}

fn whole(input: Input) -> Result<Block, Error> {
    let mut blocks = Blocks::new(Box::new(input.stream.take((MOST_MIB << 20) as u64 + 1)));
    blocks.if_no_last_break = input.ending.doubt();
    let mut bytes = Vec::new();
    while let Some(block) = blocks.next()? {
        bytes.extend(block.bytes);
    }
    match bytes.len() > MOST_MIB << 20 {
        true => Err(Cause::LargeTable { most_mib: MOST_MIB }.at(1)),
        false => Ok(Block { first_line: 1, bytes }),
    }
}

/// The cells below the header, their separator, and each column's place among `names`.
fn header<'a>(
    mut text: &'a str,
    names: &'static [&'static str],
) -> Result<(Cells<'a>, u8, Vec<Option<usize>>), Error> {
    let is_named =
        |found: &str, name: &str| found.replace([' ', '-'], "_").eq_ignore_ascii_case(name);
    for line in 1..=MOST_TITLE_LINES + 1 {
        for separator in SEPARATORS {
            let mut cells = Cells::new(text, line, separator, true);
            let Some((_, Ok(Record { cells: row, .. }))) = cells.next_row() else { continue };
            let found = Vec::from_iter(row.iter().map(|cell| cell.text.trim()));
            let filled = found.iter().filter(|cell| !cell.is_empty()).count();
            let place = |cell: &&str| names.iter().position(|name| is_named(cell, name));
            let places = Vec::from_iter(found.iter().map(place));
            let known = (0..names.len()).filter(|at| places.contains(&Some(*at))).count();
            // Sorting can move a header down, and the rows above it must not pass for a title.
            let is_value = |cell: &&str| {
                let is_word = |word: &&str| cell.eq_ignore_ascii_case(word);
                DecimalMark::reads(cell) || ["yes", "no", "true", "false"].iter().any(is_word)
            };
            let is_row = filled > 1 && found.iter().any(is_value);
            if places.contains(&Some(0)) && known == filled && known > 1 {
                return Ok((cells, separator, places));
            } else if is_row || (places.contains(&Some(0)) && filled > 1) {
                return Err(Cause::OtherHeader(names).at(line));
            }
        }
        text = split_line(text).1;
    }
    Err(Cause::OtherHeader(names).at(1))
}

impl Notation {
    /// No flag settles an amount of such a file, so none is advised.
    pub(crate) fn signed(self, text: &str) -> Result<Flow, Cause> {
        if number::is_rounded(text) {
            return Err(Cause::RoundedAmount);
        }
        let (is_negative, size) = self.rewrite(text).map_err(|cause| match cause {
            Cause::AmbiguousNumber(value) | Cause::MixedMarks { value, .. } => {
                Cause::CommaInMessage(value)
            }
            cause => cause,
        })?;
        let amount: Amount = size.parse().map_err(Cause::Amount)?;
        Ok(Flow::new(if is_negative { Sign::Minus } else { Sign::Plus }, amount))
    }
}
