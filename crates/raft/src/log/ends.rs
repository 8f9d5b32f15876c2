//! The file `ends`: how far each log file had been synced at the last checkpoint. By its own bytes, a
//! file that was cut short looks like one that a crash tore.
//!
//! Only a check reads it. It needs no sync, since a note that is old is still true, and one that is
//! torn says nothing. It is an [`InPlace`] file of a big-endian CRC-32, and the [`Ends`] in postcard.

use std::collections::BTreeMap;
use std::io;

use rootbook_io::{Damage, Disk, InPlace};
use serde::{Deserialize, Serialize};

use super::file::FOLDER;
use super::record::{Stamp, checksum};

const FILE_NAME: &str = "ends";
const FILE: InPlace = InPlace { preamble: &[2], earlier_preamble: &[1], room: 4 };

/// Synced bytes, by the name of the file.
#[derive(Default, Serialize, Deserialize)]
pub struct Ends(BTreeMap<String, u64>);

impl Ends {
    pub fn note(&mut self, file: Stamp, synced_bytes: u64) {
        self.0.insert(file.file_name(), synced_bytes);
    }

    /// Adds these to the ends on disk, and drops those of files that have gone.
    pub fn save(self, disk: &dyn Disk) -> io::Result<()> {
        let names = disk.list()?;
        let mut all = Self::read(disk).unwrap_or_default();
        all.0.extend(self.0);
        all.0.retain(|name, _| names.contains(name));
        let fields = postcard::to_extend(&all, Vec::new()).map_err(io::Error::other)?;
        let crc = checksum(&[&fields]).to_be_bytes();
        FILE.write(disk, FILE_NAME, &[&crc[..], &fields].concat())
    }

    fn read(disk: &dyn Disk) -> Option<Self> {
        let bytes = disk.read(FILE_NAME).ok()??;
        let (crc, rest) = FILE.contents(&bytes)?.split_first_chunk()?;
        // What follows is left from a longer note.
        let (ends, stale) = postcard::take_from_bytes(rest).ok()?;
        (checksum(&[&rest[..rest.len() - stale.len()]]).to_be_bytes() == *crc).then_some(ends)
    }

    /// The files that are shorter than they once were, this one among them.
    pub fn cut_files(disk: &dyn Disk) -> io::Result<Vec<Damage>> {
        let ends = Self::read(disk).unwrap_or_default();
        let mut found = Vec::new();
        match disk.read(FILE_NAME) {
            Ok(Some(bytes)) if FILE.contents(&bytes).is_none() => {
                found.push(Damage::new(FOLDER, FILE_NAME, 0, "it is cut short or damaged"));
            }
            Ok(_) => {}
            Err(error) => found.push(Damage::new(FOLDER, FILE_NAME, 0, error)),
        }
        for name in disk.list()? {
            let Some(&end) = ends.0.get(&name) else { continue };
            let size = disk.open(&name)?.size()?;
            if size < end {
                let problem = format!("it was cut short, and had at least {end} bytes");
                found.push(Damage::new(FOLDER, &name, size, problem));
            }
        }
        Ok(found)
    }
}
