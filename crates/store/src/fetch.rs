//! Reading many buckets at once.
//!
//! Each step is taken for every bucket before the next begins, and asks ahead for what the next
//! will read. So the waits for memory, or for the disk, overlap.

use std::ops::Range;

use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::Path;

use crate::Damage;
use crate::overflow::OverflowTrie;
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
    /// Its share of all the buckets' entries, taken in order.
    pub entries: Range<usize>,
}

pub struct Fetched<R> {
    pub buckets: Vec<Found>,
    /// All that was read, superseded records and deletes included.
    read: Entries<R>,
    /// Which of those are the buckets' entries.
    live: Vec<u32>,
}

impl<R: Copy> Fetched<R> {
    pub fn len(&self) -> usize {
        self.live.len()
    }

    #[inline]
    pub fn entry(&self, index: usize) -> (&Path, &R) {
        let index = self.live[index] as usize;
        (&self.read.paths[index], &self.read.records[index])
    }

    #[inline]
    pub fn copy_to(&self, entries: Range<usize>, out: &mut Entries<R>) {
        entries.map(|index| self.entry(index)).for_each(|(path, record)| out.push(path, record));
    }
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
    let from_segment: usize = spans.iter().map(|span| span.records.len().min(1024)).sum();
    let mut records = Vec::with_capacity(from_segment + 2 * unfinished.len());
    let (mut newer, mut ahead) = (Vec::with_capacity(2 * unfinished.len()), Prefetcher::default());
    while !unfinished.is_empty() {
        for &at in &unfinished {
            let chain = &mut chains[at];
            let damage = || Damage::in_memory(grid.cell_prefix(cells[at]), "a change is damaged");
            let (record, link) = state.overlay.read(chain.next).ok_or_else(damage)?;
            if std::mem::replace(&mut chain.next, link.previous) <= changes {
                newer.push(std::mem::replace(&mut chain.oldest, records.len() as u32));
                records.push(record);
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

    let mut from_segment = records.len() as u32;
    segment.read(&spans, &mut records)?;
    let read = Entries { paths: R::paths(lanes, &records), records };

    let mut live = Vec::with_capacity(read.len());
    for (at, found) in buckets.iter_mut().enumerate() {
        let (first, count) = (live.len(), spans[at].records.len() as u32);
        live.extend(from_segment..from_segment + count);
        from_segment += count;
        let mut change = chains[at].oldest;
        while change != NONE {
            if grid.cell_of(&read.paths[change as usize]) != cells[at] {
                return Err(Damage::in_memory(grid.cell_prefix(cells[at]), "a chain goes astray"));
            }
            overlay_change(&read, &mut live, first, change);
            change = newer[change as usize];
        }
        found.entries = first..live.len();
    }
    Ok(Fetched { buckets, read, live })
}

/// Puts a change into the sorted bucket that is `live[first..]`.
#[inline]
fn overlay_change<R: Hashable>(read: &Entries<R>, live: &mut Vec<u32>, first: usize, change: u32) {
    let path = &read.paths[change as usize];
    let found = live[first..].binary_search_by(|&index| compare(&read.paths[index as usize], path));
    match (found, read.records[change as usize].is_delete()) {
        (Ok(at), false) => live[first + at] = change,
        (Ok(at), true) => _ = live.remove(first + at),
        (Err(at), false) => live.insert(first + at, change),
        (Err(_), true) => {}
    }
}
