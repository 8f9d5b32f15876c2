//! Small files that may exist nowhere else, and so are checksummed and written twice.
//!
//! Each is `"RBn" 0x01 ‖ contents ‖ CRC-32`, and its second copy has `.copy` after its name.

use std::io;

use rootbook_io::Disk;

const PREAMBLE: &[u8; 4] = b"RBn\x01";
const COPY: &str = ".copy";

pub enum Found {
    Missing,
    /// `is_twice` unless one copy is damaged or out of date, and the file should be written again.
    Sound {
        contents: Vec<u8>,
        is_twice: bool,
    },
    Damaged,
}

/// A crash leaves the old contents or the new.
pub fn write(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let mut bytes = [PREAMBLE, contents].concat();
    bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
    disk.replace(name, &bytes)?;
    disk.replace(&format!("{name}{COPY}"), &bytes)
}

/// A copy that cannot be read may be sound, so that is an error unless the other one is.
pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Found> {
    let copies = [name, &format!("{name}{COPY}")].map(|name| {
        disk.read(name).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read pins/{name}: {error}"))
        })
    });
    let [first, second] = copies.each_ref().map(|copy| contents(copy.as_ref().ok()?.as_ref()?));
    if let Some(contents) = first.or(second) {
        return Ok(Found::Sound { contents: contents.to_vec(), is_twice: first == second });
    }
    let [first, second] = copies;
    Ok(if first?.or(second?).is_some() { Found::Damaged } else { Found::Missing })
}

/// `None` if the bytes of one copy are damaged.
pub fn contents(bytes: &[u8]) -> Option<&[u8]> {
    let (summed, sum) = bytes.split_last_chunk()?;
    summed.strip_prefix(PREAMBLE).filter(|_| crc32fast::hash(summed).to_be_bytes() == *sum)
}

/// The name of the file that this is a copy of, or else its own.
pub fn name_of(file: &str) -> &str {
    file.strip_suffix(COPY).unwrap_or(file)
}
