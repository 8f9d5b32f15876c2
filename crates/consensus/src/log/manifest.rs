//! The checkpoint file. A disk without one is empty, whatever else it holds.

use std::io;
use std::sync::Arc;

use bytes::BufMut;
use rootbook_host::Disk;
use serde::{Deserialize, Serialize};

use super::record::{FORMAT_VERSION, check_version, checksum};
use crate::Checkpoint;

pub const FILE_NAME: &str = "checkpoint";

/// Also the whole of a Raft snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Roster names. A voter's Raft id is its position here.
    pub voters: Vec<String>,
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
        let Some(bytes) = disk.read(FILE_NAME)? else { return Ok(Stored::Missing) };
        let checked = bytes
            .split_last_chunk()
            .filter(|(contents, stored)| checksum(&[contents]).to_be_bytes() == **stored)
            .and_then(|(contents, _)| contents.split_first());
        let Some((&version, fields)) = checked else { return Ok(Stored::Damaged) };
        check_version(version)?;
        Ok(postcard::from_bytes(fields).map_or(Stored::Damaged, |it| Stored::Sound(Arc::new(it))))
    }
}
