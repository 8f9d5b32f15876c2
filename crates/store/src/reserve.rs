//! Filler objects, so that a full store can still write the edition and the snapshot that free room.
//!
//! Pieces are removed when such a write is refused. Waiting uploads would take their room at once, so
//! a process that has found the store full puts every piece back before it writes anything else.
//!
//! `recent/reserve/NNNNNN` is a piece, and `recent/reserve/whole-NNNNNN` says that so many once fitted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::Retry;
use rootbook_objects::{Creation, Objects, Room, StoreError, StoreErrorKind};
use tokio::time::{Instant, sleep};

use crate::names::{Layer, Life, Name};

const FOLDER: &str = "recent/reserve/";
const WHOLE: &str = "whole-";
const BYTES_PER_ENTRY: u64 = 56;
/// For editions and headers. They are many, since an anchor in the store takes the rest of each.
const SMALL_PIECES: u64 = 24;
const MEDIUM_PIECES: u64 = 16;
/// A disk with this much free, and this many times the reserve, needs none yet.
const AMPLE_BYTES: u64 = 4 << 30;
const AMPLE_TIMES: u64 = 16;
/// A server may look at its disks only once a second.
const NOTICING_TIME: Duration = Duration::from_millis(1500);
const RETRY: Duration = Duration::from_millis(100);
/// For this long after a refusal, each write looks at the reserve first.
const WARY_FOR: Duration = Duration::from_secs(60);
/// Growing takes a tenth of the disk's or the line's time.
const REST_TIMES: u32 = 9;

pub(crate) struct Reserve {
    objects: Arc<dyn Objects>,
    /// Each clone is a task that is freeing room.
    spenders: Arc<()>,
    was_full_at: Mutex<Option<Instant>>,
    repaying: tokio::sync::Mutex<()>,
}

/// While it lasts, editions, headers and lasting snapshots may take the reserve's room.
pub struct Spending(#[expect(dead_code, reason = "only counted")] Option<Arc<()>>);

#[derive(Default)]
struct Pieces {
    there: BTreeSet<u64>,
    whole: u64,
}

impl Pieces {
    fn owed(&self) -> Vec<u64> {
        (0..self.whole).filter(|piece| !self.there.contains(piece)).collect()
    }
}

fn name_of(piece: u64) -> String {
    format!("{FOLDER}{piece:06}")
}

fn bytes_of(piece: u64) -> u64 {
    match piece.checked_sub(SMALL_PIECES) {
        None => 64 << 10,
        Some(..MEDIUM_PIECES) => 1 << 20,
        Some(_) => 8 << 20,
    }
}

/// Zeros, or equal pieces, would take no room where files are compressed or shared.
fn noise(piece: u64) -> Bytes {
    let mut state = (piece + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut bytes = vec![0; bytes_of(piece) as usize];
    for word in bytes.as_chunks_mut().0 {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        *word = state.to_be_bytes();
    }
    bytes.into()
}

/// The first of `pieces` that come to `bytes`.
fn enough(pieces: impl Iterator<Item = u64>, mut bytes: u64) -> impl Iterator<Item = u64> {
    pieces.take_while(move |&piece| {
        let rest = bytes.saturating_sub(bytes_of(piece));
        std::mem::replace(&mut bytes, rest) > 0
    })
}

/// The first piece that an object may take, if a rise of the floor needs it.
fn first_for(name: &str) -> Option<u64> {
    match Name::parse(name)?.subject() {
        // It leaves some, so that commands are still taken if it does not fit.
        Name::Manifest(Layer::Snapshot(Life::Lasting, _))
        | Name::Part(Layer::Snapshot(Life::Lasting, _), _) => Some(SMALL_PIECES),
        other => other.folder().starts_with("forever/").then_some(0),
    }
}

impl Spending {
    pub(crate) fn of(reserve: Option<&Reserve>) -> Self {
        Self(reserve.map(|it| it.spenders.clone()))
    }
}

impl Reserve {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        let (spenders, was_full_at, repaying) = Default::default();
        Self { objects, spenders, was_full_at, repaying }
    }

    /// How many pieces a ledger of this size needs.
    pub fn pieces_for(entries: u64) -> u64 {
        SMALL_PIECES + enough(SMALL_PIECES.., 1 + entries * BYTES_PER_ENTRY).count() as u64
    }

    /// Makes sure of `count` pieces. False if that should wait until the store has less or more room.
    pub async fn grow(&self, count: u64) -> Result<bool, StoreError> {
        let wanted: u64 = (0..count).map(bytes_of).sum();
        let free = match self.objects.room().await? {
            Room::Endless => return Ok(true),
            Room::Unknown => u64::MAX,
            Room::Free { held_back, .. } if held_back >= wanted => return Ok(true),
            Room::Free { bytes, .. } if bytes > AMPLE_BYTES.max(AMPLE_TIMES * wanted) => {
                return Ok(false);
            }
            Room::Free { bytes, .. } => bytes,
        };
        let Pieces { there, whole } = self.pieces().await?;
        let lacking = Vec::from_iter((0..count).filter(|piece| !there.contains(piece)));
        if lacking.iter().copied().map(bytes_of).sum::<u64>() > free / 3 * 2
            || self.is_being_spent()
        {
            return Ok(false);
        }
        for piece in lacking {
            let began = Instant::now();
            let created = self.objects.create(&name_of(piece), noise(piece)).await;
            if self.may_be_full(&created).await {
                // Room for a part of a snapshot is of no use.
                self.remove_pieces(whole.max(SMALL_PIECES)..piece).await?;
            }
            let _or_by_another_node = created?;
            sleep(began.elapsed() * REST_TIMES * u32::from(piece >= SMALL_PIECES)).await;
        }
        if count > whole {
            let name = format!("{FOLDER}{WHOLE}{count:06}");
            let _or_by_another_node = self.objects.create(&name, Bytes::from_static(b"\n")).await?;
        }
        Ok(true)
    }

    fn is_being_spent(&self) -> bool {
        Arc::strong_count(&self.spenders) > 1
    }

    async fn pieces(&self) -> Result<Pieces, StoreError> {
        let mut pieces = Pieces::default();
        for name in self.objects.list(FOLDER, None, usize::MAX).await? {
            let name = name.strip_prefix(FOLDER).unwrap_or_default();
            match name.strip_prefix(WHOLE) {
                Some(count) => pieces.whole = pieces.whole.max(count.parse().unwrap_or(0)),
                None => pieces.there.extend(name.parse::<u64>()),
            }
        }
        Ok(pieces)
    }

    async fn remove_pieces(&self, pieces: impl IntoIterator<Item = u64>) -> Result<(), StoreError> {
        for piece in pieces {
            self.objects.remove(&name_of(piece)).await?;
        }
        Ok(())
    }

    async fn may_be_full<T: Sync>(&self, answer: &Result<T, StoreError>) -> bool {
        match answer.as_ref().map_err(|error| error.kind) {
            Err(StoreErrorKind::Full) => true,
            // If its disk fills under a large object, MinIO answers as for an outage.
            Err(StoreErrorKind::Unreachable) => self.objects.room().await == Ok(Room::Unknown),
            _ => false,
        }
    }

    async fn try_create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let answer = self.objects.create(name, bytes).await;
        if self.may_be_full(&answer).await {
            *self.was_full_at.lock() = Some(Instant::now());
        }
        answer
    }

    async fn repay(&self) -> Result<(), StoreError> {
        if self.pieces().await?.owed().is_empty() {
            return Ok(());
        }
        let _one_at_a_time = self.repaying.lock().await;
        for piece in self.pieces().await?.owed() {
            let _or_by_another_node = self.try_create(&name_of(piece), noise(piece)).await?;
        }
        Ok(())
    }

    /// Removes ever more pieces, from `first` on, until the object fits or none is left.
    async fn spend_on(&self, name: &str, bytes: Bytes, first: u64) -> Result<Creation, StoreError> {
        let mut answer = self.try_create(name, bytes.clone()).await;
        let mut wanted = bytes_of(first).max(bytes.len() as u64);
        while self.may_be_full(&answer).await {
            let there = self.pieces().await?.there;
            let spent = Vec::from_iter(enough(there.range(first..).copied(), wanted));
            if spent.is_empty() || self.remove_pieces(spent).await.is_err() {
                break;
            }
            let mut retry = Retry::every(RETRY).within(NOTICING_TIME);
            answer = self.try_create(name, bytes.clone()).await;
            while self.may_be_full(&answer).await && retry.again().await {
                answer = self.try_create(name, bytes.clone()).await;
            }
            wanted = wanted.saturating_mul(4);
        }
        answer
    }
}

#[async_trait]
impl Objects for Reserve {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let is_wary = self.was_full_at.lock().is_some_and(|at| at.elapsed() < WARY_FOR);
        match first_for(name) {
            Some(first) if self.is_being_spent() => return self.spend_on(name, bytes, first).await,
            // Editions and rosters are small, and others wait for them.
            Some(0) => {}
            _ if is_wary => match self.repay().await {
                // Keys that may not write there must not stop uploads.
                Err(error) if error.kind == StoreErrorKind::Denied => {}
                repaid => repaid?,
            },
            _ => {}
        }
        self.try_create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.objects.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.objects.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.objects.remove(name).await
    }
}
