//! The durable state of one voter: its term, its entries and its checkpoint.
//!
//! Files are only ever appended to. Neither a truncation nor a purge is written down: an entry
//! replaces those at or after its index. Until then, truncated entries only make the log longer,
//! as a late message from an old leader would.

mod chain;
mod file;
mod manifest;
pub mod record;
mod recover;
mod remains;
mod shelf;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::{Disk, Entropy, Host, Lane, Workers};
use tokio::sync::{oneshot, watch};

use self::chain::Chain;
pub use self::chain::Slot;
pub use self::manifest::Manifest;
use self::record::Meaning;
pub use self::record::{Kind, Logged};
use self::recover::Recovered;
pub use self::remains::Remains;
use self::shelf::Shelf;
use self::writer::{OnSynced, Writer};
use crate::{Checkpoint, Damage, LogId, Members, Settings};

const FOLDER: &str = "raft";

/// Writes the log that a new cluster starts from into a node's `data/` folder: a checkpoint at
/// [`LogId::GENESIS`] that holds `state`. Every voter must get the same `voters` and `state`.
pub fn bootstrap(data: &Arc<dyn Disk>, voters: &[String], state: &[u8]) -> io::Result<()> {
    let distinct = voters.iter().enumerate().all(|(at, name)| !voters[..at].contains(name));
    if voters.is_empty() || !distinct {
        let message = "a log needs at least one voter, each with a name of its own";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let disk = data.folder(FOLDER)?;
    if !disk.list()?.is_empty() {
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, "this node already has a log"));
    }
    let checkpoint = Checkpoint { applied: LogId::GENESIS, state: Bytes::copy_from_slice(state) };
    Manifest { members: voters.to_vec().into(), checkpoint }.write(&*disk)
}

/// Reads the whole log in a stopped node's `data/` folder. A torn tail is not damage.
pub fn check(data: &Arc<dyn Disk>) -> io::Result<Vec<Damage>> {
    Ok(Recovered::read(&*data.folder(FOLDER)?)?.damage)
}

/// Why the log takes no more writes until it is reloaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Reload once there is room.
    #[error("the disk is full")]
    Full,
    /// Reload, and copy what is missing from a peer.
    #[error("{0} can no longer be read")]
    Unreadable(String),
    /// Halt: the disk cannot be trusted to keep what it is given.
    #[error("writing the log failed: {0}")]
    Broken(String),
}

impl From<&io::Error> for Failure {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Broken(error.to_string()),
        }
    }
}

pub struct Log {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    entropy: Arc<dyn Entropy>,
    settings: Settings,
    /// Never held across a call to the disk.
    state: Mutex<State>,
    /// Held while the checkpoint file is read or replaced.
    manifest_file: Mutex<()>,
    changed: watch::Sender<()>,
    members: watch::Sender<Members>,
}

#[derive(Default)]
pub struct State {
    /// New at every load, since a load may have forgotten something.
    pub boot: u64,
    /// The newest term in which this node may have voted.
    pub term: u64,
    pub manifest: Option<Arc<Manifest>>,
    pub chain: Chain,
    pub committed: Option<LogId>,
    /// Where the log ended before it was damaged, until the roll call has made that good.
    pub lost_up_to: Option<LogId>,
    pub failure: Option<Failure>,
    /// Whether the roll call has vouched for this load.
    joined: bool,
    writer: Writer,
    shelf: Shelf,
}

impl State {
    pub fn applied(&self) -> Option<LogId> {
        self.manifest.as_ref().map(|manifest| manifest.checkpoint.applied)
    }

    /// By the newest entry, committed or not, as Raft has it.
    pub fn members(&self) -> Members {
        self.members_at(u64::MAX)
    }

    pub fn members_at(&self, index: u64) -> Members {
        let Some(manifest) = &self.manifest else { return Members::default() };
        let later = self.chain.members(manifest.checkpoint.applied.index + 1..=index);
        later.unwrap_or(&manifest.members).clone()
    }

    /// The checkpoint, if the log is known to lack nothing that this node ever acknowledged.
    pub fn trusted(&self) -> Option<&Arc<Manifest>> {
        self.manifest.as_ref().filter(|_| self.joined && self.failure.is_none())
    }

    /// Whether no job is writing to the disk.
    pub fn is_idle(&self) -> bool {
        !self.writer.busy && !self.shelf.busy
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.writer.unsynced_bytes
    }

    /// The index up to which a purge leaves `entries` or `bytes` behind the checkpoint, whichever
    /// is less.
    pub fn surplus(&self, entries: u64, bytes: u64) -> u64 {
        let applied = self.applied().map_or(0, |id| id.index);
        let (oldest, mut kept_bytes) = (applied.saturating_sub(entries), 0);
        let is_too_much = |slot: &&Slot| {
            kept_bytes += slot.size();
            kept_bytes > bytes
        };
        let newest_first = &mut self.chain.slots(oldest + 1..applied + 1).rev();
        newest_first.find(is_too_much).map_or(oldest, |slot| slot.id.index)
    }

    /// The index up to which no file is needed any more.
    fn purged(&self) -> u64 {
        let index = |id: Option<LogId>| id.map_or(0, |id| id.index);
        index(self.chain.base()).min(index(self.applied()))
    }

    fn health(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }
}

impl Log {
    pub async fn open(host: &Host, settings: &Settings) -> io::Result<Arc<Self>> {
        let data = host.disk.clone();
        let log = Arc::new(Self {
            disk: host.workers.run(Lane::Disk, move || data.folder(FOLDER)).await?,
            workers: host.workers.clone(),
            entropy: host.entropy.clone(),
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
        for (file, end) in found.used {
            file.trim(end)?;
        }
        self.disk.sync()?;
        if found.manifest.is_none() && found.files.is_empty() {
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
            shelf: Shelf::new(found.files),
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
        self.members.send_if_modified(|shown| std::mem::replace(shown, members) != *shown);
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
        let mut state = self.state.lock();
        for entry in entries {
            let previous = entry.id.index.checked_sub(1).and_then(|at| state.chain.id_at(at));
            state.chain.push(entry.clone().into());
            state.writer.unsynced_bytes += entry.size();
            state.writer.queued.entries.push((entry, previous.map_or(0, |id| id.term)));
        }
        self.show_members(&state);
        self.submit(state, on_synced);
    }

    /// Durably notes that this node has reached `term`. Whom it voted for is not kept, because
    /// after a restart it never votes again in that term.
    pub async fn save_term(self: &Arc<Self>, term: u64) -> io::Result<()> {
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
        state: parking_lot::MutexGuard<'_, State>,
    ) -> impl Future<Output = io::Result<()>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit(state, Box::new(|result| drop(sender.send(result))));
        async { receiver.await.map_err(io::Error::other)? }
    }

    pub fn purge(self: &Arc<Self>, through: LogId) {
        self.update(|state| state.chain.purge(through));
        self.tidy();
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
        let (disk, reserve) = (self.disk.clone(), self.settings.reserve_bytes);
        // If the disk will not say, the write will.
        let count = move || disk.free_bytes().map_or(u64::MAX, |free| free.saturating_sub(reserve));
        self.workers.run(Lane::Disk, count)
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
