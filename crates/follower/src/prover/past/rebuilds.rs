//! The cells that requests are waiting for. Each is rebuilt once for all who want it.
//!
//! A request names its cells when it comes, and joins those that are already in line. So a crowd at
//! one batch makes one sweep over its cells, and only the cells that a request adds count against the
//! limit. A cell that nobody waits for any more leaves the line.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::NonZero;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Path};
use rootbook_rpc::Refusal;
use rootbook_store::{Cell, PastBatch, Prefix, Proven};
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::allowance::Allowance;
use crate::prover::gate::{Gate, OwnedPass};
use crate::prover::proving::Walk;

/// A cell has about half as many in a ledger of 300 million entries. Where a batch has no cell hashes,
/// a whole slice stands in for one, and costs as much as several.
const CELL_ENTRIES: u64 = 150_000;

/// The batch, and the depth and number of the prefix.
pub type CellKey = (BatchNumber, usize, u64);
/// What a request gets from each of its cells.
pub type Walked = Result<Vec<(Path, Walk)>, Refusal>;

/// One of a request's cells, with its paths there.
pub struct Wanted {
    pub prefix: Prefix,
    pub entries: u64,
    pub paths: Vec<Path>,
}

impl Wanted {
    /// In usual cells.
    pub fn cost(&self) -> usize {
        self.entries.div_ceil(CELL_ENTRIES).max(1) as usize
    }
}

/// Cells in order of arrival.
pub struct Line {
    room: Arc<Gate>,
    limit: usize,
    /// Its share of the turns at the store.
    turns: Semaphore,
    /// In entries.
    allowance: Arc<Allowance>,
    rebuilds: Mutex<BTreeMap<CellKey, Weak<Rebuild>>>,
}

/// A cell in line, for as long as some request holds this.
pub struct Rebuild {
    /// `None` once the cell is there, and it is too late to join.
    askers: Mutex<Option<Vec<Asker>>>,
    task: OnceLock<AbortOnDropHandle<()>>,
}

struct Asker {
    paths: Vec<Path>,
    answers: mpsc::UnboundedSender<Walked>,
}

/// A cell whose turn has come.
pub struct Job {
    pub batch: PastBatch,
    pub prefix: Prefix,
    pub key: CellKey,
    pub cost: usize,
    /// Its line's.
    pub allowance: Arc<Allowance>,
    rebuild: Weak<Rebuild>,
}

/// Each request's walks, still to be sent.
pub struct Served(Vec<(mpsc::UnboundedSender<Walked>, Walked)>);

impl Job {
    /// Walks the rebuilt `cell` for all who have joined by now.
    pub fn serve(self, cell: &Cell) -> Served {
        let askers = take_askers(&self.rebuild).into_iter().filter(|it| !it.answers.is_closed());
        Served(askers.map(|it| (it.answers, Ok(walks(&self.batch, cell, it.paths)))).collect())
    }
}

/// A place in line, which ends with the work.
struct Place {
    line: Arc<Line>,
    key: CellKey,
    rebuild: Weak<Rebuild>,
    _room: OwnedPass,
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Entry::Occupied(listed) = self.line.rebuilds.lock().entry(self.key)
            && listed.get().ptr_eq(&self.rebuild)
        {
            listed.remove();
        }
    }
}

impl Line {
    pub fn new(
        cells: usize,
        what: &'static str,
        turns: usize,
        entries_per_s: NonZero<u32>,
    ) -> Arc<Self> {
        Arc::new(Self {
            room: Arc::new(Gate::new(cells, what)),
            limit: cells,
            turns: Semaphore::new(turns),
            allowance: Arc::new(Allowance::new(entries_per_s)),
            rebuilds: Mutex::default(),
        })
    }

    /// The most that a request puts in line at once, so that any fits beside another.
    pub fn largest_round(&self) -> usize {
        self.limit.div_ceil(2)
    }

    /// Puts all of `cells` in line, or none. `answers` gets one message for each. `work` is for those
    /// that were not in line yet.
    pub fn join<F: Future<Output = Result<Served, Refusal>> + Send + 'static>(
        self: &Arc<Self>,
        batch: &PastBatch,
        cells: Vec<Wanted>,
        answers: &mpsc::UnboundedSender<Walked>,
        work: impl Fn(Job) -> F,
    ) -> Result<Vec<Arc<Rebuild>>, Refusal> {
        let mut joined = Vec::new();
        let mut added = Vec::new();
        let mut rebuilds = self.rebuilds.lock();
        for wanted in cells {
            let cost = wanted.cost();
            let Wanted { prefix, paths, .. } = wanted;
            let key = (batch.front().header().batch, prefix.depth(), prefix.number());
            let asker = Asker { paths, answers: answers.clone() };
            if let Some(rebuild) = rebuilds.get(&key).and_then(Weak::upgrade) {
                joined.push(rebuild.clone());
                if let Some(askers) = &mut *rebuild.askers.lock() {
                    askers.retain(|asker| !asker.answers.is_closed());
                    askers.push(asker);
                    continue;
                }
            }
            let _room = self.room.enter_many(cost.min(self.largest_round()))?;
            let askers = Mutex::new(Some(vec![asker]));
            let own = Arc::new(Rebuild { askers, task: OnceLock::new() });
            added.push((own, key, prefix, cost, _room));
        }
        rebuilds.extend(added.iter().map(|(own, key, ..)| (*key, Arc::downgrade(own))));
        // A place takes the lock when it ends.
        drop(rebuilds);
        for (own, key, prefix, cost, _room) in added {
            let place = Place { line: self.clone(), key, rebuild: Arc::downgrade(&own), _room };
            let rebuild = place.rebuild.clone();
            let allowance = self.allowance.clone();
            let job = Job { batch: batch.clone(), prefix, key, cost, allowance, rebuild };
            let task = tokio::spawn(in_turn(place, work(job)));
            own.task.get_or_init(|| AbortOnDropHandle::new(task));
            joined.push(own);
        }
        Ok(joined)
    }
}

async fn in_turn(place: Place, work: impl Future<Output = Result<Served, Refusal>>) {
    let share = place.line.turns.acquire().await;
    place.line.allowance.until_free().await;
    let Served(answers) = work.await.unwrap_or_else(|refusal| {
        let askers = take_askers(&place.rebuild).into_iter();
        Served(askers.map(|asker| (asker.answers, Err(refusal.clone()))).collect())
    });
    // First, so that a request finds the room free for its next cells.
    drop(share);
    drop(place);
    for (asker, answer) in answers {
        let _unless_it_left = asker.send(answer);
    }
}

fn take_askers(rebuild: &Weak<Rebuild>) -> Vec<Asker> {
    rebuild.upgrade().and_then(|rebuild| rebuild.askers.lock().take()).unwrap_or_default()
}

fn walks(batch: &PastBatch, cell: &Cell, paths: Vec<Path>) -> Vec<(Path, Walk)> {
    let walk = |path| {
        let Proven { walk, record } = batch.walk(cell, &path);
        (path, (walk, record))
    };
    paths.into_iter().map(walk).collect()
}
