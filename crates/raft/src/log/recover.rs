//! Works out what a folder of log files holds, without changing it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_io::{Damage, Disk};

use super::chain::{Chain, Place, Slot};
use super::file::{FOLDER, LogFile, Record};
use super::manifest::{self, Manifest, Stored};
use super::pool::Closed;
use super::record::{Meaning, Stamp};
use crate::{LogId, Term};

/// Where a log counts as ending if its end cannot be read: past all that any voter holds.
const UNKNOWN_END: LogId = LogId { term: Term(u64::MAX), index: u64::MAX };

#[derive(Default)]
pub struct Recovered {
    pub manifest: Option<Arc<Manifest>>,
    /// Includes the checkpoint's entry, and is empty without one.
    pub chain: Chain,
    pub term: Term,
    /// The last entry that the files speak of, if the chain does not lead to it.
    pub lost_up_to: Option<LogId>,
    pub files: Vec<Closed>,
    /// The sequence of the last file that states the term.
    pub term_file: Option<u64>,
    pub unsynced: Vec<(Arc<LogFile>, Range<u64>)>,
    /// The sound files that hold entries, and where their records end.
    pub used: Vec<(Arc<LogFile>, u64)>,
    pub damage: Vec<Damage>,
}

impl Recovered {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let mut found = Self::default();
        match Manifest::read(disk)? {
            Stored::Sound(manifest) => found.manifest = Some(manifest),
            Stored::Damaged => found.note(
                manifest::FILE_NAME,
                0,
                "it cannot be read, or fails its checksum".into(),
            ),
            Stored::Missing => found.note(manifest::FILE_NAME, 0, "it is missing".into()),
        }
        for stamp in disk.list()?.iter().filter_map(|name| Stamp::from_file_name(name)) {
            found.replay_file(LogFile::open(disk, stamp)?)?;
        }
        found.lost_up_to.take_if(|last| found.chain.holds(*last));
        if let Some(applied) = found.applied() {
            found.lost_up_to.take_if(|last| last.index <= applied.index);
            found.chain.include(applied);
            found.term = found.term.max(applied.term);
        }
        Ok(found)
    }

    fn replay_file(&mut self, file: Arc<LogFile>) -> io::Result<()> {
        let name = file.stamp.file_name();
        let scan = file.scan()?;
        for &offset in &scan.damage {
            self.note(
                &name,
                offset,
                "a synced record cannot be read, or fails its checksum".into(),
            );
        }
        let mut highest_index = None;
        for Record { offset, header, head } in scan.records {
            match header.meaning {
                Meaning::Term(term) => {
                    self.term = self.term.max(term);
                    self.term_file = Some(file.stamp.sequence);
                }
                Meaning::Synced { term, last } => {
                    self.term = self.term.max(term);
                    self.lost_up_to = Some(last);
                }
                Meaning::Entry { id, kind, previous_term } => {
                    self.term = self.term.max(id.term);
                    self.lost_up_to = Some(id);
                    highest_index = highest_index.max(Some(id.index));
                    let place = Some(Place { file: file.clone(), offset });
                    let body_bytes = header.body_bytes.into();
                    let slot =
                        Slot { id, kind, head, body_bytes, body: None, place, bytes_before: 0 };
                    if !self.link(slot, previous_term) && self.damage.is_empty() {
                        self.note(&name, offset, format!("the entry before {id} is missing"));
                    }
                }
            }
        }
        if let Some(offset) = scan.blind_spot {
            self.note(&name, offset, "it cannot be read, and may hide synced records".into());
            self.lost_up_to = Some(UNKNOWN_END);
        } else if highest_index.is_some() && scan.damage.is_empty() {
            self.used.push((file.clone(), scan.end));
        }
        if !scan.unsynced.is_empty() {
            self.unsynced.push((file.clone(), scan.unsynced));
        }
        self.files.push(Closed { file, highest_index });
        Ok(())
    }

    /// False if the entry is cut off from the checkpoint by a hole.
    fn link(&mut self, slot: Slot, previous_term: Term) -> bool {
        let (Some(applied), Some(index)) = (self.applied(), slot.id.index.checked_sub(1)) else {
            return false;
        };
        let previous = LogId { term: previous_term, index };
        if !self.chain.holds(previous) {
            // A hole that the checkpoint covers is harmless: purges and snapshots leave them.
            if previous.index >= applied.index && previous != applied {
                return false;
            }
            self.chain = Chain::after(previous);
        }
        self.chain.push(slot);
        true
    }

    fn applied(&self) -> Option<LogId> {
        self.manifest.as_ref().map(|manifest| manifest.checkpoint.applied)
    }

    fn note(&mut self, file: &str, offset: u64, problem: String) {
        self.damage.push(Damage { file: format!("{FOLDER}/{file}"), offset, problem });
    }
}
