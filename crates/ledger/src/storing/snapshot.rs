//! A snapshot from this node's own tree, for a store that has no sound one to make the next from.
//!
//! Without it no later batch could be restored, and the floor could never rise.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::TryStreamExt;
use futures::future::try_join_all;
use rootbook_feed::{Chunks, FeedServer, Pieces};
use rootbook_io::{Lane, drive};
use rootbook_protocol::{BatchNumber, Encoded, Form, OpenRecord, Record, SliceHead};
use rootbook_store::{History, Kept, Life, Prefix};
use tokio::time::sleep;

use crate::node::Node;

/// A node leaves it for this long, and a second for each [`ENTRIES_PER_S`], to each before it.
const TURN: Duration = Duration::from_secs(5);
const ENTRIES_PER_S: u64 = 200_000;

type Failure = Box<dyn Error + Send + Sync>;

/// One slice's entries, in order of path. Each slice may be at another batch.
struct Piece {
    batch: BatchNumber,
    chunks: Chunks,
    unread: BytesMut,
}

impl Piece {
    async fn open(pieces: &dyn Pieces, slice: usize) -> Result<Self, Failure> {
        let chunks = pieces.piece(Form::Open, slice).await.map_err(|it| it.to_string())?;
        let mut piece = Self { batch: BatchNumber::GENESIS, chunks, unread: BytesMut::new() };
        let head = piece.peek(Form::Open.head_bytes()).await?.ok_or("a piece has no head")?;
        piece.batch = SliceHead::decode(head)?.batch;
        piece.unread.advance(Form::Open.head_bytes());
        Ok(piece)
    }

    async fn peek(&mut self, bytes: usize) -> Result<Option<&[u8]>, Failure> {
        while self.unread.len() < bytes
            && let Some(chunk) = self.chunks.try_next().await?
        {
            self.unread.extend_from_slice(&chunk);
        }
        Ok(self.unread.get(..bytes))
    }

    /// Prefixes must be asked for in order.
    async fn take(&mut self, prefix: Prefix) -> Result<Vec<OpenRecord>, Failure> {
        let mut records = Vec::new();
        while let Some(record) = self.peek(OpenRecord::BYTES).await?.map(OpenRecord::read)
            && prefix.contains(&record.tag.path())
        {
            records.push(record);
            self.unread.advance(OpenRecord::BYTES);
        }
        Ok(records)
    }
}

/// Does nothing if the store has a later snapshot than that of `harmed`.
pub async fn make_up_for(
    node: &Arc<Node>,
    feed: &FeedServer,
    history: &History,
    harmed: BatchNumber,
) -> Result<(), Failure> {
    let entries = node.history.archive.head().map_or(0, |head| head.top_tree().entries());
    let turn = (TURN + Duration::from_secs(entries / ENTRIES_PER_S)) * node.turn() as u32;
    for wait in [Duration::ZERO, turn] {
        sleep(wait).await;
        if history.current().await?.has_snapshot_after(harmed).await? {
            return Ok(());
        }
    }
    let writing = write(node.clone(), feed.pieces(), history.patient().current().await?, harmed);
    let batch = drive(node.host.workers.clone(), Lane::History, writing).await?;
    tracing::warn!("a snapshot of batch {batch} has been written from this node's tree");
    Ok(())
}

/// Of the oldest batch that every piece can be brought to, so that as many as can be are saved.
async fn write(
    node: Arc<Node>,
    pieces: Arc<dyn Pieces>,
    kept: Kept,
    harmed: BatchNumber,
) -> Result<BatchNumber, Failure> {
    let (store, run) = (&kept.store, kept.policy.newest_run());
    let slicing = store.slicing();
    // All at once, since the tree moves on.
    let opening = Vec::from_iter((0..slicing.count()).map(|slice| Piece::open(&*pieces, slice)));
    let mut pieces = try_join_all(opening).await?;
    let mut batch = pieces.iter().map(|piece| piece.batch).fold(harmed, Ord::max);
    if batch == run.base && store.claimed_front(run, batch).await.is_err() {
        // Only the harmed snapshot had this batch's table.
        batch += 1;
    }
    if node.stored.batch() < Some(batch) {
        return Err(format!("batch {batch} is not in the store yet").into());
    }
    let header = node.history.header(batch).await.header;
    let front = store.front(run, &header).await?;
    let blinders = Vec::from_iter(front.slices.iter().map(|note| note.blinder));
    let snapshot = store.begin_snapshot(Life::Lasting, front.published, &blinders).await?;
    let mut parts = Vec::new();
    for part in snapshot.parts() {
        let mut records = Vec::new();
        for slice in part.at(slicing.bits()) {
            let (piece, prefix) = (&mut pieces[slice.number() as usize], part.narrower(slice));
            let earlier = piece.take(prefix).await?;
            records.extend(store.brought_on(run, earlier, piece.batch + 1..=batch, prefix).await?);
        }
        parts.push(snapshot.put_part(part, &records).await?);
    }
    snapshot.finish(parts).await?;
    Ok(batch)
}
