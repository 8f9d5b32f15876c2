//! Every entry's opening balance and changes in a period, on a local disk, from one pass over the
//! store. It is for the statements of many accounts: see `journal/statements-for-all.md`.
//!
//! The file has each entry's [versions](crate::versions) and a CRC-32. Only memory says where, in
//! 8 bytes an entry, so an entry that never was costs no read.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::{BoxFuture, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootbook_io::File;
use rootbook_protocol::{BatchId, BatchNumber, Keyring, Path, Period, Reader, Tag};
use tokio::sync::Notify;

use crate::batch_file::FillError;
use crate::checksum;
use crate::error::HistoryError;
use crate::past_batch::PastBatch;
use crate::prefix::Prefix;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;
use crate::versions::{self, Entry, Version, in_order, is_one_entry};

/// A piece with more is cut in four. So many take about 150 MB while they are sorted.
const MOST_VERSIONS: usize = 1 << 20;
const SAMPLED_BATCHES: u64 = 31;
const DATES_AT_ONCE: usize = 1 << 16;

pub struct PeriodFile {
    file: Arc<dyn File>,
    opening: BatchNumber,
    /// In order of path. Together they cover every path.
    pieces: Vec<Piece>,
    /// Each piece's first path, apart so that a search stays in the processor's cache.
    firsts: Vec<u64>,
    /// Of each batch after the opening one.
    dates: Vec<(BatchId, u64)>,
}

struct Piece {
    prefix: Prefix,
    start: u64,
    /// For each entry, the 32 bits of its path that follow the prefix, and where its bytes end.
    entries: Vec<(u32, u32)>,
}

struct Pass {
    store: Arc<HistoryStore>,
    run: Run,
    opening: PastBatch,
    closing: BatchNumber,
    file: Arc<dyn File>,
    written_bytes: AtomicU64,
    most_versions: usize,
    /// A piece this narrow has hardly more than one entry, so cutting it would not help.
    deepest: usize,
}

fn bits_below(prefix: Prefix, path: &Path) -> u32 {
    let leading = u128::from_be_bytes(*path.0.first_chunk().expect("a path has 32 bytes"));
    (leading << prefix.depth() >> 96) as u32
}

impl Pass {
    fn first(&self) -> BatchNumber {
        self.opening.front().header().batch
    }

    /// The median, since a piece that is too large is cut, and many too small would not be joined.
    async fn usual_changes(&self) -> Result<u64, HistoryError> {
        let batches = self.closing - self.first();
        let sample = |nth| async move {
            let batch = self.first() + 1 + batches * nth / SAMPLED_BATCHES;
            let Some(span) = self.run.span_of(Level::Small, batch).filter(|_| batches > 0) else {
                return Ok(0);
            };
            let fronts = self.store.claimed_fronts(span, batch, batch).await?;
            let notes = fronts.iter().flat_map(|front| &front.slices);
            Ok::<_, HistoryError>(notes.map(|note| u64::from(note.changes)).sum())
        };
        let mut samples = try_join_all((0..SAMPLED_BATCHES).map(sample)).await?;
        samples.sort_unstable();
        Ok(samples[samples.len() / 2])
    }

    /// `None` if they are too many.
    async fn changes(&self, prefix: Prefix) -> Result<Option<Vec<Version>>, HistoryError> {
        let found = Mutex::new(Vec::new());
        let too_many = Notify::new();
        let sink = |versions: &[Version]| {
            let mut found = found.lock();
            found.extend_from_slice(versions);
            if found.len() > self.most_versions && prefix.depth() < self.deepest {
                too_many.notify_one();
            }
        };
        let prefixes = [prefix];
        let batches = self.first() + 1..=self.closing;
        tokio::select! {
            biased;
            () = too_many.notified() => return Ok(None),
            read = self.store.read_changes(self.run, batches, &prefixes, &sink) => read?,
        }
        Ok(too_many.notified().now_or_never().is_none().then(|| found.into_inner()))
    }

    fn copy(self: Arc<Self>, prefix: Prefix) -> BoxFuture<'static, Result<Vec<Piece>, FillError>> {
        Box::pin(async move {
            let reads = try_join(self.changes(prefix), self.opening.claimed_records(prefix));
            let (Some(mut versions), records) = reads.await? else {
                let mut pieces = Vec::new();
                for quarter in prefix.at(prefix.depth() + 2) {
                    pieces.extend(self.clone().copy(quarter).await?);
                }
                return Ok(pieces);
            };
            let batch = self.first();
            versions.extend(records.into_iter().map(|record| Version { batch, record }));
            Ok(vec![self.write(prefix, &in_order(versions))?])
        })
    }

    fn write(&self, prefix: Prefix, versions: &[Version]) -> io::Result<Piece> {
        let mut bytes = Vec::new();
        let mut entries = Vec::new();
        for entry in versions.chunk_by(is_one_entry) {
            let start = bytes.len();
            versions::encode(entry, self.first(), &mut bytes);
            checksum::close(&mut bytes, start);
            let end = u32::try_from(bytes.len()).map_err(io::Error::other)?;
            entries.push((bits_below(prefix, &entry[0].record.tag.path()), end));
        }
        entries.shrink_to_fit();
        let start = self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_at(start, &bytes)?;
        Ok(Piece { prefix, start, entries })
    }
}

/// What to copy, and how.
pub struct PeriodOrder<'a> {
    pub store: Arc<HistoryStore>,
    pub run: Run,
    /// Its ends are trusted, and are in `run`.
    pub period: &'a Period,
    pub opening: &'a PastBatch,
    pub keyring: &'a Keyring,
    /// Pieces, each on a task of its own, which also writes it.
    pub at_once: usize,
    /// In a piece, for a test that needs them cut.
    pub most_versions: Option<usize>,
}

impl PeriodFile {
    /// Blocks were checked against the signed headers when they were made, and here only against their
    /// checksums.
    pub async fn write(file: Arc<dyn File>, order: PeriodOrder<'_>) -> Result<Self, FillError> {
        let PeriodOrder { store, run, period, opening, keyring, at_once, most_versions } = order;
        let entries = opening.front().published.top_tree().entries();
        let depth_for = |count: u64| count.next_power_of_two().ilog2() as usize;
        let mut pass = Pass {
            store: store.clone(),
            run,
            opening: opening.for_reading(opening.cells().len()),
            closing: period.closing.batch,
            file: file.clone(),
            written_bytes: AtomicU64::new(0),
            most_versions: most_versions.unwrap_or(MOST_VERSIONS),
            deepest: 0,
        };
        let each = pass.usual_changes().await?;
        let expected = entries + each * (period.closing.batch - period.opening.batch);
        // The ledger may have grown by every change.
        pass.deepest = (depth_for(expected) + 2).clamp(24, Prefix::MAX_DEPTH - 2);
        let depth = depth_for(expected.div_ceil(MOST_VERSIONS as u64 / 2));
        // A batch that no block has yet is read by whole slices.
        let depth = depth.max(period.closing.slicing.bits());
        let pass = Arc::new(pass);
        let start = move |prefix| {
            let (task, handle) = pass.clone().copy(prefix).remote_handle();
            tokio::spawn(task);
            handle
        };
        let pieces = stream::iter(Prefix::ROOT.at(depth)).map(start).buffered(at_once);
        let pieces: Vec<Piece> = pieces.boxed().try_concat().await?;

        let batches = Vec::from_iter((period.opening.batch + 1).through(period.closing.batch));
        let mut dates = Vec::with_capacity(batches.len());
        for batches in batches.chunks(DATES_AT_ONCE) {
            dates.extend(store.dates(run, batches, keyring).await?);
        }
        let first = |piece: &Piece| piece.prefix.first_at(Prefix::MAX_DEPTH).number();
        let firsts = pieces.iter().map(first).collect();
        Ok(Self { file, opening: period.opening.batch, pieces, firsts, dates })
    }

    /// Where the entry's bytes are, if it has any. Very seldom they are another's, or those of several.
    pub fn place_of(&self, path: &Path) -> Range<u64> {
        let number = Prefix::of(path, Prefix::MAX_DEPTH).number();
        let piece = &self.pieces[self.firsts.partition_point(|&first| first <= number) - 1];
        let bits = bits_below(piece.prefix, path);
        let entries = &piece.entries;
        // Paths are random, so it is near where its bits say.
        let guess = ((u64::from(bits) * entries.len() as u64) >> 32) as usize;
        let reach = entries.len().isqrt() / 2;
        let mut near = guess.saturating_sub(reach)..(guess + reach).min(entries.len());
        if near.start > 0 && entries[near.start - 1].0 >= bits {
            near.start = 0;
        }
        if entries.get(near.end).is_some_and(|entry| entry.0 < bits) {
            near.end = entries.len();
        }
        let first = near.start + entries[near].partition_point(|entry| entry.0 < bits);
        let count = entries[first..].iter().take_while(|entry| entry.0 == bits).count();
        let offset = |place: usize| place.checked_sub(1).map_or(0, |before| entries[before].1);
        piece.start + u64::from(offset(first))..piece.start + u64::from(offset(first + count))
    }

    /// The versions of `tag` at its [`Self::place_of`], by batch. The first is of the opening batch if
    /// the entry was there then. Blocks.
    pub fn versions(&self, tag: &Tag, place: Range<u64>) -> io::Result<Vec<Version>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_at(place.start, &mut bytes)?;
        let mut reader = Reader::new(&bytes);
        let mut found = Vec::new();
        while !reader.rest().is_empty() {
            let start = reader.rest();
            let read = Entry::read(&mut reader, self.opening).and_then(|entry| {
                if entry.tag() == *tag { entry.visit(|it| found.push(it)) } else { Ok(()) }
            });
            read.and_then(|()| checksum::check(start, &mut reader)).map_err(|error| {
                io::Error::other(format!("the local copy of the period is damaged: {error}"))
            })?;
        }
        Ok(found)
    }

    /// The id and time of a batch after the opening one.
    pub fn date_of(&self, batch: BatchNumber) -> (BatchId, u64) {
        self.dates[(batch - self.opening - 1) as usize]
    }
}
