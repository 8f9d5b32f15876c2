//! Reading a file of equal records around its bad sectors.

use std::io;

use rootbook_io::{Disk, reached};

pub struct Salvaged {
    /// Empty if there is no such file. A record that cannot be read is all zeros.
    pub bytes: Vec<u8>,
    /// The offset of each such record, and why.
    pub unread: Vec<(usize, io::Error)>,
}

pub fn salvage(disk: &dyn Disk, name: &str, record_bytes: usize) -> io::Result<Salvaged> {
    let error = match disk.read(name) {
        Ok(bytes) => return Ok(Salvaged { bytes: bytes.unwrap_or_default(), unread: Vec::new() }),
        Err(error) => error,
    };
    reached!("follower: a file is read record by record");
    let file = disk.open(name)?;
    let (mut bytes, mut unread) = (vec![0; file.size()? as usize], Vec::new());
    for (record, offset) in bytes.chunks_mut(record_bytes).zip((0..).step_by(record_bytes)) {
        if let Err(error) = file.read_at(offset as u64, record) {
            record.fill(0);
            unread.push((offset, error));
        }
    }
    tracing::warn!(%error, records = unread.len(), "cannot read all of {name}");
    Ok(Salvaged { bytes, unread })
}
