//! The durable state of one voter: its term, its entries and its checkpoint.
//!
//! Files are only ever appended to. Neither a truncation nor a purge is written down: an entry
//! replaces those at or after its index. Until then, truncated entries only make the log longer,
//! as a late message from an old leader would.

mod chain;
mod ends;
mod file;
mod manifest;
mod offline;
mod pool;
pub mod record;
mod recover;
mod state;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rootbook_io::trace::{Meter, Tracer};
use rootbook_io::{Disk, Entropy, Host, Lane, Workers};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use self::chain::Slot;
use self::file::{FOLDER, LogFile};
pub use self::manifest::Manifest;
pub use self::offline::{
    StoredLog, bootstrap, bootstrap_at, check, check_files, has_log_files, read_checkpoint,
};
use self::pool::{Chore, Closed, FilePool};
pub use self::record::{Kind, Logged};
use self::record::{Meaning, Stamp};
use self::recover::Recovered;
pub use self::state::{Failure, State};
use self::writer::{Group, OnSynced, Tail};
use crate::{LogId, Members, Settings, Term};

/// More would make the sync that somebody does wait for slower.
const MOST_DELAYED_BYTES: u64 = 128 << 10;

pub struct Log {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    entropy: Arc<dyn Entropy>,
    tracer: Tracer,
    settings: Settings,
    /// Never held across a call to the disk.
    state: Mutex<State>,
    /// Held while the checkpoint file is read or replaced.
    manifest_file: Mutex<()>,
    changed: watch::Sender<()>,
    members: watch::Sender<Members>,
}

impl Log {
    pub async fn open(host: &Host, settings: &Settings) -> io::Result<Arc<Self>> {
        let data = host.disk.clone();
        let log = Arc::new(Self {
            disk: host.workers.run(Lane::Disk, move || data.folder(FOLDER)).await?,
            workers: host.workers.clone(),
            entropy: host.entropy.clone(),
            tracer: host.metrics.tracer().clone(),
            settings: settings.clone(),
            state: Mutex::default(),
            manifest_file: Mutex::default(),
            changed: watch::Sender::new(()),
            members: watch::Sender::default(),
        });
        log.load().await?;
        Ok(log)
    }

    /// Forgets all but what the disk holds, as a restart would.
    pub async fn load(self: &Arc<Self>) -> io::Result<()> {
        self.until(|state| state.is_idle().then_some(())).await;
        let log = self.clone();
        self.workers.run(Lane::Disk, move || log.load_blocking()).await
    }

    fn load_blocking(&self) -> io::Result<()> {
        let _manifest_file = self.manifest_file.lock();
        let found = Recovered::read(&*self.disk)?;
        // What a killed process left in the page cache is about to be vouched for.
        for (file, range) in found.unsynced {
            file.rewrite(range)?;
        }
        // Each start begins a new file, and a quiet log would keep every one at its full size.
        // On a disk that something else has filled, that is all the room there is. Half is then kept
        // for later starts, which could otherwise elect nobody.
        let is_full = self.disk.free_bytes().is_ok_and(|free| free < self.settings.reserve_bytes);
        for (file, end) in found.used {
            let unused = file.handle.size()?.saturating_sub(end);
            file.trim(if is_full { end + unused / 2 } else { end })?;
        }
        self.disk.sync()?;
        let is_empty = found.manifest.is_none() && found.files.is_empty();
        if is_empty {
            tracing::info!("this disk has no log, so it will be copied from a peer");
        } else {
            for damage in &found.damage {
                tracing::warn!(%damage, "the log is damaged; a peer will supply what it lacks");
            }
        }
        let loaded = State {
            boot: self.entropy.next_u64(),
            term: found.term,
            manifest: found.manifest,
            chain: found.chain,
            lost_up_to: found.lost_up_to,
            is_damaged: !is_empty && !found.damage.is_empty(),
            pool: FilePool::new(found.files, found.term_file),
            ..State::default()
        };
        self.update(|state| *state = loaded);
        Ok(())
    }

    pub fn look<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state.lock())
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    pub fn members(&self) -> watch::Receiver<Members> {
        self.members.subscribe()
    }

    fn show_members(&self, state: &State) {
        let members = state.members();
        self.members.send_if_modified(|shown| mem::replace(shown, members) != *shown);
    }

    pub async fn until<T>(&self, mut ready: impl FnMut(&State) -> Option<T>) -> T {
        let mut changes = self.changes();
        loop {
            if let Some(found) = self.look(&mut ready) {
                return found;
            }
            changes.changed().await.expect("the log holds the sender");
        }
    }

    /// The entries can be read as soon as this returns; `on_synced` is called later.
    pub fn append(self: &Arc<Self>, entries: Vec<Logged>, on_synced: OnSynced) {
        let delay = self.settings.body_sync_delay;
        let is_bulk = |entry: &Logged| entry.kind == Kind::Command && !entry.body.is_empty();
        let may_wait = !delay.is_zero() && !entries.is_empty() && entries.iter().all(is_bulk);
        let mut state = self.state.lock();
        for entry in entries {
            let previous = entry.id.index.checked_sub(1).and_then(|at| state.chain.id_at(at));
            state.chain.push(entry.clone().into());
            state.writer.unsynced_bytes += entry.size();
            state.writer.queued.entries.push((entry, previous.map_or(Term(0), |id| id.term)));
        }
        self.show_members(&state);
        if !may_wait || state.writer.unsynced_bytes >= MOST_DELAYED_BYTES {
            return self.call_when_synced(state, on_synced);
        }
        state.writer.queued.waiters.push(on_synced);
        if state.writer.queued.waiters.len() == 1 {
            let log = Arc::downgrade(self);
            state.writer.queued.timer = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                sleep(delay).await;
                log.upgrade().inspect(Self::sync_now);
            })));
        }
        drop(state);
        self.changed.send_replace(());
    }

    pub fn sync_now(self: &Arc<Self>) {
        self.start_writing(self.state.lock());
    }

    /// Durably notes that this node has reached `term`. Whom it voted for is not kept, because
    /// after a restart it never votes again in that term.
    pub async fn save_term(self: &Arc<Self>, term: Term) -> io::Result<()> {
        let synced = {
            let mut state = self.state.lock();
            if term <= state.term {
                return state.health();
            }
            state.term = term;
            state.writer.queued.new_term = true;
            self.once_synced(state)
        };
        synced.await
    }

    /// Writes the term again and syncs it, to show how quick the disk is now.
    pub async fn try_the_disk(self: &Arc<Self>) -> io::Result<()> {
        let synced = {
            let mut state = self.state.lock();
            state.writer.queued.new_term = true;
            self.once_synced(state)
        };
        synced.await
    }

    /// Looks at the log now, and hands over what was seen once all of it is durable.
    pub async fn look_durably<T>(
        self: &Arc<Self>,
        look: impl FnOnce(&State) -> T,
    ) -> io::Result<T> {
        let (seen, synced) = {
            let state = self.state.lock();
            (look(&state), self.once_synced(state))
        };
        synced.await.map(|()| seen)
    }

    pub async fn flush(self: &Arc<Self>) -> io::Result<()> {
        self.look_durably(|_| ()).await
    }

    fn once_synced(
        self: &Arc<Self>,
        state: MutexGuard<'_, State>,
    ) -> impl Future<Output = io::Result<()>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.call_when_synced(state, Box::new(|result| drop(sender.send(result))));
        async { receiver.await.map_err(io::Error::other)? }
    }

    pub fn purge(self: &Arc<Self>, through: LogId) {
        self.update(|state| state.chain.purge(through));
        self.tidy();
    }

    /// Frees the files that the checkpoint covers, and any spare. Raft must be stopped since the load.
    pub async fn shed(self: &Arc<Self>) -> io::Result<()> {
        // Only the files of a damaged log show how far it once reached.
        let is_whole = self.look(|state| !state.is_damaged && state.lost_up_to.is_none());
        let Some(applied) = self.look(State::applied).filter(|_| is_whole) else { return Ok(()) };
        self.purge(applied);
        // The usual chores wait for a write, which a full disk may never take.
        let files = self.state.lock().pool.take_spent(applied.index);
        let disk = self.disk.clone();
        let remove = move || files.iter().try_for_each(|it| disk.remove(&it.stamp.file_name()));
        if let Err(error) = self.workers.run(Lane::Disk, remove).await {
            tracing::warn!(%error, "could not delete a log file");
        }
        match self.look(|state| state.pool.is_term_in_the_way(applied.index)) {
            true => self.try_the_disk().await,
            false => Ok(()),
        }
    }

    pub fn fail_as_full(&self) {
        self.fail(Failure::Full);
    }

    pub fn note_joined(&self) {
        self.update(|state| (state.joined, state.lost_up_to) = (true, None));
    }

    pub fn note_committed(&self, id: LogId) {
        self.update(|state| state.committed = state.committed.max(Some(id)));
    }

    /// Durably moves the checkpoint forward. If the log does not hold its entry, which happens when
    /// the checkpoint is a peer's, the log starts afresh from there.
    pub async fn save_manifest(self: &Arc<Self>, manifest: Arc<Manifest>) -> io::Result<()> {
        let log = self.clone();
        let save = move || {
            let _manifest_file = log.manifest_file.lock();
            let applied = manifest.checkpoint.applied;
            if log.look(State::applied) >= Some(applied) {
                return Ok(());
            }
            manifest.write(&*log.disk)?;
            log.update(|state| {
                state.manifest = Some(manifest);
                state.chain.include(applied);
                state.committed = state.committed.max(Some(applied));
            });
            let ends = mem::take(&mut log.state.lock().writer.ends);
            let _only_a_check_reads_them = ends.save(&*log.disk);
            Ok(())
        };
        self.workers.run(Lane::Disk, save).await
    }

    /// Takes a peer's checkpoint. Unlike one of its own, this node cannot go on without it.
    pub async fn install(self: &Arc<Self>, manifest: Arc<Manifest>) -> io::Result<()> {
        self.save_manifest(manifest).await.inspect_err(|error| self.fail(error.into()))
    }

    /// The first of `indexes`, and as many more as fit in one message.
    pub fn first_slots(&self, state: &State, indexes: Range<u64>) -> Vec<Slot> {
        let mut bytes = 0;
        let fits = |slot: &&Slot| {
            let first = bytes == 0;
            bytes += slot.size();
            first || bytes <= self.settings.message_bytes
        };
        state.chain.slots(indexes).take_while(fits).cloned().collect()
    }

    /// Adds the bodies, from memory or disk. It stops short at an entry that was purged meanwhile.
    pub async fn read(self: Arc<Self>, slots: Vec<Slot>) -> io::Result<Vec<Logged>> {
        if let Some(entries) = slots.iter().map(Slot::cached).collect() {
            return Ok(entries);
        }
        let log = self.clone();
        let read = move || slots.iter().map_while(|slot| log.read_one(slot).transpose()).collect();
        self.workers.run(Lane::Disk, read).await
    }

    fn read_one(&self, slot: &Slot) -> io::Result<Option<Logged>> {
        if let Some(entry) = slot.cached() {
            return Ok(Some(entry));
        }
        let place = slot.place.as_ref().expect("a body is evicted only once it has a place");
        match place.file.read(place.offset) {
            Ok(Some((header, payload))) if matches!(header.meaning, Meaning::Entry { id, .. } if id == slot.id) => {
                Ok(Some(slot.with_body(Bytes::from(payload).slice(header.head_bytes as usize..))))
            }
            // Its file has been recycled.
            _ if self.look(|state| state.chain.slot(slot.id.index).is_none()) => Ok(None),
            _ => {
                let file = place.file.stamp.file_name();
                let failure = Failure::Unreadable(format!("{file} at byte {}", place.offset));
                self.fail(failure.clone());
                Err(io::Error::other(failure))
            }
        }
    }

    /// Starts to count the free bytes beyond the reserve.
    pub fn room(&self) -> impl Future<Output = u64> + Send + use<> {
        let reserve = self.settings.reserve_bytes;
        self.free_bytes().map(move |free| free.saturating_sub(reserve))
    }

    pub fn free_bytes(&self) -> impl Future<Output = u64> + Send + use<> {
        let disk = self.disk.clone();
        // If the disk will not say, the write will.
        self.workers.run(Lane::Disk, move || disk.free_bytes().unwrap_or(u64::MAX))
    }

    fn fail(&self, failure: Failure) {
        self.update(|state| {
            state.failure.get_or_insert(failure);
        });
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        self.show_members(&state);
        drop(state);
        self.changed.send_replace(());
    }
}

/// Group commit: whatever queued up during one sync goes out together in the next.
impl Log {
    /// Calls `waiter` once everything queued so far is durable.
    fn call_when_synced(self: &Arc<Self>, mut state: MutexGuard<'_, State>, waiter: OnSynced) {
        let idle = !state.writer.busy && !state.writer.queued.has_records();
        if idle || state.failure.is_some() {
            let health = state.health();
            drop(state);
            return waiter(health);
        }
        state.writer.queued.waiters.push(waiter);
        self.start_writing(state);
        self.changed.send_replace(());
    }

    fn start_writing(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.writer.queued.waiters.is_empty() || mem::replace(&mut state.writer.busy, true) {
            return;
        }
        drop(state);
        let log = self.clone();
        self.workers.spawn(Lane::Disk, Box::new(move || while log.write_next_group() {}));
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
        if must_write && let Err(error) = self.write_group(&mut group, term, last) {
            self.fail((&error).into());
        }
        for waiter in group.waiters {
            let health = self.state.lock().health();
            waiter(health);
        }
        true
    }

    fn write_group(self: &Arc<Self>, group: &mut Group, term: Term, last: LogId) -> io::Result<()> {
        let _syncing = self.tracer.spend(Meter::Sync);
        let (mut tail, full) = self.tail_for(group.bytes())?;
        // A crash from here to the sync leaves a torn tail, of which nobody has been told.
        let places = tail.write_and_sync(group, term)?;
        // If this mark is lost, damage just before it passes for a torn tail. Peers would make that
        // good, so it rides on the next sync unless there are none.
        tail.put(Meaning::Synced { term, last }, &[], &[])?;
        let is_alone = self.members.borrow().voters().count() == 1;
        if is_alone && !group.entries.is_empty() {
            tail.write_buffer()?;
            tail.file.handle.sync()?;
        }

        let mut state = self.state.lock();
        for ((entry, _), place) in group.entries.iter().zip(places) {
            state.chain.place(entry.id, place);
        }
        state.chain.evict(self.settings.cache_bytes);
        state.writer.unsynced_bytes -= group.bytes();
        state.writer.ends.note(tail.file.stamp, tail.offset);
        if let Some(Tail { file, highest_index, .. }) = full {
            state.pool.close(Closed { file, highest_index });
        }
        state.pool.term_is_safe = true;
        state.pool.spare_wanted |= state.pool.spare.is_none() && tail.offset >= tail.capacity / 2;
        drop(state);
        group.waiters.drain(..).for_each(|waiter| waiter(Ok(())));
        self.changed.send_replace(());

        tail.write_buffer()?;
        self.state.lock().writer.tail = Some(tail);
        self.tidy();
        Ok(())
    }

    /// The file to write `bytes` to, and the one that it replaces.
    fn tail_for(&self, bytes: u64) -> io::Result<(Tail, Option<Tail>)> {
        let mut state = self.state.lock();
        let Some(tail) = state.writer.tail.take() else {
            let stamp = state.pool.next_stamp(self.entropy.next_u64());
            drop(state);
            return Ok((Tail::new(LogFile::create(&*self.disk, stamp, 0)?, 0), None));
        };
        Ok(match state.pool.spare.take_if(|_| tail.offset + bytes > tail.capacity) {
            Some(spare) => (Tail::new(spare, self.settings.file_bytes), Some(tail)),
            None => (tail, None),
        })
    }
}

/// Recycling files, in the background.
impl Log {
    fn tidy(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.failure.is_some() || state.pool.busy || !state.pool.has_chore(state.purged()) {
            return;
        }
        state.pool.busy = true;
        drop(state);
        let log = self.clone();
        self.workers.spawn(Lane::Background, Box::new(move || log.do_chores()));
    }

    fn do_chores(&self) {
        while let Some(chore) = self.take_chore() {
            let done = match chore {
                Chore::Delete(file) => self.disk.remove(&file.stamp.file_name()),
                Chore::Prepare { stamp, spent, is_wanted } => {
                    let prepared = self.prepare(stamp, spent, is_wanted);
                    let pool = &mut self.state.lock().pool;
                    pool.spare_wanted = false;
                    prepared.map(|spare| pool.spare = spare)
                }
            };
            // The file being written just grows meanwhile, and the next start finds any stray.
            if let Err(error) = done {
                tracing::warn!(%error, "could not prepare or delete a log file");
            }
        }
        self.changed.send_replace(());
    }

    fn take_chore(&self) -> Option<Chore> {
        let mut state = self.state.lock();
        let purged = state.purged();
        let chore = match state.failure {
            None => state.pool.next_chore(purged, || self.entropy.next_u64()),
            Some(_) => None,
        };
        state.pool.busy = chore.is_some();
        chore
    }

    fn prepare(
        &self,
        stamp: Stamp,
        spent: Option<Arc<LogFile>>,
        is_wanted: bool,
    ) -> io::Result<Option<Arc<LogFile>>> {
        let size = self.settings.file_bytes;
        if let Some(spent) = spent {
            let name = spent.stamp.file_name();
            if (size..=size.saturating_mul(2)).contains(&spent.handle.size()?) {
                self.disk.rename(&name, &stamp.file_name())?;
                self.disk.sync()?;
                // Under its new salt no record counts, so a crash half-way leaves no damage.
                let spare = LogFile::open(&*self.disk, stamp)?;
                return spare.wipe(spare.handle.size()?).map(|()| Some(spare));
            }
            self.disk.remove(&name)?;
        }
        if !is_wanted {
            return Ok(None);
        }
        // With no next file, the one being written would grow for ever, and no purge could free it.
        let has_room = self.disk.free_bytes()? >= size.saturating_add(self.settings.reserve_bytes);
        let created = LogFile::create(&*self.disk, stamp, if has_room { size } else { 0 });
        if created.is_err() {
            let _may_not_exist = self.disk.remove(&stamp.file_name());
        }
        created.map(Some)
    }
}
