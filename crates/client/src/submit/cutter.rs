//! Cuts whole chunks from a request that is still arriving.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::request::PREAMBLE_BYTES;
use super::rows::{ChunkLabel, HEAD_BYTES, labels, read_head, table_end};

/// It checks nothing, and makes no sense of bytes that are no request.
pub struct Cutter {
    max_rows: u32,
    uncut: BytesMut,
    /// Of the chunks still to come, once the table has arrived.
    awaited: Option<VecDeque<ChunkLabel>>,
}

impl Cutter {
    /// A request with more than `max_rows` gives no chunks.
    pub fn new(max_rows: u32) -> Self {
        Self { max_rows, uncut: BytesMut::new(), awaited: None }
    }

    /// Takes the request's next bytes, and gives the chunks that they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<(ChunkLabel, Bytes)> {
        self.uncut.extend_from_slice(bytes);
        self.awaited = self.awaited.take().or_else(|| self.cut_table());
        let Some(awaited) = &mut self.awaited else { return Vec::new() };
        let mut chunks = Vec::new();
        while let Some(label) = awaited.pop_front_if(|label| label.length <= self.uncut.len()) {
            chunks.push((label, self.uncut.split_to(label.length).freeze()));
        }
        if awaited.is_empty() {
            self.uncut = BytesMut::new();
        }
        chunks
    }

    fn cut_table(&mut self) -> Option<VecDeque<ChunkLabel>> {
        let head = self.uncut.get(PREAMBLE_BYTES..PREAMBLE_BYTES + HEAD_BYTES)?;
        let Some((kind, count)) = read_head(head).ok().filter(|(_, count)| *count <= self.max_rows)
        else {
            return Some(VecDeque::new());
        };
        let end = PREAMBLE_BYTES + table_end(count);
        let front = (end <= self.uncut.len()).then(|| self.uncut.split_to(end))?;
        Some(labels(kind, count, &front[PREAMBLE_BYTES..]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::submit::request::{Attempt, Request};
    use crate::submit::{Kind, Row, RowsBuilder, Sign};

    fn request(count: u32) -> Request {
        let mut builder = RowsBuilder::new(Kind::Changes);
        for amount in 0..count.into() {
            let asset = "BTC".parse().unwrap();
            builder.push(Row { account: "a", asset, sign: Sign::Plus, amount }).unwrap();
        }
        let attempt = Attempt { ticket: 1, term: 1 };
        Request { id: 1, attempt, after: None, rows: builder.finish() }
    }

    #[test]
    fn the_chunks_are_the_whole_requests_wherever_the_bytes_are_split() {
        for count in [0, 1, 512, 513, 1500] {
            let request = request(count);
            let encoded = request.encode().concat();
            for step in [1, 7, 100, 5000, encoded.len()] {
                let mut cutter = Cutter::new(1500);
                let cut: Vec<_> = encoded.chunks(step).flat_map(|part| cutter.push(part)).collect();
                let cut = cut.iter().map(|(label, bytes)| (*label, label.on(bytes).read()));
                assert!(cut.eq(request.rows.chunks().map(|chunk| (chunk.label(), chunk.read()))));
            }
        }
    }

    #[test]
    fn too_many_rows_or_an_unknown_kind_give_nothing_and_nothing_is_kept() {
        let mut unknown = request(3).encode().concat();
        unknown[PREAMBLE_BYTES] = 9;
        for encoded in [request(4).encode().concat(), unknown] {
            let mut cutter = Cutter::new(3);
            assert!(encoded.chunks(10).all(|part| cutter.push(part).is_empty()));
            assert!(cutter.uncut.is_empty());
        }
    }
}
