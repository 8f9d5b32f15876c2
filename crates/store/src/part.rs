//! One object of a layer: the versions under one prefix, in chunks by a longer one.
//!
//! ```text
//! "RBl" 0x01 ‖ for each chunk: u32 start ‖ u32 end ‖ u32 checksum ‖ the chunks
//! ```
//!
//! The layer's manifest has both depths. So the versions under any prefix are found with
//! two reads: a stretch of the index, and a stretch of the chunks.

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use rootbook_protocol::{DecodeError, LedgerId, Reader};
use serde::{Deserialize, Serialize};

use crate::checksum::ensure;
use crate::names::{Layer, Name};
use crate::prefix::Prefix;
use crate::spacing::Spacing;
use crate::stretch::{Form, Stretch};
use crate::versions::{self, Version};

pub const PREAMBLE: [u8; 4] = *b"RBl\x01";
const PLACE_BYTES: u64 = 12;
/// On average a chunk holds from half of this to all of it.
const CHUNK_VERSIONS: u64 = 512;

/// How a layer is cut up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub part_depth: usize,
    pub chunk_depth: usize,
}

impl Shape {
    pub fn of(versions: u64, part_versions: u64) -> Self {
        let depth = |each: u64| versions.div_ceil(each).next_power_of_two().ilog2() as usize;
        Self {
            part_depth: depth(part_versions),
            chunk_depth: depth(CHUNK_VERSIONS.min(part_versions.isqrt())),
        }
    }

    /// For one that came from another process. No layer has over a million times a part's versions.
    pub fn is_well_formed(self) -> bool {
        let part_bits = Spacing::USUAL.part_versions.ilog2() as usize;
        self.part_depth <= part_bits
            && (self.part_depth..=self.part_depth + part_bits).contains(&self.chunk_depth)
    }

    /// At most, in a prefix of this depth, if paths are spread evenly.
    pub fn versions_at(self, depth: usize) -> u64 {
        CHUNK_VERSIONS << self.chunk_depth.saturating_sub(depth)
    }
}

#[derive(Clone, Copy)]
pub struct Part {
    pub ledger: LedgerId,
    pub layer: Layer,
    pub prefix: Prefix,
    pub chunk_depth: usize,
}

/// Where a chunk is in its part.
pub struct Place {
    chunk: Prefix,
    pub bytes: Range<u64>,
    checksum: u32,
}

/// For a part whose chunks pass their checksums, which so is of this format whatever it begins with.
pub fn with_preamble(part: Bytes) -> Bytes {
    if part.starts_with(&PREAMBLE) {
        return part;
    }
    [&PREAMBLE, &part[PREAMBLE.len()..]].concat().into()
}

impl Part {
    pub fn name(self) -> Name {
        Name::Part(self.layer, self.prefix.number())
    }

    /// It covers where the chunk belongs, so that another object under this name is damage too.
    fn checksum(self, chunk: Prefix, bytes: &[u8]) -> u32 {
        let mut sum = crc32fast::Hasher::new();
        sum.update(&self.ledger.0);
        sum.update(self.name().folder().as_bytes());
        sum.update(&self.layer.batch().to_be_bytes());
        sum.update(&[chunk.depth() as u8]);
        sum.update(&chunk.number().to_be_bytes());
        sum.update(bytes);
        sum.finalize()
    }

    /// `versions` are under the part's prefix, in order of path and then of batch.
    pub fn encode(self, mut versions: &[Version]) -> Bytes {
        let Ok(bytes) = self.encode_with(0, |chunk, out| {
            let count =
                versions.partition_point(|version| chunk.contains(&version.record.tag.path()));
            versions::encode(&versions[..count], self.layer.batch(), out);
            versions = &versions[count..];
            Ok::<_, Infallible>(())
        });
        assert!(versions.is_empty(), "every version is under the part's prefix");
        bytes
    }

    /// `write` adds each chunk's entries in turn, which may come to about `bytes` in all.
    pub fn encode_with<E>(
        self,
        bytes: usize,
        mut write: impl FnMut(Prefix, &mut Vec<u8>) -> Result<(), E>,
    ) -> Result<Bytes, E> {
        let offset = |out: &[u8]| u32::try_from(out.len()).expect("a part is far below 4 GiB");
        let index_bytes = self.index_of(&[self.prefix]).end as usize;
        let mut out = Vec::with_capacity(index_bytes + bytes);
        out.resize(index_bytes, 0);
        let mut index = PREAMBLE.to_vec();
        for chunk in self.prefix.at(self.chunk_depth) {
            let start = offset(&out);
            write(chunk, &mut out)?;
            let place = [start, offset(&out), self.checksum(chunk, &out[start as usize..])];
            index.extend(place.into_iter().flat_map(u32::to_be_bytes));
        }
        out[..index_bytes].copy_from_slice(&index);
        Ok(out.into())
    }

    /// From the first chunk that `wanted` touch to the last. They are inside the part, and in order.
    fn chunks_across(self, wanted: &[Prefix]) -> Range<u64> {
        let chunks = |prefix: Prefix| prefix.numbers_at(self.chunk_depth);
        chunks(wanted[0]).start..chunks(wanted[wanted.len() - 1]).end
    }

    /// The bytes that say where `wanted` are.
    pub fn index_of(self, wanted: &[Prefix]) -> Range<u64> {
        let first = self.prefix.numbers_at(self.chunk_depth).start;
        let offset = |chunk| PREAMBLE.len() as u64 + (chunk - first) * PLACE_BYTES;
        let chunks = self.chunks_across(wanted);
        offset(chunks.start)..offset(chunks.end)
    }

    /// Of each chunk that `wanted` touch. None starts before the one before it ends.
    pub fn places(self, mut wanted: &[Prefix], index: &[u8]) -> Result<Vec<Place>, DecodeError> {
        let mut reader = Reader::new(index);
        let mut places = Vec::new();
        let mut end = None;
        for number in self.chunks_across(wanted) {
            let bytes = u64::from(reader.u32()?)..u64::from(reader.u32()?);
            let checksum = reader.u32()?;
            let adjoins = end.replace(bytes.end).is_none_or(|end| end == bytes.start);
            ensure(adjoins && bytes.start <= bytes.end, "its index is out of order")?;
            while wanted[0].numbers_at(self.chunk_depth).end <= number {
                wanted = &wanted[1..];
            }
            if wanted[0].numbers_at(self.chunk_depth).contains(&number) {
                places.push(Place {
                    chunk: Prefix::new(self.chunk_depth, number),
                    bytes,
                    checksum,
                });
            }
        }
        Ok(places)
    }

    /// The chunk at the start of `bytes`.
    pub fn chunk(self, place: &Place, mut bytes: Bytes) -> Result<Stretch, DecodeError> {
        let length = (place.bytes.end - place.bytes.start) as usize;
        Reader::new(&bytes).take(length)?;
        bytes.truncate(length);
        ensure(self.checksum(place.chunk, &bytes) == place.checksum, "a chunk fails its checksum")?;
        Ok(Stretch { bytes, form: Form::Chunk, prefix: place.chunk, first: self.layer.batch() })
    }
}
