//! The cosignature store on disk: a log of records, each a cosignature (which starts with its own
//! format version) and a CRC-32 of it. Records are appended, and now and then the file is replaced.

use std::io;

use rootbook_io::{Disk, reached};
use rootbook_protocol::{Cosignature, Encoded};

pub(super) const FOLDER: &str = "board";
pub(super) const LOG: &str = "cosignatures";
/// An empty file, which says that the log has had records. Release 0.3.0 began with an empty log.
pub(super) const BEGUN: &str = "begun";
pub(super) const RECORD_BYTES: usize = Cosignature::BYTES + 4;
/// The least that the kernel fails to read at once.
const PAGE_BYTES: usize = 4096;

fn encode(cosignatures: &[Cosignature]) -> Vec<u8> {
    let mut out = Vec::with_capacity(cosignatures.len() * RECORD_BYTES);
    for cosignature in cosignatures {
        let start = out.len();
        cosignature.write(&mut out);
        out.extend(crc32fast::hash(&out[start..]).to_be_bytes());
    }
    out
}

/// Each record, or `None` where it is torn, damaged or unreadable. One bad record costs no other.
pub(super) fn read(disk: &dyn Disk) -> io::Result<Vec<Option<Cosignature>>> {
    match disk.read(LOG) {
        Ok(whole) => Ok(decode(&whole.unwrap_or_default())),
        Err(_) => read_around_bad_pages(disk).map(|bytes| decode(&bytes)),
    }
}

/// A bad page becomes zeros, which fail their checksums. Its cosignatures are then asked for again,
/// and the next write replaces the file.
fn read_around_bad_pages(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    let file = disk.open(LOG)?;
    let mut bytes = vec![0; file.size()? as usize];
    for (page, offset) in bytes.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        if let Err(error) = file.read_at(offset, page) {
            reached!("cosignatures: a page cannot be read");
            tracing::warn!(%error, offset, "cannot read some cosignatures");
            page.fill(0);
        }
    }
    Ok(bytes)
}

pub(super) fn decode(bytes: &[u8]) -> Vec<Option<Cosignature>> {
    let decode = |record: &[u8]| {
        let (encoded, checksum) = record.split_at(Cosignature::BYTES);
        Cosignature::decode(encoded)
            .ok()
            .filter(|_| crc32fast::hash(encoded).to_be_bytes() == checksum)
    };
    bytes.chunks_exact(RECORD_BYTES).map(decode).collect()
}

pub(super) fn replace(disk: &dyn Disk, cosignatures: &[Cosignature]) -> io::Result<()> {
    disk.replace(LOG, &encode(cosignatures))?;
    if disk.read(BEGUN)?.is_none() { disk.replace(BEGUN, &[]) } else { Ok(()) }
}

pub(super) fn append(disk: &dyn Disk, records: usize, new: &[Cosignature]) -> io::Result<()> {
    let file = disk.open(LOG)?;
    file.write_at((records * RECORD_BYTES) as u64, &encode(new))?;
    file.sync()
}
