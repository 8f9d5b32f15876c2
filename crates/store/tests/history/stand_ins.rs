//! A store goes on after the newest edition of its policy is lost, whatever its command was.

use std::sync::Arc;

use rootbook_objects::MemoryStore;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Life, Name, Policy, Sweeper, Term};
use tokio::time::sleep;

use crate::ledger::{BOUND, Ledger};
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

async fn filled(base: BatchNumber) -> (MemoryStore, Tended) {
    let (memory, ledger) = (MemoryStore::new(0), Arc::new(Ledger::new(1, 1, 20, base, base + 150)));
    let tended = Tended::found(&ledger, memory.objects(), 1000).await;
    tended.store_through(ledger.last()).await;
    (memory, tended)
}

async fn age(tended: &Tended) {
    for _ in 0..3 {
        let running_ms = tended.kept().await.policy.running_ms() + 5000;
        tended.change(Command::Tick { running_ms, stored: tended.ledger.last() }).await;
    }
}

/// Gives the policy that was lost, by which the store has been swept.
async fn replace_newest(memory: &MemoryStore, tended: &Tended) -> Arc<Policy> {
    replace_last(1, memory, tended).await
}

async fn replace_last(count: u64, memory: &MemoryStore, tended: &Tended) -> Arc<Policy> {
    let lost = tended.kept().await;
    Sweeper::default().sweep(&lost.store, &lost.policy).await.unwrap();
    for edition in lost.edition + 1 - count..=lost.edition {
        for copy in ["", ".1"] {
            memory.overwrite(&format!("{}{copy}", Name::Policy(edition)), "rubbish".into());
        }
    }
    tended.history.forget();
    assert_eq!(tended.history.mend_policy(None).await, Ok(true));
    lost.policy
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_lost_hold_kept_expires() {
    let (memory, tended) = filled(BatchNumber::GENESIS).await;
    let batch = BatchNumber(7);
    tended.change(Command::Hold { batch, term: Some(Term::between(0, 1)) }).await;
    tended.change(Command::Hold { batch, term: None }).await;
    replace_newest(&memory, &tended).await;
    age(&tended).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(60 * SECOND).await;
    let policy = tended.kept().await.policy;
    assert_eq!((policy.floor().0, policy.holds().count()), (0, 1));
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_rise_of_the_floor_is_made_again() {
    let (memory, tended) = filled(BatchNumber::GENESIS).await;
    tended.change(Command::Hold { batch: BatchNumber(7), term: None }).await;
    let keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    tended.until_swept_to(BatchNumber(50)).await;
    drop(keeper);
    assert_eq!(replace_newest(&memory, &tended).await.floor(), 50);
    assert_eq!(tended.kept().await.policy.floor(), 50);
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_merge_is_made_again() {
    let (memory, tended) = filled(BOUND - 100).await;
    tended.catch_up().await;
    assert_eq!(replace_newest(&memory, &tended).await.merged(), BOUND);
    assert_eq!(tended.kept().await.policy.merged(), BOUND);
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_rise_that_a_lost_hold_forestalled_is_not_made() {
    let (memory, tended) = filled(BatchNumber::GENESIS).await;
    let (ledger, to) = (&tended.ledger, BatchNumber(50));
    age(&tended).await;
    tended.catch_up().await;
    let kept = tended.kept().await;
    kept.store.derive_snapshot(ledger.run, Life::Lasting, ledger.header(to)).await.unwrap();
    kept.store.put_headers(&kept.claimed_headers(to).await.unwrap()).await.unwrap();
    tended.change(Command::Hold { batch: BatchNumber(7), term: None }).await;
    replace_newest(&memory, &tended).await;
    assert_eq!(tended.kept().await.policy.floor(), 0);
}

/// With two, there was once no way on. The tick that made a rise due may be among them.
#[tokio::test(start_paused = true)]
async fn any_number_of_lost_editions_cost_no_batch_that_is_still_there() {
    for base in [BatchNumber::GENESIS, BOUND - 100, BOUND - 20] {
        for count in 2.. {
            let (memory, tended) = filled(base).await;
            tended.change(Command::Hold { batch: base + 7, term: None }).await;
            let keeper = tended.start(memory.objects(), 0, NO_SCRUB);
            tended.until_swept_to(base + 50).await;
            drop(keeper);
            if count >= tended.kept().await.edition {
                assert!(count > 2);
                break;
            }
            replace_last(count, &memory, &tended).await;
            let policy = tended.kept().await.policy;
            assert!(policy.floor() <= base + 50 && policy.run_of(base + 7).is_some());
            assert_eq!(policy.keep_ms(), Policy::KEEP_ALL_MS);
            tended.check_ends().await;
            // A large block may still have batches whose own objects were swept.
            let _keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
            sleep(60 * SECOND).await;
            tended.check_all().await;
        }
    }
}
