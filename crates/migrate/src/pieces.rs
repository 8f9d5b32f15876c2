//! One slice's entries at one batch, wherever they are. Snapshots are made of these.
//!
//! ```text
//! a pin's slice  = "RBp" 0x01 ‖ records ‖ the top of their tree ‖ CRC-32
//! a staged chunk = records ‖ CRC-32
//! ```

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rootbook_engine::{Store, SubtreeHasher};
use rootbook_io::Disk;
use rootbook_objects::Objects;
use rootbook_protocol::{AssetList, BatchNumber, OpenRecord, Path, Published, Record, Slicing};
use rootbook_store::Prefix;

use crate::checksum::without_checksum;
use crate::losses::{Loss, Lost};
use crate::source::Source;

pub const CHUNKS: &str = "upgrade/chunks/";
const CHUNK_RECORDS: u64 = 1 << 16;
const RECORD_BYTES: u64 = OpenRecord::BYTES as u64;
const PREAMBLE_BYTES: u64 = 4;
const CHECKSUM_BYTES: u64 = 4;
const NODE_BYTES: u64 = 40;
const BUCKET_RECORDS: u64 = 64;

#[derive(Clone)]
pub struct Piece {
    pub batch: BatchNumber,
    pub slice: usize,
    pub count: u64,
    /// For messages.
    pub origin: String,
    pub place: Place,
}

#[derive(Clone)]
pub enum Place {
    Pin(Arc<dyn Disk>),
    Segment(rootbook_engine::Piece<OpenRecord>),
    /// Another machine has put it in the store.
    Staged(Arc<dyn Objects>),
}

/// One that has been read through.
pub struct SoundPiece {
    pub piece: Piece,
    /// Each chunk's first.
    paths: Vec<Path>,
}

pub fn chunk_name(piece: &Piece, chunk: u64) -> String {
    format!("{CHUNKS}{}-{}/{chunk}", piece.batch, piece.slice)
}

fn pin_file(batch: BatchNumber, slice: usize) -> String {
    format!("{batch}.{slice:03}.slice")
}

/// How many records a pin's slice of this length has.
fn count_in(bytes: u64) -> Option<u64> {
    (0..32).find_map(|levels| {
        let other_bytes = PREAMBLE_BYTES + ((2 << levels) - 1) * NODE_BYTES + CHECKSUM_BYTES;
        let rest = bytes.checked_sub(other_bytes).filter(|rest| rest % RECORD_BYTES == 0)?;
        let count = rest / RECORD_BYTES;
        (count.div_ceil(BUCKET_RECORDS).next_power_of_two().ilog2() == levels).then_some(count)
    })
}

/// The loss of a pin's slice, which is certain unless the disk gave an error.
pub fn loss_of(batch: BatchNumber, origin: &str, error: &anyhow::Error) -> Loss {
    let kind = if error.is::<std::io::Error>() { Loss::unread } else { Loss::certain };
    kind(Lost::Pin(batch), format!("{origin}: {error:#}"))
}

impl Source {
    pub(super) fn pinned_pieces(&self) -> impl Iterator<Item = Result<Piece, Loss>> {
        self.pins.slices.iter().map(|&(batch, slice)| {
            let file = pin_file(batch, slice);
            let origin = format!("{}: pins/{file}", self.name);
            let count = || {
                count_in(self.pins.folder.open(&file)?.size()?).context("it has the wrong length")
            };
            let count = count().map_err(|error| loss_of(batch, &origin, &error))?;
            Ok(Piece { batch, slice, count, origin, place: Place::Pin(self.pins.folder.clone()) })
        })
    }

    /// A damaged one is passed over, as its node would fetch it again.
    pub(super) fn segment_pieces(&self, slicing: Slicing) -> Vec<Result<Piece, Loss>> {
        let store = Store::new(self.segments.clone(), slicing, slicing.all(), Default::default());
        let mut pieces = Vec::new();
        for slice in slicing.all().slices() {
            for found in store.genesis(slice).transpose().into_iter().chain([store.piece(slice)]) {
                let origin = format!("{}: segments/{}", self.name, Store::file_name(slice));
                match found {
                    Ok(segment) => pieces.push(Ok(Piece {
                        batch: segment.batch(),
                        slice,
                        count: segment.count(),
                        origin,
                        place: Place::Segment(segment),
                    })),
                    Err(error) if error.is_unread() => {
                        pieces.push(Err(Loss::unread(Lost::Base, format!("{origin}: {error}"))));
                    }
                    Err(_) => {}
                }
            }
        }
        pieces
    }
}

impl Piece {
    pub fn chunks(&self) -> Range<u64> {
        0..self.count.div_ceil(CHUNK_RECORDS)
    }

    pub async fn encoded(&self, chunk: u64) -> Result<Bytes> {
        let first = chunk * CHUNK_RECORDS;
        let count = CHUNK_RECORDS.min(self.count - first);
        Ok(match &self.place {
            Place::Pin(folder) => {
                let mut bytes = vec![0; (count * RECORD_BYTES) as usize];
                let file = folder.open(&pin_file(self.batch, self.slice))?;
                file.read_at(PREAMBLE_BYTES + first * RECORD_BYTES, &mut bytes)?;
                bytes.into()
            }
            Place::Segment(segment) => segment.encoded(first, count as usize)?,
            Place::Staged(objects) => {
                let bytes = objects.read(&chunk_name(self, chunk)).await?;
                let bytes = bytes.context("a part of it is missing")?;
                bytes.slice_ref(without_checksum(&bytes).context("it fails its checksum")?)
            }
        })
    }

    async fn records(&self, chunk: u64) -> Result<Vec<OpenRecord>> {
        let encoded = self.encoded(chunk).await?;
        Ok(encoded.chunks_exact(OpenRecord::BYTES).map(OpenRecord::read).collect())
    }

    /// Holds it against its batch's signed table, or without one against its checksums.
    pub async fn check(self, signed: Option<&(Published, AssetList)>) -> Result<SoundPiece> {
        let mut paths = Vec::new();
        let mut hasher = signed.map(|(it, _)| SubtreeHasher::new(it.header().slicing, self.slice));
        for chunk in self.chunks() {
            let records = self.records(chunk).await?;
            paths.push(records.first().context("it is cut short")?.tag.path());
            if let Some((hasher, (_, assets))) = hasher.as_mut().zip(signed) {
                hasher.push(&records, assets)?;
            }
        }
        if let Some((hasher, (published, _))) = hasher.zip(signed) {
            let is_signed = hasher.finish() == published.table[self.slice].subtree;
            ensure!(is_signed, "it does not match the signed header");
        } else if let Place::Pin(folder) = &self.place {
            let whole = folder.open(&pin_file(self.batch, self.slice))?.map()?;
            without_checksum(&whole).context("it fails its checksum")?;
        }
        Ok(SoundPiece { piece: self, paths })
    }
}

impl SoundPiece {
    /// In order of path.
    pub async fn under(&self, prefix: Prefix) -> Result<Vec<OpenRecord>> {
        let number = |path: &Path| Prefix::of(path, prefix.depth()).number();
        let first = self.paths.partition_point(|it| number(it) < prefix.number()).saturating_sub(1);
        let end = self.paths.partition_point(|it| number(it) <= prefix.number());
        let mut found = Vec::new();
        for chunk in first..end {
            let records = self.piece.records(chunk as u64).await?;
            let from = records.partition_point(|it| number(&it.tag.path()) < prefix.number());
            let to = records.partition_point(|it| number(&it.tag.path()) <= prefix.number());
            found.extend_from_slice(records.get(from..to).unwrap_or_default());
        }
        Ok(found)
    }
}
