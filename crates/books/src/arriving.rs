//! A batch file whose bytes are handed over as they come, for a caller that must not block.

use std::io;

use rootbook_submit::{Kind, Row};

use crate::read::{Blocks, Layout, Wanted};
use crate::{Columns, DecimalMark, Ending, Error, RowLines};

/// Cuts the same blocks as [`read_batch`](crate::read_batch), however the bytes are split, and so gives
/// the same rows or the same fault.
pub struct ArrivingFile {
    blocks: Blocks,
    layout: Option<Layout>,
    lines: RowLines,
    ending: Ending,
    decimal_mark: Option<DecimalMark>,
    columns: Columns,
    max_rows: u32,
}

impl ArrivingFile {
    pub fn new(ending: Ending, decimal_mark: Option<DecimalMark>, max_rows: u32) -> Self {
        let (blocks, lines) = (Blocks::new(Box::new(io::empty())), RowLines::default());
        Self {
            blocks,
            layout: None,
            lines,
            ending,
            decimal_mark,
            columns: Columns::default(),
            max_rows,
        }
    }

    pub fn with_columns(self, columns: Columns) -> Self {
        Self { columns, ..self }
    }

    /// Copies as many of `bytes` as there is room for, and says how many.
    pub fn fill(&mut self, bytes: &[u8]) -> usize {
        self.blocks.fill(bytes)
    }

    /// Whether it is time to [`read`](Self::read).
    pub fn is_full(&self) -> bool {
        self.blocks.is_full()
    }

    /// Hands over rows until it has room again. If it is not full, the file has ended.
    pub fn read(&mut self, mut take: impl FnMut(Kind, Row)) -> Result<Kind, Error> {
        let has_ended = !self.is_full();
        let layout = match &mut self.layout {
            Some(layout) => layout,
            none => none.insert(Layout::find(
                &mut self.blocks,
                self.ending,
                self.decimal_mark,
                &self.columns,
                Wanted::Amounts,
            )?),
        };
        while has_ended || self.blocks.is_full() {
            let Some(block) = self.blocks.next()? else { break };
            layout.rows(&block, |line, row| {
                self.lines.push(line, self.max_rows).map(|()| take(layout.kind, row))
            })?;
        }
        Ok(layout.kind)
    }

    /// Whether it has shown itself to be JSON Lines, of which any later lines are a file too.
    pub fn is_headless(&self) -> bool {
        self.layout.as_ref().is_some_and(Layout::is_json_lines)
    }

    pub fn into_lines(self) -> RowLines {
        self.lines
    }
}
