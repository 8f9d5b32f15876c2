//! Every signed header, each in a slot that its batch number gives.
//!
//! A slot is the header, which starts with its own format version, and a CRC-32 of it. A slot of
//! zeros was never written. So a gap needs no index, and a repair is one write in place.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_io::{Disk, File};
use rootbook_protocol::{BatchNumber, Encoded, SignedHeader};

use super::FOLDER;
use crate::Damage;

pub(super) const SLOT_BYTES: usize = SignedHeader::BYTES + 4;
/// About nine hours at two batches a second, in 24 MB.
const SLOTS_PER_FILE: u64 = 1 << 16;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly every slot is filled")]
pub(super) enum Slot {
    Filled(SignedHeader),
    Empty,
    Damaged(Damage),
    /// The disk did not give it, so it may be any of those.
    Unread(Damage),
}

impl Slot {
    pub(super) fn header(&self) -> Option<&SignedHeader> {
        match self {
            Self::Filled(signed) => Some(signed),
            _ => None,
        }
    }
}

fn name(batch: BatchNumber) -> String {
    format!("{:012}.headers", batch.round_down(SLOTS_PER_FILE))
}

fn offset(batch: BatchNumber) -> u64 {
    batch % SLOTS_PER_FILE * SLOT_BYTES as u64
}

pub(super) fn damage(batch: BatchNumber, problem: impl ToString) -> Damage {
    Damage::new(FOLDER, &name(batch), offset(batch), problem)
}

pub(super) fn bytes(slots: usize) -> u64 {
    (slots * SLOT_BYTES) as u64
}

/// The batches whose slots lie within some file.
pub(super) fn extents(disk: &dyn Disk) -> io::Result<Vec<Range<BatchNumber>>> {
    let mut extents = Vec::new();
    for name in disk.list()? {
        if let Some(Ok(first)) = name.strip_suffix(".headers").map(str::parse::<BatchNumber>) {
            let slots = disk.open(&name)?.size()?.div_ceil(SLOT_BYTES as u64);
            extents.push(first..first.saturating_add(slots));
        }
    }
    Ok(extents)
}

/// One slot for each of `batches`.
pub(super) fn read(disk: &dyn Disk, batches: Range<BatchNumber>) -> Vec<Slot> {
    let mut slots = Vec::new();
    let mut first = batches.start;
    while first < batches.end {
        let count = (batches.end - first).min(SLOTS_PER_FILE - first % SLOTS_PER_FILE) as usize;
        match read_bytes(disk, first, count) {
            Ok(bytes) => {
                slots.extend(BatchNumber::each(first..).zip(bytes.chunks(SLOT_BYTES)).map(decode))
            }
            Err(error) if count == 1 => slots.push(Slot::Unread(damage(first, error))),
            // A bad sector must hide only the slots that touch it.
            Err(_) => {
                let middle = first + count as u64 / 2;
                slots.extend(read(disk, first..middle));
                slots.extend(read(disk, middle..first + count as u64));
            }
        }
        first += count as u64;
    }
    slots
}

/// Slots in one file, with zeros for those past its end.
fn read_bytes(disk: &dyn Disk, first: BatchNumber, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count * SLOT_BYTES];
    let file = match disk.open(&name(first)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(bytes),
        opened => opened?,
    };
    let present = file.size()?.saturating_sub(offset(first)).min(bytes.len() as u64) as usize;
    if present > 0 {
        file.read_at(offset(first), &mut bytes[..present])?;
    }
    Ok(bytes)
}

fn decode((batch, slot): (BatchNumber, &[u8])) -> Slot {
    if slot.iter().all(|&byte| byte == 0) {
        return Slot::Empty;
    }
    let (encoded, checksum) = slot.split_at(SignedHeader::BYTES);
    let is_whole = crc32fast::hash(encoded).to_be_bytes() == checksum;
    match SignedHeader::decode(encoded) {
        Ok(signed) if is_whole && signed.header.batch == batch => Slot::Filled(signed),
        _ => Slot::Damaged(damage(batch, format!("the header of batch {batch} is damaged"))),
    }
}

/// Writes headers that are in rising order, and gives the files that need a sync.
pub(super) fn write(disk: &dyn Disk, headers: &[SignedHeader]) -> io::Result<Vec<Arc<dyn File>>> {
    let file_of = |signed: &SignedHeader| signed.header.batch.round_down(SLOTS_PER_FILE);
    let mut files = Vec::new();
    for together in headers.chunk_by(|one, next| file_of(one) == file_of(next)) {
        let name = name(together[0].header.batch);
        let file = match disk.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(&name),
            opened => opened,
        }?;
        for signed in together {
            let mut slot = signed.encode();
            slot.extend(crc32fast::hash(&slot).to_be_bytes());
            file.write_at(offset(signed.header.batch), &slot)?;
        }
        files.push(file);
    }
    Ok(files)
}
