//! A dump that can be read more than once.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use rootbook_books::{DecimalMark, Error, Input, is_pipe};

pub struct DumpFile {
    file: File,
    decimal_mark: Option<DecimalMark>,
    is_piped: bool,
    as_opened: (u64, SystemTime),
}

impl DumpFile {
    /// `-` is standard input. That, or a pipe, is first copied to a nameless file in `scratch`.
    pub fn open(
        path: &Path,
        decimal_mark: Option<DecimalMark>,
        scratch: &Path,
    ) -> Result<Self, Error> {
        let keep = |stream: &mut dyn io::Read| {
            let mut copy = tempfile::tempfile_in(scratch)?;
            io::copy(stream, &mut copy).map(|_| copy)
        };
        let file = if path == Path::new("-") {
            keep(&mut io::stdin()).map_err(Error::Write)?
        } else {
            let mut file = File::open(path).map_err(Error::Read)?;
            let kind = file.metadata().map_err(Error::Read)?.file_type();
            let is_stream = !kind.is_file() && !kind.is_dir();
            if is_stream { keep(&mut file).map_err(Error::Write)? } else { file }
        };
        let as_opened = size_and_time(&file).map_err(Error::Read)?;
        Ok(Self { file, decimal_mark, is_piped: is_pipe(path), as_opened })
    }

    /// From the start. Readers share one position, so there must be one at a time.
    pub(super) fn read(&self) -> Result<Input, Error> {
        let file = (&self.file).rewind().and_then(|()| self.file.try_clone());
        let input = Input::from_file(file.map_err(Error::Read)?).piped(self.is_piped);
        Ok(input.with_decimal_mark(self.decimal_mark))
    }

    /// Lines tie the readings together, so a change between them would blame the wrong accounts.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        ensure!(size_and_time(&self.file)? == self.as_opened, "the dump changed as it was read");
        Ok(())
    }
}

fn size_and_time(file: &File) -> io::Result<(u64, SystemTime)> {
    file.metadata().and_then(|about| Ok((about.len(), about.modified()?)))
}
