//! A held batch below the floor, whose auditor cosigned only a later one.

use std::sync::Arc;

use rootbook_history::{Past, PastError};
use rootbook_model::{LEDGER, key, trust};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, Cosignature, Form};
use rootbook_store::{Command, Document, Level, Life, Sweeper};
use rootbook_store::{History, Policy};
use tokio::sync::watch;

use crate::ledger::Ledger;

const HELD: BatchNumber = BatchNumber(7);
const ALSO_HELD: BatchNumber = BatchNumber(90);
const FLOOR: BatchNumber = BatchNumber(200);

async fn with_one_cosignature(batch: BatchNumber, since: BatchNumber) -> (MemoryStore, Past) {
    let ledger = Ledger::new(1, 1, 12, BatchNumber::GENESIS, FLOOR + 100);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    ledger.upload(&store).await;
    ledger.pack(&store, Level::Small).await.unwrap();
    let slices = store.slicing().all();
    let one = Cosignature::new(ledger.header(batch), Form::Open, slices, since, &key(1));
    store.put_cosignatures(&[one]).await.unwrap();

    let passed = ledger.batches.range(..=FLOOR).map(|(_, (draft, _))| draft.sign().signed);
    store.put_headers(&Vec::from_iter(passed)).await.unwrap();
    let snapshots = [HELD, ALSO_HELD, FLOOR];
    for batch in snapshots {
        store.derive_snapshot(ledger.run, Life::Lasting, ledger.header(batch)).await.unwrap();
    }
    let history = History::new(memory.objects(), LEDGER);
    history.found(store.slicing(), Policy::new(vec![ledger.run], 0)).await.unwrap();
    for command in [
        Command::Hold { batch: HELD, term: None },
        Command::Hold { batch: ALSO_HELD, term: None },
        Command::Tick { running_ms: 1, stored: ledger.last() },
        Command::RaiseFloor { to: FLOOR, snapshots: snapshots.into() },
    ] {
        let kept = history.change(&command).await.unwrap().unwrap();
        Sweeper::default().sweep(&store, &kept.policy).await.unwrap();
    }
    (memory, Past::offline(history, watch::channel(Arc::new(lax())).1).await.unwrap())
}

fn lax() -> rootbook_protocol::Trust {
    rootbook_protocol::Trust { require: Vec::new(), ..trust() }
}

#[tokio::test]
async fn it_is_vouched_for_by_its_group_another_hold_the_floor_or_the_newest_batch() {
    for later in [HELD + 30, ALSO_HELD, FLOOR, FLOOR + 100] {
        let (_, past) = with_one_cosignature(later, BatchNumber::GENESIS).await;
        let (mut chain, attested) = past.vouched(HELD, &lax().into()).await.unwrap();
        assert_eq!((chain[0].batch, attested.cosignatures[0].batch), (HELD, later));
        chain.push(attested.header.header);
        assert!(chain.is_sorted_by(|one, next| next.check_follows(one).is_ok()));
    }
}

#[tokio::test]
async fn an_auditor_that_began_after_it_does_not_vouch() {
    let (_, past) = with_one_cosignature(FLOOR, HELD + 1).await;
    let refusal = past.vouched(HELD, &lax().into()).await.unwrap_err();
    assert!(matches!(refusal, PastError::NotVouched { cause, .. } if cause.starts_with("it has")));
}

#[tokio::test]
async fn a_later_batch_whose_cosignatures_cannot_be_read_leaves_no_verdict() {
    let (memory, past) = with_one_cosignature(FLOOR, BatchNumber::GENESIS).await;
    let store = past.kept().await.unwrap().store;
    let packs = store.document_names(Document::Cosignatures, None).await.unwrap();
    memory.overwrite(&packs[0].to_string(), "rubbish".into());
    let refusal = past.vouched(HELD, &lax().into()).await.unwrap_err().to_string();
    assert!(
        refusal.contains("what could be read") && refusal.contains("no sound copy"),
        "{refusal}"
    );
}
