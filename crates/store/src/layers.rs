//! A layer in the store: its parts, and the manifest that says that they are whole.
//!
//! ```text
//! "RBm" 0x01 ‖ u8 depth of parts ‖ u8 depth of chunks ‖ for each part: u8 copy
//!     ‖ flag ‖ if it is 1: a snapshot's front ‖ u8 depth ‖ its cells ‖ CRC-32 of all before
//! ```

use futures::future::try_join_all;
use rootbook_protocol::{DecodeError, Encoded, Reader, Subtree};

use crate::cells;
use crate::checksum::{self, ensure};
use crate::error::HistoryError;
use crate::front::Front;
use crate::names::{COPIES, Layer, Name};
use crate::part::{self, Part, Shape};
use crate::prefix::Prefix;
use crate::store::{HistoryStore, Stored};
use crate::stretch::{RawSink, Sink, decoding};
use crate::versions::Version;

const PREAMBLE: [u8; 4] = *b"RBm\x01";
/// Between two wanted chunks, this much costs a fast network as long as one more request does.
const MOST_UNWANTED_BYTES: u64 = 64 << 10;

pub struct Manifest {
    pub shape: Shape,
    /// Which copy of each part was checked. An earlier one may pass its checksums and be wrong, if
    /// its writer was given wrong records.
    pub copies: Vec<u8>,
    pub top: Option<Top>,
}

/// With this a snapshot proves its batch alone, as a hold's must once the floor has passed it.
pub struct Top {
    pub front: Front,
    pub cells: Vec<Subtree>,
}

impl Manifest {
    /// All that reading its parts takes.
    pub fn without_top(&self) -> Self {
        Self { shape: self.shape, copies: self.copies.clone(), top: None }
    }
}

impl Encoded for Manifest {
    fn write(&self, out: &mut Vec<u8>) {
        assert_eq!(self.copies.len(), 1 << self.shape.part_depth);
        let start = out.len();
        out.extend(PREAMBLE);
        out.extend([self.shape.part_depth as u8, self.shape.chunk_depth as u8]);
        out.extend(&self.copies);
        out.push(self.top.is_some().into());
        if let Some(Top { front, cells }) = &self.top {
            front.write(out);
            out.push(cells.len().ilog2() as u8);
            cells::write(cells, out);
        }
        checksum::close(out, start);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let start = reader.rest();
        ensure(reader.array()? == PREAMBLE, "it is not a manifest that this release reads")?;
        let shape = Shape { part_depth: reader.u8()?.into(), chunk_depth: reader.u8()?.into() };
        ensure(
            (shape.part_depth..=Prefix::MAX_DEPTH).contains(&shape.chunk_depth),
            "its depths are wrong",
        )?;
        let copies = reader.take(1 << shape.part_depth)?.to_vec();
        ensure(copies.iter().all(|&copy| copy < COPIES), "it names a copy that cannot be")?;
        let top = if reader.flag()? {
            let front = Front::read(reader)?;
            Some(Top { front, cells: cells::read(reader.u8()?, reader)? })
        } else {
            None
        };
        checksum::check(start, reader)?;
        Ok(Self { shape, copies, top })
    }
}

/// One read of the index, and one for each stretch of wanted chunks.
async fn read_part(
    stored: Stored<'_>,
    part: Part,
    wanted: &[Prefix],
    sink: RawSink<'_>,
) -> Result<(), HistoryError> {
    let index = stored.range(part.index_of(wanted)).await?;
    let places = part.places(wanted, &index).map_err(|error| stored.damaged(error))?;
    let mut reads = Vec::new();
    for near in places.chunk_by(|one, next| next.bytes.start - one.bytes.end <= MOST_UNWANTED_BYTES)
    {
        reads.push(async move {
            let start = near[0].bytes.start;
            let bytes = stored.range(start..near[near.len() - 1].bytes.end).await?;
            for place in near {
                let rest = bytes.slice(bytes.len().min((place.bytes.start - start) as usize)..);
                part.chunk(place, rest).and_then(sink).map_err(|error| stored.damaged(error))?;
            }
            Ok(())
        });
    }
    try_join_all(reads).await.map(drop)
}

impl HistoryStore {
    pub(crate) fn part(&self, layer: Layer, shape: Shape, prefix: Prefix) -> Part {
        assert_eq!(prefix.depth(), shape.part_depth);
        Part { ledger: self.ledger, layer, prefix, chunk_depth: shape.chunk_depth }
    }

    /// Gives the number of the copy that has these versions.
    pub(crate) async fn put_part(
        &self,
        layer: Layer,
        shape: Shape,
        prefix: Prefix,
        versions: &[Version],
    ) -> Result<u8, HistoryError> {
        let part = self.part(layer, shape, prefix);
        self.put(part.name(), part.encode(versions)).await
    }

    pub(crate) async fn put_manifest(
        &self,
        layer: Layer,
        manifest: &Manifest,
    ) -> Result<(), HistoryError> {
        self.put(Name::Manifest(layer), manifest.encode().into()).await.map(drop)
    }

    pub(crate) async fn manifest(&self, layer: Layer) -> Result<Manifest, HistoryError> {
        self.get(Name::Manifest(layer), 0, |stored| async move {
            Manifest::decode(&stored.whole().await?).map_err(|error| stored.damaged(error))
        })
        .await
    }

    /// Readers skip these bytes and no checksum covers them, but they name the parts' format.
    pub(crate) async fn check_preambles(
        &self,
        layer: Layer,
        manifest: &Manifest,
    ) -> Result<(), HistoryError> {
        let mut checks = Vec::new();
        for (number, &copy) in (0..).zip(&manifest.copies) {
            checks.push(self.get(Name::Part(layer, number), copy, |stored| async move {
                let found = stored.range(0..part::PREAMBLE.len() as u64).await?;
                ensure(*found == part::PREAMBLE, "it does not begin as a part does")
                    .map_err(|error| stored.damaged(error))
            }));
        }
        try_join_all(checks).await.map(drop)
    }

    /// Gives `sink` all that the layer has under `wanted`, which are of one depth and in order.
    pub(crate) async fn read_layer(
        &self,
        layer: Layer,
        manifest: &Manifest,
        wanted: &[Prefix],
        sink: Sink<'_>,
    ) -> Result<(), HistoryError> {
        self.read_chunks(layer, manifest, wanted, &decoding(wanted, sink)).await
    }

    /// The same for the chunks that `wanted` touch.
    pub(crate) async fn read_chunks(
        &self,
        layer: Layer,
        manifest: &Manifest,
        wanted: &[Prefix],
        sink: RawSink<'_>,
    ) -> Result<(), HistoryError> {
        let depth = manifest.shape.part_depth;
        let mut pieces = Vec::new();
        for &wanted in wanted {
            pieces.extend(wanted.at(depth).map(|part| wanted.narrower(part)));
        }
        let mut reads = Vec::new();
        for wanted in pieces.chunk_by(|one, next| one.first_at(depth) == next.first_at(depth)) {
            let part = self.part(layer, manifest.shape, wanted[0].first_at(depth));
            let read = move |stored| read_part(stored, part, wanted, sink);
            reads.push(self.get(part.name(), manifest.copies[part.prefix.number() as usize], read));
        }
        try_join_all(reads).await.map(drop)
    }
}
