//! Where all the streams of one follower meet.
//!
//! Each stream offers what it has checked. The merger passes on every part once and in order, so
//! streams may race each other for the same slices, or share out the slices between them.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_protocol::{BatchNumber, Evidence, SignedHeader, SliceRange};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::FeedError;
use crate::Batch;

/// What is passed on ahead of the consumer: by default 48 MiB. A follower that is catching up then has
/// work in hand for the round trip that a lost packet costs.
const READ_AHEAD_GROUPS: usize = 192;
/// However small they are. That is 7 to 14 batches of 50,000 changes.
const READ_AHEAD_PARTS: usize = 128;

/// A part with its share of the read-ahead, or why no more will come.
pub(super) type Passed = Result<(Part, OwnedSemaphorePermit), FeedError>;

pub(super) enum Part {
    /// A batch without its slices.
    Start(Batch),
    Slices(Vec<Slice>),
}

pub(super) enum Slice {
    Checked(Bytes),
    Short(Bytes),
}

impl Slice {
    fn bytes(&self) -> usize {
        let (Self::Checked(bytes) | Self::Short(bytes)) = self;
        bytes.len()
    }
}

#[derive(Clone, Copy)]
pub(super) struct Position {
    /// The last batch that was passed on whole.
    pub(super) last: SignedHeader,
    /// The header of the batch after it and the next slice to pass on, if it was started.
    started: Option<(SignedHeader, usize)>,
}

impl Position {
    /// A batch, and 0 for its start or one more than the slice that is wanted next.
    fn turn(&self) -> (BatchNumber, usize) {
        (self.last.header.batch + 1, self.started.map_or(0, |(_, slice)| slice + 1))
    }
}

pub(super) struct Merger {
    pub(super) range: SliceRange,
    parts: mpsc::UnboundedSender<Passed>,
    room: Arc<Semaphore>,
    room_bytes: usize,
    position: watch::Sender<Position>,
}

impl Merger {
    pub(super) fn new(
        last: SignedHeader,
        range: SliceRange,
        group_bytes: usize,
        parts: mpsc::UnboundedSender<Passed>,
    ) -> Self {
        let room_bytes = READ_AHEAD_GROUPS * group_bytes.clamp(1, 1 << 20);
        let room = Arc::new(Semaphore::new(room_bytes));
        Self {
            range,
            parts,
            room,
            room_bytes,
            position: watch::Sender::new(Position { last, started: None }),
        }
    }

    pub(super) fn last(&self) -> SignedHeader {
        self.position.borrow().last
    }

    /// Waits until `batch` has been passed on whole.
    pub(super) async fn passed(&self, batch: BatchNumber) {
        self.turn_of((batch + 1, 0)).await;
    }

    /// Whether all that comes before this slice has been passed on.
    pub(super) fn has_reached(&self, batch: BatchNumber, slice: usize) -> bool {
        self.position.borrow().turn() > (batch, slice)
    }

    /// Whether the consumer is holding the streams up.
    pub(super) fn is_full(&self) -> bool {
        self.room.available_permits() == 0
    }

    /// Offers the start of `batch`, which a stream has found to come after `before`.
    pub(super) async fn start(&self, before: SignedHeader, batch: Batch) -> Result<(), Evidence> {
        let signed = batch.published.signed;
        self.offer(signed, 0, 0, |position| {
            if position.turn() != (signed.header.batch, 0) {
                return Ok(None);
            }
            require_same(position.last, before)?;
            position.started = Some((signed, self.range.first()));
            Ok(Some(Part::Start(batch)))
        })
        .await
    }

    /// Offers slices of the batch `signed`, from number `first` on.
    pub(super) async fn slices(
        &self,
        signed: SignedHeader,
        first: usize,
        mut slices: Vec<Slice>,
    ) -> Result<(), Evidence> {
        let end = first + slices.len();
        self.offer(signed, first + 1, slices.iter().map(Slice::bytes).sum(), |position| {
            let (batch, turn) = position.turn();
            if batch != signed.header.batch || turn > end {
                return Ok(None);
            }
            slices.drain(..turn - (first + 1));
            position.started = Some((signed, end));
            if end > self.range.last() {
                *position = Position { last: signed, started: None };
            }
            Ok(Some(Part::Slices(slices)))
        })
        .await
    }

    pub(super) fn end(&self, error: FeedError) {
        let _the_consumer_may_be_gone = self.parts.send(Err(error));
    }

    /// Waits for the turn, and passes on whatever `advance` finds to be new. Safe to cancel.
    async fn offer(
        &self,
        signed: SignedHeader,
        turn: usize,
        bytes: usize,
        advance: impl FnOnce(&mut Position) -> Result<Option<Part>, Evidence>,
    ) -> Result<(), Evidence> {
        self.turn_of((signed.header.batch, turn)).await;
        let share = bytes.clamp(self.room_bytes / READ_AHEAD_PARTS, self.room_bytes) as u32;
        let room = self.room.clone().acquire_many_owned(share).await.expect("it is never closed");
        // All the streams run in one task, so the position cannot move until it is replaced.
        let mut position = *self.position.borrow();
        let known = [Some(position.last), position.started.map(|(started, _)| started)];
        let known = known.into_iter().flatten().find(|it| it.header.batch == signed.header.batch);
        known.map_or(Ok(()), |known| require_same(known, signed))?;
        if let Some(part) = advance(&mut position)? {
            let _the_consumer_may_be_gone = self.parts.send(Ok((part, room)));
            self.position.send_replace(position);
        }
        Ok(())
    }

    async fn turn_of(&self, turn: (BatchNumber, usize)) {
        let mut position = self.position.subscribe();
        position.wait_for(|now| now.turn() >= turn).await.expect("the merger holds the sender");
    }
}

fn require_same(known: SignedHeader, offered: SignedHeader) -> Result<(), Evidence> {
    if known.header == offered.header {
        return Ok(());
    }
    Err(Evidence::Fork(Box::new([known, offered])))
}
