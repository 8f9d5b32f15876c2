//! Reading many buckets at once.
//!
//! Each step is taken for every bucket before the next begins, and asks ahead for what the next
//! will read. So the waits for memory, or for the disk, overlap.

use std::ops::Range;

use rootbook_lanes::Hashable;
use rootbook_protocol::Path;

use crate::Damage;
use crate::overlay::{Link, Target};
use crate::prefix::{Prefix, compare};
use crate::segment::Segment;
use crate::settings::MAX_BUCKET_CAPACITY;
use crate::shared::Shared;
use crate::tree::{Bucket, NodeRef, dangling};

/// A chain is cut long before this. Only damage could go on, round a cycle.
const MAX_CHAIN: usize = 4 * MAX_BUCKET_CAPACITY;
const NONE: u32 = u32::MAX;

/// A node and where it is.
#[derive(Clone, Copy)]
pub struct Place {
    pub node: NodeRef,
    pub prefix: Prefix,
}

impl Place {
    /// Its prefix, unless there is nothing under it to read.
    pub fn held(&self) -> Option<Prefix> {
        (!self.node.is_empty()).then_some(self.prefix)
    }
}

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
}

pub struct Found {
    pub bucket: Bucket,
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

    pub fn entries(&self) -> Entries<R> {
        let mut entries = Entries::with_capacity(self.len());
        self.copy_to(0..self.len(), &mut entries);
        entries
    }
}

/// One bucket, while it is being read.
struct Sources {
    link: Link,
    /// Its oldest change among the records read.
    oldest: u32,
    from_segment: Range<u32>,
}

/// Reads the buckets at `places`, none of them an inner node.
pub fn fetch<R: Hashable>(
    shared: &Shared<R>,
    segment: &Segment<R>,
    places: &[Place],
) -> Result<Fetched<R>, Damage> {
    let mut buckets = Vec::with_capacity(places.len());
    let mut sources = Vec::with_capacity(places.len());
    let mut total = 0;
    for place in places {
        shared.nodes.prefetch_body(place.node);
        segment.index.prefetch(place.prefix);
    }
    for place in places {
        let bucket = shared.nodes.bucket(place.node).ok_or_else(|| dangling(place.prefix))?;
        let count = (bucket.count as usize).min(MAX_BUCKET_CAPACITY);
        buckets.push(Found { bucket, chain_length: 0, entries: total..total + count });
        sources.push(Sources { link: bucket.chain, oldest: NONE, from_segment: 0..0 });
        total += count;
    }

    let mut records = Vec::with_capacity(total + total / 4);
    let newer = read_chains(shared, segment, places, &mut buckets, &mut sources, &mut records)?;
    read_segment(shared, segment, places, &mut sources, &mut records)?;
    let read = Entries { paths: R::paths(shared.store.lanes, &records), records };

    let mut live = Vec::with_capacity(total + 1);
    for ((place, found), sources) in places.iter().zip(&buckets).zip(sources) {
        if segment.index.is_coarser_than(place.prefix) {
            let is_inside = |&index: &u32| place.prefix.contains(&read.paths[index as usize]);
            live.extend(sources.from_segment.filter(is_inside));
        } else {
            live.extend(sources.from_segment);
        }
        let mut change = sources.oldest;
        while change != NONE {
            overlay_change(&read, &mut live, found.entries.start, change);
            change = newer[change as usize];
        }
        if live.len() != found.entries.end {
            return Err(Damage::in_memory(place.prefix, "a bucket's count is wrong"));
        }
    }
    Ok(Fetched { buckets, read, live })
}

/// Follows all the chains, one link of each a round. Returns each change's next newer one.
fn read_chains<R: Hashable>(
    shared: &Shared<R>,
    segment: &Segment<R>,
    places: &[Place],
    buckets: &mut [Found],
    sources: &mut [Sources],
    records: &mut Vec<R>,
) -> Result<Vec<u32>, Damage> {
    let goes_on = |link: Link| match link.target(segment.piece.batch()) {
        Target::Change(slot) => {
            shared.overlay.slab.prefetch(slot);
            true
        }
        Target::Segment | Target::Nothing => false,
    };
    let mut unfinished: Vec<_> = (0..places.len()).filter(|&i| goes_on(sources[i].link)).collect();
    let mut newer = Vec::new();
    while !unfinished.is_empty() {
        let mut kept = 0;
        for position in 0..unfinished.len() {
            let i = unfinished[position];
            buckets[i].chain_length += 1;
            let change = shared.overlay.read(sources[i].link);
            let change = change.filter(|_| buckets[i].chain_length <= MAX_CHAIN);
            let (record, onward) = change.ok_or_else(|| dangling(places[i].prefix))?;
            newer.push(std::mem::replace(&mut sources[i].oldest, records.len() as u32));
            records.push(record);
            sources[i].link = onward;
            unfinished[kept] = i;
            kept += usize::from(goes_on(onward));
        }
        unfinished.truncate(kept);
    }
    Ok(newer)
}

fn read_segment<R: Hashable>(
    shared: &Shared<R>,
    segment: &Segment<R>,
    places: &[Place],
    sources: &mut [Sources],
    records: &mut Vec<R>,
) -> Result<(), Damage> {
    let needs_it =
        |&i: &usize| matches!(sources[i].link.target(segment.piece.batch()), Target::Segment);
    let wanted: Vec<_> = (0..places.len()).filter(needs_it).collect();
    let prefixes: Vec<_> = wanted.iter().map(|&i| places[i].prefix).collect();
    segment.read(shared.store.lanes, &prefixes, records, |at, read| {
        sources[wanted[at]].from_segment = read.start as u32..read.end as u32;
    })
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
