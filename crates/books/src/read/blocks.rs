//! Cuts a stream into blocks of whole rows, so that each block can be parsed on its own thread.

use std::io::Read;

use memchr::{memchr_iter, memchr2_iter, memmem};

use super::foreign;
use crate::{Cause, Error};

/// Also the longest row: a block without the end of a row in it is refused.
pub const BLOCK_BYTES: usize = 1 << 20;
/// The least that a disk loses.
const LOST_SECTOR: [u8; 512] = [0; 512];

pub struct Block {
    pub first_line: u64,
    pub bytes: Vec<u8>,
}

impl Block {
    pub fn text(&self) -> Result<&str, Error> {
        let fault = |cause: Cause, at| cause.at(self.first_line + line_breaks(&self.bytes[..at]));
        let text = str::from_utf8(&self.bytes);
        let text = text.map_err(|error| fault(Cause::NotUtf8, error.valid_up_to()))?;
        // What was not synced can read as zeros, which would pass for part of a note or an account.
        let lost_end = text.strip_suffix('\0').map(str::len);
        let lost = memmem::find(&self.bytes, &LOST_SECTOR).or(lost_end);
        lost.map_or(Ok(text), |at| Err(fault(Cause::Zeros, at)))
    }
}

pub struct Blocks {
    stream: Box<dyn Read + Send>,
    pending: Vec<u8>,
    next_line: u64,
    ended: bool,
    is_mid_line: bool,
    /// The fault, if a last line with no line break is one.
    pub if_no_last_break: Option<Cause>,
    /// Whether a line break between quotes is part of a value, as it is in CSV.
    pub quotes_join_lines: bool,
}

impl Blocks {
    pub fn new(stream: Box<dyn Read + Send>) -> Self {
        Self {
            stream,
            pending: Vec::new(),
            next_line: 1,
            ended: false,
            is_mid_line: false,
            if_no_last_break: None,
            quotes_join_lines: false,
        }
    }

    /// Takes bytes that come before the stream's, as many as a block has room for.
    pub fn fill(&mut self, bytes: &[u8]) -> usize {
        let length = bytes.len().min(BLOCK_BYTES - self.pending.len());
        self.pending.extend_from_slice(&bytes[..length]);
        length
    }

    /// Whether the next block needs nothing from the stream.
    pub fn is_full(&self) -> bool {
        self.pending.len() == BLOCK_BYTES
    }

    /// The next block, or `None` at the end of the stream.
    pub fn next(&mut self) -> Result<Option<Block>, Error> {
        let wanted = BLOCK_BYTES.saturating_sub(self.pending.len());
        if !self.ended {
            self.pending.reserve(wanted);
            let read = self.stream.by_ref().take(wanted as u64).read_to_end(&mut self.pending);
            self.ended = read.map_err(Error::Read)? < wanted;
            self.is_mid_line = !matches!(self.pending.last(), None | Some(b'\n' | b'\r'));
        }
        if let Some(kind) = foreign::kind_of(&self.pending).filter(|_| self.next_line == 1) {
            return Err(kind.at(1));
        }
        if let Some(cut) = self.if_no_last_break.clone().filter(|_| self.ended && self.is_mid_line)
        {
            return Err(cut.at(self.next_line + line_breaks(&self.pending)));
        }
        if self.pending.is_empty() {
            return Ok(None);
        }
        let length = if self.ended { Some(self.pending.len()) } else { self.last_row_end() };
        let length = length.ok_or_else(|| Cause::EndlessRow.at(self.next_line))?;
        let rest = self.pending.split_off(length);
        let bytes = std::mem::replace(&mut self.pending, rest);
        let first_line = self.next_line;
        self.next_line += line_breaks(&bytes);
        Ok(Some(Block { first_line, bytes }))
    }

    /// Takes back the end of the latest block, to be cut again.
    pub fn put_back(&mut self, first_line: u64, bytes: &[u8]) {
        self.pending = [bytes, &self.pending].concat();
        self.next_line = first_line;
    }

    /// Counting quotes is exact, because the parser refuses any quote that is not one of a pair.
    fn last_row_end(&self) -> Option<usize> {
        let quotes =
            |bytes| if self.quotes_join_lines { memchr_iter(b'"', bytes).count() } else { 0 };
        // A final `\r` may be the first half of a `\r\n`.
        let mut before = self.pending.strip_suffix(b"\r").unwrap_or(&self.pending);
        let mut quotes_before = quotes(before);
        for at in memchr2_iter(b'\n', b'\r', before).rev() {
            quotes_before -= quotes(&before[at..]);
            before = &before[..at];
            if quotes_before % 2 == 0 {
                return Some(at + 1);
            }
        }
        None
    }
}

/// Counts `\n`, `\r\n` and a lone `\r` once each.
pub fn line_breaks(bytes: &[u8]) -> u64 {
    let lone_returns = memchr_iter(b'\r', bytes).filter(|at| bytes.get(at + 1) != Some(&b'\n'));
    (memchr_iter(b'\n', bytes).count() + lone_returns.count()) as u64
}

/// The first line of `text` without its line break, and the text after that break.
pub fn split_line(text: &str) -> (&str, &str) {
    let end = memchr::memchr2(b'\n', b'\r', text.as_bytes()).unwrap_or(text.len());
    let (line, rest) = text.split_at(end);
    (line, rest.strip_prefix("\r\n").or(rest.get(1..)).unwrap_or(rest))
}
