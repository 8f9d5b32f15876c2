//! Reading a snapshot piece from the network, a stretch at a time.

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use rootbook_feed::{Chunks, FeedError, Piece};
use rootbook_protocol::{Encoded, Form, SliceHead};

/// About a MiB.
const STRETCH_RECORDS: u64 = 16_384;

pub struct PieceReader {
    pub head: SliceHead,
    form: Form,
    arriving: Arriving,
    records_left: u64,
}

struct Arriving {
    source: String,
    chunks: Chunks,
    unread: BytesMut,
}

impl PieceReader {
    pub async fn open(piece: Piece, form: Form, slice: usize) -> Result<Self, FeedError> {
        let Piece { source, chunks } = piece;
        let mut arriving = Arriving { source, chunks, unread: BytesMut::new() };
        let head = SliceHead::decode(&arriving.take(form.head_bytes()).await?).ok();
        let head = head.filter(|head| (head.form(), head.slice) == (form, slice));
        let head = head.ok_or_else(|| arriving.refuse("is not the one asked for"))?;
        Ok(Self { head, form, arriving, records_left: head.count })
    }

    /// The next whole records.
    pub async fn next(&mut self) -> Result<Option<Bytes>, FeedError> {
        let records = self.records_left.min(STRETCH_RECORDS);
        if records == 0 {
            return self.arriving.finish().await.map(|()| None);
        }
        self.records_left -= records;
        self.arriving.take(records as usize * self.form.record_bytes()).await.map(Some)
    }

    pub fn refuse(&self, flaw: impl std::fmt::Display) -> FeedError {
        self.arriving.refuse(format_args!("of slice {} {flaw}", self.head.slice))
    }
}

impl Arriving {
    async fn take(&mut self, length: usize) -> Result<Bytes, FeedError> {
        self.unread.reserve(length.saturating_sub(self.unread.len()));
        while self.unread.len() < length {
            match self.chunks.next().await {
                Some(Ok(chunk)) => self.unread.extend_from_slice(&chunk),
                Some(Err(error)) => return Err(self.refuse(format_args!("broke off: {error}"))),
                None => return Err(self.refuse("ended too soon")),
            }
        }
        Ok(self.unread.split_to(length).freeze())
    }

    async fn finish(&mut self) -> Result<(), FeedError> {
        match self.take(1).await {
            Ok(_) => Err(self.refuse("has bytes after its end")),
            Err(_no_more) => Ok(()),
        }
    }

    fn refuse(&self, flaw: impl std::fmt::Display) -> FeedError {
        FeedError::Unavailable(format!("{}'s piece {flaw}", self.source))
    }
}
