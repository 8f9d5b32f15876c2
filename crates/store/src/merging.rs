//! Making a block's part from the stretches below it, each of which is in order already.
//!
//! It goes through them all side by side, a few thousand entries at a time, so its work stays in a
//! core's own cache. Each tag is hashed once, and amounts are copied as they lie.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rootbook_hash::Lanes;
use rootbook_protocol::{BatchNumber, DecodeError, Reader, Tag};

use crate::checksum::ensure;
use crate::part::Part;
use crate::prefix::Prefix;
use crate::stretch::{Form, Stretch};
use crate::versions::{self, Entry, in_order, start_of};

/// A step takes two to the power of this many chunks.
const STEP_BITS: usize = 3;
/// Enough to fill the lanes.
const HASHED_AT_ONCE: usize = 32;

/// A stretch in the form of a chunk.
#[derive(Clone)]
pub struct Source(Stretch);

struct Cursor<'a> {
    rest: Reader<'a>,
    first: BatchNumber,
    /// Each with the start of its path.
    ahead: VecDeque<(u64, Entry<'a>)>,
}

struct Merger<'a> {
    /// Of the part's paths.
    starts: RangeInclusive<u64>,
    batches: RangeInclusive<BatchNumber>,
    /// In order of path.
    waiting: &'a [Source],
    /// In order of batch.
    open: Vec<Cursor<'a>>,
    step: Prefix,
    /// The step's.
    entries: Vec<Entry<'a>>,
    /// In order. Each has the bits of a path below the step's prefix, and then a place in `entries`.
    keys: Vec<u64>,
    /// The bits of a key that are its place.
    places: u64,
    written: usize,
}

impl Source {
    pub fn of(stretch: Stretch) -> Result<Self, DecodeError> {
        if stretch.form == Form::Chunk {
            return Ok(Self(stretch));
        }
        let mut bytes = Vec::with_capacity(stretch.bytes.len());
        let encode = |version| versions::encode_entry(&[version], stretch.first, &mut bytes);
        stretch.visit(&[stretch.prefix], encode)?;
        Ok(Self(Stretch { bytes: bytes.into(), form: Form::Chunk, ..stretch }))
    }

    pub fn overlaps(&self, prefix: Prefix) -> bool {
        self.0.prefix.numbers_at(prefix.depth()).contains(&prefix.number())
    }

    fn start(&self) -> u64 {
        *self.0.prefix.starts().start()
    }
}

/// Of what `sources` have under the part's prefix and in `batches`. They may overlap.
pub fn merge(
    part: Part,
    batches: RangeInclusive<BatchNumber>,
    mut sources: Vec<Source>,
) -> Result<Bytes, DecodeError> {
    sources.sort_by_key(Source::start);
    let share = |Source(stretch): &Source| {
        stretch.bytes.len() >> part.prefix.depth().saturating_sub(stretch.prefix.depth())
    };
    // A later layer's numbers for batches are longer.
    let bytes = sources.iter().map(share).sum::<usize>() / 16 * 17;
    let mut merger = Merger {
        starts: part.prefix.starts(),
        batches,
        waiting: &sources,
        open: Vec::new(),
        step: part.prefix,
        entries: Vec::new(),
        keys: Vec::new(),
        places: 0,
        written: 0,
    };
    let step_depth = part.chunk_depth.saturating_sub(STEP_BITS).max(part.prefix.depth());
    part.encode_with(bytes, |chunk, out| {
        let step = chunk.first_at(step_depth);
        if step.first_at(chunk.depth()) == chunk {
            merger.take(step)?;
        }
        merger.write(chunk, out)
    })
}

impl<'a> Cursor<'a> {
    fn read_ahead(&mut self) -> Result<(), DecodeError> {
        let mut tags = [Tag([0; 32]); HASHED_AT_ONCE];
        while self.ahead.len() < HASHED_AT_ONCE && !self.rest.rest().is_empty() {
            let entry = Entry::read(&mut self.rest, self.first)?;
            tags[self.ahead.len()] = entry.tag();
            self.ahead.push_back((0, entry));
        }
        let paths = Lanes::fastest().paths(&tags[..self.ahead.len()]);
        for ((start, _), path) in self.ahead.iter_mut().zip(&paths) {
            *start = start_of(path);
        }
        Ok(())
    }

    fn next_up_to(&mut self, last: u64) -> Result<Option<(u64, Entry<'a>)>, DecodeError> {
        if self.ahead.is_empty() {
            self.read_ahead()?;
        }
        let is_due = self.ahead.front().is_some_and(|&(start, _)| start <= last);
        Ok(if is_due { self.ahead.pop_front() } else { None })
    }
}

impl Merger<'_> {
    /// Draws and sorts the entries under `step`.
    fn take(&mut self, step: Prefix) -> Result<(), DecodeError> {
        let (first, last) = step.starts().into_inner();
        while let Some((source, later)) = self.waiting.split_first()
            && source.start() <= last
        {
            let Source(Stretch { bytes, first, .. }) = source;
            let ahead = VecDeque::with_capacity(HASHED_AT_ONCE);
            self.open.push(Cursor { rest: Reader::new(bytes), first: *first, ahead });
            self.waiting = later;
        }
        self.open.sort_by_key(|cursor| cursor.first);

        self.entries.clear();
        self.keys.clear();
        for cursor in &mut self.open {
            while let Some((start, entry)) = cursor.next_up_to(last)? {
                if self.starts.contains(&start) {
                    ensure(start >= first, "its entries are out of order")?;
                    self.keys.push(start << step.depth());
                    self.entries.push(entry);
                }
            }
        }
        self.open.retain(|cursor| !cursor.ahead.is_empty());

        self.places = self.keys.len().next_power_of_two() as u64 - 1;
        for (place, key) in (0..).zip(&mut self.keys) {
            *key = *key & !self.places | place;
        }
        self.keys.sort_unstable();
        self.step = step;
        self.written = 0;
        Ok(())
    }

    /// `chunk` is the step's next.
    fn write(&mut self, chunk: Prefix, out: &mut Vec<u8>) -> Result<(), DecodeError> {
        let last_key =
            (chunk.starts().end() << self.step.depth()) | !(u64::MAX << self.step.depth());
        let keys = &self.keys[self.written..];
        let keys = &keys[..keys.partition_point(|&key| key <= last_key)];
        self.written += keys.len();
        let entry = |key: &u64| &self.entries[(key & self.places) as usize];
        let (first, last) = self.batches.clone().into_inner();
        for alike in keys.chunk_by(|one, next| one ^ next <= self.places) {
            let pieces = alike.iter().map(entry);
            let is_one_entry = first <= entry(&alike[0]).first
                && entry(&alike[alike.len() - 1]).last <= last
                && pieces
                    .clone()
                    .is_sorted_by(|one, next| one.name == next.name && one.last < next.first);
            if is_one_entry {
                versions::join(pieces, first, out);
            } else {
                // Paths that begin alike, a source that was read twice, or batches that are not wanted.
                let mut versions = Vec::new();
                for piece in pieces {
                    piece.visit(|version| versions.push(version))?;
                }
                versions.retain(|version| self.batches.contains(&version.batch));
                versions::encode(&in_order(versions), first, out);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use rootbook_protocol::{Amount, LedgerId, OpenRecord};

    use super::*;
    use crate::names::Layer;
    use crate::spans::Level;
    use crate::versions::Version;

    fn part(prefix: Prefix, chunk_depth: usize) -> Part {
        let layer = Layer::Block(Level::Medium, BatchNumber(11));
        Part { ledger: LedgerId::ZERO, layer, prefix, chunk_depth }
    }

    fn source(versions: &[Version], prefix: Prefix, first: BatchNumber) -> Source {
        let mut bytes = Vec::new();
        versions::encode(versions, first, &mut bytes);
        Source(Stretch { bytes: bytes.into(), form: Form::Chunk, prefix, first })
    }

    fn version(entry: u64, batch: BatchNumber, amount: u128) -> Version {
        let tag = Tag(SmallRng::seed_from_u64(entry).random());
        Version { batch, record: OpenRecord { tag, asset: entry as u16, amount: Amount(amount) } }
    }

    #[test]
    fn sources_of_any_cut_and_overlap_give_the_bytes_that_a_sort_does() {
        for seed in 0..200 {
            let mut random = SmallRng::seed_from_u64(seed);
            let entries = random.random_range(1..300);
            let change = |_| {
                let entry = random.random_range(0..entries);
                let batch = random.random_range(1..400);
                version(entry, BatchNumber(batch), u128::from(entry * batch) * 1000)
            };
            let mut all = in_order((0..seed * 3).map(change).collect());
            let mut sources = Vec::new();
            // Every batch is in a source of one length, and some are in one of another too.
            for (length, share) in
                [(random.random_range(1..200), 1.0), (64, (seed % 2) as f64 / 2.0)]
            {
                for first in (1..400).step_by(length).map(BatchNumber) {
                    for chunk in Prefix::ROOT.at(random.random_range(0..3)) {
                        let is_its = |it: &&Version| {
                            (first..first + length as u64).contains(&it.batch)
                                && chunk.contains(&it.record.tag.path())
                        };
                        if random.random_bool(share) {
                            let own = Vec::from_iter(all.iter().filter(is_its).copied());
                            sources.insert(sources.len() / 2, source(&own, chunk, first));
                        }
                    }
                }
            }
            let depth = random.random_range(0..3);
            let prefix = Prefix::new(depth, random.random_range(0..1 << depth));
            let part = part(prefix, depth + random.random_range(0..7));
            let batches = BatchNumber(11)..=BatchNumber(350);
            all.retain(|it| batches.contains(&it.batch) && prefix.contains(&it.record.tag.path()));
            assert!(merge(part, batches, sources) == Ok(part.encode(&all)), "seed {seed}");
        }
    }

    /// Its entries would land in chunks where no reader looks for them.
    #[test]
    fn a_source_that_is_out_of_order_is_refused() {
        let batch = BatchNumber(11);
        let mut all = in_order((0..100).map(|entry| version(entry, batch, 1)).collect());
        all.reverse();
        let sources = vec![source(&all, Prefix::ROOT, batch)];
        merge(part(Prefix::ROOT, 6), batch..=batch, sources).unwrap_err();
    }
}
