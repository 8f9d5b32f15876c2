//! A batch file, read whole or handed over row by row.

use rootbook_submit::{Kind, Reason, Row, Rows, RowsBuilder};

use crate::read::{Blocks, Layout};
use crate::{Cause, Error, Input};

pub struct BatchFile {
    pub rows: Rows,
    pub is_json_lines: bool,
    lines: RowLines,
}

/// Stops at the first fault, or as soon as the file passes `max_rows`.
pub fn read_batch(input: Input, max_rows: u32) -> Result<BatchFile, Error> {
    let reader = BatchReader::start(input)?;
    let (mut rows, is_json_lines) =
        (RowsBuilder::new(reader.kind()), reader.layout.is_json_lines());
    let lines = reader.read(max_rows, |row| rows.push(row).expect("the reader has checked it"))?;
    Ok(BatchFile { rows: rows.finish(), is_json_lines, lines })
}

impl BatchFile {
    pub fn explain(&self, reason: &Reason) -> String {
        self.lines.explain(reason)
    }
}

/// A batch file that has been read up to its first row.
pub struct BatchReader {
    layout: Layout,
    blocks: Blocks,
}

impl BatchReader {
    pub fn start(input: Input) -> Result<Self, Error> {
        input.start().map(|(layout, blocks)| Self { layout, blocks })
    }

    pub fn kind(&self) -> Kind {
        self.layout.kind
    }

    /// Hands over each row, checked as any builder would. They are a whole batch only if this
    /// succeeds: it stops at the first fault, or as soon as the file passes `max_rows`.
    pub fn read(mut self, max_rows: u32, mut take: impl FnMut(Row)) -> Result<RowLines, Error> {
        let mut lines = RowLines::default();
        while let Some(block) = self.blocks.next()? {
            self.layout.rows(&block, |line, row| lines.push(line, max_rows).map(|()| take(row)))?;
        }
        Ok(lines)
    }
}

/// The line that each row of a batch was on.
#[derive(Default)]
pub struct RowLines(Vec<u64>);

impl RowLines {
    pub(crate) fn push(&mut self, line: u64, max_rows: u32) -> Result<(), Cause> {
        if self.count() == max_rows {
            return Err(Cause::TooManyRows { limit: max_rows });
        }
        self.0.push(line);
        Ok(())
    }

    pub(crate) fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// The ledger's reason for rejecting these rows, in terms of their lines.
    pub fn explain(&self, reason: &Reason) -> String {
        let line_of = |row: u32| self.0.get(row as usize).copied();
        let first_line = match *reason {
            Reason::Duplicate { first_row, .. } => line_of(first_row),
            _ => None,
        };
        match (reason.row().and_then(line_of), first_line) {
            (Some(line), Some(first_line)) => Cause::Duplicate { first_line }.at(line).to_string(),
            (Some(line), None) => format!("line {line}: {reason}"),
            (None, _) => reason.to_string(),
        }
    }
}
