//! What a stopped node's log holds, for starting again once the cluster is lost.

use std::io;

use bytes::Bytes;
use rootbook_io::Disk;

use super::recover::Recovered;
use super::{FOLDER, Slot};
use crate::{Checkpoint, Entry, LogId};

pub struct Remains {
    /// `None` if the disk has no log, or its checkpoint is damaged.
    pub checkpoint: Option<Checkpoint>,
    /// Those after the checkpoint. Nothing on one disk tells which of them were committed.
    pub entries: Vec<Entry>,
    pub last: Option<LogId>,
    /// Where the log ended before it was damaged.
    pub lost_up_to: Option<LogId>,
}

impl Remains {
    /// Reads a node's `data/` folder, and changes no file. Blocks.
    pub fn read(data: &dyn Disk) -> io::Result<Self> {
        let Recovered { manifest, chain, lost_up_to, .. } =
            Recovered::read(&*data.folder(FOLDER)?)?;
        let checkpoint = manifest.map(|manifest| manifest.checkpoint.clone());
        let first = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.applied.index + 1);
        let entries = chain.slots(first..u64::MAX).filter_map(|slot| entry(slot).transpose());
        let entries = entries.collect::<io::Result<_>>()?;
        Ok(Self { checkpoint, entries, last: chain.last(), lost_up_to })
    }
}

fn entry(slot: &Slot) -> io::Result<Option<Entry>> {
    let place = slot.place.as_ref().expect("a recovered entry is in a file");
    let unreadable = || io::Error::other(format!("entry {} can no longer be read", slot.id));
    let (header, payload) = place.file.read(place.offset)?.ok_or_else(unreadable)?;
    Ok(slot.with_body(Bytes::from(payload).slice(header.head_bytes as usize..)).into_entry())
}
