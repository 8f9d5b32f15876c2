//! Keeps `saved/` from filling the disk, after which no batch could be spooled.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use super::Name;
use super::folder::if_present;

/// Kept however full the disk is, since a restore may need the last batches' rows.
const LEAST_KEPT_BYTES: u64 = 1 << 30;
/// Many file systems have one inode for each 16 KiB, and a batch has two files.
const LEAST_BATCH_BYTES: u64 = 32 << 10;
/// Bounds the memory. Far fewer batches than this are saved between two passes.
const MOST_AT_ONCE: usize = 100_000;

/// Deletes the oldest batches, until the rest take no more of the disk than is left free. Blocks.
pub fn trim(saved: &Path) -> io::Result<()> {
    let (mut oldest, mut kept_bytes) = (BTreeMap::new(), 0u64);
    for entry in fs::read_dir(saved)? {
        let entry = entry?;
        if let Some(name) = Name::parse(&entry.file_name().to_string_lossy())
            && let Ok(about) = entry.metadata()
        {
            let bytes = about.len().max(LEAST_BATCH_BYTES);
            kept_bytes += bytes;
            oldest.insert(name, bytes);
            if oldest.len() > MOST_AT_ONCE {
                oldest.pop_last();
            }
        }
    }
    let disk = rustix::fs::statvfs(saved)?;
    let most_bytes = kept_bytes.midpoint(disk.f_bavail * disk.f_frsize).max(LEAST_KEPT_BYTES);
    while kept_bytes > most_bytes
        && let Some((name, bytes)) = oldest.pop_first()
    {
        name.files().iter().try_for_each(|file| if_present(fs::remove_file(saved.join(file))))?;
        kept_bytes -= bytes;
    }
    Ok(())
}
