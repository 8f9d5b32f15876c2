//! One log file, `log-SEQUENCE-SALT`: naming it, reading its records, and telling a torn tail from damage.
//!
//! A bad record with a mark of a sync after it is damage. Without one it is a torn tail, of which nobody
//! was told. An unreadable sector with no such mark may hide anything, so that disk counts as empty.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_io::{Disk, File, reached};

use super::record::{ALIGNMENT, HEADER_BYTES, Header, Meaning, Stamp, checksum};

/// Within a node's `data/` folder.
pub const FOLDER: &str = "raft";
const CHUNK_BYTES: u64 = 1 << 20;
const SECTOR_BYTES: u64 = 512;
/// A read that fails this often in a row has met a bad sector, and no passing fault.
const READ_TRIES: usize = 8;

pub struct LogFile {
    pub stamp: Stamp,
    pub handle: Arc<dyn File>,
}

pub struct Record {
    pub offset: u64,
    pub header: Header,
    pub head: Bytes,
}

#[derive(Default)]
pub struct Scan {
    /// The sound records, up to any torn tail.
    pub records: Vec<Record>,
    /// Where records that were once synced can no longer be read.
    pub damage: Vec<u64>,
    /// Sound records that are not known to have been synced.
    pub unsynced: Range<u64>,
    /// Where the last of `records` ends.
    pub end: u64,
    /// A bad sector with no later mark of a sync. Nobody can say what it hides.
    pub blind_spot: Option<u64>,
}

impl Stamp {
    pub fn file_name(&self) -> String {
        format!("log-{:016x}-{:016x}", self.sequence, self.salt)
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let (sequence, salt) = name.strip_prefix("log-")?.split_once('-')?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let stamp = Self { sequence: number(sequence)?, salt: number(salt)? };
        (stamp.file_name() == name).then_some(stamp)
    }
}

impl LogFile {
    pub fn open(disk: &dyn Disk, stamp: Stamp) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { stamp, handle: disk.open(&stamp.file_name())? }))
    }

    /// A new, durable file of `size` zeros. They are really written: a sync that has no blocks to
    /// allocate and no size to change does not wait for the file system's journal.
    pub fn create(disk: &dyn Disk, stamp: Stamp, size: u64) -> io::Result<Arc<Self>> {
        let file = Self { stamp, handle: disk.create(&stamp.file_name())? };
        file.wipe(size)?;
        disk.sync()?;
        Ok(Arc::new(file))
    }

    /// Durably writes `size` zeros from the start.
    pub fn wipe(&self, size: u64) -> io::Result<()> {
        let zeros = vec![0; size.min(CHUNK_BYTES) as usize];
        for chunk in chunks(0..size) {
            self.handle.write_at(chunk.start, &zeros[..(chunk.end - chunk.start) as usize])?;
            // A little at a time, so that the log's own syncs never queue behind much.
            self.handle.sync()?;
        }
        Ok(())
    }

    /// The header and payload at `offset`, or `None` if no sound record is there.
    pub fn read(&self, offset: u64) -> io::Result<Option<(Header, Vec<u8>)>> {
        let mut bytes = [0; HEADER_BYTES];
        if !self.fill(offset, &mut bytes)? {
            return Ok(None);
        }
        let Some(header) = Header::decode(self.stamp, offset, &bytes)? else { return Ok(None) };
        let length = header.payload_bytes() as u64;
        if length > CHUNK_BYTES && offset + length > self.handle.size()? {
            return Ok(None);
        }
        let mut payload = vec![0; header.payload_bytes()];
        let sound = self.fill(offset + HEADER_BYTES as u64, &mut payload)?
            && checksum(&[&payload]) == header.payload_checksum;
        Ok(sound.then_some((header, payload)))
    }

    pub fn scan(&self) -> io::Result<Scan> {
        let size = self.handle.size()?;
        let mut scan = Scan::default();
        let mut gaps = Vec::new();
        let mut next = Some(0);
        while let Some(offset) = next {
            let read = unless_bad_sector(|| self.read(offset))?;
            if read.is_none() {
                scan.blind_spot.get_or_insert(offset);
            }
            let Some(Some((header, payload))) = read else {
                gaps.push(offset);
                next = self.find_salt(offset + ALIGNMENT as u64..size, &mut scan.blind_spot)?;
                continue;
            };
            if matches!(header.meaning, Meaning::Synced { .. }) {
                scan.damage.append(&mut gaps);
                (scan.unsynced.start, scan.blind_spot) = (offset, None);
            }
            let head = Bytes::copy_from_slice(&payload[..header.head_bytes as usize]);
            scan.records.push(Record { offset, header, head });
            next = Some(offset + header.span());
        }
        // No sync is known to have covered the first remaining gap, so the log ends there.
        scan.end = gaps[0];
        scan.records.retain(|record| record.offset < gaps[0]);
        scan.unsynced.end = match scan.records.last() {
            Some(last) if !matches!(last.header.meaning, Meaning::Synced { .. }) => {
                last.offset + (HEADER_BYTES + last.header.payload_bytes()) as u64
            }
            _ => scan.unsynced.start,
        };
        Ok(scan)
    }

    /// Gives back the room after `end`, which was written ahead and will never be used.
    pub fn trim(&self, end: u64) -> io::Result<()> {
        let kept = end.next_multiple_of(4096) + 4096;
        if self.handle.size()? > kept { self.handle.resize(kept) } else { Ok(()) }
    }

    /// Makes a readable range durable. Syncing alone would not do: after a failed sync, the kernel
    /// may hold pages that it takes for clean and the disk never got.
    pub fn rewrite(&self, range: Range<u64>) -> io::Result<()> {
        for chunk in chunks(range) {
            self.handle.write_at(chunk.start, &self.read_range(chunk.clone())?)?;
        }
        self.handle.sync()
    }

    /// Passes over bad sectors, and notes the first in `bad`.
    fn find_salt(&self, range: Range<u64>, bad: &mut Option<u64>) -> io::Result<Option<u64>> {
        let salt = self.stamp.salt.to_be_bytes();
        let mut pieces = Vec::from_iter(chunks(range));
        pieces.reverse();
        while let Some(piece) = pieces.pop() {
            let middle = piece.start.midpoint(piece.end) / SECTOR_BYTES * SECTOR_BYTES;
            let middle = middle.max((piece.start + 1).next_multiple_of(SECTOR_BYTES));
            let (read, is_divisible) = (|| self.read_range(piece.clone()), middle < piece.end);
            match if is_divisible { read().ok() } else { unless_bad_sector(read)? } {
                Some(bytes) => {
                    if let Some(word) = bytes.chunks_exact(ALIGNMENT).position(|it| it == salt) {
                        return Ok(Some(piece.start + (word * ALIGNMENT) as u64));
                    }
                }
                None if is_divisible => pieces.extend([middle..piece.end, piece.start..middle]),
                None => _ = bad.get_or_insert(piece.start),
            }
        }
        Ok(None)
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.handle.read_at(range.start, &mut bytes)?;
        Ok(bytes)
    }

    /// False if the file ends first.
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.handle.read_at(offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| true),
        }
    }
}

/// `None` if the disk keeps failing to `read` a file that is open.
pub fn unless_bad_sector<T>(read: impl Fn() -> io::Result<T>) -> io::Result<Option<T>> {
    for _ in 0..READ_TRIES {
        match read() {
            // Another release's format is no damage.
            Err(error) if error.kind() != io::ErrorKind::Unsupported => {}
            read => return read.map(Some),
        }
    }
    reached!("start: the log has a bad sector");
    Ok(None)
}

fn chunks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(CHUNK_BYTES as usize).map(move |start| start..end.min(start + CHUNK_BYTES))
}
