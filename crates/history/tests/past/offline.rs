//! The store alone gives every kept batch, by number, id or time, and says why it lacks another.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use rootbook_history::{Past, PastError};
use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, SECRET, Stamp, Write, trust};
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::{BatchId, BatchNumber, Digest, Trust};
use rootbook_store::{Document, History, Level, Name, Policy, Prefix, Run};
use tokio::sync::watch;

use crate::ledger::Ledger;

const LAST: u64 = 1500;
const HANDOVERS: [u64; 2] = [100, 900];

/// Ids skip every other number.
pub fn ledger() -> Ledger {
    let mut model = Model::new(2);
    model.stamp = |batch| Stamp { id: BatchId(2 * batch.0), ..Stamp::regular(batch) };
    let mut batches = BTreeMap::new();
    for batch in 0..=LAST {
        model.next_signer = LEDGER_SEEDS[HANDOVERS.partition_point(|&at| at <= batch)];
        let draft = model.commit(&[Write::row(batch % 70, "BTC", (batch % 9).into())]);
        batches.insert(BatchNumber(batch), (draft, model.clone()));
    }
    Ledger { run: Run::FROM_GENESIS, batches }
}

/// It knows only the first key, and asks for no cosigner.
pub fn first_trust() -> Trust {
    let mut trust = trust();
    trust.ledger_keys.truncate(1);
    trust.require.clear();
    trust
}

pub async fn stored(ledger: &mut Ledger, runs: &[(u64, Option<u64>)]) -> (MemoryStore, Past) {
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    let runs = runs.iter().map(|&(base, last)| Run::new(BatchNumber(base), last.map(BatchNumber)));
    for run in runs.clone() {
        ledger.run = run;
        ledger.put_base(&store).await.unwrap();
        for batch in (run.base + 1).through(run.last.unwrap_or(ledger.last())) {
            ledger.put_batch(&store, batch).await.unwrap();
            if let Some(span) = run.span_of(Level::Small, batch).filter(|it| it.last == batch) {
                store.pack(span, ledger.header(batch)).await.unwrap();
            }
        }
    }
    let history = History::new(memory.objects(), LEDGER);
    history.found(store.slicing(), Policy::new(runs.collect(), u64::MAX)).await.unwrap();
    let trust = watch::channel(Arc::new(first_trust())).1;
    (memory, Past::offline(history, trust).await.unwrap())
}

fn closed_ms(batch: u64) -> u64 {
    Stamp::regular(BatchNumber(batch)).time_ms
}

#[tokio::test]
async fn any_batch_is_found_in_few_reads_and_proved_across_changes_of_key() {
    let mut ledger = ledger();
    let (memory, past) = stored(&mut ledger, &[(0, None)]).await;
    for batch in [0, 1, 64, 100, 101, 777, 900, 901, LAST - 1] {
        let header = *ledger.header(BatchNumber(batch));
        let requests = memory.requests();
        assert_eq!(past.before(closed_ms(batch) + 1, u64::MAX).await.unwrap(), (header, true));
        assert!(memory.requests() - requests < 200, "{}", memory.requests() - requests);
        assert_eq!(past.with_id(header.id).await.unwrap(), header);
        let skipped = past.with_id(BatchId(2 * batch + 1)).await;
        assert!(matches!(skipped, Err(PastError::NoSuchBatch(_))), "{skipped:?}");

        let attested = past.attested(header.batch, &first_trust().into()).await.unwrap();
        let keyring = first_trust().keyring().after(&attested.handovers).unwrap();
        assert_eq!(keyring.check(&attested.header), Ok(&header));

        let model = &ledger.batches[&header.batch].1;
        let tag = |account: u32| {
            SECRET.tag(&account.to_string().parse().unwrap(), &"BTC".parse().unwrap())
        };
        let tags = Vec::from_iter((0..80).chain([3]).map(tag));
        let paths = Vec::from_iter(tags.iter().map(|tag| tag.path()));
        assert_eq!(past.prove(&header, &tags).await.unwrap(), model.answer(&paths));

        let slices = past.rebuild(&header).await.unwrap().slices(vec![0, 1, 3], |_| Vec::new());
        for (slice, entries) in slices.try_collect::<Vec<_>>().await.unwrap() {
            let records = Vec::from_iter(entries.into_iter().map(|(_, record)| record));
            assert_eq!(records, ledger.records(header.batch, Prefix::new(2, slice as u64)));
        }
    }
    let early = past.before(closed_ms(0), u64::MAX).await;
    assert!(matches!(early, Err(PastError::NoSuchBatch(_))), "{early:?}");
    let late = past.before(closed_ms(LAST) + 1, u64::MAX).await;
    assert!(matches!(late, Err(PastError::BeyondHistory { last: BatchNumber(LAST) })), "{late:?}");
}

#[tokio::test]
async fn a_header_that_no_key_of_the_ledger_signed_is_refused() {
    let mut ledger = ledger();
    ledger.batches.get_mut(&BatchNumber(LAST)).unwrap().0.signer = 0x77;
    let (_, past) = stored(&mut ledger, &[(0, None)]).await;
    assert!(past.newest().await.unwrap_err().to_string().contains("not sound"));
    assert!(past.header(BatchNumber(LAST - 1)).await.is_ok());
}

#[tokio::test]
async fn expiry_a_gap_and_a_silent_store_each_have_their_own_answer() {
    let mut ledger = ledger();
    let (memory, past) = stored(&mut ledger, &[(20, Some(300)), (700, None)]).await;
    let ask = async |batch| {
        let by_number = past.header(BatchNumber(batch)).await.map(|signed| signed.header);
        let by_time = past.before(closed_ms(batch) + 1, u64::MAX).await.map(|found| found.0);
        let rebuilt = past.rebuild(ledger.header(BatchNumber(batch))).await;
        let rebuilt = rebuilt.map(|rebuild| *rebuild.published().header());
        [by_number, by_time, past.with_id(BatchId(2 * batch)).await, rebuilt]
    };
    // First as an auditor's store, and then as the exchange's, which has every header.
    for _ in 0..2 {
        for batch in [0, 19, 20, 299, 301, 699, 700, 1400] {
            for answer in ask(batch).await {
                match answer {
                    Ok(header) if !(301..700).contains(&batch) && batch >= 20 => {
                        assert_eq!(header.batch, batch);
                    }
                    Ok(header) => {
                        assert!(header.batch == batch && past.rebuild(&header).await.is_err())
                    }
                    Err(PastError::Expired { floor: BatchNumber(20), .. }) => assert!(batch < 20),
                    Err(PastError::InGap { next: BatchNumber(700), .. }) => {
                        assert!((301..700).contains(&batch));
                    }
                    Err(other) => panic!("batch {batch}: {other}"),
                }
            }
        }
        let headers = Vec::from_iter(ledger.batches.values().map(|it| it.0.sign().signed));
        ledger.open(memory.objects()).put_headers(&headers).await.unwrap();
    }
    memory.set_store_faults(Faults { fails: 1.0, ..Faults::default() });
    for answer in ask(800).await {
        assert!(answer.unwrap_err().to_string().contains("the store cannot be reached"));
    }
}

/// Each step of the search for a change of key once gathered the whole group again.
#[tokio::test]
async fn a_change_of_key_below_the_floor_costs_one_reading_of_its_group() {
    let mut ledger = ledger();
    let (memory, past) = stored(&mut ledger, &[(1000, None)]).await;
    let headers = Vec::from_iter(ledger.batches.values().map(|it| it.0.sign().signed));
    ledger.open(memory.objects()).put_headers(&headers[..=1000]).await.unwrap();
    let requests = memory.requests();
    let attested = past.attested(BatchNumber(1200), &first_trust().into()).await.unwrap();
    assert_eq!(Vec::from_iter(attested.handovers.iter().map(|it| it.header.batch.0)), HANDOVERS);
    assert!(memory.requests() - requests < 500, "{}", memory.requests() - requests);
}

/// Every search began at the newest header, so damage there once hid the whole history.
#[tokio::test]
async fn a_damaged_newest_batch_costs_only_the_answers_that_need_it() {
    let mut ledger = ledger();
    let objects = stored(&mut ledger, &[(0, None)]).await.0.objects();
    let name = Name::Batch(BatchNumber(LAST)).to_string();
    objects.remove(&name).await.unwrap();
    let _created = objects.create(&name, "damaged".into()).await.unwrap();
    let trust = watch::channel(Arc::new(first_trust())).1;
    let past = Past::offline(History::new(objects, LEDGER), trust).await.unwrap();
    for batch in [5, 950, LAST - 2] {
        let header = *ledger.header(BatchNumber(batch));
        assert_eq!(past.with_id(header.id).await.unwrap(), header);
        assert_eq!(past.before(closed_ms(batch) + 1, u64::MAX).await.unwrap(), (header, true));
        past.attested(header.batch, &first_trust().into()).await.unwrap();
    }
    let by_time = past.before(closed_ms(LAST), u64::MAX).await.map(|found| found.0);
    for answer in [past.newest().await, past.with_id(BatchId(2 * LAST)).await, by_time] {
        assert!(answer.unwrap_err().to_string().contains(&name));
    }
}

/// It was once reported as no answer from the store, which sent operators to look at the network.
#[tokio::test]
async fn a_damaged_pack_of_cosignatures_is_named() {
    let (memory, past) = stored(&mut ledger(), &[(0, None)]).await;
    let pack = Name::Document(Document::Cosignatures, BatchNumber(1408), Digest::of(b"sound"));
    let _created = memory.objects().create(&pack.to_string(), "damaged".into()).await.unwrap();
    let refusal = past.attested(BatchNumber(1410), &trust().into()).await.unwrap_err().to_string();
    assert!(refusal.contains("cannot be given a receipt now"), "{refusal}");
    assert!(refusal.contains(&format!("no sound copy of {pack}")), "{refusal}");
}
