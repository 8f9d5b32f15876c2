//! One root for one set of entries, whatever the way there.

use fuel_merkle::sparse::{MerkleTreeKey, in_memory::MerkleTree};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rootbook_engine::{ApplyError, Error, Flaw, SubtreeHasher};
use rootbook_hash::Lanes;
use rootbook_protocol::{
    Amount, BatchNumber, BlindRecord, OpenRecord, Path, Record, Slicing, TopTree,
};

use crate::rig::*;

/// Grows, churns and drains a ledger, with steps, stacked batches, discards, compactions and
/// restarts between.
fn wander<R: Sample>(seed: u64, make_keys: fn(&mut StdRng, usize) -> Vec<[u8; 32]>) {
    println!("seed {seed}");
    let rng = &mut rng(seed);
    let capacity = *[2, 3, 4, 5, 12, 40].choose(rng).unwrap();
    let mut setup = Setup::new(rng.random_range(0..4), capacity, rng.random_range(1..6));
    setup.lanes = *Lanes::available().collect::<Vec<_>>().choose(rng).unwrap();
    setup.settings.serves_proofs = rng.random_bool(0.7);
    let size = *[5, 30, 150].choose(rng).unwrap();
    let keys = make_keys(rng, size);
    let genesis = rng.random_range(0..2 * size);
    let mut rig = Rig::<R>::new(&setup, updates(rng, &keys, genesis, 0.0));
    let mut published = 0;
    for round in 0..60 {
        let count = rng.random_range(0..=size) * *[1, 1, 8].choose(rng).unwrap() / 4;
        rig.stage(updates(rng, &keys, count, [0.05, 0.4, 0.97][round / 7 % 3]));
        while rng.random_bool(0.3) {
            rig.amend(updates(rng, &keys, count / 2, 0.4));
        }
        let somewhere = rng.random_range(published..=rig.batch().0);
        match rng.random_range(0..12) {
            0 => rig.discard_after(BatchNumber(somewhere)),
            1..=3 => {}
            _ => published = somewhere,
        }
        rig.publish(BatchNumber(published));
        match rng.random_range(0..12) {
            0 => rig.compact_all(),
            1 if published == rig.batch().0 => rig.reopen(),
            2..=4 => {}
            _ => rig.compact_step(),
        }
        let oldest = (published + 1).saturating_sub(setup.settings.retained_versions as u64);
        let probes: Vec<_> = keys.choose_multiple(rng, 4).copied().chain([rng.random()]).collect();
        rig.assert_readable(BatchNumber(rng.random_range(oldest..=published)), &probes);
    }
    rig.scrub().unwrap();
}

/// `ROOTBOOK_SEEDS=10000` makes a long run.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("ROOTBOOK_SEEDS").map_or(40, |count| count.parse().unwrap())
}

#[test]
fn open_records_match_a_rebuild_after_every_step() {
    seeds().for_each(|seed| wander::<OpenRecord>(seed, keys));
}

#[test]
fn crafted_paths_match_a_rebuild_after_every_step() {
    seeds().for_each(|seed| wander::<BlindRecord>(seed, crafted_keys));
}

#[test]
fn fuel_merkle_has_the_same_root_after_every_batch() {
    for seed in 0..4 {
        let rng = &mut rng(seed);
        let keys = keys(rng, 1500);
        let mut rig = Rig::<OpenRecord>::new(&Setup::new(2 * seed as u8, 12, 2), []);
        let mut fuel = MerkleTree::new();
        for round in 0..20 {
            let batch = by_path(updates::<OpenRecord>(rng, &keys, 400, 0.045 * round as f64));
            for record @ OpenRecord { tag, asset, amount } in batch.values() {
                let asset = ASSETS.get(*asset).unwrap().as_bytes();
                let value = [&tag.0[..16], &amount.0.to_be_bytes(), asset].concat();
                let key = MerkleTreeKey::new(tag.0);
                if record.is_delete() { fuel.delete(key) } else { fuel.update(key, &value) }
            }
            rig.commit(batch.into_values());
            rig.compact_step();
            assert_eq!(rig.root().0, fuel.root(), "seed {seed}, round {round}");
        }
    }
}

#[test]
fn every_back_end_depth_budget_and_way_of_loading_gives_one_root() {
    let rng = &mut rng(1);
    let records: Vec<_> =
        keys(rng, 12_000).into_iter().map(|key| OpenRecord::new(key, 7)).collect();
    let (model, mut roots, mut tree_bytes) = (by_path(records.clone()), Vec::new(), Vec::new());
    for lanes in Lanes::available() {
        for (slice_bits, capacity, memory_mib) in [(0, 4, 0), (0, 4, 1), (1, 1024, 0), (8, 12, 0)] {
            let mut setup = Setup { lanes, ..Setup::new(slice_bits, capacity, 1) };
            setup.settings.memory_mib = memory_mib;
            let bulk = Rig::new(&setup, records.clone());
            tree_bytes.push(bulk.slices[0].usage().tree);

            let mut stepwise = Rig::new(&setup, []);
            records.chunks(5000).for_each(|batch| stepwise.commit(batch.to_vec()));
            stepwise.compact_all();
            let piece = |reader: &rootbook_engine::Reader<_>| reader.piece().records(0, usize::MAX);
            let pieces: Vec<OpenRecord> =
                stepwise.readers().iter().flat_map(|reader| piece(reader).unwrap()).collect();
            let restored = Rig::new(&setup, lanes.blind(&pieces, &ASSETS).unwrap());

            let slicing = setup.slicing();
            let hash_only = (0..slicing.count()).map(|slice| {
                let mut hasher = SubtreeHasher::new(slicing, slice);
                hasher.push(&share(slicing, slice, &model), &ASSETS).unwrap();
                let mut loader = bulk.store.load(slice, BatchNumber(0)).unwrap();
                loader.push(&share(slicing, slice, &model)).unwrap();
                let subtree = hasher.finish();
                assert_eq!(loader.finish_without_tree(&ASSETS).unwrap(), subtree);
                subtree
            });
            roots.push(TopTree::new(slicing, hash_only).root());
            roots.extend([bulk.root(), stepwise.root(), restored.root()]);
        }
    }
    roots.dedup();
    assert_eq!(roots.len(), 1);
    assert!(tree_bytes[1] < (1 << 20) / 4 && tree_bytes[1] < tree_bytes[0], "{tree_bytes:?}");
}

#[test]
fn zeros_absent_deletes_and_unchanged_values_have_one_result_each() {
    let [held, drained, absent] = [[1; 32], [2; 32], [3; 32]];
    let mut rig =
        Rig::new(&Setup::new(0, 4, 2), [held, drained].map(|key| OpenRecord::new(key, 5)));
    rig.commit([OpenRecord::new(held, 5), OpenRecord::new(drained, 0), OpenRecord::new(absent, 0)]);
    assert_eq!(rig.slices[0].subtree().count, 1);

    // The resolver sees the asset that the tag had, so it can refuse another.
    let (before, record) = (rig.root(), OpenRecord::new(held, 5));
    let moved = OpenRecord { asset: record.asset + 1, amount: Amount(9), ..record };
    let refusal =
        rig.slices[0].apply(BatchNumber(2), &ASSETS, &[record.leaf().path], |_, old| match old {
            Some(old) if old.asset != moved.asset => Err("another asset"),
            _ => Ok(Some(moved)),
        });
    assert!(matches!(refusal, Err(ApplyError::Refused { index: 0, cause: "another asset" })));
    let unlisted =
        rig.slices[0].apply_records(BatchNumber(2), &ASSETS, &[OpenRecord { asset: 4, ..record }]);
    assert!(matches!(unlisted, Err(Error::UnknownAsset { index: 4 })));
    assert_eq!((rig.root(), rig.slices[0].batch()), (before, BatchNumber(1)));
}

#[test]
fn malformed_input_is_refused_with_its_place() {
    let record = |first_byte| BlindRecord::new([first_byte; 32], 1);
    let mut rig = Rig::new(&Setup::new(1, 4, 2), [record(9)]);
    let cases = [
        ([record(1), record(1)], Flaw::Unsorted),
        ([record(2), record(1)], Flaw::Unsorted),
        ([record(1), record(200)], Flaw::OutsideSlice),
    ];
    let is_second =
        |error, expected| matches!(error, Error::BadRecord { index: 1, flaw } if flaw == expected);
    for (records, flaw) in cases {
        assert!(is_second(
            rig.slices[0].apply_records(BatchNumber(1), &ASSETS, &records).unwrap_err(),
            flaw
        ));
        let mut loader = rig.store.load(0, BatchNumber(1)).unwrap();
        loader.push(&records[..1]).unwrap();
        assert!(is_second(loader.push(&records[1..]).unwrap_err(), flaw));
    }
    let with_delete = [record(1), BlindRecord::new([2; 32], 0)];
    let mut hasher = SubtreeHasher::new(Slicing::new(0).unwrap(), 0);
    assert!(is_second(hasher.push(&with_delete, &ASSETS).unwrap_err(), Flaw::Delete));

    let skipped = rig.slices[0].apply_records(BatchNumber(2), &ASSETS, &[]);
    assert!(matches!(
        skipped,
        Err(Error::OutOfTurn { expected: BatchNumber(1), received: BatchNumber(2) })
    ));
    assert!(matches!(rig.slices[0].publish(BatchNumber(1)), Err(Error::OutOfTurn { .. })));
    assert!(rig.readers()[0].pin_newest().get(&Path([200; 32])).is_err());
    rig.reopen();
}
