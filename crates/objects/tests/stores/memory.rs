//! The store in memory, and through it the slots of a bucket.

use std::sync::Arc;
use std::time::Duration;

use rootbook_objects::StoreErrorKind::Damaged;
use rootbook_objects::{Claim, Creation, Faults, MemoryStore, Objects, Reach, Slots, slot_name};
use tokio::time::{Instant, sleep, timeout};

use crate::contract::{self, text};

const SECOND: Duration = Duration::from_secs(1);

async fn filled(seed: u64, count: u64) -> (MemoryStore, Arc<dyn Slots>) {
    let store = MemoryStore::new(seed);
    let anchor = store.slots();
    for slot in 0..count {
        assert_eq!(anchor.claim(slot, text(slot)).await, Ok(Claim::Won));
    }
    (store, anchor)
}

#[tokio::test(start_paused = true)]
async fn it_keeps_the_contract_when_requests_pass_each_other() {
    for seed in 0..8 {
        let stores = [MemoryStore::new(seed), MemoryStore::new(seed)];
        for store in &stores {
            store.set_store_faults(Faults {
                jitter: SECOND / 10 * seed as u32,
                ..Faults::default()
            });
        }
        contract::objects(|| stores[0].handle().objects()).await;
        contract::slots(|| stores[1].handle().slots()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_claim_takes_one_round_trip_after_a_claim_a_read_or_a_good_hint() {
    let (store, anchor) = filled(0, 3).await;
    store.set_faults(Faults { delay: SECOND, ..Faults::default() });
    let start = Instant::now();
    assert_eq!(anchor.claim(3, text(3)).await, Ok(Claim::Won));
    let anchor = store.slots();
    assert_eq!(anchor.last(3).await, Ok(Some(3)));
    assert_eq!(anchor.claim(4, text(4)).await, Ok(Claim::Won));
    let anchor = store.slots();
    assert_eq!(anchor.read(4).await, Ok(Some(text(4))));
    assert_eq!(anchor.claim(5, text(5)).await, Ok(Claim::Won));
    assert_eq!(start.elapsed(), 5 * SECOND);
}

/// Three writers that had each seen another slot leave three strays in a row, with the very bytes
/// that were lost. Without marks, the last of them would pass for the anchor's end.
#[tokio::test(start_paused = true)]
async fn nothing_goes_on_from_strays_past_a_shortened_end() {
    for kept in [0, 3, 7] {
        let (store, _) = filled(0, 10).await;
        let writers = [8, 9, 10].map(|slot| (slot, store.slots()));
        for (slot, writer) in &writers {
            writer.read(slot - 1).await.unwrap();
        }
        store.cut_tail(kept);
        for (slot, writer) in writers.iter().chain(&writers) {
            let claim = writer.claim(*slot, text(slot)).await.map_err(|error| error.kind);
            assert_eq!(claim, if *slot == 8 { Ok(Claim::NoPredecessor) } else { Err(Damaged) });
        }
        for slot in 8..=10 {
            assert!(store.contents().contains_key(&slot_name(slot)));
            assert_eq!(store.slots().read(slot).await.unwrap_err().kind, Damaged);
            assert_eq!(
                store.slots().claim(slot + 1, text("next")).await.unwrap_err().kind,
                Damaged
            );
        }
        for hint in 0..20 {
            let last = store.slots().last(hint).await;
            assert!(last.is_err() || last == Ok(kept.checked_sub(1)), "{last:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_slept_leaves_nothing_in_an_emptied_anchor() {
    let (store, anchor) = filled(0, 3).await;
    store.empty();
    sleep(60 * SECOND).await;
    assert_eq!(anchor.claim(3, text(3)).await, Ok(Claim::NoPredecessor));
    assert!(store.contents().is_empty() && anchor.place().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_lost_or_damaged_slot_is_never_free_and_never_the_end() {
    for seed in 0..200 {
        let (store, _) = filled(seed, 9).await;
        let old_ledger = store.slots();
        old_ledger.read(3).await.unwrap();
        if seed == 0 {
            store.lose(&slot_name(4))
        } else {
            store.damage(&slot_name(4))
        }
        for anchor in [store.slots(), old_ledger, store.slots()] {
            assert_eq!(anchor.claim(4, text("fork")).await.unwrap_err().kind, Damaged);
            assert_eq!(anchor.read(4).await.unwrap_err().kind, Damaged);
            for hint in 0..12 {
                assert!(matches!(store.slots().last(hint).await, Err(_) | Ok(Some(8))));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_the_same_slots_in_another_place() {
    let (store, anchor) = filled(0, 3).await;
    let copy = store.copy().slots();
    assert_eq!(copy.read(2).await, Ok(Some(text(2))));
    assert_ne!(copy.place().await.unwrap(), anchor.place().await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_write_that_fails_or_is_given_up_may_land_then_or_later() {
    let store = MemoryStore::new(0);
    let faulty = store.handle();
    let cases = [
        ("away", Faults { reach: Reach::Away(SECOND), ..Faults::default() }, [false, false]),
        ("fails", Faults { fails: 1.0, ..Faults::default() }, [false, false]),
        ("lands", Faults { fails_but_lands: 1.0, ..Faults::default() }, [true, true]),
        ("late", Faults { lands_late: 1.0, ..Faults::default() }, [false, true]),
        ("slow", Faults { delay: 8 * SECOND, ..Faults::default() }, [false, true]),
    ];
    for (name, faults, expected) in cases {
        faulty.set_faults(faults);
        assert!(!matches!(timeout(2 * SECOND, faulty.create(name, text(1))).await, Ok(Ok(_))));
        for is_there in expected {
            assert_eq!(store.read(name).await.unwrap().is_some(), is_there, "{name}");
            sleep(6 * SECOND).await;
        }
    }
    faulty.set_faults(Faults { listing_lag: SECOND, ..Faults::default() });
    assert_eq!(faulty.create("new", text(1)).await, Ok(Creation::Created));
    assert_eq!(faulty.list("", None, 9).await.unwrap(), ["lands", "late", "slow"]);
}

/// These bytes were worked out from the layout's description, apart from the code.
#[tokio::test]
async fn a_slot_of_the_first_format_still_reads() {
    let store = MemoryStore::new(0);
    let fields =
        b"\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0\0\x8c\xdc\x16\x83\xb9\x52\x0d\x31";
    store.overwrite("anchor/000000/000/000", [b"RBLINK01", &fields[..], b"x"].concat().into());
    assert_eq!(store.slots().read(0).await, Ok(Some(text("x"))));
    assert_eq!(slot_name(441_004_005), "anchor/000441/004/005");
}

/// Several slots are taken between one call's reads of neighbouring ones.
#[tokio::test(start_paused = true)]
async fn a_slow_reader_beside_a_quick_writer_sees_no_damage() {
    for seed in 0..50 {
        let (store, writer) = filled(seed, 1).await;
        let slow = store.handle();
        slow.set_faults(Faults { jitter: 20 * SECOND, ..Faults::default() });
        let reader = slow.slots();
        let write = async {
            for slot in 1..10 {
                sleep(SECOND).await;
                assert_eq!(writer.claim(slot, text(slot)).await, Ok(Claim::Won));
            }
        };
        let (read, last, ()) = tokio::join!(reader.read(5), reader.last(5), write);
        assert!(read.unwrap().is_none_or(|bytes| bytes == text(5)));
        assert!(last.unwrap().is_some());
    }
}

/// The read comes at every moment, and so meets the create and the sync in turn.
#[tokio::test(start_paused = true)]
async fn a_claim_passes_its_own_request_that_sleeps_on_a_lock() {
    let lock_retry = SECOND / 4;
    let (store, anchor) = filled(0, 1).await;
    store.set_store_faults(Faults {
        delay: Duration::from_millis(10),
        wants_syncs: true,
        retries_locks_after: Some(lock_retry),
        ..Faults::default()
    });
    assert_eq!(anchor.claim(1, text(1)).await, Ok(Claim::Won));
    for slot in 2..50 {
        let read = async {
            sleep(Duration::from_millis(slot)).await;
            store.read(&slot_name(slot)).await
        };
        let claim = async {
            sleep(Duration::from_millis(10)).await;
            let began = Instant::now();
            assert_eq!(anchor.claim(slot, text(slot)).await, Ok(Claim::Won));
            began.elapsed()
        };
        let (_, took) = tokio::join!(read, claim);
        assert!(took < lock_retry / 3, "slot {slot} took {took:?}");
    }
}
