//! What the archive knows without reading the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rootbook_io::{Disk, Lane, Workers};
use rootbook_protocol::{AssetList, BatchNumber, SignedHeader};

use super::batch_file::{self, Wanted};
use super::{Held, WriteError, asset_file, bundle, same_header};
use crate::Batch;
use crate::Failures;
use crate::short::RecentInserts;

#[derive(Default)]
pub(super) struct State {
    /// The newest batch, without its slices.
    pub(super) head: Option<Batch>,
    /// The batches in memory: arriving, unwritten or cached.
    pub(super) held: BTreeMap<BatchNumber, Arc<Held>>,
    /// The held batches that are written, with their sizes, in the order that they came.
    cached: VecDeque<(BatchNumber, u64)>,
    cached_bytes: u64,
    pub(super) inserts: RecentInserts,

    /// In the order that they came, and until they are durable.
    pub(super) unwritten: VecDeque<Batch>,
    pub(super) unwritten_headers: BTreeMap<BatchNumber, SignedHeader>,
    /// Repaired headers that the disk took, and still cannot read.
    pub(super) unreadable_headers: BTreeMap<BatchNumber, SignedHeader>,
    pub(super) backlog_bytes: u64,
    /// How many batches ever joined `unwritten`.
    pub(super) enqueued: u64,

    /// Each batch file's size.
    pub(super) stored: BTreeMap<BatchNumber, u64>,
    pub(super) stored_bytes: u64,
    /// The first batch of each bundle that has been made, or tried.
    pub(super) bundles: BTreeSet<BatchNumber>,
    /// The list that the asset files hold. Empty for as long as batches hold their own.
    pub(super) filed_assets: AssetList,
    /// Whether one of those files is damaged or behind.
    pub(super) must_refile_assets: bool,
    pub(super) floor: Option<BatchNumber>,
    /// From this batch on, only peers can give a delta.
    pub(super) queue_start: Option<BatchNumber>,
    /// While the store fails: the deltas that peers have.
    pub(super) on_offer: Option<Vec<Range<BatchNumber>>>,

    /// Batches whose files failed a read, or are missing above the floor.
    pub(super) suspects: BTreeSet<BatchNumber>,
    /// Batches whose files the disk would not give.
    pub(super) unread: Failures<BatchNumber>,
    /// Needed batches that neither the store nor any ledger node had, when last asked.
    pub(super) unrepaired: BTreeSet<BatchNumber>,
    /// For each of these batches, the run of absent headers that ends with it is to be fetched.
    pub(super) absent_headers: BTreeSet<BatchNumber>,
    /// Those of them that were never copied, until they are or no peer has them.
    pub(super) uncopied_headers: BTreeSet<BatchNumber>,
    /// Whether the gaps that an earlier run left among the headers have been looked for.
    pub(super) is_sampled: bool,

    /// The changes of key among the headers that have been appended or read since the start.
    pub(super) handovers: BTreeMap<BatchNumber, SignedHeader>,
    /// The newest batch's, if every batch was damaged at the start.
    pub(super) header_of_damaged: Option<SignedHeader>,

    /// As the writer last found it.
    pub(super) free_bytes: Option<u64>,
    pub(super) trouble: Option<String>,
    pub(super) is_out_of_inodes: bool,
    pub(super) stopped: Option<String>,
}

impl State {
    pub(super) fn recover(disk: &dyn Disk) -> io::Result<Self> {
        let mut state = Self::default();
        let names = disk.list()?;
        for batch in batch_file::listed(&names) {
            match batch_file::open(disk, batch) {
                // A command may read the folder while its owner prunes it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                // A read will have it repaired.
                Err(_) if names.contains(&bundle::name(batch)) => state.note_stored(batch, 0),
                opened => state.note_stored(batch, opened.map(|(_, it)| it.end - it.start)?),
            }
        }
        for name in names {
            if let Some(batches) = bundle::batches_of(&name) {
                state.bundles.insert(batches.start);
            } else if name.ends_with(".draft") {
                match disk.remove(&name) {
                    Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
                    removed => removed?,
                }
            }
        }
        // A process that died may have renamed a file and not synced the folder.
        disk.sync()?;
        state.filed_assets = asset_file::read(disk).list;
        for &batch in state.stored.keys().rev() {
            match batch_file::read(disk, batch, Wanted::Front, &state.filed_assets) {
                Ok(head) => {
                    state.head = Some(head);
                    break;
                }
                Err(batch_file::Failed { damage, .. }) => {
                    tracing::warn!(%damage, "the archive's newest batch is damaged");
                    state.suspects.insert(batch);
                }
            }
        }
        if let Some(&newest) = state.suspects.last().filter(|_| state.head.is_none()) {
            let slot = super::header_file::read(disk, newest..newest + 1).pop();
            state.header_of_damaged = slot.and_then(|slot| slot.header().copied());
        }
        Ok(state)
    }

    pub(super) fn newest(&self) -> Option<BatchNumber> {
        self.head.as_ref().map(Batch::number)
    }

    pub(super) fn oldest(&self) -> Option<BatchNumber> {
        let unwritten = self.unwritten.iter().map(Batch::number);
        self.stored.keys().copied().take(1).chain(unwritten).min()
    }

    pub(super) fn needs_repair(&self) -> bool {
        !self.suspects.is_empty() || !self.absent_headers.is_empty()
    }

    /// Makes a batch's slices readable, all or some.
    pub(super) fn hold(
        &mut self,
        batch: &Batch,
        workers: &Arc<dyn Workers>,
    ) -> Result<(), WriteError> {
        match self.held.get(&batch.number()) {
            Some(held) => {
                same_header(&held.published.signed, &batch.published.signed)?;
                held.fill(batch);
            }
            None => {
                _ = self
                    .held
                    .insert(batch.number(), Held::new(batch, workers.clone(), Lane::Compute))
            }
        }
        self.inserts.add(batch.number(), &batch.inserts);
        Ok(())
    }

    /// Queues a batch unless it is kept already, and says whether it is the new head.
    pub(super) fn enqueue(&mut self, batch: &Batch) -> bool {
        let number = batch.number();
        let is_suspect = self.suspects.remove(&number) | self.unrepaired.remove(&number);
        if self.is_unwritten(number) {
            return false;
        }
        if self.stored.contains_key(&number) && !is_suspect {
            self.cache(batch);
            return false;
        }
        self.unwritten.push_back(batch.clone());
        self.unwritten_headers.insert(number, batch.published.signed);
        self.note_handovers([&batch.published.signed]);
        self.backlog_bytes += batch.bytes();
        self.enqueued += 1;

        let newest = self.newest();
        if newest >= Some(number) {
            return false;
        }
        if newest != number.checked_sub(1) {
            self.absent_headers.insert(number - 1);
            self.uncopied_headers.insert(number - 1);
            // A preview that the head has jumped past will never be finished.
            self.held.retain(|_, held| held.is_whole());
        }
        self.head = Some(Batch { slices: Vec::new(), ..batch.clone() });
        true
    }

    pub(super) fn note_handovers<'a>(&mut self, seen: impl IntoIterator<Item = &'a SignedHeader>) {
        let handovers = seen.into_iter().filter(|signed| signed.header.hands_over());
        self.handovers.extend(handovers.map(|signed| (signed.header.batch, *signed)));
    }

    pub(super) fn is_unwritten(&self, batch: BatchNumber) -> bool {
        self.unwritten.iter().any(|unwritten| unwritten.number() == batch)
    }

    /// The first of `unwritten` is durable, in a file of this size.
    pub(super) fn note_written(&mut self, size: u64) -> BatchNumber {
        let batch = self.unwritten.pop_front().expect("only the writer takes from the queue");
        self.backlog_bytes -= batch.bytes();
        self.note_stored(batch.number(), size);
        self.cache(&batch);
        batch.number()
    }

    fn note_stored(&mut self, batch: BatchNumber, size: u64) {
        self.stored_bytes += size;
        self.stored_bytes -= self.stored.insert(batch, size).unwrap_or(0);
    }

    pub(super) fn forget(&mut self, batch: BatchNumber) {
        self.stored_bytes -= self.stored.remove(&batch).unwrap_or(0);
        self.suspects.remove(&batch);
        self.unrepaired.remove(&batch);
        // A repair that is queued is read from memory until it is written, and is pruned then.
        if !self.is_unwritten(batch) && self.held.remove(&batch).is_some() {
            let is_it = |&(cached, _): &(BatchNumber, u64)| cached == batch;
            // The oldest are at the front, so the search is short.
            if let Some(place) = self.cached.iter().position(is_it) {
                self.cached_bytes -= self.cached.remove(place).map_or(0, |(_, bytes)| bytes);
            }
        }
    }

    fn cache(&mut self, batch: &Batch) {
        if self.held.contains_key(&batch.number()) {
            self.cached.push_back((batch.number(), Held::memory_bytes(batch)));
            self.cached_bytes += Held::memory_bytes(batch);
        }
    }

    /// Always keeps the last to come, however large, since followers are reading it now.
    pub(super) fn trim_cache(&mut self, limit: u64) {
        while self.cached_bytes > limit && self.cached.len() > 1 {
            let (batch, bytes) = self.cached.pop_front().expect("there are at least two");
            self.cached_bytes -= bytes;
            if !self.is_unwritten(batch) {
                self.held.remove(&batch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rootbook_io::{File, MemoryDisk};

    use super::*;

    /// Its first file goes just after it has been listed.
    struct Pruned(Arc<dyn Disk>);

    impl Disk for Pruned {
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list().and_then(|names| self.0.remove(&names[0]).map(|()| names))
        }

        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(name)
        }

        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.open(name)
        }

        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(from, to)
        }

        fn remove(&self, name: &str) -> io::Result<()> {
            self.0.remove(name)
        }

        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }

        fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
            self.0.folder(name)
        }

        fn free_bytes(&self) -> io::Result<u64> {
            self.0.free_bytes()
        }
    }

    #[test]
    fn a_delta_that_is_pruned_between_listing_and_opening_is_left_out() {
        let disk = Pruned(Arc::new(MemoryDisk::new()));
        for batch in [1, 2].map(BatchNumber) {
            disk.create(&batch_file::name(batch)).unwrap();
        }
        let stored = State::recover(&disk).unwrap().stored;
        assert_eq!(Vec::from_iter(stored.into_keys()), [BatchNumber(2)]);
    }
}
