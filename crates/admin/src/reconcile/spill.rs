//! Entries that are written once and read in order. All but the last few lie in a nameless file.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rootbook_protocol::{OpenRecord, Record};

const ENTRY_BYTES: usize = OpenRecord::BYTES + size_of::<u64>();
const PAGE_BYTES: usize = 2048 * ENTRY_BYTES;

/// An entry, and its line in the dump.
#[derive(Clone, Copy)]
pub struct LineEntry {
    pub record: OpenRecord,
    pub line: u64,
}

pub struct SpillWriter {
    scratch: PathBuf,
    spill: Spill,
}

/// Clones share the file.
#[derive(Clone, Default)]
pub struct Spill {
    file: Option<Arc<File>>,
    pages: u64,
    last_page: Vec<u8>,
}

impl SpillWriter {
    pub fn new(scratch: &Path) -> Self {
        Self { scratch: scratch.to_owned(), spill: Spill::default() }
    }

    pub fn push(&mut self, entry: LineEntry) -> io::Result<()> {
        let Spill { file, pages, last_page } = &mut self.spill;
        if last_page.len() == PAGE_BYTES {
            let file = match file {
                Some(file) => file,
                none => none.insert(Arc::new(tempfile::tempfile_in(&self.scratch)?)),
            };
            file.write_all(last_page)?;
            last_page.clear();
            *pages += 1;
        }
        entry.record.write(last_page);
        last_page.extend(entry.line.to_le_bytes());
        Ok(())
    }

    pub fn finish(self) -> Spill {
        self.spill
    }
}

impl Spill {
    pub fn read(self) -> SpillReader {
        SpillReader { spill: self, pages_read: 0, page: Vec::new(), at: 0 }
    }
}

pub struct SpillReader {
    spill: Spill,
    pages_read: u64,
    page: Vec<u8>,
    at: usize,
}

impl SpillReader {
    /// Takes the next entry, if there is one and it is `wanted`.
    pub fn next_if(
        &mut self,
        wanted: impl FnOnce(&LineEntry) -> bool,
    ) -> io::Result<Option<LineEntry>> {
        if self.at == self.page.len() {
            self.turn_page()?;
        }
        let Some(bytes) = self.page[self.at..].first_chunk::<ENTRY_BYTES>() else {
            return Ok(None);
        };
        let (record, line) = bytes.split_last_chunk().expect("an entry ends with its line");
        let entry = LineEntry { record: OpenRecord::read(record), line: u64::from_le_bytes(*line) };
        Ok(wanted(&entry).then(|| {
            self.at += ENTRY_BYTES;
            entry
        }))
    }

    pub fn next(&mut self) -> io::Result<Option<LineEntry>> {
        self.next_if(|_| true)
    }

    fn turn_page(&mut self) -> io::Result<()> {
        match &self.spill.file {
            Some(file) if self.pages_read < self.spill.pages => {
                self.page.resize(PAGE_BYTES, 0);
                file.read_exact_at(&mut self.page, self.pages_read * PAGE_BYTES as u64)?;
                self.pages_read += 1;
            }
            _ => self.page = std::mem::take(&mut self.spill.last_page),
        }
        self.at = 0;
        Ok(())
    }
}
