//! Starting from a cache, whatever has become of it.

use std::any::Any;
use std::sync::Arc;

use rand::Rng;
use rootbook_engine::{
    Compactor, Error, Note, NoteParts, Reader, Saver, Scrubber, Store, Unusable,
};
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord};

use crate::rig::{ASSETS, Rig, Sample, Setup, crafted_keys, keys, rng, updates};

const CACHE: &str = "slice-000.cache";

/// Its parts and their bytes vary with the batch.
struct OfBatch(BatchNumber);

impl OfBatch {
    fn parts(&self) -> NoteParts {
        let part = |at: u64| (at as u32 * 1000, [(1 + at + self.0.0 / 3) as u8; 32]);
        (0..self.0.0 * 37 % 5).map(part).collect()
    }
}

impl Note for OfBatch {
    fn flips(&self, earlier: Option<&dyn Note>) -> Vec<(u32, [u8; 32])> {
        let earlier = earlier.and_then(|note| (note as &dyn Any).downcast_ref::<Self>());
        earlier.into_iter().chain([self]).flat_map(Self::parts).collect()
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

fn caching(slice_bits: u8, bucket_capacity: usize, versions: usize) -> Setup {
    let mut setup = Setup::new(slice_bits, bucket_capacity, versions);
    setup.settings.cache_from_records = 0;
    setup
}

fn start<R: Sample>(disk: &MemoryDisk, setup: &Setup, keys: &[[u8; 32]]) -> Rig<R> {
    let rig = Rig::on(Arc::new(disk.clone()), setup, keys.iter().map(|&key| R::new(key, 1)));
    rig.slices.iter().for_each(|slice| slice.note_published(OfBatch(slice.batch())));
    rig
}

fn publish<R: Sample>(rig: &mut Rig<R>) {
    let batch = rig.batch();
    rig.slices.iter_mut().for_each(|slice| slice.publish_noted(OfBatch(batch)));
}

/// Opens every slice from its cache, which must have the last `versions`.
fn restart<R: Sample>(rig: &mut Rig<R>, versions: u64, keys: &[[u8; 32]]) {
    let window = rig.batch().saturating_sub(versions - 1)..=rig.batch();
    rig.compactor = Compactor::default();
    for number in 0..rig.slices.len() {
        let (slice, note) = rig.store.open_cached(number, window.clone()).unwrap();
        assert_eq!(slice.reader().retained(), window);
        assert_eq!(note, OfBatch(rig.batch()).parts());
        slice.note_published(OfBatch(rig.batch()));
        rig.slices[number] = slice;
    }
    BatchNumber::each(window).for_each(|batch| rig.assert_readable(batch, keys));
    rig.scrub().unwrap();
}

/// One slice, whose cache has its base at batch 3 of 6.
fn saved(disk: &MemoryDisk, seed: u64) -> (Rig<OpenRecord>, Vec<[u8; 32]>) {
    let rng = &mut rng(seed);
    let keys = keys(rng, 24);
    let mut rig = start(disk, &caching(0, 8, 8), &keys[..20]);
    for batch in 1..=6 {
        rig.stage(updates(rng, &keys, 3, 0.2));
        publish(&mut rig);
        if batch >= 3 {
            Saver::default().step(&rig.readers()).unwrap();
        }
    }
    (rig, keys)
}

fn goes_on_from_its_caches<R: Sample>(seed: u64) {
    let rng = &mut rng(seed);
    let keys = keys(rng, 600);
    let versions = [1, 2, 6][seed as usize % 3];
    let setup = caching(seed as u8 % 2, [2, 4, 40, 4][seed as usize % 4], versions);
    let mut rig = start::<R>(&MemoryDisk::new(), &setup, &keys[..420]);
    let mut saver = Saver::default();
    for batch in 1..=60 {
        // The first few keys are so busy that their chains start afresh.
        rig.stage(updates(rng, &keys[..4], 3, 0.3));
        saver.step(&rig.readers()).unwrap();
        let count = if batch % 9 == 0 { 0 } else { 40 };
        rig.amend(updates(rng, &keys, count, 0.3));
        rig.amend(updates(rng, &keys[..4], 3, 0.3));
        rig.compact_step();
        saver.step(&rig.readers()).unwrap();
        if rng.random_bool(0.2) {
            rig.discard_after(rig.batch() - 1);
            rig.stage([]);
        }
        publish(&mut rig);
        if batch % 7 == 0 {
            saver.finish(&rig.readers()).unwrap();
            restart(&mut rig, versions as u64, &keys[..60]);
        }
    }
}

#[test]
fn a_store_goes_on_from_its_caches_with_its_whole_window() {
    for seed in 0..6 {
        goes_on_from_its_caches::<OpenRecord>(seed);
        goes_on_from_its_caches::<BlindRecord>(seed + 6);
    }
}

#[test]
fn a_cache_gives_any_window_before_or_after_its_base_and_goes_on_another_way_from_there() {
    for (first, last) in (0..=6).flat_map(|first| (first..=6).map(move |last| (first, last))) {
        let (mut rig, keys) = saved(&MemoryDisk::new(), 1);
        rig.models.truncate(last + 1);
        restart(&mut rig, (last - first + 1) as u64, &keys);
        rig.stage(updates(&mut rng(9), &keys, 3, 0.2));
        publish(&mut rig);
        Saver::default().step(&rig.readers()).unwrap();
        restart(&mut rig, 8, &keys);
    }
}

#[test]
fn a_cache_that_is_cut_or_has_a_bit_flipped_anywhere_gives_fewer_versions_or_none() {
    let disk = MemoryDisk::new();
    let (rig, keys) = saved(&disk, 2);
    let whole = disk.read(CACHE).unwrap().unwrap();
    let mut ends = std::collections::BTreeSet::new();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [&whole[..at], &flipped] {
            disk.replace(CACHE, damaged).unwrap();
            match rig.store.open_cached(0, BatchNumber(2)..=BatchNumber(6)) {
                Ok((slice, note)) => {
                    assert_eq!(note, OfBatch(slice.batch()).parts());
                    rig.assert_pinned(0, &slice.reader().pin_newest(), &keys);
                    ends.insert(slice.batch().0);
                }
                Err(cause) => assert!(matches!(cause, Unusable::Damaged), "{cause}"),
            }
        }
    }
    assert_eq!(Vec::from_iter(ends), [3, 4, 5]);
}

#[test]
fn a_cache_is_refused_beside_any_other_segment_or_under_other_settings() {
    let disks = [MemoryDisk::new(), MemoryDisk::new()];
    let (rig, _) = saved(&disks[0], 3);
    let open = |store: &Store| store.open_cached::<OpenRecord>(0, rig.batch()..=rig.batch()).err();
    assert!(open(&rig.store).is_none());
    let finer = caching(0, 2, 8).store(Arc::new(disks[0].clone()));
    assert!(matches!(open(&finer), Some(Unusable::OtherMemory)));

    // Another ledger's, with the same batch and count.
    saved(&disks[1], 4);
    let segment = Store::file_name(0);
    disks[0].replace(&segment, &disks[1].read(&segment).unwrap().unwrap()).unwrap();
    assert!(matches!(open(&rig.store), Some(Unusable::OtherSegment)));
}

/// No start from a cache looks at the records, so each later use of them must.
#[test]
fn a_record_that_was_damaged_before_the_start_is_an_error_wherever_it_is_used() {
    for record in 0..20 {
        let disk = MemoryDisk::new();
        let keys = keys(&mut rng(5), 20);
        let mut rig = start::<OpenRecord>(&disk, &caching(0, 8, 1), &keys);
        Saver::default().finish(&rig.readers()).unwrap();
        disk.flip_bit(&Store::file_name(0), 8 * (16 + 50 * record + 49));
        rig.slices[0] = rig.store.open_cached(0, rig.batch()..=rig.batch()).unwrap().0;

        let (&path, &held) = rig.model().iter().nth(record as usize).unwrap();
        let pinned = rig.readers()[0].pin_newest();
        assert!(matches!(pinned.prove(&path, &ASSETS), Err(Error::Damaged(_))));
        let applied = rig.slices[0].apply_records(BatchNumber(1), &ASSETS, &[held]);
        assert!(matches!(applied, Err(Error::Damaged(_))));
        assert!(rig.readers()[0].piece().records(0, 20).is_err() && rig.scrub().is_err());
        rig.commit([]);
        assert!(rig.compactor.compact_all(&rig.readers(), BatchNumber::MAX).is_err());

        assert!(rig.store.open::<OpenRecord>(0, &ASSETS, |_| {}).is_err());
        assert_eq!(disk.read(CACHE).unwrap(), None);
    }
}

#[test]
fn the_scrub_finds_damage_from_before_the_start_long_before_its_round_gets_there() {
    let disk = MemoryDisk::new();
    let mut rig = start::<OpenRecord>(&disk, &caching(1, 8, 1), &keys(&mut rng(9), 3000));
    Saver::default().finish(&rig.readers()).unwrap();
    let last = rig.readers()[1].piece().count() - 1;
    disk.flip_bit(&Store::file_name(1), 8 * (16 + 50 * last));
    for slice in 0..2 {
        rig.slices[slice] = rig.store.open_cached(slice, rig.batch()..=rig.batch()).unwrap().0;
    }
    let mut scrubber = Scrubber::default();
    let found = (0..2).try_for_each(|_| scrubber.step(&rig.readers(), &ASSETS, 50));
    assert!(matches!(found, Err((1, Error::Damaged(_)))), "{found:?}");
}

#[test]
fn a_tree_that_grows_shrinks_or_overflows_never_leaves_a_wrong_cache() {
    let rng = &mut rng(6);
    let plain = keys(rng, 800);
    let crafted = crafted_keys(rng, 8);
    let mut rig = start::<BlindRecord>(&MemoryDisk::new(), &caching(0, 4, 3), &plain[..10]);
    let mut saver = Saver::default();
    let mut whole_windows = 0;
    for batch in 1..=70 {
        let set = |keys: &[_], value| Vec::from_iter(keys.iter().map(|&it| Sample::new(it, value)));
        rig.stage(match batch {
            ..=20 => set(&plain[40 * batch - 40..40 * batch], 2),
            25 | 30 => set(&crafted, u64::from(batch == 25)),
            41..=59 => set(&plain[40 * batch - 1640..40 * batch - 1600], 0),
            _ => updates(rng, &plain[760..], 5, 0.0),
        });
        publish(&mut rig);
        rig.compact_step();
        saver.step(&rig.readers()).unwrap();
        let window = rig.readers()[0].retained();
        if let Ok((slice, _)) = rig.store.open_cached(0, window.clone()) {
            assert_eq!(slice.reader().retained(), window);
            for batch in BatchNumber::each(window) {
                let pinned = slice.reader().pin(batch).unwrap();
                rig.assert_pinned(0, &pinned, &[&crafted, &plain[750..]].concat());
            }
            whole_windows += 1;
        }
    }
    // After each resize, and while a cell overflows, there is none.
    assert!((20..=65).contains(&whole_windows), "{whole_windows}");
}

#[test]
fn a_cache_gives_way_on_a_disk_that_is_nearly_full_and_comes_back() {
    let disk = MemoryDisk::new();
    let (mut rig, keys) = saved(&disk, 7);
    let mut saver = Saver::default();
    disk.set_capacity(Some(100 << 20));
    assert!(matches!(saver.step(&rig.readers()), Err((0, Error::Io(_)))));
    assert_eq!(disk.list().unwrap(), [Store::file_name(0)]);
    disk.set_capacity(None);
    while saver.step(&rig.readers()).unwrap().slices == 0 {}
    Saver::make_room(&disk).unwrap();
    restart(&mut rig, 1, &keys);

    disk.set_capacity(Some(disk.used_bytes()));
    Saver::make_room(&disk).unwrap();
    assert_eq!(disk.list().unwrap(), [Store::file_name(0)]);
}

#[test]
fn a_cache_is_given_up_in_a_long_flood_and_comes_back_after_it() {
    let disk = MemoryDisk::new();
    let keys = keys(&mut rng(10), 200);
    let mut setup = caching(0, 8, 2);
    setup.settings.cache_up_to_batch = 8;
    let mut rig = start::<OpenRecord>(&disk, &setup, &keys);
    let mut saver = Saver::default();
    let mut has_cache_after = |rig: &mut Rig<_>, batches: usize, changes: usize| {
        for _ in 0..batches {
            let value = rig.batch().0 + 2;
            let turn = keys.iter().cycle().skip(changes * value as usize).take(changes);
            rig.stage(turn.map(|&key| Sample::new(key, value)));
            publish(rig);
            saver.step(&rig.readers()).unwrap();
        }
        disk.read(CACHE).unwrap().is_some()
    };
    assert!(has_cache_after(&mut rig, 3, 200), "a few large batches");
    assert!(!has_cache_after(&mut rig, 2, 200));
    assert!(!has_cache_after(&mut rig, 135, 0), "just under the limit");
    assert!(has_cache_after(&mut rig, 100, 0));
    restart(&mut rig, 2, &keys[..20]);
}

#[test]
fn after_a_power_cut_a_slice_is_read_from_the_disk_until_it_is_warmed() {
    let disk = MemoryDisk::new();
    let (mut rig, keys) = saved(&disk, 8);
    Saver::default().finish(&rig.readers()).unwrap();
    rig.store = caching(0, 8, 8).store(Arc::new(disk.power_cut(1)));
    restart(&mut rig, 7, &keys);
    let [cold] = &Reader::to_warm(&rig.readers())[..] else { panic!("its one slice is cold") };
    cold.warm();
    assert!(Reader::to_warm(&rig.readers()).is_empty());
    rig.assert_readable(rig.batch(), &keys);
}

/// Replay once read a busy slice at random while it was being warmed, and each slowed the other.
#[test]
fn only_a_busy_slice_is_warmed_before_its_next_batch() {
    for (changes, is_busy) in [(3, false), (100, true)] {
        let disk = MemoryDisk::new();
        let keys = keys(&mut rng(1), 200);
        let setup = caching(0, 8, 8);
        let mut rig = start::<OpenRecord>(&disk, &setup, &keys);
        for value in 2..6 {
            rig.stage(keys[..changes].iter().map(|&key| Sample::new(key, value)));
            publish(&mut rig);
        }
        Saver::default().finish(&rig.readers()).unwrap();
        rig.store = setup.store(Arc::new(disk.power_cut(1)));
        restart(&mut rig, 2, &keys);
        let reader = rig.slices[0].reader();
        reader.warm_if_busy();
        assert_eq!(reader.reads_disk(), !is_busy);
        rig.assert_readable(rig.batch(), &keys);
    }
}
