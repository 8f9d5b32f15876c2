//! Stores that are slow or far away. On one that served 100 reads a second, packing held up the anchor
//! for half a second, and a statement failed because its own reads stood too long in the queue.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, poll};
use parking_lot::Mutex;
use rootbook_io::{Host, NoDisk};
use rootbook_model::LEDGER;
use rootbook_objects::{Creation, Faults, MemoryStore, Objects, Reach, StoreError, async_trait};
use rootbook_protocol::{BatchNumber, Slicing};
use rootbook_store::{History, HistoryStore, Keeper, Level, Name, Pace, Paced};
use tokio::time::{Instant, sleep_until, timeout};

use crate::ledger::Ledger;
use crate::tended::{NO_SCRUB, SECOND, Tended};

const MS: Duration = Duration::from_millis(1);
const NAME: Name = Name::Batch(BatchNumber(1));

/// Serves one request at a time, also those that their senders gave up after a bucket's four seconds.
struct Slow {
    objects: Arc<dyn Objects>,
    queue: Mutex<Queue>,
}

struct Queue {
    each: Duration,
    end: Instant,
    /// Which is how long an anchor's write may have had to wait.
    longest: Duration,
}

impl Slow {
    fn new(memory: &MemoryStore, each: Duration) -> Arc<Self> {
        let queue = Queue { each, end: Instant::now(), longest: Duration::ZERO };
        Arc::new(Self { objects: memory.objects(), queue: queue.into() })
    }

    fn take_longest(&self) -> Duration {
        std::mem::take(&mut self.queue.lock().longest)
    }

    async fn turn(&self) -> Result<(), StoreError> {
        let served = {
            let (mut queue, now) = (self.queue.lock(), Instant::now());
            queue.end = queue.end.max(now) + queue.each;
            queue.longest = queue.longest.max(queue.end - now);
            queue.end
        };
        let waited = timeout(4 * SECOND, sleep_until(served)).await;
        waited.map_err(|_| StoreError::unreachable("no answer came in time"))
    }
}

#[async_trait]
impl Objects for Slow {
    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.turn().await?;
        self.objects.read_range(name, range).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.read_range(name, 0..u64::MAX).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.turn().await?;
        self.objects.create(name, bytes).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.turn().await?;
        self.objects.remove(name).await
    }
}

fn one_object(faults: Faults) -> MemoryStore {
    let memory = MemoryStore::new(0);
    memory.overwrite(&NAME.to_string(), "any".into());
    memory.set_store_faults(faults);
    memory
}

fn open(objects: Arc<dyn Objects>) -> HistoryStore {
    HistoryStore::new(objects, LEDGER, Slicing::DEFAULT)
}

async fn time_reads(store: &HistoryStore, count: u32) -> Duration {
    let start = Instant::now();
    let found = try_join_all((0..count).map(|_| store.has(NAME))).await.unwrap();
    assert!(found.into_iter().all(|is_there| is_there));
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_costs_only_its_own_time() {
    for (each, count, most_queued) in [(10 * MS, 5400, 150 * MS), (200 * MS, 200, 2 * SECOND)] {
        let slow = Slow::new(&one_object(Faults::default()), each);
        let store = open(slow.clone());
        let took = time_reads(&store, count).await;
        let at_first = slow.take_longest();
        time_reads(&store, count).await;
        let later = slow.take_longest();
        println!("{count} of {each:?}: {took:?}, with a queue of {at_first:?} and then {later:?}");
        assert!(took < each * count * 11 / 10 && later < most_queued);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_turns_slow_under_a_full_window_costs_only_time() {
    let slow = Slow::new(&one_object(Faults::default()), Duration::ZERO);
    let store = open(slow.clone());
    time_reads(&store, 2000).await;
    slow.queue.lock().each = 10 * MS;
    let took = time_reads(&store, 2000).await;
    println!("turning slow: {took:?}");
    assert!(took < 30 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn readers_of_one_store_do_not_outbid_each_other() {
    let slow = Slow::new(&one_object(Faults::default()), 10 * MS);
    let stores = [(); 4].map(|()| open(slow.clone()));
    for count in [500, 8000] {
        slow.take_longest();
        join_all(stores.iter().map(|store| time_reads(store, count))).await;
    }
    let longest = slow.take_longest();
    println!("four readers: a queue of {longest:?}");
    assert!(longest < 2 * SECOND);
}

/// Callers give up on a node that is slow, and ask the next. Their reads once left the window with them,
/// but stayed in the store's queue.
#[tokio::test(start_paused = true)]
async fn nodes_keep_the_queue_short_for_any_crowd_of_impatient_callers() {
    let slow = Slow::new(&one_object(Faults::default()), Duration::ZERO);
    let nodes = [(); 6].map(|()| Paced::new(slow.clone(), Pace::Serving));
    let name = NAME.to_string();
    try_join_all((0..2000).map(|_| nodes[0].read(&name))).await.unwrap();
    slow.queue.lock().each = 10 * MS;
    sleep_until(Instant::now() + 8 * SECOND).await;
    let call = async || {
        for node in nodes.iter().cycle().take(30) {
            _ = timeout(SECOND, node.read(&name)).await;
        }
    };
    join_all((0..500).map(|_| call())).await;
    let longest = slow.take_longest();
    println!("six nodes: a queue of {longest:?}");
    assert!(longest < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_only_far_or_uneven_gets_hundreds_of_reads_at_once() {
    for (delay, jitter) in [(30, 0), (100, 0), (500, 0), (15, 30), (10, 180)] {
        let faults = Faults { delay: delay * MS, jitter: jitter * MS, ..Faults::default() };
        let took = time_reads(&open(one_object(faults.clone()).objects()), 20_000).await;
        let few = time_reads(&open(one_object(faults).objects()), 290).await;
        println!("{delay} ms and up to {jitter} more: 20,000 in {took:?}, 290 in {few:?}");
        assert!(took < (delay + jitter / 2) * MS * 20_000 / 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_away_is_not_asked_again() {
    let away = Faults { reach: Reach::Away(4 * SECOND), ..Faults::default() };
    let store = open(one_object(away).objects());
    let start = Instant::now();
    let answers = join_all((0..500).map(|_| store.has(NAME))).await;
    assert!(answers.iter().all(Result::is_err));
    assert_eq!(start.elapsed().as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn reads_that_nobody_polls_do_not_shut_out_others() {
    let store = open(Slow::new(&one_object(Faults::default()), 10 * MS));
    let mut set_aside = time_reads(&store, 100).boxed();
    assert!(poll!(&mut set_aside).is_pending());
    timeout(10 * SECOND, time_reads(&store, 1)).await.unwrap();
}

async fn time_a_small_block(way: impl FnOnce(&MemoryStore) -> Arc<dyn Objects>) -> Duration {
    let ledger = Arc::new(Ledger::new(1, 2, 40, BatchNumber::GENESIS, BatchNumber(64)));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), u64::MAX).await;
    tended.store_through(ledger.last()).await;
    let history = History::new(way(&memory), LEDGER);
    let keeper = Keeper::new(&Host::inline(NoDisk), history, Arc::new(tended.clone()), NO_SCRUB);
    let start = Instant::now();
    keeper.catch_up().await.unwrap();
    let took = start.elapsed();
    assert!(!tended.names("recent/small-blocks/").await.is_empty());
    took
}

#[tokio::test(start_paused = true)]
async fn the_keeper_leaves_a_slow_store_room_for_the_anchor() {
    let mut slow = None;
    let took = time_a_small_block(|memory| slow.insert(Slow::new(memory, 10 * MS)).clone()).await;
    let longest = slow.unwrap().take_longest();
    println!("a small block: {took:?}, with a queue of {longest:?}");
    assert!(longest <= 80 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_keepers_writes_and_any_removals_leave_a_slow_store_room_for_the_anchor() {
    let slow = Slow::new(&MemoryStore::new(0), 10 * MS);
    let names = Vec::from_iter((0..200).map(|number| format!("part-{number}")));
    let keeper = Paced::new(slow.clone(), Pace::Gentle);
    try_join_all(names.iter().map(|name| keeper.create(name, "any".into()))).await.unwrap();
    assert!(slow.take_longest() <= 80 * MS);
    let sweeper = Paced::new(slow.clone(), Pace::Brisk);
    try_join_all(names.iter().map(|name| sweeper.remove(name))).await.unwrap();
    assert!(slow.take_longest() <= 80 * MS);
    assert_eq!(sweeper.list("", None, 1).await, Ok(Vec::new()));
}

/// Each connection carries `each`, and all of them together `line`, in MB a second.
struct Narrow {
    each: f64,
    line: f64,
    under_way: Mutex<u32>,
    most: Mutex<u32>,
}

#[async_trait]
impl Objects for Narrow {
    async fn create(&self, _: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        *self.under_way.lock() += 1;
        let mut left = bytes.len() as f64;
        while left > 0.0 {
            sleep_until(Instant::now() + 10 * MS).await;
            let under_way = *self.under_way.lock();
            let mut most = self.most.lock();
            *most = under_way.max(*most);
            left -= 1e4 * self.each.min(self.line / f64::from(under_way));
        }
        *self.under_way.lock() -= 1;
        Ok(Creation::Created)
    }

    async fn read(&self, _: &str) -> Result<Option<Bytes>, StoreError> {
        unreachable!("it is only written to")
    }

    async fn read_range(&self, name: &str, _: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.read(name).await
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<Vec<String>, StoreError> {
        unreachable!("it is only written to")
    }

    async fn remove(&self, _: &str) -> Result<(), StoreError> {
        unreachable!("it is only written to")
    }
}

/// Held against a small write's time, every part seemed late, and only two or three went at once.
#[tokio::test(start_paused = true)]
async fn parts_are_written_as_many_at_once_as_do_not_slow_each_other() {
    let part = Bytes::from(vec![0; 42_000_000]);
    for (line, most_seconds, most_at_once) in [(1000.0, 16, 32), (40.0, 35, 3)] {
        let narrow = Arc::new(Narrow { each: 20.0, line, under_way: 0.into(), most: 0.into() });
        let keeper = Paced::new(narrow.clone(), Pace::Gentle);
        let start = Instant::now();
        assert_eq!(keeper.create("fronts", "any".into()).await, Ok(Creation::Created));
        try_join_all((0..32).map(|_| keeper.create("part", part.clone()))).await.unwrap();
        let (took, most) = (start.elapsed(), *narrow.most.lock());
        println!("32 parts on a line of {line} MB/s: {took:?}, up to {most} at once");
        assert!(took < most_seconds * SECOND && most <= most_at_once);
    }
}

/// A million changes a second make a small block of 32 parts every 32 s.
#[tokio::test(start_paused = true)]
async fn gentle_packing_of_32_parts_keeps_up_from_100_ms_away() {
    let ledger = Ledger::new(1, 2, 40, BatchNumber::GENESIS, BatchNumber(64));
    for (delay, jitter) in [(100, 0), (70, 60)] {
        let memory = MemoryStore::new(0);
        ledger.upload(&ledger.open(memory.objects())).await;
        let slicing = ledger.header(ledger.last()).slicing;
        let store =
            HistoryStore::at_pace(memory.objects(), LEDGER, slicing, Pace::Gentle).with_parts_of(6);
        memory.set_store_faults(Faults {
            delay: delay * MS,
            jitter: jitter * MS,
            ..Faults::default()
        });
        let (start, before) = (Instant::now(), memory.requests());
        ledger.pack(&store, Level::Small).await.unwrap();
        let (took, requests) = (start.elapsed(), memory.requests() - before);
        println!("32 parts at {delay} ms and up to {jitter} more: {took:?}, {requests} requests");
        let names = memory.contents().into_keys();
        assert_eq!(names.filter(|name| name.starts_with("recent/small-blocks/")).count(), 33);
        assert!(took < 16 * SECOND);
    }
}
