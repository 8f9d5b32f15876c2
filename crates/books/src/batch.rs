//! A batch file, read whole.

use rootbook_client::submit::{Reason, Rows, RowsBuilder};

use crate::{Cause, Error, Input};

pub struct BatchFile {
    pub rows: Rows,
    pub is_json_lines: bool,
    lines: Vec<u64>,
}

/// Stops at the first fault, or as soon as the file passes `max_rows`.
pub fn read_batch(input: Input, max_rows: u32) -> Result<BatchFile, Error> {
    let (layout, mut blocks) = input.start()?;
    let (mut rows, mut lines) = (RowsBuilder::new(layout.kind), Vec::new());
    while let Some(block) = blocks.next()? {
        layout.rows(&block, |line, row| {
            if rows.count() == max_rows {
                return Err(Cause::TooManyRows { limit: max_rows });
            }
            rows.push(row).expect("the reader has made the builder's checks");
            lines.push(line);
            Ok(())
        })?;
    }
    Ok(BatchFile { rows: rows.finish(), is_json_lines: layout.is_json_lines(), lines })
}

impl BatchFile {
    /// The ledger's reason for rejecting these rows, in terms of the file's lines.
    pub fn explain(&self, reason: &Reason) -> String {
        let line_of = |row: u32| self.lines.get(row as usize).copied();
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
