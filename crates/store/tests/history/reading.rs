//! The same answers at every stage of a batch's life.

use rootbook_objects::{Location, MemoryStore, S3Server};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, HistoryError, Level, Life, Policy, Spacing, Sweeper};

use crate::ledger::{BOUND, Ledger};
use crate::retention::{DAY_MS, wait};

#[tokio::test]
async fn every_batch_comes_back_until_the_floor_passes_it_and_a_held_one_after_that() {
    // Two accounts make empty trees and lifted leaves.
    for (slice_bits, accounts) in [(0, 40), (2, 2), (2, 100), (4, 40)] {
        let ledger = Ledger::around_the_bound(1, slice_bits, accounts);
        let memory = MemoryStore::new(0);
        let store = ledger.open(memory.objects());
        ledger.upload(&store).await;
        ledger.check(&store, ledger.run, 10).await.unwrap();
        for level in [Level::Small, Level::Medium, Level::Large] {
            ledger.pack(&store, level).await.unwrap();
            ledger.check(&store, ledger.run, 7).await.unwrap();
        }
        ledger.put_cells(&store, 5).await;

        let mut policy = Policy::new(vec![ledger.run], 10 * DAY_MS);
        policy.apply(&Command::Merged { from: ledger.run.base, to: BOUND }).unwrap();
        wait(&mut policy, 9 * DAY_MS, BOUND + 100);
        Sweeper::default().sweep(&store, &policy).await.unwrap();
        let count =
            |folder| memory.contents().keys().filter(|name| name.starts_with(folder)).count();
        assert_eq!([count("recent/batches/"), count("recent/medium-blocks/")], [70, 0]);
        ledger.check(&store, ledger.run, 1).await.unwrap();
        ledger.check_changes(&store, ledger.run, BOUND - 9, BOUND + 3).await.unwrap();

        let held = BOUND - 30;
        policy.apply(&Command::Hold { batch: held, term: None }).unwrap();
        store.derive_snapshot(ledger.run, Life::Lasting, ledger.header(held)).await.unwrap();
        wait(&mut policy, 2 * DAY_MS, BOUND + 100);
        policy.apply(&Command::RaiseFloor { to: BOUND, snapshots: [held, BOUND].into() }).unwrap();
        Sweeper::default().sweep(&store, &policy).await.unwrap();
        assert_eq!([count("kept/blocks/"), count("kept/fronts/"), count("kept/cells/")], [0, 1, 1]);
        ledger.check(&store, policy.run_of(BOUND).unwrap(), 5).await.unwrap();
        ledger.check_batch(&store, policy.run_of(held).unwrap(), held).await.unwrap();
        assert_eq!(policy.run_of(held + 1), None);
        let stale = ledger.check_batch(&store, ledger.run, held + 1).await;
        assert!(matches!(stale, Err(HistoryError::Missing(_))));
    }
}

#[tokio::test]
async fn a_reader_starts_from_an_interim_snapshot() {
    let middle = BatchNumber(Spacing::USUAL.snapshot);
    let ledger = Ledger::new(2, 2, 40, middle - 10, middle + 10);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    ledger.upload(&store).await;
    store.derive_snapshot(ledger.run, Life::Interim, ledger.header(middle)).await.unwrap();
    memory
        .contents()
        .keys()
        .filter(|name| name.starts_with("kept/"))
        .for_each(|name| memory.lose(name));
    assert!(ledger.check_batch(&store, ledger.run, middle - 1).await.is_err());
    for batch in middle.through(ledger.last()) {
        ledger.check_batch(&store, ledger.run, batch).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_and_a_bucket_hold_a_history_from_genesis() {
    let server = S3Server::start();
    for location in [Location::Folder("store".into()), server.location("books")] {
        location.make(&server.access()).await.unwrap();
        let ledger = Ledger::new(3, 1, 40, BatchNumber::GENESIS, BatchNumber(66));
        let store = ledger.open(location.objects(&server.access()).unwrap()).with_parts_of(100);
        // Nodes will run these calls as tasks.
        let task = tokio::spawn(async move {
            ledger.write_everything(&store).await;
            assert_eq!(
                Sweeper::default()
                    .sweep(&store, &Policy::new(vec![ledger.run], 0))
                    .await
                    .unwrap()
                    .removed,
                0
            );
            ledger.check(&store, ledger.run, 33).await.unwrap();
            let batch = BatchNumber(7);
            let (_, slices) =
                store.batch(ledger.header(batch), "1-1".parse().unwrap()).await.unwrap();
            assert_eq!(slices, ledger.delta(batch)[1..]);
        });
        task.await.unwrap();
    }
}

/// Each cell once read every block and batch for itself.
#[tokio::test]
async fn a_proof_of_most_cells_reads_each_small_object_about_once() {
    let ledger = Ledger::new(4, 5, 400, BatchNumber::GENESIS, BatchNumber(150));
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects()).with_parts_of(1 << 20);
    ledger.upload(&store).await;
    ledger.pack(&store, Level::Small).await.unwrap();
    let model = &ledger.batches[&ledger.last()].1;
    let paths = Vec::from_iter(model.entries.keys().copied());
    let batch = store.past_batch(ledger.run, ledger.header(ledger.last())).await.unwrap();
    let before = memory.requests();
    for (path, proven) in paths.iter().zip(batch.prove(&paths).await.unwrap()) {
        assert_eq!(proven.walk, model.walk(path));
    }
    // A snapshot, two blocks and 22 batches.
    assert!(memory.requests() - before <= 25, "{}", memory.requests() - before);
}

/// Each cell once read its own share of every part's index, which was half of a portfolio's requests.
#[tokio::test]
async fn cells_that_lie_far_apart_share_a_parts_index() {
    const CELLS: u64 = 8;
    let ledger = Ledger::new(4, 5, 6000, BatchNumber::GENESIS, BatchNumber::GENESIS);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects()).with_parts_of(1 << 20);
    ledger.upload(&store).await;
    let model = &ledger.batches[&ledger.last()].1;
    let batch = store.past_batch(ledger.run, ledger.header(ledger.last())).await.unwrap();
    let before = memory.requests();
    for path in model.entries.keys().rev().step_by(200).take(CELLS as usize) {
        assert_eq!(batch.prove(&[*path]).await.unwrap()[0].walk, model.walk(path));
    }
    assert_eq!(memory.requests() - before, 1 + CELLS);
}
