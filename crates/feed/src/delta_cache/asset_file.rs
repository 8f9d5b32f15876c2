//! The one copy of a long asset list, which every batch's own list is the start of.
//!
//! ```text
//! AssetList ‖ CRC-32 of it
//! ```
//!
//! No batch that relies on it can be read without it, so it is kept in two files.

use std::io;

use rootbook_io::Disk;
use rootbook_protocol::{AssetList, Encoded};

use super::FOLDER;
use crate::Damage;

const NAMES: [&str; 2] = ["first.assets", "second.assets"];

/// A list up to this long is written with each batch, which then needs no other file.
pub(super) const MOST_INLINE: u32 = 256;

pub(super) struct Filed {
    /// The longest that either file holds.
    pub(super) list: AssetList,
    /// Whether both hold it. A crash between their two writes leaves one behind.
    pub(super) is_doubled: bool,
    pub(super) damage: Vec<Damage>,
}

pub(super) fn read(disk: &dyn Disk) -> Filed {
    let (mut lists, mut damage) = (Vec::new(), Vec::new());
    for name in NAMES {
        match read_one(disk, name) {
            Ok(list) => lists.push(list),
            Err(error) => damage.push(Damage::new(FOLDER, name, 0, error)),
        }
    }
    let is_doubled = matches!(&lists[..], [one, other] if one == other);
    let list = lists.into_iter().max_by_key(AssetList::count).unwrap_or_default();
    Filed { list, is_doubled, damage }
}

fn read_one(disk: &dyn Disk, name: &str) -> io::Result<AssetList> {
    let Some(contents) = disk.read(name)? else { return Ok(AssetList::default()) };
    match contents.split_last_chunk() {
        Some((encoded, checksum)) if crc32fast::hash(encoded).to_be_bytes() == *checksum => {
            AssetList::decode(encoded).map_err(io::Error::other)
        }
        _ => Err(io::Error::other("it fails its checksum")),
    }
}

/// Writes and syncs both files.
pub(super) fn write(disk: &dyn Disk, list: &AssetList) -> io::Result<()> {
    let mut contents = list.encode();
    contents.extend(crc32fast::hash(&contents).to_be_bytes());
    NAMES.iter().try_for_each(|name| disk.replace(name, &contents))
}
