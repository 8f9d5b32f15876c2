//! Keepers at work: what they make, what they remove, and when.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command as Program;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_io::Inline;
use rootbook_objects::{
    Creation, Faults, Folder, MemoryStore, Objects, S3Server, StoreError, StoreErrorKind,
};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, History, Life, Policy, Refusal, Term};
use tokio::time::{Instant, advance, sleep};

use crate::ledger::{BOUND, Ledger};
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

const LONG_MS: u64 = Policy::DEFAULT_KEEP_MS;

fn short_ledger() -> Arc<Ledger> {
    Arc::new(Ledger::new(1, 1, 20, BatchNumber::GENESIS, BatchNumber(150)))
}

async fn filled(ledger: &Arc<Ledger>, keep_ms: u64) -> (MemoryStore, Tended) {
    let memory = MemoryStore::new(0);
    let tended = Tended::found(ledger, memory.objects(), keep_ms).await;
    tended.store_through(ledger.last()).await;
    (memory, tended)
}

/// The floor first cuts spans that are not merged. Those are then merged, and it rises into the block.
#[tokio::test(start_paused = true)]
async fn keepers_that_race_and_are_killed_on_a_faulty_store_lose_nothing_that_is_kept() {
    let ledger = Arc::new(Ledger::new(1, 1, 12, BOUND - 2200, BOUND + 400));
    for seed in 0..4 {
        let mut random = SmallRng::seed_from_u64(seed);
        let memory = MemoryStore::new(seed);
        let tended = Tended::found(&ledger, memory.objects(), 20_000).await;
        let start = |rank| {
            let way = memory.handle();
            way.set_faults(Faults {
                jitter: SECOND / 50,
                fails: 0.01,
                fails_but_lands: 0.02,
                lands_late: 0.02,
                listing_lag: 2 * SECOND,
                ..Faults::default()
            });
            tended.start(way.objects(), rank, QUICK_SCRUB)
        };
        let mut keepers = [0, 0, 1].map(start);
        let mut stored_at = BTreeMap::new();
        for last in (ledger.run.base + 10).through(ledger.last()).step_by(10) {
            tended.store_through(last).await;
            stored_at.insert(last, Instant::now());
            if last == BOUND - 300 || last == BOUND + 200 {
                let ms = if last < BOUND { LONG_MS } else { 30_000 };
                tended.change(Command::Keep { ms }).await;
                let policy = tended.kept().await.policy;
                assert!(ledger.run.base < policy.floor() && policy.floor() < BOUND);
                assert_eq!(policy.merged() == BOUND, last > BOUND, "seed {seed}");
            }
            if random.random_bool(0.1) {
                // Just where the floor is about to pass.
                let batch = (tended.kept().await.policy.floor() + 3).min(last);
                tended.change(Command::Hold { batch, term: None }).await;
            }
            sleep(SECOND).await;
            assert!(keepers.iter().all(|it| it.metric("store_faults") == 0.0), "seed {seed}");
            if random.random_bool(0.05) {
                keepers[random.random_range(0..3)] = start(random.random_range(0..2));
            }
            let floor = tended.kept().await.policy.floor();
            let age = stored_at.range(floor..).next().unwrap().1.elapsed();
            assert!(floor == ledger.run.base || age >= 20 * SECOND, "seed {seed}");
            tended.check_ends().await;
        }
        sleep(60 * SECOND).await;
        drop(keepers);
        sleep(5 * SECOND).await;
        let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
        tended.until_swept_to(ledger.last() - 100).await;
        tended.check_all().await;
        assert!(tended.headers().await.iter().eq(ledger.batches.keys()), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_block_that_the_floor_cuts_is_still_checked_and_copied() {
    let ledger = Arc::new(Ledger::new(1, 1, 12, BOUND - 300, BOUND + 10));
    let (memory, tended) = filled(&ledger, LONG_MS).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(100 * SECOND).await;
    assert_eq!(tended.kept().await.policy.merged(), BOUND);
    tended.change(Command::Keep { ms: 5000 }).await;
    tended.until_swept_to(BOUND - 90).await;
    tended.check_all().await;

    let copy = History::new(MemoryStore::new(1).objects(), tended.history.ledger());
    Copier::new(tended.history.clone(), copy.clone()).pass().await.unwrap();
    assert_eq!(copy.verify(&tended).await.unwrap().faults, []);
}

#[tokio::test(start_paused = true)]
async fn a_short_keep_takes_effect_in_seconds_after_a_grace_and_then_nothing_is_written() {
    let ledger = Arc::new(Ledger::new(1, 1, 20, BatchNumber::GENESIS, BatchNumber(164)));
    let (memory, tended) = filled(&ledger, LONG_MS).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(100 * SECOND).await;
    let reader = tended.kept().await;
    assert_eq!(reader.edition, 0);
    tended.change(Command::Keep { ms: 5000 }).await;
    let asked = Instant::now();
    while tended.kept().await.policy.floor() == 0 {
        assert!(asked.elapsed() < 10 * SECOND);
        sleep(SECOND / 10).await;
    }
    sleep(2 * SECOND).await;
    ledger.check(&reader.store, ledger.run, 10).await.unwrap();
    tended.until_swept_to(BatchNumber(64)).await;
    assert!(asked.elapsed() < 15 * SECOND);
    assert_eq!(tended.names("recent/batches/").await.len(), 100);
    tended.check_all().await;
    let settled = memory.contents();
    sleep(7200 * SECOND).await;
    assert!(memory.contents() == settled);
}

#[tokio::test(start_paused = true)]
async fn jumps_of_the_clock_neither_raise_the_floor_nor_end_a_hold() {
    let (memory, tended) = filled(&short_ledger(), 60_000).await;
    for batch in [7, 70].map(BatchNumber) {
        tended.change(Command::Hold { batch, term: Some(Term::between(0, 90_000)) }).await;
    }
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    for _ in 0..50 {
        sleep(SECOND).await;
        advance(3000 * SECOND).await;
    }
    assert_eq!(tended.kept().await.policy.floor(), 0);
    tended.until_swept_to(BatchNumber(50)).await;
    assert_eq!(tended.kept().await.policy.holds().count(), 2);
    tended.check_all().await;

    // A hold that ends takes its own snapshot with it, and nothing that another batch needs.
    sleep(60 * SECOND).await;
    assert_eq!(tended.kept().await.policy.holds().count(), 0);
    assert!(tended.names("kept/snapshots/").await.iter().all(|name| name.contains("/050/")));
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_keeper_of_a_later_rank_waits_for_the_first_and_then_does_everything() {
    let (memory, tended) = filled(&short_ledger(), 5000).await;
    let keeper = tended.start(memory.objects(), 2, NO_SCRUB);
    let before = memory.contents();
    sleep(9 * SECOND).await;
    assert!(memory.contents() == before);
    let behind = || keeper.metric(r#"keeper_behind_seconds{chore="small_blocks"}"#);
    assert!(behind() > 8.0);
    tended.until_swept_to(BatchNumber(50)).await;
    assert_eq!((tended.kept().await.last_packed().await, behind()), (Ok(BatchNumber(128)), 0.0));
}

/// It once counted how long the keeper had been busy, which rose for ever while it kept the pace.
#[tokio::test(start_paused = true)]
async fn the_delay_counts_from_when_the_oldest_missing_block_fell_due() {
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&short_ledger(), memory.objects(), LONG_MS).await;
    let keeper = tended.start(memory.objects(), 100, NO_SCRUB);
    let behind = || keeper.metric(r#"keeper_behind_seconds{chore="small_blocks"}"#);
    for last in [64, 128] {
        tended.store_through(BatchNumber(last)).await;
        sleep(100 * SECOND).await;
    }
    assert!((199.0..=200.0).contains(&behind()), "{}", behind());
    // Another keeper makes the first.
    let mut other = tended.clone();
    other.stored = Arc::new(BatchNumber(64).into());
    other.catch_up().await;
    sleep(100 * SECOND).await;
    assert!((199.0..=200.0).contains(&behind()), "{}", behind());
}

#[tokio::test(start_paused = true)]
async fn every_run_is_packed_and_the_floor_crosses_the_gaps() {
    let ledger = Arc::new(Ledger::new(2, 2, 20, BOUND - 200, BOUND + 130));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), 0).await;
    let store = tended.kept().await.store;
    // The second run is one batch, and it shares a small span with both others.
    for (last, base) in [(BOUND - 120, BOUND - 110), (BOUND - 110, BOUND - 100)] {
        tended.store_through(last).await;
        let published = ledger.batches[&base].0.sign();
        let snapshot =
            store.begin_snapshot(Life::Lasting, published, &ledger.blinders(base)).await.unwrap();
        let whole = snapshot.parts().next().unwrap();
        let part = snapshot.put_part(whole, &ledger.records(base, whole)).await.unwrap();
        snapshot.finish(vec![part]).await.unwrap();
        tended.change(Command::NewRun { last, base }).await;
        *tended.stored.lock() = base;
    }
    tended.store_through(ledger.last()).await;
    tended.catch_up().await;
    assert_eq!(tended.kept().await.policy.merged(), BOUND);
    assert_eq!(tended.names("kept/blocks/").await.len(), 4);
    tended.check_all().await;
    let headers = tended.headers().await;
    assert_eq!(headers.len(), ledger.batches.len() - 18);

    let batch = BOUND - 115;
    let refused = tended.history.change(&Command::Hold { batch, term: None }).await.unwrap();
    assert_eq!(refused.err(), Some(Refusal::Gone(batch)));
    for batch in [BOUND - 150, BOUND - 110] {
        tended.change(Command::Hold { batch, term: None }).await;
    }
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    tended.until_swept_to(BOUND + 30).await;
    tended.check_all().await;
    assert_eq!(tended.headers().await, headers);
}

#[tokio::test(start_paused = true)]
async fn a_full_store_loses_nothing_and_says_that_it_is_behind() {
    let (memory, tended) = filled(&short_ledger(), 0).await;
    memory.set_faults(Faults { refuses_creates: Some(StoreErrorKind::Full), ..Faults::default() });
    let keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    let before = memory.contents();
    sleep(1000 * SECOND).await;
    assert!(memory.contents() == before);
    for chore in ["small_blocks", "ticks"] {
        assert!(keeper.metric(&format!("keeper_behind_seconds{{chore=\"{chore}\"}}")) > 990.0);
    }
    memory.set_faults(Faults::default());
    tended.until_swept_to(BatchNumber(50)).await;
}

/// Has room for editions and headers, and for no block or snapshot.
struct NearlyFull(MemoryStore);

#[async_trait]
impl Objects for NearlyFull {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        if !name.starts_with("forever/") {
            return Err(StoreError::new(StoreErrorKind::Full, name));
        }
        self.0.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.0.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.0.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.0.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.0.remove(name).await
    }
}

#[tokio::test(start_paused = true)]
async fn with_no_room_for_a_snapshot_the_floor_rises_to_one_that_is_there() {
    let ledger = Arc::new(Ledger::new(1, 1, 20, BOUND - 70, BOUND + 130));
    let (memory, tended) = filled(&ledger, 0).await;
    tended.catch_up().await;
    // This is how an operator finds the room for an edition.
    tended.names("recent/medium-blocks/").await.iter().for_each(|name| memory.lose(name));
    let _keeper = tended.start(Arc::new(NearlyFull(memory)), 0, NO_SCRUB);
    tended.until_swept_to(BOUND).await;
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_is_not_swept_by_an_edition_that_it_lacks() {
    let (memory, tended) = filled(&short_ledger(), LONG_MS).await;
    tended.catch_up().await;
    let before = memory.contents();
    tended.change(Command::Keep { ms: 0 }).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    while tended.kept().await.policy.floor() == 0 {
        sleep(SECOND / 10).await;
    }
    memory.empty();
    before.iter().for_each(|(name, bytes)| memory.overwrite(name, bytes.clone()));
    sleep(100 * SECOND).await;
    assert!(memory.contents() == before);
}

#[tokio::test(start_paused = true)]
async fn damaged_headers_below_the_floor_do_not_stop_it() {
    let ledger = short_ledger();
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), 0).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    for last in [120, 150].map(BatchNumber) {
        tended.store_through(last).await;
        tended.until_swept_to(last - 100).await;
        memory.damage(&tended.names("forever/loose-headers/").await[0]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_and_a_bucket_with_a_lock_are_tended_alike() {
    let server = S3Server::start();
    let bucket = server.locked_location().objects(&server.access()).unwrap();
    let place = tempfile::tempdir().unwrap();
    let folder = Folder::at(place.path().into(), Arc::new(Inline));
    folder.make().await.unwrap();
    let ledger = Arc::new(Ledger::new(3, 1, 20, BOUND - 20, BOUND + 110));
    let tend = async |objects| {
        let tended = Tended::found(&ledger, objects, 0).await;
        tended.store_through(ledger.last()).await;
        tended.change(Command::Hold { batch: BOUND - 5, term: None }).await;
        let _keepers =
            [0, 0].map(|rank| tended.start(tended.history.objects().clone(), rank, NO_SCRUB));
        tended.until_swept_to(BOUND + 10).await;
        tended.check_all().await;
    };
    tokio::join!(tend(bucket), tend(Arc::new(folder)));
    let empty = Program::new("find").arg(place.path()).args(["-type", "d", "-empty"]).output();
    assert_eq!(String::from_utf8_lossy(&empty.unwrap().stdout), "");
}
