//! A dump that can be read more than once.

use std::io;
use std::path::Path;

use anyhow::Result;
use rootbook_books::{Columns, DecimalMark, Ending, Error, Input, Source};

pub struct DumpFile {
    source: Source,
    decimal_mark: Option<DecimalMark>,
    columns: Columns,
    /// The original's, where `source` is a copy.
    ending: Ending,
}

impl DumpFile {
    /// `-` is standard input. That, or a pipe, is first copied to a nameless file in `scratch`.
    pub fn open(
        path: &Path,
        decimal_mark: Option<DecimalMark>,
        columns: Columns,
        scratch: &Path,
    ) -> Result<Self, Error> {
        let mut source = Source::open(path).map_err(Error::Read)?;
        let ending = source.ending();
        if ending == Ending::Piped || path == Path::new("-") {
            let mut copy = tempfile::tempfile_in(scratch).map_err(Error::Write)?;
            io::copy(&mut source, &mut copy).map_err(Error::Write)?;
            source = Source::new(copy).map_err(Error::Read)?;
        }
        Ok(Self { source, decimal_mark, columns, ending })
    }

    /// From the start. Readers share one position, so there must be one at a time.
    pub(super) fn read(&self) -> Result<Input, Error> {
        let input = Input::from(self.source.reread().map_err(Error::Read)?);
        Ok(input
            .with_ending(self.ending)
            .with_decimal_mark(self.decimal_mark)
            .with_columns(self.columns.clone()))
    }

    /// Lines tie the readings together, so a change between them would blame the wrong accounts.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        Ok(self.source.check_unchanged().map_err(Error::Read)?)
    }
}
