//! The loss of an object that only a listing finds once left no sign.

use bytes::Bytes;
use rootbook_model::LEDGER;
use rootbook_objects::MemoryStore;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, Document, EvidenceFile, History, HistoryError, Name};
use tokio::time::sleep;

use crate::papers::cosignatures;
use crate::scrubbing::{faults, packed};
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

pub async fn backed_up(tended: &Tended) -> (MemoryStore, Tended) {
    let memory = MemoryStore::new(0);
    let mut backup = tended.clone();
    backup.history = History::new(memory.objects(), LEDGER);
    Copier::new(tended.history.clone(), backup.history.clone()).pass().await.unwrap();
    (memory, backup)
}

fn lose_traces(memory: &MemoryStore) {
    let names = memory.contents().into_keys();
    names.filter(|name| name.contains("/traces-of-")).for_each(|name| memory.lose(&name));
}

#[tokio::test(start_paused = true)]
async fn a_lost_roster_trust_file_or_evidence_is_noticed_and_put_back() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(3)).await;
    let store = tended.kept().await.store;
    for kind in [Document::Roster, Document::Trust, Document::EarlierTrust] {
        store.put_document(kind, BatchNumber(1), Bytes::from("old")).await.unwrap();
    }
    let file = EvidenceFile { name: "auditor-0.evidence".into(), encoded: "a fork".into() };
    store.put_evidence(&file).await.unwrap();
    let sound = memory.contents();
    for folder in ["rosters", "trust", "earlier-trust", "evidence"] {
        let name = tended.names(&format!("forever/{folder}/")).await.remove(0);
        let (copy, backup) = backed_up(&tended).await;
        for (memory, tended) in [(&memory, &tended), (&copy, &backup)] {
            memory.lose(&name);
            assert_eq!(faults(tended).await, [Name::parse(&name).unwrap()]);
        }
        let _keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
        sleep(30 * SECOND).await;
        assert_eq!(memory.contents()[&name], sound[&name]);
        // As in a store of an earlier release.
        lose_traces(&memory);
        assert_eq!(faults(&tended).await, []);
        sleep(30 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_roster_is_counted_until_its_trace_gives_it_again() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(3)).await;
    let store = tended.kept().await.store;
    store.put_document(Document::Roster, BatchNumber(1), Bytes::from("members")).await.unwrap();
    let name = tended.names("forever/rosters/").await.remove(0);
    let trace = tended.names("forever/traces-of-rosters/").await.remove(0);
    let sound = memory.contents();
    memory.damage(&name);
    memory.lose(&trace);
    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    sleep(30 * SECOND).await;
    let state = async || (faults(&tended).await, keeper.metric("store_faults"));
    assert_eq!(state().await, (vec![Name::parse(&name).unwrap()], 1.0));
    memory.overwrite(&trace, sound[&trace].clone());
    sleep(30 * SECOND).await;
    assert_eq!(state().await, (vec![], 0.0));
}

#[tokio::test(start_paused = true)]
async fn lost_headers_of_expired_batches_are_noticed() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(2300)).await;
    tended.change(Command::Keep { ms: 0 }).await;
    let keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    tended.until_swept_to(BatchNumber(2200)).await;
    drop(keeper);
    let backup = backed_up(&tended).await;
    for (memory, tended) in [(memory, tended), backup] {
        assert_eq!(faults(&tended).await, []);
        let loose = tended.names("forever/loose-headers/").await.pop().unwrap();
        let group = Name::Headers(BatchNumber::GENESIS);
        memory.lose(&loose);
        memory.lose(&group.to_string());
        assert_eq!(faults(&tended).await, [Name::parse(&loose).unwrap(), group]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_pack_is_a_fault_and_raises_doubt_until_others_make_up_for_it() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(20)).await;
    let store = tended.kept().await.store;
    let signed = cosignatures(10, 1);
    store.put_cosignatures(&signed).await.unwrap();
    let pack = tended.names("kept/cosignatures/").await.remove(0);
    memory.lose(&pack);
    store.put_cosignatures(&signed[..5]).await.unwrap();
    for tended in [&tended, &backed_up(&tended).await.1] {
        assert_eq!(faults(tended).await, [Name::parse(&pack).unwrap()]);
        let store = tended.kept().await.store;
        for batch in (0..20).map(BatchNumber) {
            let loss = (5..10).contains(&batch.0).then_some(HistoryError::LostCosignatures(batch));
            assert_eq!(store.cosignatures(batch).await.doubt, loss);
        }
    }
    store.put_cosignatures(&signed[5..]).await.unwrap();
    assert_eq!(faults(&tended).await, []);
    assert_eq!(store.cosignatures_of_group(BatchNumber(7)).await.doubt, None);
}
