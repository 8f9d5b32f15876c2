//! Reading what `verify` is given. An account's statement may be far larger than memory.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_protocol::{AccountStatement, Strict};
use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, Visitor};

use crate::input::{MOST_TEXT_MIB, name_of, open, text_of};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const MOST_TEXT_BYTES: u64 = MOST_TEXT_MIB << 20;
const IN_EACH_LINE: &[u8] = b"\"time_ms\"";
const FIRST_BYTES: u64 = 64 << 10;

pub enum SavedFile {
    AccountStatement(Box<AccountStatement>),
    /// Its text.
    Other(String),
}

impl SavedFile {
    pub fn read(path: &Path) -> Result<Self> {
        let unreadable = || format!("cannot read {}", name_of(path));
        let mut rest = open(path).with_context(unreadable)?;
        let mut start = Vec::new();
        while !has_changes(without_mark(&start)) {
            let wanted = FIRST_BYTES.max(start.len() as u64);
            let read =
                rest.by_ref().take(wanted).read_to_end(&mut start).with_context(unreadable)?;
            if read == 0 || start.len() as u64 >= MOST_TEXT_BYTES {
                return text_of(Ok(Cursor::new(start).chain(rest)), path).map(Self::Other);
            }
        }
        let whole = Bounded { inner: without_mark(&start).chain(rest), since_line: 0 };
        let Strict(statement) = serde_json::from_reader(BufReader::new(whole))
            .with_context(|| format!("{} is not a sound statement", name_of(path)))?;
        Ok(Self::AccountStatement(statement))
    }
}

fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes)
}

/// Whether an object begins so, and has the field `changes` by then.
fn has_changes(start: &[u8]) -> bool {
    struct Search<'a>(&'a Cell<bool>);

    impl<'de> Visitor<'de> for Search<'_> {
        type Value = ();

        fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
            out.write_str("a JSON object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
            while fields.next_key::<String>()?.ok_or(Error::missing_field("changes"))? != "changes"
            {
                fields.next_value::<IgnoredAny>()?;
            }
            self.0.set(true);
            Ok(())
        }
    }

    let is_found = Cell::new(false);
    let _the_text_is_cut =
        serde_json::Deserializer::from_slice(start).deserialize_map(Search(&is_found));
    is_found.get()
}

/// Limits the text before, between and after the lines, which the parser holds whole.
struct Bounded<R> {
    inner: R,
    since_line: u64,
}

impl<R: Read> Read for Bounded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.inner.read(buffer)?;
        let has_line = buffer[..count].windows(IN_EACH_LINE.len()).any(|text| text == IN_EACH_LINE);
        let before = if has_line { 0 } else { self.since_line };
        self.since_line = before + count as u64;
        match self.since_line <= MOST_TEXT_BYTES {
            true => Ok(count),
            false => Err(io::Error::other(format!("it has {MOST_TEXT_MIB} MiB with no line"))),
        }
    }
}
