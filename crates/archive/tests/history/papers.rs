//! Headers and cosignatures, which a receipt needs beside its proof.

use bytes::Bytes;
use rootbook_archive::Document::{Cosignatures, Roster};
use rootbook_archive::HistoryError::{Damaged, Mismatch, OtherHeader};
use rootbook_archive::{History, HistoryStore, Policy, Run};
use rootbook_model::{LEDGER, Model, Write};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, Slicing};

fn open() -> (MemoryStore, HistoryStore) {
    let memory = MemoryStore::new(0);
    (memory.clone(), HistoryStore::new(memory.objects(), LEDGER, Slicing::new(0).unwrap()))
}

#[tokio::test]
async fn a_reader_gets_each_writers_pack_once_and_is_told_of_damage() {
    let (memory, store) = open();
    let write = async || {
        for (batch, text) in
            [(63, "before"), (64, "early"), (127, "late"), (70, "early"), (128, "after")]
        {
            store.put_document(Cosignatures, BatchNumber(batch), text.into()).await.unwrap();
        }
    };
    let read = async || store.documents(Cosignatures, Some(BatchNumber(100))).await;
    write().await;
    memory.contents().keys().for_each(|name| memory.damage(name));
    assert!(matches!(read().await, Err(Damaged { .. })));
    write().await;
    let mut packs = read().await.unwrap();
    packs.sort();
    assert_eq!(packs, ["early", "late"]);

    for (batch, text) in [(1000, "second"), (9, "first")] {
        store.put_document(Roster, BatchNumber(batch), text.into()).await.unwrap();
    }
    assert_eq!(store.documents(Roster, None).await.unwrap(), ["first", "second"].map(Bytes::from));
}

#[tokio::test]
async fn headers_come_back_as_a_chain_and_a_second_chain_is_refused() {
    let mut model = Model::new(0);
    let mut headers: Vec<_> = (0..2047).map(|_| model.commit(&[]).sign().signed).collect();
    let mut forked = headers.clone();
    forked.push(model.clone().commit(&[Write::row(1, "BTC", 1)]).sign().signed);
    let (memory, store) = open();
    let later = Policy::new(vec![Run { base: BatchNumber(5000), last: None }], 0);
    let kept = History::new(memory.objects(), LEDGER).found(store.slicing(), later).await.unwrap();
    assert!(matches!(store.put_headers(&[headers[1], headers[0]]).await, Err(Mismatch(_))));
    store.put_headers(&[headers[7], headers[9]]).await.unwrap();
    store.put_headers(&headers[8..10]).await.unwrap();
    assert_eq!(kept.claimed_headers(BatchNumber(5)).await.unwrap(), headers[7..10]);
    headers.push(model.commit(&[]).sign().signed);

    store.put_headers(&headers).await.unwrap();
    memory.contents().keys().for_each(|name| memory.damage(name));
    assert!(matches!(kept.claimed_headers(BatchNumber(5)).await, Err(Damaged { .. })));
    store.put_headers(&headers).await.unwrap();
    assert_eq!(store.put_headers(&forked).await, Err(OtherHeader(Box::new(headers[2047]))));
    assert!(kept.claimed_headers(BatchNumber(5)).await == Ok(headers));
}
