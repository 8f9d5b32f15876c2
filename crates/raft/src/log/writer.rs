//! The records that wait for the next sync, and the file that they go to.

use std::io;
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;

use super::chain::Place;
use super::ends::Ends;
use super::file::LogFile;
use super::record::{Header, Logged, Meaning};
use crate::Term;

/// A smaller body is cheaper to copy beside its header than to write by itself.
const COPIED_BODY_BYTES: usize = 32 << 10;

pub type OnSynced = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
pub struct Group {
    /// Each with the term of the entry before it.
    pub entries: Vec<(Logged, Term)>,
    pub new_term: bool,
    pub waiters: Vec<OnSynced>,
    /// Has the group written, if nothing else does first.
    pub timer: Option<AbortOnDropHandle<()>>,
}

impl Group {
    pub fn has_records(&self) -> bool {
        self.new_term || !self.entries.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|(entry, _)| entry.size()).sum()
    }
}

#[derive(Default)]
pub struct Writer {
    pub queued: Group,
    pub unsynced_bytes: u64,
    pub busy: bool,
    /// Each start begins a new file: what lies past a torn tail must never join up with new records.
    pub tail: Option<Tail>,
    /// Of the files that were written since the last checkpoint.
    pub ends: Ends,
}

/// The file being written.
pub struct Tail {
    pub file: Arc<LogFile>,
    /// How much of it was written ahead of time.
    pub capacity: u64,
    pub highest_index: Option<u64>,
    /// Where `buffer` will go.
    pub offset: u64,
    buffer: Vec<u8>,
}

impl Tail {
    pub fn new(file: Arc<LogFile>, capacity: u64) -> Self {
        Self { file, capacity, highest_index: None, offset: 0, buffer: Vec::new() }
    }

    pub fn put(&mut self, meaning: Meaning, head: &[u8], body: &[u8]) -> io::Result<Place> {
        let offset = self.offset + self.buffer.len() as u64;
        let header = Header::new(meaning, head, body);
        header.encode(self.file.stamp, offset, &mut self.buffer);
        self.buffer.extend_from_slice(head);
        if body.len() <= COPIED_BODY_BYTES {
            self.buffer.extend_from_slice(body);
        } else {
            self.write_buffer()?;
            self.file.handle.write_at(self.offset, body)?;
            self.offset += body.len() as u64;
        }
        self.buffer.resize((offset + header.span() - self.offset) as usize, 0);
        Ok(Place { file: self.file.clone(), offset })
    }

    pub fn write_buffer(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file.handle.write_at(self.offset, &self.buffer)?;
            self.offset += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }

    pub fn write_and_sync(&mut self, group: &Group, term: Term) -> io::Result<Vec<Place>> {
        // Every file starts with the term, so that older files can go.
        if group.new_term || self.offset == 0 {
            self.put(Meaning::Term(term), &[], &[])?;
        }
        let mut places = Vec::with_capacity(group.entries.len());
        for &(Logged { id, kind, ref head, ref body }, previous_term) in &group.entries {
            places.push(self.put(Meaning::Entry { id, kind, previous_term }, head, body)?);
            self.highest_index = self.highest_index.max(Some(id.index));
        }
        self.write_buffer()?;
        self.file.handle.sync()?;
        Ok(places)
    }
}
