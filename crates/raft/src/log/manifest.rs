//! The checkpoint file. A disk without one is empty, whatever else it holds.
//!
//! It is a version byte, the [`Manifest`] in postcard, and a big-endian CRC-32 of both.

use std::io;
use std::sync::Arc;

use bytes::BufMut;
use rootbook_io::Disk;
use serde::{Deserialize, Serialize};

use super::file::unless_bad_sector;
use super::record::{FORMAT_VERSION, check_version, checksum};
use crate::{Checkpoint, Members};

pub const FILE_NAME: &str = "checkpoint";

/// Also the whole of a Raft snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// As of the checkpoint's entry.
    pub members: Members,
    pub checkpoint: Checkpoint,
}

pub enum Stored {
    Missing,
    Damaged,
    Sound(Arc<Manifest>),
}

impl Manifest {
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.checkpoint.state.len() > Checkpoint::MAX_STATE_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the checkpoint is too large"));
        }
        let mut bytes =
            postcard::to_extend(self, vec![FORMAT_VERSION]).map_err(io::Error::other)?;
        bytes.put_u32(checksum(&[&bytes]));
        disk.replace(FILE_NAME, &bytes)
    }

    pub fn read(disk: &dyn Disk) -> io::Result<Stored> {
        let file = match disk.open(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Stored::Missing),
            opened => opened?,
        };
        let size = file.size()? as usize;
        let read = || {
            let mut bytes = vec![0; size];
            file.read_at(0, &mut bytes).map(|()| bytes)
        };
        let Some(bytes) = unless_bad_sector(read)? else { return Ok(Stored::Damaged) };
        let checked = bytes
            .split_last_chunk()
            .filter(|(contents, stored)| checksum(&[contents]).to_be_bytes() == **stored)
            .and_then(|(contents, _)| contents.split_first());
        let Some((&version, fields)) = checked else { return Ok(Stored::Damaged) };
        check_version(version)?;
        Ok(postcard::from_bytes(fields).map_or(Stored::Damaged, |it| Stored::Sound(Arc::new(it))))
    }
}
