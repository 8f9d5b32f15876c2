//! The one place where a file's bytes become checked rows.
//!
//! The first block settles the file's [`Layout`]. After that each block stands alone.

mod account;
mod blocks;
mod by_asset;
mod cells;
mod columns;
mod foreign;
mod header;
mod json_lines;
mod number;
mod one_row;
mod row;
mod scan;
mod source;
mod spare;
mod stream;
mod table;
mod words;

use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use rootbook_protocol::Asset;
use rootbook_submit::{Kind, Row};

use crate::{Cause, Error};
pub(crate) use blocks::{Block, Blocks};
pub(crate) use by_asset::AssetTable;
pub use columns::Columns;
use header::Header;
pub use number::DecimalMark;
pub(crate) use number::Notation;
pub use one_row::read_json_row;
use row::{BYTE_ORDER_MARK, RawRow};
pub(crate) use row::{Wanted, amount_column};
pub use source::{Ending, Source};
pub use stream::{Mark, StreamReader};
use table::Table;

const MOST_NAMES_SHOWN: usize = 100;

/// A file or stream that has not been read yet.
pub struct Input {
    stream: Box<dyn Read + Send>,
    pub(crate) size: Option<u64>,
    file: Option<Arc<Source>>,
    decimal_mark: Option<DecimalMark>,
    columns: Columns,
    ending: Ending,
    tell_ignored: Option<fn(&[String])>,
}

impl Input {
    /// `-` is standard input.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Source::open(path).map(Self::from).map_err(Error::Read)
    }

    /// For bytes that are known to be whole.
    pub fn from_stream(stream: impl Read + Send + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            size: None,
            file: None,
            decimal_mark: None,
            columns: Columns::default(),
            ending: Ending::Closed,
            tell_ignored: None,
        }
    }

    pub fn ending(&self) -> Ending {
        self.ending
    }

    /// For a copy: how the [`Source`] that it was made from ended.
    pub fn with_ending(self, ending: Ending) -> Self {
        Self { ending, ..self }
    }

    /// Settles amounts such as `1,234`, which are otherwise refused as ambiguous.
    pub fn with_decimal_mark(self, decimal_mark: Option<DecimalMark>) -> Self {
        Self { decimal_mark, ..self }
    }

    pub fn with_columns(self, columns: Columns) -> Self {
        Self { columns, ..self }
    }

    /// Unless the columns are stated, `tell` gets any spare ones of the header or the first row.
    pub fn telling_ignored(self, tell: fn(&[String])) -> Self {
        Self { tell_ignored: Some(tell), ..self }
    }

    /// A way to read it again and again. `None` for a pipe.
    pub(crate) fn rereader(&self) -> Option<Rereader> {
        let (source, decimal_mark, ending) = (self.file.clone()?, self.decimal_mark, self.ending);
        let columns = self.columns.clone();
        Some(Box::new(move || {
            let input = Self::from(source.reread().map_err(Error::Read)?);
            Ok(Self { decimal_mark, columns: columns.clone(), ending, ..input })
        }))
    }

    /// Reads up to the first row.
    pub(crate) fn start(self) -> Result<(Layout, Blocks), Error> {
        self.start_for(Wanted::Amounts)
    }

    pub(crate) fn start_for(self, wanted: Wanted) -> Result<(Layout, Blocks), Error> {
        let mut blocks = Blocks::new(self.stream);
        let layout =
            Layout::find(&mut blocks, self.ending, self.decimal_mark, &self.columns, wanted)?;
        if let Some(tell) = self.tell_ignored.filter(|_| !layout.ignored.is_empty()) {
            tell(&layout.ignored);
        }
        Ok((layout, blocks))
    }
}

impl From<Source> for Input {
    fn from(source: Source) -> Self {
        let source = Arc::new(source);
        let file = source.size().map(|_| source.clone());
        Self {
            size: source.size(),
            file,
            ending: source.ending(),
            ..Self::from_stream(Shared(source))
        }
    }
}

pub(crate) type Rereader = Box<dyn Fn() -> Result<Input, Error> + Send + Sync>;

struct Shared(Arc<Source>);

impl Read for Shared {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

enum Format {
    Table(Table),
    JsonLines,
}

pub(crate) struct Layout {
    format: Format,
    wanted: Wanted,
    columns: Columns,
    pub kind: Kind,
    /// The header, or the first row if there is none.
    pub kind_line: u64,
    notation: Notation,
    /// The names of the first few spare columns, fit to show.
    ignored: Vec<String>,
}

impl Layout {
    /// Reads `blocks` up to the first row.
    pub fn find(
        blocks: &mut Blocks,
        ending: Ending,
        decimal_mark: Option<DecimalMark>,
        columns: &Columns,
        wanted: Wanted,
    ) -> Result<Self, Error> {
        let first = blocks.next()?.ok_or(Cause::Empty.at(1))?;
        let text = first.text()?.trim_start_matches(BYTE_ORDER_MARK);
        let explain = |error| columns.explain(error);
        let first_object = json_lines::recognise(text, columns, wanted).map_err(explain)?;
        let (format, kind, kind_line, rows, first_line, names) = match first_object {
            Some((kind, line)) => (Format::JsonLines, kind, line, text, 1, json_lines::keys(text)),
            None => {
                let Header { table, line, below, next_line, names, .. } =
                    Header::find(text, columns, wanted).map_err(explain)?;
                let kind = table.kind;
                (Format::Table(table), kind, line, below, next_line, names)
            }
        };
        // A row of JSON that is cut short lacks its brace.
        if let Format::Table(_) = format {
            (blocks.quotes_join_lines, blocks.if_no_last_break) = (true, ending.doubt());
        }
        blocks.put_back(first_line, rows.as_bytes());
        let is_spare = |name: &&String| !name.is_empty() && columns.role_of(name).is_none();
        let spare = names.iter().filter(is_spare).filter(|_| !columns.are_stated());
        let ignored = spare.take(MOST_NAMES_SHOWN).map(|name| spare::shown(name)).collect();
        let (columns, notation) = (columns.clone(), Notation::Unknown);
        let mut layout = Self { format, wanted, columns, kind, kind_line, notation, ignored };
        layout.notation = match decimal_mark {
            Some(mark) => Notation::Stated(mark),
            None => layout.notation_of(rows),
        };
        Ok(layout)
    }

    pub fn is_json_lines(&self) -> bool {
        matches!(self.format, Format::JsonLines)
    }

    /// Hands over each row of `block` with its line, up to the first fault.
    pub fn rows(
        &self,
        block: &Block,
        mut take: impl FnMut(u64, Row) -> Result<(), Cause>,
    ) -> Result<(), Error> {
        self.raw_rows(block.text()?, block.first_line, |raw| {
            take(raw.line, raw.check(self.kind, self.notation)?)
        })
    }

    /// The same, for a file of which only the accounts and any assets are wanted.
    pub fn accounts(
        &self,
        block: &Block,
        mut take: impl FnMut(&str, Option<Asset>),
    ) -> Result<(), Error> {
        self.raw_rows(block.text()?, block.first_line, |raw| {
            // An amount of no asset is a row of totals, whose label must not get a key.
            let is_bare = raw.asset.trim().is_empty() && raw.amount.trim().is_empty();
            let asset = (self.names_assets() && !is_bare).then(|| raw.asset());
            take(raw.account()?, asset.transpose()?);
            Ok(())
        })
    }

    fn names_assets(&self) -> bool {
        !matches!(self.format, Format::Table(Table { asset: None, .. }))
    }

    fn raw_rows(
        &self,
        text: &str,
        first_line: u64,
        take: impl FnMut(RawRow) -> Result<(), Cause>,
    ) -> Result<(), Error> {
        match &self.format {
            Format::Table(table) => table.rows(text, first_line, take),
            Format::JsonLines => {
                json_lines::rows(text, first_line, self.kind, &self.columns, self.wanted, take)
            }
        }
    }

    /// Commas and JSON mean decimal points. Other files are written both ways, so the first amount
    /// that has only one reading decides.
    fn notation_of(&self, text: &str) -> Notation {
        let Format::Table(Table { separator: b';' | b'\t' | b'|', .. }) = self.format else {
            return Notation::Seen(DecimalMark::Point);
        };
        let mut shown = None;
        let _reported_by_the_real_pass = self.raw_rows(text, 1, |raw| {
            shown = shown.or_else(|| DecimalMark::shown_by(raw.amount.trim()));
            Ok(())
        });
        shown.map_or(Notation::Unknown, Notation::Seen)
    }
}
