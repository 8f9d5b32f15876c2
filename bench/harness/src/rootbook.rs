//! The engine as a node drives it: slices in parallel, a synced log beside them, upkeep behind.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rootbook_engine::{Compactor, Reader, Scrubber, Settings, Slice, Store};
use rootbook_hash::{Hashable, Lanes};
use rootbook_io::{Disk, File, Lane, OsDisk, Threads, Workers};
use rootbook_protocol::{
    Amount, AssetList, BatchNumber, BlindRecord, OpenRecord, Path, PathProof, TopTree,
};
use rootbook_protocol::{Slicing, Tag, ValueHash};

use crate::measure::Timing;
use crate::traffic::{Key, Update, genesis};

const SLICING: Slicing = Slicing::DEFAULT;
const ASSETS: u16 = 200;
/// As a node scrubs by default, with a batch every 500 ms.
const SCRUBBED_A_BATCH: usize = 50_000;
const LOG_FILE_BYTES: u64 = 64 << 20;
/// A real log is trimmed behind the archive, which this benchmark does not have.
const LOG_FILES: usize = 2;

pub trait FromUpdate: Hashable {
    fn from_update(update: &Update) -> Self;
}

impl FromUpdate for OpenRecord {
    fn from_update(Update { key, amount }: &Update) -> Self {
        Self { tag: Tag(*key), asset: u16::from(key[0]) % ASSETS, amount: Amount((*amount).into()) }
    }
}

impl FromUpdate for BlindRecord {
    fn from_update(Update { key, amount }: &Update) -> Self {
        let mut value_hash = ValueHash::ZERO;
        value_hash.0[..8].copy_from_slice(&amount.to_le_bytes());
        Self { path: Path(*key), value_hash }
    }
}

pub struct Rootbook<R> {
    workers: Arc<dyn Workers>,
    lanes: Lanes,
    store: Store,
    assets: AssetList,
    slices: Vec<Slice<R>>,
    readers: Arc<[Reader<R>]>,
    /// The top of each retained version, newest last.
    top_trees: VecDeque<TopTree>,
    retained: usize,
    /// How long the last batch took to hash its keys and deal them out to slices.
    pub dealt: Duration,
    log: Arc<Mutex<Log>>,
    upkeep: Arc<Mutex<(Compactor<R>, Scrubber)>>,
    /// The outcome of the step of upkeep under way.
    step: Option<mpsc::Receiver<Result<()>>>,
}

impl<R: FromUpdate> Rootbook<R> {
    pub fn new(
        folder: &std::path::Path,
        threads: usize,
        lanes: Lanes,
        settings: Settings,
    ) -> Result<Self> {
        let disk = OsDisk::lock(folder)?;
        let mut assets = AssetList::default();
        for asset in 0..ASSETS {
            assets.insert(format!("A{asset}").parse()?)?;
        }
        Ok(Self {
            workers: Arc::new(Threads::new(threads)?),
            lanes,
            retained: settings.retained_versions,
            store: Store::new(disk.folder("store")?, SLICING, SLICING.all(), settings)
                .with_lanes(lanes),
            assets,
            dealt: Duration::ZERO,
            slices: Vec::new(),
            readers: Arc::new([]),
            top_trees: VecDeque::new(),
            log: Arc::new(Mutex::new(Log { disk: disk.folder("log")?, files: 0, current: None })),
            upkeep: Arc::default(),
            step: None,
        })
    }

    /// Writes the segments of a ledger of `entries`.
    pub fn write_genesis(&self, entries: u64) -> Result<()> {
        const PART: u64 = 1 << 20;
        let (lanes, store, assets) = (self.lanes, &self.store, &self.assets);
        let record = |entry: u32| R::from_update(&genesis(entry.into()));
        let parts = self.workers.map((0..entries).step_by(PART as usize), |first| {
            let entries = first as u32..entries.min(first + PART) as u32;
            let mut by_slice = vec![Vec::new(); SLICING.count()];
            let records: Vec<_> = entries.clone().map(record).collect();
            for (entry, path) in entries.zip(R::paths(lanes, &records)) {
                by_slice[SLICING.slice_of(&path)].push(entry);
            }
            by_slice
        });
        let written = self.workers.map(0..SLICING.count(), |slice| {
            let mut keyed = Vec::new();
            for entries in parts.iter().map(|part| &part[slice]) {
                let records: Vec<_> = entries.iter().copied().map(record).collect();
                let paths = R::paths(lanes, &records).into_iter().map(|path| leading(&path));
                keyed.extend(paths.zip(entries).map(|(path, &entry)| path | u128::from(entry)));
            }
            keyed.sort_unstable();
            let mut loader = store.load(slice, BatchNumber::GENESIS)?;
            for run in keyed.chunks(4096) {
                loader.push(&run.iter().map(|&key| record(key as u32)).collect::<Vec<_>>())?;
            }
            loader.finish_without_tree(assets).map(drop)
        });
        Ok(written.into_iter().collect::<Result<(), _>>()?)
    }

    /// Builds the tree from the segments, which must all be at one batch.
    pub fn open(&mut self) -> Result<()> {
        let open = |slice| self.store.open(slice, &self.assets, |_| {});
        self.slices =
            self.workers.map(0..SLICING.count(), open).into_iter().collect::<Result<_, _>>()?;
        self.readers = self.slices.iter().map(Slice::reader).collect();
        self.top_trees = [TopTree::new(SLICING, self.slices.iter().map(Slice::subtree))].into();
        Ok(())
    }

    /// Takes unsorted, unhashed keys to a durable root.
    pub fn commit(&mut self, updates: &Arc<[Update]>) -> Result<Timing> {
        let start = Instant::now();
        let (log, logged) = (self.log.clone(), updates.clone());
        let logged = self.spawn(Lane::Disk, move || log.lock().unwrap().append::<R>(&logged));

        let batch = self.slices[0].batch() + 1;
        let (lanes, assets) = (self.lanes, &self.assets);
        let workers = &self.workers;
        // As in a node, a compute thread leads both steps, so the others do not sleep in between.
        let applied = workers.map([&mut self.slices], |slices| {
            let parts = workers.map(updates.chunks(1024), |part| Part::<R>::new(lanes, part));
            let dealt = start.elapsed();
            let applied = workers.map(slices.iter_mut().enumerate(), |(index, slice)| {
                let (paths, records) = Part::gather(&parts, index);
                let set = |at: usize, _: Option<&R>| Ok::<_, Infallible>(Some(records[at]));
                let applied = slice.apply(batch, assets, &paths, set);
                applied.map(|applied| (applied.subtree, applied.changes.len()))
            });
            (dealt, applied)
        });
        let (dealt, applied) = applied.into_iter().next().expect("there was one job");
        let applied = applied.into_iter().collect::<Result<Vec<_>, _>>()?;
        let top_tree = TopTree::new(SLICING, applied.iter().map(|&(subtree, _)| subtree));
        let root = start.elapsed();
        ensure!(applied.iter().map(|(_, changes)| changes).sum::<usize>() == updates.len());

        logged.recv()??;
        self.slices.iter_mut().try_for_each(|slice| slice.publish(batch))?;
        let durable = start.elapsed();
        self.top_trees.push_back(top_tree);
        self.top_trees.drain(..self.top_trees.len().saturating_sub(self.retained));
        self.dealt = dealt;
        Ok(Timing { root: Some(root), durable })
    }

    /// Starts a step of compaction and scrubbing in the background, unless the last is still
    /// running.
    pub fn start_upkeep(&mut self) -> Result<()> {
        match self.step.as_ref().map(mpsc::Receiver::try_recv) {
            Some(Err(_)) => return Ok(()),
            Some(Ok(outcome)) => outcome?,
            None => {}
        }
        let (upkeep, readers) = (self.upkeep.clone(), self.readers.clone());
        let assets = self.assets.clone();
        self.step = Some(self.spawn(Lane::Background, move || {
            let (compactor, scrubber) = &mut *upkeep.lock().unwrap();
            compactor.step(&readers, BatchNumber::MAX).map_err(|(_, error)| error)?;
            Ok(scrubber.step(&readers, &assets, SCRUBBED_A_BATCH).map_err(|(_, error)| error)?)
        }));
        Ok(())
    }

    /// Waits for the step under way.
    pub fn finish_upkeep(&mut self) -> Result<()> {
        self.step.take().map_or(Ok(()), |step| step.recv()?)
    }

    fn spawn<T: Send + 'static>(
        &self,
        lane: Lane,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (sender, receiver) = mpsc::channel();
        self.workers.spawn(lane, Box::new(move || drop(sender.send(job()))));
        receiver
    }

    /// The whole proof for a live key, under the root of `age` batches ago, modulo the window.
    pub fn prove(&self, key: &Key, age: usize) -> Result<Proved> {
        let age = age % self.top_trees.len();
        let top_tree = &self.top_trees[self.top_trees.len() - 1 - age];
        let path = R::paths(self.lanes, &[R::from_update(&Update { key: *key, amount: 1 })])[0];
        let within = top_tree.path_to_prove(&path);
        let pinned =
            self.readers[SLICING.slice_of(&within)].pin(self.slices[0].batch() - age as u64)?;
        let proof = top_tree.extend(&path, pinned.prove(&within, &self.assets)?.0);
        Ok(Proved { path, proof, root: top_tree.root().0 })
    }

    pub fn workers(&self) -> &Arc<dyn Workers> {
        &self.workers
    }

    pub fn top_tree(&self) -> &TopTree {
        self.top_trees.back().expect("the store is open")
    }

    /// How many batches a restart would replay for the slice that is furthest behind.
    pub fn replay_batches(&self) -> u64 {
        self.slices[0].batch()
            - self.readers.iter().map(Reader::segment_batch).min().unwrap_or(BatchNumber::GENESIS)
    }
}

pub struct Proved {
    path: Path,
    proof: PathProof,
    root: [u8; 32],
}

impl Proved {
    pub fn holds(&self) -> bool {
        self.proof.hash(&self.path, 0).0 == self.root
    }
}

/// Part of a batch, hashed and grouped by slice.
struct Part<R> {
    entries: Vec<(Path, R)>,
    /// Where each slice's entries end.
    ends: Vec<usize>,
}

impl<R: FromUpdate> Part<R> {
    fn new(lanes: Lanes, updates: &[Update]) -> Self {
        let records: Vec<_> = updates.iter().map(R::from_update).collect();
        let paths = R::paths(lanes, &records);
        let mut next = vec![0; SLICING.count()];
        paths.iter().for_each(|path| next[SLICING.slice_of(path)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut entries = vec![(paths[0], records[0]); paths.len()];
        for entry in paths.into_iter().zip(records) {
            let place = &mut next[SLICING.slice_of(&entry.0)];
            entries[*place] = entry;
            *place += 1;
        }
        Self { entries, ends: next }
    }

    /// One slice's entries from every part, in path order.
    fn gather(parts: &[Self], slice: usize) -> (Vec<Path>, Vec<R>) {
        let start = |part: &Self| slice.checked_sub(1).map_or(0, |before| part.ends[before]);
        let shares: Vec<_> =
            parts.iter().map(|part| &part.entries[start(part)..part.ends[slice]]).collect();
        let entries = shares.concat();
        // Two paths with 96 bits in common would be refused by the store, not misplaced in silence.
        let keyed = |((path, _), at): (&(Path, R), u32)| leading(path) | u128::from(at);
        let mut order: Vec<_> = entries.iter().zip(0..).map(keyed).collect();
        order.sort_unstable();
        order.into_iter().map(|key| entries[key as u32 as usize]).unzip()
    }
}

/// A sort key, with room for an index below it.
fn leading(path: &Path) -> u128 {
    u128::from_be_bytes(path.0.as_chunks().0[0]) >> 32 << 32
}

/// Batches appended to files and synced, as the ledger's log does on each node.
struct Log {
    disk: Arc<dyn Disk>,
    files: usize,
    current: Option<(Arc<dyn File>, u64)>,
}

impl Log {
    fn append<R: FromUpdate>(&mut self, updates: &[Update]) -> Result<()> {
        let mut bytes = Vec::with_capacity(updates.len() * R::BYTES);
        updates.iter().for_each(|update| R::from_update(update).write(&mut bytes));
        let (file, size) = match self.current.take().filter(|(_, size)| *size < LOG_FILE_BYTES) {
            Some(current) => current,
            None => {
                self.files += 1;
                let file = self.disk.create(&format!("{}.log", self.files % LOG_FILES))?;
                self.disk.sync()?;
                (file, 0)
            }
        };
        file.write_at(size, &bytes)?;
        file.sync()?;
        self.current = Some((file, size + bytes.len() as u64));
        Ok(())
    }
}
