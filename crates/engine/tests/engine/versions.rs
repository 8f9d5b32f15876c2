//! The window of versions, pins, and readers on other threads.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use rootbook_engine::{Compactor, Error, Hashable, Scrubber};
use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord, Path};

use crate::rig::*;

/// Elsewhere, pruning one version hid another with the same root.
#[test]
fn repeated_roots_all_stay_provable() {
    let keys = keys(&mut rng(1), 40);
    let state = |value| keys.iter().map(move |&key| OpenRecord::new(key, value));
    let mut rig = Rig::new(&Setup::new(1, 4, 100), state(1));
    rig.commit(state(2));
    rig.commit(state(1));
    for _ in 0..110 {
        rig.commit([]);
        rig.compact_step();
        rig.assert_readable(rig.batch().saturating_sub(99), &keys[..3]);
    }
    (13..=112).for_each(|batch| rig.assert_readable(BatchNumber(batch), &keys[..3]));
    for batch in [12, 113].map(BatchNumber) {
        let refusal = rig.readers()[0].pin(batch).err().unwrap();
        assert!(matches!(
            refusal,
            Error::NotRetained { oldest: BatchNumber(13), newest: BatchNumber(112), .. }
        ));
    }
}

/// Elsewhere, an absence proof read its neighbour at the wrong version.
#[test]
fn absence_beside_an_untouched_entry_is_provable_at_all_100_roots() {
    let rng = &mut rng(2);
    let (untouched, busy) = (Path([0x55; 32]), keys(rng, 60));
    let beside = [3, 9, 255].map(|depth| untouched.turned(depth).0);
    let mut rig = Rig::new(&Setup::new(0, 4, 100), [BlindRecord::new(untouched.0, 1)]);
    for _ in 0..150 {
        rig.commit(updates(rng, &busy, 10, 0.4));
        rig.compact_step();
    }
    (51..=150).for_each(|batch| rig.assert_readable(BatchNumber(batch), &beside));
}

/// Elsewhere, a held view read space that had been reused.
#[test]
fn a_pin_is_right_or_refused_through_200_batches_and_holds_no_memory() {
    let rng = &mut rng(3);
    let keys = keys(rng, 300);
    let mut rig = Rig::<OpenRecord>::new(&Setup::new(0, 4, 20), updates(rng, &keys, 200, 0.0));
    let (pinned, path) = (rig.readers()[0].pin(BatchNumber(0)).unwrap(), Path(keys[0]));
    let mut most = 0;
    for batch in 1..=400 {
        rig.commit(updates(rng, &keys, 60, 0.3));
        rig.compact_step();
        if batch < 20 {
            rig.assert_pinned(0, &pinned, &keys[..30]);
        } else {
            let scan = pinned.records().next().unwrap().map(drop);
            for read in [pinned.prove(&path, &ASSETS).map(drop), pinned.get(&path).map(drop), scan]
            {
                assert!(matches!(read, Err(Error::NotRetained { batch: BatchNumber(0), .. })));
            }
        }
        let bytes = rig.slices[0].usage().tree + rig.store.overlay_bytes();
        most = if batch <= 200 { most.max(bytes) } else { most };
        assert!(bytes <= most + most / 20, "{bytes} at batch {batch}");
    }
}

#[test]
fn churn_with_resizes_and_discards_leaks_no_memory() {
    let keys = keys(&mut rng(4), 200);
    let mut rig = Rig::<BlindRecord>::new(&Setup::new(0, 4, 3), []);
    let mut usage = Vec::new();
    for _ in 0..6 {
        let rng = &mut rng(5);
        for round in 0..20 {
            rig.stage(updates(rng, &keys, 50, 0.5));
            rig.discard_after(rig.batch() - 1);
            rig.commit(updates(rng, &keys, 100, round as f64 / 20.0));
            rig.compact_all();
        }
        rig.commit(keys.iter().map(|&key| BlindRecord::new(key, 0)));
        usage.push((rig.slices[0].usage(), rig.store.overlay_bytes()));
    }
    assert_eq!(usage[1], usage[5]);
}

/// Elsewhere, the hash differed when a batch built on an unpersisted parent.
#[test]
fn stacked_batches_have_the_roots_of_batches_published_one_at_a_time() {
    let rng = &mut rng(6);
    let keys = keys(rng, 400);
    let setup = Setup::new(1, 4, 1);
    let (mut stacked, mut single) = (Rig::<OpenRecord>::new(&setup, []), Rig::new(&setup, []));
    for batch in 1..=40u64 {
        let updates = updates(rng, &keys, 80, 0.3);
        stacked.stage(updates.clone());
        stacked.publish(BatchNumber(batch.saturating_sub(8)));
        stacked.compact_all();
        single.commit(updates);
        assert_eq!(stacked.root(), single.root());
        assert_eq!(*stacked.readers()[0].retained().end(), batch.saturating_sub(8));
    }
}

/// Elsewhere, a reader put a deleted balance back in a cache. Here the writer also overwrites,
/// undoes and resizes the tree that they are reading.
#[test]
fn readers_and_a_folder_on_other_threads_see_each_batch_and_change_none() {
    read_on_other_threads(true);
}

/// They then take from the tree the cells that have not changed.
#[test]
fn the_same_holds_for_readers_with_no_old_hashes() {
    read_on_other_threads(false);
}

fn read_on_other_threads(serves_proofs: bool) {
    let mut setup = Setup::new(0, 4, 3);
    setup.settings.serves_proofs = serves_proofs;
    let rng = &mut rng(7);
    let (drained, others) = ([0x77; 32], keys(rng, 400));
    let expected =
        |batch: BatchNumber| Some(BlindRecord::new(drained, batch.0)).filter(|_| batch % 2 == 1);
    let mut rig = Rig::<BlindRecord>::new(&setup, []);
    let (readers, is_done, proofs) = (rig.readers(), AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let read = |is_oldest: bool| {
            while !is_done.load(SeqCst) {
                let (oldest, newest) = readers[0].retained().into_inner();
                let Ok(pinned) = readers[0].pin(if is_oldest { oldest } else { newest }) else {
                    continue;
                };
                for path in [&drained].into_iter().chain(&others[..20]).map(|&key| Path(key)) {
                    let (proof, record) = match pinned.prove(&path, &ASSETS) {
                        Err(Error::NotRetained { oldest, .. }) if oldest > pinned.batch() => break,
                        proved => proved.unwrap(),
                    };
                    assert_eq!(proof.hash(&path, 0), pinned.subtree().hash);
                    assert!(path.0 != drained || record == expected(pinned.batch()));
                    proofs.fetch_add(1, SeqCst);
                }
            }
        };
        let tend = || {
            let (mut compactor, mut scrubber) = (Compactor::default(), Scrubber::default());
            while !is_done.load(SeqCst) {
                compactor.compact_all(&readers, BatchNumber::MAX).unwrap();
                compactor.step(&readers, BatchNumber::MAX).unwrap();
                scrubber.step(&readers, &ASSETS, 1).unwrap();
                std::thread::yield_now();
            }
        };
        let helpers =
            [scope.spawn(move || read(true)), scope.spawn(move || read(false)), scope.spawn(tend)];
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            let is_enough = |batch| batch >= 1000 && proofs.load(SeqCst) >= 21_000;
            while !is_enough(rig.batch()) && !helpers.iter().any(|helper| helper.is_finished()) {
                rig.stage(updates(rng, &others, 60, 0.4));
                rig.discard_after(rig.batch() - 1);
                let deletes = if rig.batch() % 80 < 40 { 0.1 } else { 0.95 };
                rig.stage(updates(rng, &others, 30, deletes));
                rig.amend([expected(rig.batch()).unwrap_or(BlindRecord::new(drained, 0))]);
                rig.publish(rig.batch());
            }
        }));
        is_done.store(true, SeqCst);
        outcome.unwrap();
    });
}

#[test]
fn compaction_gives_back_the_memory_for_changes_and_so_does_a_dropped_slice() {
    let (rng, mut setup) = (&mut rng(8), Setup::new(1, 1024, 1));
    setup.settings.fold_cycle_batches = 16;
    let mut rig = Rig::<BlindRecord>::new(&setup, []);
    let keys = keys(rng, 2000);
    for value in 1..=50 {
        rig.commit(keys.iter().map(|&key| BlindRecord::new(key, value)));
        rig.compact_step();
        assert!(rig.store.overlay_bytes() < 16 * 2000 * 72, "{}", rig.store.overlay_bytes());
    }
    assert!(rig.store.overlay_bytes() > 0);
    rig.slices.clear();
    rig.compactor = Compactor::default();
    assert_eq!(rig.store.overlay_bytes(), 0);
}

/// A busy entry's bucket is written again whole, and its neighbours once passed for changes.
#[test]
fn a_batchs_changes_are_just_those_that_it_made() {
    for (seed, (count, bucket_capacity)) in (0..).zip([(12, 4), (300, 2), (3000, 8)]) {
        let rng = &mut rng(seed);
        let keys = keys(rng, count);
        let setup = Setup::new(1, bucket_capacity, 20);
        let mut rig = Rig::<OpenRecord>::new(&setup, updates(rng, &keys, count / 10, 0.0));
        for round in 0..80 {
            let busy = updates(rng, &keys[..8], 12, 0.2);
            rig.commit([updates(rng, &keys, count / 20, 0.2), busy].concat());
            if round >= 30 {
                rig.compact_step();
            }
            for (slice, reader) in rig.readers().iter().enumerate() {
                for batch in [*reader.retained().start() + 1, rig.batch()] {
                    let [before, after] = [batch - 1, batch].map(|it| &rig.models[it.0 as usize]);
                    let mut delta = by_path(before.values().map(|record| record.deleted()));
                    delta.extend(after);
                    delta.retain(|path, record| before.get(path) != Some(record));
                    let expected = share(rig.slicing, slice, &delta);
                    assert_eq!(reader.changes(batch).unwrap(), expected, "{seed}, {batch}");
                }
            }
        }
    }
}
