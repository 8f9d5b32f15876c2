//! Group commit: whatever queued up during one sync goes out together in the next.

use std::sync::Arc;
use std::{io, mem};

use parking_lot::MutexGuard;
use rootbook_io::Lane;

use super::chain::Place;
use super::file::LogFile;
use super::record::{Header, Logged, Meaning};
use super::shelf::Closed;
use super::{Log, State};
use crate::LogId;

/// A smaller body is cheaper to copy beside its header than to write by itself.
const COPIED_BODY_BYTES: usize = 32 << 10;

pub type OnSynced = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
pub struct Group {
    /// Each with the term of the entry before it.
    pub entries: Vec<(Logged, u64)>,
    pub new_term: bool,
    pub waiters: Vec<OnSynced>,
}

impl Group {
    fn has_records(&self) -> bool {
        self.new_term || !self.entries.is_empty()
    }

    fn bytes(&self) -> u64 {
        self.entries.iter().map(|(entry, _)| entry.size()).sum()
    }
}

#[derive(Default)]
pub struct Writer {
    pub queued: Group,
    pub unsynced_bytes: u64,
    pub busy: bool,
    /// Each start begins a new file: what lies past a torn tail must never join up with new records.
    tail: Option<Tail>,
}

/// The file being written.
struct Tail {
    file: Arc<LogFile>,
    /// How much of it was written ahead of time.
    capacity: u64,
    highest_index: Option<u64>,
    /// Where `buffer` will go.
    offset: u64,
    buffer: Vec<u8>,
}

impl Tail {
    fn new(file: Arc<LogFile>, capacity: u64) -> Self {
        Self { file, capacity, highest_index: None, offset: 0, buffer: Vec::new() }
    }

    fn put(&mut self, meaning: Meaning, head: &[u8], body: &[u8]) -> io::Result<Place> {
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

    fn write_buffer(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file.handle.write_at(self.offset, &self.buffer)?;
            self.offset += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }

    fn write_and_sync(&mut self, group: &Group, term: u64) -> io::Result<Vec<Place>> {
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

impl Log {
    /// Calls `waiter` once everything queued so far is durable.
    pub(super) fn submit(self: &Arc<Self>, mut state: MutexGuard<'_, State>, waiter: OnSynced) {
        let idle = !state.writer.busy && !state.writer.queued.has_records();
        if idle || state.failure.is_some() {
            let health = state.health();
            drop(state);
            return waiter(health);
        }
        state.writer.queued.waiters.push(waiter);
        let already_writing = mem::replace(&mut state.writer.busy, true);
        drop(state);
        if !already_writing {
            let log = self.clone();
            self.workers.spawn(Lane::Disk, Box::new(move || while log.write_next_group() {}));
        }
        self.changed.send_replace(());
    }

    /// False once there is nothing left to write.
    fn write_next_group(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        let mut group = mem::take(&mut state.writer.queued);
        if group.waiters.is_empty() {
            state.writer.busy = false;
            drop(state);
            self.changed.send_replace(());
            return false;
        }
        let must_write = state.failure.is_none() && group.has_records();
        let (term, last) = (state.term, state.chain.last().unwrap_or(LogId::GENESIS));
        drop(state);
        if must_write && let Err(error) = self.commit(&mut group, term, last) {
            self.fail((&error).into());
        }
        for waiter in group.waiters {
            let health = self.state.lock().health();
            waiter(health);
        }
        true
    }

    fn commit(self: &Arc<Self>, group: &mut Group, term: u64, last: LogId) -> io::Result<()> {
        let (mut tail, full) = self.tail_for(group.bytes())?;
        // A crash from here to the sync leaves a torn tail, of which nobody has been told.
        let places = tail.write_and_sync(group, term)?;

        let mut state = self.state.lock();
        for ((entry, _), place) in group.entries.iter().zip(places) {
            state.chain.place(entry.id, place);
        }
        state.chain.evict(self.settings.cache_bytes);
        state.writer.unsynced_bytes -= group.bytes();
        if let Some(Tail { file, highest_index, .. }) = full {
            state.shelf.close(Closed { file, highest_index });
        }
        state.shelf.term_is_safe = true;
        state.shelf.spare_wanted |= state.shelf.spare.is_none() && tail.offset >= tail.capacity / 2;
        drop(state);
        group.waiters.drain(..).for_each(|waiter| waiter(Ok(())));
        self.changed.send_replace(());

        // This rides on the next sync. If it is lost, damage just before it passes for a torn tail.
        tail.put(Meaning::Synced { term, last }, &[], &[])?;
        tail.write_buffer()?;
        self.state.lock().writer.tail = Some(tail);
        self.tidy();
        Ok(())
    }

    /// The file to write `bytes` to, and the one that it replaces.
    fn tail_for(&self, bytes: u64) -> io::Result<(Tail, Option<Tail>)> {
        let mut state = self.state.lock();
        let Some(tail) = state.writer.tail.take() else {
            let stamp = state.shelf.next_stamp(self.entropy.next_u64());
            drop(state);
            return Ok((Tail::new(LogFile::create(&*self.disk, stamp, 0)?, 0), None));
        };
        Ok(match state.shelf.spare.take_if(|_| tail.offset + bytes > tail.capacity) {
            Some(spare) => (Tail::new(spare, self.settings.file_bytes), Some(tail)),
            None => (tail, None),
        })
    }
}
