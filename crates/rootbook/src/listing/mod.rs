//! Long results, a row at a time: CSV that is safe to open in a spreadsheet, or JSON Lines.

mod out_file;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde::ser::{Serialize, SerializeMap, Serializer};

pub use self::out_file::OutFile;

#[derive(Args)]
pub struct ListingFlags {
    /// Write the list to a file that only you can read, and that appears only when it is whole
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// CSV is for spreadsheets, and JSON Lines for programs [default: as --out ends, or else csv]
    #[arg(long)]
    pub format: Option<Format>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
}

impl Format {
    fn named_by(path: &Path) -> Self {
        if path.extension().is_some_and(|end| end == "jsonl") { Self::Jsonl } else { Self::Csv }
    }

    /// Adds one line to `out`.
    pub fn encode(self, row: Row, out: &mut Vec<u8>) {
        match self {
            Self::Jsonl => serde_json::to_writer(&mut *out, &row).expect("its keys are strings"),
            Self::Csv => {
                for (place, cell) in row.cells.iter().enumerate() {
                    out.extend((place > 0).then_some(b','));
                    out.extend(cell.in_csv().as_bytes());
                }
            }
        }
        out.push(b'\n');
    }
}

/// Serializes as an object.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub columns: &'a [&'a str],
    pub cells: &'a [Cell<'a>],
}

impl Serialize for Row<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut object = out.serialize_map(Some(self.cells.len()))?;
        for (column, cell) in self.columns.iter().zip(self.cells) {
            object.serialize_entry(column, cell)?;
        }
        object.end()
    }
}

#[derive(serde::Serialize)]
#[serde(untagged)]
pub enum Cell<'a> {
    /// Chosen by a user, so a spreadsheet must neither run it nor take it for a number.
    Text(&'a str),
    /// Written by this program.
    Ours(String),
    Count(u64),
    Empty,
}

impl Cell<'_> {
    fn in_csv(&self) -> Cow<'_, str> {
        let quoted = |mark, text: &str| format!("\"{mark}{}\"", text.replace('"', "\"\"")).into();
        match self {
            Self::Text(text) => quoted(text_mark(text), text),
            Self::Ours(text) if text.contains([',', '"', '\n', '\r']) => quoted("", text),
            Self::Ours(text) => text.into(),
            Self::Count(count) => count.to_string().into(),
            Self::Empty => "".into(),
        }
    }
}

/// What goes before a user's text in CSV. An apostrophe gets one too, so dropping one undoes it.
pub fn text_mark(text: &str) -> &'static str {
    if survives_spreadsheet(text) { "" } else { "'" }
}

fn survives_spreadsheet(text: &str) -> bool {
    /// Longer numbers are shown with an exponent.
    const MOST_DIGITS: usize = 11;
    const MONTHS: [&str; 12] =
        ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text.len() <= MOST_DIGITS && !text.starts_with('0');
    }
    let is = |word: &str, part: &str| part.eq_ignore_ascii_case(word);
    let may_be_date = text.ends_with(|last: char| last.is_ascii_digit())
        && text.get(..3).is_some_and(|start| MONTHS.iter().any(|month| is(month, start)));
    text.starts_with(char::is_alphabetic) && !may_be_date && !is("true", text) && !is("false", text)
}

pub struct Listing {
    pub format: Format,
    writer: BufWriter<Box<dyn Write + Send>>,
    out: Option<OutFile>,
}

impl ListingFlags {
    pub fn to(out: PathBuf) -> Self {
        Self { out: Some(out), format: None }
    }

    /// Refuses an `--out` that is this input, which may be the only dump of its batch.
    pub fn spare(&self, input: &Path) -> Result<()> {
        let (read, name) = match input == Path::new("-") {
            true => {
                let stdin = io::stdin().as_fd().try_clone_to_owned();
                (stdin.and_then(|stdin| File::from(stdin).metadata()), "standard input".into())
            }
            false => (input.metadata(), input.to_string_lossy()),
        };
        if let (Some(Ok(out)), Ok(read)) = (self.out.as_deref().map(Path::metadata), read) {
            let is_same = out.is_file() && (out.dev(), out.ino()) == (read.dev(), read.ino());
            ensure!(!is_same, "--out would replace {name}, so name another file");
        }
        Ok(())
    }

    /// Writes the header, to `--out` or else to standard output.
    pub fn start(&self, columns: &[&str]) -> Result<Listing> {
        let format = self.format.or(self.out.as_deref().map(Format::named_by));
        let out = self.out.as_deref().map(OutFile::start).transpose()?;
        let writer: Box<dyn Write + Send> = match &out {
            Some(out) => Box::new(out.writer()?),
            None => Box::new(io::stdout()),
        };
        let format = format.unwrap_or(Format::Csv);
        let mut listing = Listing { format, writer: BufWriter::new(writer), out };
        if format == Format::Csv {
            listing.write(format!("{}\n", columns.join(",")).as_bytes())?;
        }
        Ok(listing)
    }
}

impl Listing {
    pub fn write_row(&mut self, row: Row) -> Result<()> {
        let mut line = Vec::with_capacity(256);
        self.format.encode(row, &mut line);
        self.write(&line)
    }

    /// Adds what [`Format::encode`] made.
    pub fn write(&mut self, lines: &[u8]) -> Result<()> {
        self.writer.write_all(lines).context("cannot write the list")
    }

    pub fn finish(mut self) -> Result<()> {
        self.writer.flush().context("cannot write the list")?;
        self.out.map_or(Ok(()), OutFile::finish)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_a_spreadsheet_would_run_or_change_is_marked_as_text() {
        let marked = ["=1+1", "+1", "-1", "@a", "\t=1", " =1", "007", "1E5", "1/2", "123456789012"];
        for text in marked.into_iter().chain(["'a", "TRUE", "Mar1"]) {
            assert_eq!(Cell::Text(text).in_csv(), format!("\"'{text}\""));
        }
        for text in ["1001", "kim", "Élise", "mary", "a,b\nc"] {
            assert_eq!(Cell::Text(text).in_csv(), format!("\"{text}\""));
        }
        assert_eq!(Cell::Text("a\",=1").in_csv(), "\"a\"\",=1\"");
    }
}
