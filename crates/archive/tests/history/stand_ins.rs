//! A store goes on after the newest edition of its policy is lost, whatever its command was.

use std::sync::Arc;

use rootbook_archive::{Command, Life, Name, Policy, Sweeper, Term};
use rootbook_objects::MemoryStore;
use rootbook_protocol::BatchNumber;
use tokio::time::sleep;

use crate::ledger::{BOUND, Ledger};
use crate::tended::{NO_SCRUB, SECOND, Tended};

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
    let lost = tended.kept().await;
    Sweeper::default().sweep(&lost.store, &lost.policy).await.unwrap();
    for copy in ["", ".1"] {
        memory.overwrite(&format!("{}{copy}", Name::Policy(lost.edition)), "rubbish".into());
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
