//! The input of `rootbook stream`: batches in JSON Lines, each between an `open` and a `close`.

use std::mem;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use memchr::{memchr, memrchr};
use rootbook_protocol::BatchId;
use rootbook_submit::{Flows, Kind, Row};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::blocks::BLOCK_BYTES;
use super::number::Notation;
use super::{BYTE_ORDER_MARK, Columns, Wanted, json_lines};
use crate::{Cause, Error, RowLines, read_json_flows};

/// A line that is not a row.
pub enum Mark {
    Open {
        id: BatchId,
    },
    /// Its count of rows was right.
    Close {
        closed_at: Option<SystemTime>,
        flows: Flows,
        lines: RowLines,
    },
}

/// It is handed bytes, so that it never waits for any.
pub struct StreamReader {
    /// Whole lines, which have been read up to `position`.
    text: String,
    position: usize,
    /// What came after those: the start of a line, or lines that are not text.
    tail: Vec<u8>,
    next_line: u64,
    max_rows: u32,
    columns: Columns,
    open: Option<Open>,
}

struct Open {
    id: BatchId,
    kind: Option<Kind>,
    lines: RowLines,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    open: Option<Value>,
    close: Option<Value>,
    rows: Option<Value>,
    closed_at: Option<Value>,
    flows: Option<Box<RawValue>>,
}

impl StreamReader {
    pub fn new(max_rows: u32, columns: Columns) -> Self {
        let (text, position, tail, open) = Default::default();
        Self { text, position, tail, next_line: 1, max_rows, columns, open }
    }

    /// The batch that has been opened and not closed.
    pub fn open_id(&self) -> Option<BatchId> {
        self.open.as_ref().map(|open| open.id)
    }

    /// Takes the next bytes. No bytes mean the end, which also ends the last line.
    pub fn push(&mut self, bytes: &[u8]) {
        self.text.drain(..mem::take(&mut self.position));
        let bytes = if bytes.is_empty() { b"\n" } else { bytes };
        self.tail.extend_from_slice(bytes);
        let Some(last_break) = memrchr(b'\n', bytes) else { return };
        let lines = &self.tail[..=self.tail.len() - bytes.len() + last_break];
        let text = str::from_utf8(lines).unwrap_or_else(|_| {
            let valid = lines.utf8_chunks().next().map_or("", |chunk| chunk.valid());
            &valid[..valid.rfind('\n').map_or(0, |at| at + 1)]
        });
        self.text.push_str(text);
        self.tail.drain(..text.len());
    }

    /// Hands over rows up to the next mark. `None` once it needs more bytes.
    pub fn next(&mut self, mut take: impl FnMut(Kind, Row)) -> Result<Option<Mark>, Error> {
        while let Some(length) = memchr(b'\n', &self.text.as_bytes()[self.position..]) {
            let (line, text) = (self.next_line, &self.text[self.position..][..length]);
            (self.next_line, self.position) = (line + 1, self.position + length + 1);
            let text = if line == 1 { text.trim_start_matches(BYTE_ORDER_MARK) } else { text };
            let read = match length < BLOCK_BYTES {
                true => {
                    read_line(&mut self.open, self.max_rows, &self.columns, line, text, &mut take)
                }
                false => Err(Cause::EndlessLine),
            };
            if let Some(mark) = read.map_err(|cause| cause.at(line))? {
                return Ok(Some(mark));
            }
        }
        match memchr(b'\n', &self.tail) {
            Some(_) => Err(Cause::LineNotUtf8.at(self.next_line)),
            None if self.tail.len() >= BLOCK_BYTES => Err(Cause::EndlessLine.at(self.next_line)),
            None => Ok(None),
        }
    }
}

fn read_line(
    open: &mut Option<Open>,
    max_rows: u32,
    columns: &Columns,
    line: u64,
    text: &str,
    take: &mut impl FnMut(Kind, Row),
) -> Result<Option<Mark>, Cause> {
    if text.trim_start().is_empty() {
        return Ok(None);
    }
    let expected = open.as_ref().and_then(|open| open.kind);
    let read = json_lines::row(line, text, expected, columns, Wanted::Amounts, |kind, raw| {
        let open = open.as_mut().ok_or(Cause::NothingOpen)?;
        open.kind = Some(kind);
        let row = raw.check(kind, Notation::Fixed)?;
        open.lines.push(line, max_rows).map(|()| take(kind, row))
    });
    match read {
        Err(Cause::NoAmounts) => read_mark(open, text).map(Some),
        read => read.map(|()| None),
    }
}

fn read_mark(open: &mut Option<Open>, text: &str) -> Result<Mark, Cause> {
    match serde_json::from_str(text).map_err(|_| Cause::NotRowOrMark)? {
        Fields { open: Some(id), close: None, rows: None, closed_at: None, flows: None } => {
            if let Some(earlier) = open {
                return Err(Cause::StillOpen { id: earlier.id });
            }
            let id = BatchId(whole_number("open", &id)?);
            *open = Some(Open { id, kind: None, lines: RowLines::default() });
            Ok(Mark::Open { id })
        }
        Fields { open: None, close: Some(id), rows, closed_at, flows } => {
            let batch = open.as_mut().ok_or(Cause::NothingOpen)?;
            let stated = whole_number("rows", &rows.ok_or(Cause::MissingValue("rows"))?)?;
            if BatchId(whole_number("close", &id)?) != batch.id {
                return Err(Cause::StillOpen { id: batch.id });
            } else if stated != u64::from(batch.lines.count()) {
                return Err(Cause::WrongCount { stated, found: batch.lines.count() });
            }
            let closed_at =
                closed_at.map(|value| time(value).ok_or(Cause::NotATime)).transpose()?;
            let flows = flows.map_or(Ok(Flows::default()), |it| read_json_flows(it.get()))?;
            let lines = mem::take(&mut batch.lines);
            *open = None;
            Ok(Mark::Close { closed_at, flows, lines })
        }
        _ => Err(Cause::NotRowOrMark),
    }
}

/// A string will do, since some languages cannot hold every id as a number.
fn whole_number(key: &'static str, value: &Value) -> Result<u64, Cause> {
    value.as_u64().or_else(|| value.as_str()?.parse().ok()).ok_or(Cause::NotWhole(key))
}

fn time(value: Value) -> Option<SystemTime> {
    let time: jiff::Timestamp = value.as_str()?.parse().ok()?;
    Some(UNIX_EPOCH + Duration::from_millis(time.as_millisecond().max(0) as u64))
}
