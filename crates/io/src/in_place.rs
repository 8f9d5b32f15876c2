//! A small file that is written over where it lies, and still shows whether it was cut short.
//!
//! ```text
//! file = preamble ‖ u32 length of the file ‖ contents ‖ anything
//! ```
//!
//! Its length changes only when it is replaced whole, so a crash can tear nothing but the contents.

use std::io;

use crate::Disk;

/// One kind of such a file.
pub struct InPlace {
    pub preamble: &'static [u8],
    /// That of earlier releases, whose contents follow it at once.
    pub earlier_preamble: &'static [u8],
    /// A new file has room for this many times its contents, so that a full disk still takes more.
    pub room: usize,
}

impl InPlace {
    /// Only a new file is synced. Blocks.
    pub fn write(&self, disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
        self.put(disk, name, contents, false)
    }

    /// Blocks.
    pub fn write_and_sync(&self, disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
        self.put(disk, name, contents, true)
    }

    fn put(&self, disk: &dyn Disk, name: &str, contents: &[u8], syncs: bool) -> io::Result<()> {
        let start = |size: usize| [self.preamble, &(size as u32).to_be_bytes(), contents].concat();
        let needed = self.preamble.len() + size_of::<u32>() + contents.len();
        match disk.open(name).and_then(|file| Ok((file.size()? as usize, file))) {
            Ok((size, file)) if size >= needed => {
                file.write_at(0, &start(size))?;
                if syncs { file.sync() } else { Ok(()) }
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let mut bytes = start(needed * self.room);
                bytes.resize(needed * self.room, 0);
                disk.replace(name, &bytes)
            }
        }
    }

    /// With whatever follows them. `None` if no crash could have left the file so.
    pub fn contents<'a>(&self, file: &'a [u8]) -> Option<&'a [u8]> {
        file.strip_prefix(self.earlier_preamble).or_else(|| {
            let (size, contents) = file.strip_prefix(self.preamble)?.split_first_chunk()?;
            (u32::from_be_bytes(*size) as usize == file.len()).then_some(contents)
        })
    }
}
