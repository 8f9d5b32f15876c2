//! One file for each batch, named by its number and never changed.
//!
//! ```text
//! "RBd" version ‖ length of front, u32 ‖ front ‖ CRC-32 of all so far ‖ the open slices, joined
//! front = Published ‖ AssetList, in version 1 only ‖ each slice's length, u32
//! ```
//!
//! Version 2 is for a batch whose list is the start of the one that [`super::asset_file`] keeps.
//! The slices need no checksum of their own: the signed table has their digests.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::{Disk, File};
use rootbook_protocol::{
    AssetList, BatchNumber, DecodeError, Digest, Encoded, Published, Reader, SliceRange,
};

use super::{FOLDER, bundle};
use crate::batch::slice_count;
use crate::{Batch, Damage};

const WITH_LIST: [u8; 4] = *b"RBd\x01";
const WITHOUT_LIST: [u8; 4] = *b"RBd\x02";
const LEAD_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;
/// Above the largest table and asset list together.
const MAX_FRONT_BYTES: usize = 2 << 20;

pub(super) fn name(batch: BatchNumber) -> String {
    format!("{batch:012}.batch")
}

pub(super) fn draft_name(batch: BatchNumber) -> String {
    format!("{batch:012}.draft")
}

/// A number so large that counting on from it could overflow is no batch's.
fn number(name: &str) -> Option<BatchNumber> {
    name.strip_suffix(".batch")?.parse().ok().filter(|&batch| batch < 1 << 63)
}

/// The batches that have a file or a part of a bundle, in order.
pub(super) fn listed(names: &[String]) -> Vec<BatchNumber> {
    let bundled = names.iter().filter_map(|name| bundle::batches_of(name));
    let own = names.iter().filter_map(|name| number(name));
    BTreeSet::from_iter(own.chain(bundled.flat_map(BatchNumber::each))).into_iter().collect()
}

/// The file that has the batch, and its place there.
pub(super) fn open(disk: &dyn Disk, batch: BatchNumber) -> io::Result<(Arc<dyn File>, Range<u64>)> {
    match disk.open(&name(batch)) {
        Ok(own) => own.size().map(|size| (own, 0..size)),
        Err(absent) if absent.kind() == ErrorKind::NotFound => {
            match disk.open(&bundle::name(batch)) {
                Ok(shared) => bundle::place(&*shared, batch).map(|place| (shared, place)),
                Err(error) if error.kind() == ErrorKind::NotFound => Err(absent),
                Err(error) => Err(error),
            }
        }
        Err(error) => Err(error),
    }
}

/// Moves the files of all of a bundle's `batches` into it. A crash may leave both.
pub(super) fn bundle_up(disk: &dyn Disk, batches: Range<BatchNumber>) -> io::Result<()> {
    let names = Vec::from_iter(BatchNumber::each(batches.clone()).map(name));
    let read = |name: &String| disk.read(name)?.ok_or(ErrorKind::NotFound.into());
    let files = names.iter().map(read).collect::<io::Result<Vec<_>>>()?;
    disk.replace(&bundle::name(batches.start), &bundle::encode(&files))?;
    names.iter().try_for_each(|name| disk.remove(name))
}

/// Writes the draft, without syncing it, and gives its size. The `filed` list is durable already.
pub(super) fn write_draft(
    disk: &dyn Disk,
    batch: &Batch,
    filed: &AssetList,
) -> io::Result<(Arc<dyn File>, u64)> {
    let mut front = batch.published.encode();
    let preamble = if filed.count() > 0 && filed.extends(&batch.assets) {
        WITHOUT_LIST
    } else {
        batch.assets.write(&mut front);
        WITH_LIST
    };
    front.extend(batch.slices.iter().flat_map(|slice| (slice.len() as u32).to_be_bytes()));
    let mut start = [&preamble[..], &(front.len() as u32).to_be_bytes(), &front].concat();
    start.extend(crc32fast::hash(&start).to_be_bytes());

    let file = disk.create(&draft_name(batch.number()))?;
    let mut size = 0;
    for part in [&start[..]].into_iter().chain(batch.slices.iter().map(|slice| &slice[..])) {
        file.write_at(size, part)?;
        size += part.len() as u64;
    }
    file.start_writeback(0, size);
    Ok((file, size))
}

/// Which slices to read along with the front.
#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    Front,
    Range(SliceRange),
    Whole,
}

pub(super) struct Failed {
    pub(super) damage: Damage,
    /// Whether the disk gave an error, so that nothing is known to be wrong with the file.
    pub(super) is_unread: bool,
}

/// Reads and checks. A range that runs past the last slice is cut short.
pub(super) fn read(
    disk: &dyn Disk,
    batch: BatchNumber,
    wanted: Wanted,
    filed: &AssetList,
) -> Result<Batch, Failed> {
    let name = name(batch);
    let failed = |offset, error: io::Error| Failed {
        is_unread: !matches!(
            error.kind(),
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound
        ),
        damage: Damage::new(FOLDER, &name, offset, error),
    };
    let (file, extent) = open(disk, batch).map_err(|error| failed(0, error))?;
    let (mut read, places) =
        read_front(&*file, extent.start, filed).map_err(|error| failed(0, error))?;
    if read.number() != batch {
        return Err(failed(0, wrong(format!("it holds batch {}", read.number()))));
    }
    match wanted {
        Wanted::Front => return Ok(read),
        Wanted::Range(range) => read.range = range,
        Wanted::Whole => {}
    }
    for (slice, place) in places.iter().enumerate().filter(|(slice, _)| read.range.contains(*slice))
    {
        if place.end > extent.end {
            return Err(failed(
                place.start,
                wrong(format!("the file ends before slice {slice} does")),
            ));
        }
        let mut bytes = vec![0; (place.end - place.start) as usize];
        file.read_at(place.start, &mut bytes).map_err(|error| failed(place.start, error))?;
        if Digest::of(&bytes) != read.published.table[slice].open {
            return Err(failed(place.start, wrong(format!("slice {slice} fails its digest"))));
        }
        read.slices.push(Bytes::from(bytes));
    }
    Ok(read)
}

/// The batch without its slices, and where they lie.
fn read_front(
    file: &dyn File,
    offset: u64,
    filed: &AssetList,
) -> io::Result<(Batch, Vec<Range<u64>>)> {
    let mut lead = [0; LEAD_BYTES];
    file.read_at(offset, &mut lead)?;
    let [preamble @ .., a, b, c, d] = lead;
    let length = u32::from_be_bytes([a, b, c, d]) as usize;
    if ![WITH_LIST, WITHOUT_LIST].contains(&preamble) || length > MAX_FRONT_BYTES {
        return Err(wrong("it is not a batch file of a version that this release reads"));
    }
    let mut start = vec![0; LEAD_BYTES + length + CHECKSUM_BYTES];
    file.read_at(offset, &mut start)?;
    let (summed, checksum) = start.split_at(LEAD_BYTES + length);
    if crc32fast::hash(summed).to_be_bytes() != checksum {
        return Err(wrong("its header and table fail their checksum"));
    }
    let filed = (preamble == WITHOUT_LIST).then_some(filed);
    decode_front(&summed[LEAD_BYTES..], offset + start.len() as u64, filed).map_err(wrong)
}

fn wrong(problem: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem.to_string())
}

fn decode_front(
    front: &[u8],
    mut offset: u64,
    filed: Option<&AssetList>,
) -> Result<(Batch, Vec<Range<u64>>), DecodeError> {
    let mut reader = Reader::new(front);
    let published = Published::read(&mut reader)?;
    let assets = match filed {
        Some(filed) => filed
            .prefix(published.header().asset_count)
            .filter(|list| list.digest() == published.header().assets)
            .ok_or(DecodeError::Invalid("its asset list is not in the archive's .assets files"))?,
        None => AssetList::read(&mut reader)?,
    };
    let mut places = Vec::new();
    for _ in 0..slice_count(published.header()) {
        let end = offset + u64::from(reader.u32()?);
        places.push(offset..end);
        offset = end;
    }
    reader.finish()?;
    Ok((Batch::whole(Arc::new(published), Arc::new(assets), Vec::new()), places))
}
