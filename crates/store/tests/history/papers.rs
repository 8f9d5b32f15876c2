//! Headers and cosignatures, which a receipt needs beside its proof.

use std::time::Duration;

use bytes::Bytes;
use rootbook_model::{LEDGER, Model, Write};
use rootbook_objects::{Faults, MemoryStore, Reach};
use rootbook_protocol::{BatchNumber, Cosignature, Form, SigningKey, SliceRange, Slicing};
use rootbook_store::Document::Roster;
use rootbook_store::HistoryError::{Damaged, Mismatch, OtherHeader, Unknown};
use rootbook_store::{Cosigned, History, HistoryStore, Policy, Run};

fn open() -> (MemoryStore, HistoryStore) {
    let memory = MemoryStore::new(0);
    (memory.clone(), HistoryStore::new(memory.objects(), LEDGER, Slicing::new(0).unwrap()))
}

pub fn cosignatures(batches: usize, auditor: u8) -> Vec<Cosignature> {
    let mut model = Model::new(0);
    let key = SigningKey::from_seed([auditor; 32]);
    let slices = SliceRange::new(0, 0).unwrap();
    let headers = (0..batches).map(|_| model.commit(&[]).sign().signed.header);
    headers.map(|it| Cosignature::new(&it, Form::Blind, slices, BatchNumber(0), &key)).collect()
}

#[tokio::test]
async fn a_reader_gets_the_union_of_packs_and_damage_costs_only_what_it_touches() {
    let (memory, store) = open();
    let early = cosignatures(130, 1);
    let late = cosignatures(130, 2);
    store.put_cosignatures(&early).await.unwrap();
    let first_packs = memory.contents();
    store.put_cosignatures(&Vec::from_iter(early.iter().rev().copied())).await.unwrap();
    assert_eq!((first_packs.len(), memory.contents().len()), (6, 6), "with traces");
    store.put_cosignatures(&[late[64], late[100], early[100]]).await.unwrap();
    let read = async |batch| store.cosignatures(BatchNumber(batch)).await;
    let both = read(100).await;
    assert!(both.found.len() == 2 && both.found.contains(&late[100]) && both.doubt.is_none());

    for (name, bytes) in first_packs {
        let mut bytes = bytes.to_vec();
        bytes[40] ^= 1;
        memory.overwrite(&name, bytes.into());
    }
    for (batch, left) in [(64, late[64]), (65, early[65])] {
        let Cosigned { found, doubt } = read(batch).await;
        assert!(found == [left] && matches!(doubt, Some(Damaged { .. })));
    }
    store.put_cosignatures(&early).await.unwrap();
    assert_eq!(read(100).await, both);

    memory.set_store_faults(Faults { reach: Reach::Away(Duration::ZERO), ..Faults::default() });
    assert!(matches!(read(100).await.doubt, Some(Unknown(_))));
}

#[tokio::test]
async fn an_edition_is_kept_once_for_each_time_that_it_came_into_force() {
    let (_, store) = open();
    for (batch, text) in [(9, "a"), (20, "a"), (1000, "b"), (999, "b"), (1001, "b"), (2000, "a")] {
        store.put_edition(Roster, BatchNumber(batch), text.into()).await.unwrap();
    }
    assert_eq!(store.documents(Roster, None).await.unwrap(), ["a", "b", "a"].map(Bytes::from));
}

#[tokio::test]
async fn headers_come_back_as_a_chain_and_a_second_chain_is_refused() {
    let mut model = Model::new(0);
    let mut headers: Vec<_> = (0..2047).map(|_| model.commit(&[]).sign().signed).collect();
    let mut forked = headers.clone();
    forked.push(model.clone().commit(&[Write::row(1, "BTC", 1)]).sign().signed);
    let (memory, store) = open();
    let later = Policy::new(vec![Run::new(BatchNumber(5000), None)], 0);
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
