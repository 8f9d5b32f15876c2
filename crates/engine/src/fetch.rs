//! Reading many buckets at once.
//!
//! Each step is taken for every bucket before the next begins, and asks ahead for what the next
//! will read. So the waits for memory, or for the disk, overlap.

use std::ops::Range;

use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::Path;

use crate::Damage;
use crate::overflow::OverflowTrie;
use crate::overlay::Overlay;
use crate::prefetch::Prefetcher;
use crate::prefix::compare;
use crate::segment::Span;
use crate::state::State;
use crate::tree::Head;

const NONE: u32 = u32::MAX;

/// Records with their paths.
pub struct Entries<R> {
    pub records: Vec<R>,
    pub paths: Vec<Path>,
}

impl<R: Copy> Entries<R> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { records: Vec::with_capacity(capacity), paths: Vec::with_capacity(capacity) }
    }

    pub fn len(&self) -> usize {
        self.paths.len()
    }

    pub fn reserve(&mut self, more: usize) {
        self.paths.reserve(more);
        self.records.reserve(more);
    }

    pub fn truncate(&mut self, length: usize) {
        self.paths.truncate(length);
        self.records.truncate(length);
    }

    #[inline]
    pub fn push(&mut self, path: &Path, record: &R) {
        self.paths.push(*path);
        self.records.push(*record);
    }

    #[inline]
    pub fn extend(&mut self, other: &Self, entries: Range<usize>) {
        self.paths.extend_from_slice(&other.paths[entries.clone()]);
        self.records.extend_from_slice(&other.records[entries]);
    }
}

impl<R: Hashable> Entries<R> {
    /// Replaces its entries with the `encoded` ones.
    pub fn decode(&mut self, lanes: Lanes, encoded: &[u8]) {
        self.records.clear();
        self.records.extend(encoded.chunks_exact(R::BYTES).map(R::read));
        self.paths = R::paths(lanes, &self.records);
    }
}

/// One cell's bucket.
pub struct Found {
    /// If so, its entries are among the version's overflow cells, and none is fetched.
    pub is_overflowed: bool,
    pub chain_length: usize,
    /// Where it is among the entries that were fetched.
    pub entries: Range<usize>,
}

pub struct Fetched<R> {
    pub buckets: Vec<Found>,
    /// Those between two buckets mean nothing.
    pub entries: Entries<R>,
}

/// One bucket, while it is being read.
struct Chain {
    /// The change to read next.
    next: u64,
    /// Its oldest change among the records read.
    oldest: u32,
}

/// Reads the buckets of `cells` in the version that has these `changes` and `overflow`. The `state`
/// must have been loaded after the `heads`, and [`State::prefetch_buckets`] should have been asked.
pub fn fetch<R: Hashable>(
    lanes: Lanes,
    state: &State<R>,
    (changes, overflow): (u64, &OverflowTrie<R>),
    cells: &[u32],
    heads: &[Head],
) -> Result<Fetched<R>, Damage> {
    let (grid, segment) = (state.tree.grid, &*state.segment);
    let mut buckets = Vec::with_capacity(cells.len());
    let mut chains = Vec::with_capacity(cells.len());
    let mut spans = Vec::with_capacity(cells.len());
    for (&cell, head) in cells.iter().zip(heads) {
        let is_overflowed = overflow.in_cell(grid, cell).is_some();
        let span = if is_overflowed { Span::default() } else { segment.index.span(cell) };
        spans.push(span);
        chains.push(Chain {
            next: if is_overflowed { 0 } else { head.newest_change() },
            oldest: NONE,
        });
        buckets.push(Found { is_overflowed, chain_length: 0, entries: 0..0 });
    }

    // All the chains are followed together, one link of each a round.
    let goes_on = |number: u64| number > segment.changes;
    let mut unfinished = Vec::from_iter((0..cells.len()).filter(|&at| goes_on(chains[at].next)));
    let mut changed = Vec::with_capacity(2 * unfinished.len());
    let mut newer = Vec::with_capacity(2 * unfinished.len());
    let mut ahead = Prefetcher::default();
    let mut copied = Vec::new();
    while !unfinished.is_empty() {
        state.overlay.copy_all(unfinished.iter().map(|&at| chains[at].next), &mut copied);
        for (&at, change) in unfinished.iter().zip(&copied) {
            let chain = &mut chains[at];
            let damage = || Damage::in_memory(grid.cell_prefix(cells[at]), "a change is damaged");
            let (record, link) = Overlay::<R>::read(change).ok_or_else(damage)?;
            if std::mem::replace(&mut chain.next, link.previous) <= changes {
                newer.push(std::mem::replace(&mut chain.oldest, changed.len() as u32));
                changed.push(record);
                buckets[at].chain_length += 1;
                if link.is_base {
                    (chain.next, spans[at]) = (0, Span::default());
                }
            }
        }
        unfinished.retain(|&at| goes_on(chains[at].next));
        unfinished.iter().for_each(|&at| state.overlay.prefetch(chains[at].next, &mut ahead));
        ahead.flush();
    }

    // Most changes replace a record, which takes no path. So only the last of each entry is hashed.
    let from_segment: usize = spans.iter().map(|span| span.records.len().min(1024)).sum();
    let mut records = Vec::with_capacity(from_segment + changed.len());
    let mut untidy = Vec::new();
    let mut first = 0;
    segment.read(&spans, &mut records, |at, records| {
        let mut change = chains[at].oldest;
        let mut is_tidy = true;
        while change != NONE {
            is_tidy &= overlay_change(records, first, &changed[change as usize]);
            change = newer[change as usize];
        }
        buckets[at].entries = std::mem::replace(&mut first, records.len())..records.len();
        untidy.extend((!is_tidy).then_some(at));
    })?;

    let mut entries = Entries { paths: R::paths(lanes, &records), records };
    let mut sorted = Vec::new();
    for at in untidy {
        let bucket = &mut buckets[at].entries;
        if entries.paths[bucket.clone()].iter().any(|path| grid.cell_of(path) != cells[at]) {
            return Err(Damage::in_memory(grid.cell_prefix(cells[at]), "a chain goes astray"));
        }
        let all = bucket.clone().map(|index| (entries.paths[index], entries.records[index]));
        sorted.extend(all.filter(|(_, record)| !record.is_delete()));
        sorted.sort_unstable_by(|left, right| compare(&left.0, &right.0));
        bucket.end = bucket.start + sorted.len();
        for (index, (path, record)) in bucket.clone().zip(sorted.drain(..)) {
            entries.paths[index] = path;
            entries.records[index] = record;
        }
    }
    Ok(Fetched { buckets, entries })
}

/// Puts a change into the bucket that is `records[first..]`, in place of its entry's record or else
/// last. Returns whether that leaves it as it was in order, and adds no delete.
#[inline]
fn overlay_change<R: Hashable>(records: &mut Vec<R>, first: usize, change: &R) -> bool {
    let Some(held) = records[first..].iter_mut().find(|held| held.name() == change.name()) else {
        records.push(*change);
        return false;
    };
    *held = *change;
    !change.is_delete()
}
