//! The board on disk: files of records, each a cosignature (which starts with its own format
//! version) and a CRC-32 of it. Records are appended, and now and then a file is replaced.

use std::io;

use rootbook_host::Disk;
use rootbook_protocol::{Cosignature, Encoded};

use super::annals;
use crate::Damage;

pub(super) const FOLDER: &str = "board";
pub(super) const WINDOW: &str = "cosignatures";
const RECORD_BYTES: usize = Cosignature::BYTES + 4;

fn encode(cosignatures: &[Cosignature]) -> Vec<u8> {
    let mut out = Vec::with_capacity(cosignatures.len() * RECORD_BYTES);
    for cosignature in cosignatures {
        let start = out.len();
        cosignature.write(&mut out);
        out.extend(crc32fast::hash(&out[start..]).to_be_bytes());
    }
    out
}

/// Each record, or `None` where it is torn or damaged. One bad record costs no other.
pub(super) fn read(disk: &dyn Disk, name: &str) -> io::Result<Vec<Option<Cosignature>>> {
    let decode = |record: &[u8]| {
        let (encoded, checksum) = record.split_at(Cosignature::BYTES);
        Cosignature::decode(encoded)
            .ok()
            .filter(|_| crc32fast::hash(encoded).to_be_bytes() == checksum)
    };
    Ok(disk.read(name)?.unwrap_or_default().chunks_exact(RECORD_BYTES).map(decode).collect())
}

pub(super) fn replace(disk: &dyn Disk, name: &str, cosignatures: &[Cosignature]) -> io::Result<()> {
    disk.replace(name, &encode(cosignatures))
}

pub(super) fn append(
    disk: &dyn Disk,
    name: &str,
    records: usize,
    new: &[Cosignature],
) -> io::Result<()> {
    let file = disk.open(name)?;
    file.write_at((records * RECORD_BYTES) as u64, &encode(new))?;
    file.sync()
}

/// Bad records after the last good one are what a crash leaves, and not damage.
pub(crate) fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let (disk, mut found) = (data.folder(FOLDER)?, Vec::new());
    for name in annals::names(&*disk)?.into_iter().chain([WINDOW.into()]) {
        let records = read(&*disk, &name)?;
        let end = records.iter().rposition(Option::is_some).unwrap_or(0);
        let bad = (0..end).filter(|&index| records[index].is_none());
        let offsets = bad.map(|index| (index * RECORD_BYTES) as u64);
        found.extend(
            offsets.map(|at| Damage::new(FOLDER, &name, at, "a cosignature is torn or damaged")),
        );
    }
    Ok(found)
}
