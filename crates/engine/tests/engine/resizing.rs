//! The tree grows deeper and shallower with the slice, under its readers and staged batches.

use rootbook_protocol::{BatchNumber, BlindRecord, OpenRecord};

use crate::rig::*;

const VERSIONS: u64 = 5;

fn cells(rig: &Rig<BlindRecord>) -> u64 {
    rig.slices[0].usage().index / 8 - 1
}

fn filled(keys: &[[u8; 32]], value: u64) -> impl Iterator<Item = BlindRecord> {
    keys.iter().map(move |&key| BlindRecord::new(key, value))
}

#[test]
fn a_large_slice_is_resized_by_the_folder_and_keeps_its_window() {
    let keys = keys(&mut rng(1), 24_000);
    let mut setup = Setup::new(0, 4, VERSIONS as usize);
    setup.settings.fold_cycle_batches = 10;
    let mut rig = Rig::new(&setup, filled(&keys[..8000], 1));
    let mut sizes = vec![cells(&rig)];
    let inserts = keys[8000..].chunks(1000).map(|keys| (keys, 1));
    for (keys, value) in inserts.chain(keys[2000..].chunks(1000).map(|keys| (keys, 0))) {
        rig.stage(filled(&keys[..500], value));
        rig.compact_step();
        rig.amend(filled(&keys[500..], value));
        rig.publish(rig.batch() - 1);
        let oldest = rig.batch().saturating_sub(VERSIONS);
        assert_eq!(rig.readers()[0].retained(), oldest..=rig.batch() - 1);
        rig.assert_readable(oldest, &keys[..1]);
        sizes.push(cells(&rig));
    }
    sizes.dedup();
    assert_eq!(sizes[..5], [4096, 8192, 16_384, 8192, 4096]);
    rig.scrub().unwrap();
    rig.discard_after(rig.batch() - 1);
    rig.reopen();
}

#[test]
fn a_small_batch_never_waits_for_a_large_slice_to_be_resized() {
    let keys = keys(&mut rng(2), 16_000);
    let mut rig = Rig::new(&Setup::new(0, 4, 2), filled(&keys[..8000], 1));
    keys[8000..].chunks(1000).for_each(|keys| rig.commit(filled(keys, 1)));
    assert_eq!(cells(&rig), 4096);
    rig.compact_step();
    rig.commit([]);
    assert_eq!(cells(&rig), 8192);
}

#[test]
fn a_huge_batch_gets_its_tree_at_once_and_a_mass_delete_gives_the_memory_back() {
    let keys = keys(&mut rng(3), 30_000);
    let mut rig = Rig::new(&Setup::new(0, 4, 2), []);
    rig.commit(filled(&keys, 1));
    assert_eq!(cells(&rig), 16_384);
    rig.commit(filled(&keys[3..], 0));
    (1..=2).for_each(|batch| rig.assert_readable(BatchNumber(batch), &keys[..6]));
    for _ in 0..4 {
        rig.commit([]);
        rig.compact_all();
    }
    assert_eq!(cells(&rig), 4);
    assert!(rig.slices[0].usage().tree + rig.store.overlay_bytes() < 200_000);
    rig.assert_readable(rig.batch(), &keys[..6]);
}

/// In a tree for the few entries that are left, every cell of the full version would overflow, at
/// many times the memory.
#[test]
fn an_emptied_slice_keeps_a_tree_that_fits_its_uncompacted_versions() {
    let keys = keys(&mut rng(5), 30_000);
    for in_segment in [keys.len(), 0] {
        let mut rig = Rig::new(&Setup::new(0, 4, 2), filled(&keys[..in_segment], 1));
        rig.commit(filled(&keys, 2));
        rig.commit(filled(&keys[3..], 0));
        for _ in 0..3 {
            rig.commit([]);
            rig.compactor.step(&rig.readers(), BatchNumber::GENESIS).unwrap();
            assert!(keys.len() as u64 / cells(&rig) < 256, "{} cells", cells(&rig));
        }
        rig.compact_all();
        rig.commit([]);
        assert_eq!(cells(&rig), 4);
        rig.assert_readable(rig.batch(), &keys[..6]);
    }
}

/// The compactor once kept the asset list of the batch that asked for a resize. If that batch was
/// undone and another gave the same index to another asset, it reported a sound slice as damaged.
#[test]
fn a_resize_survives_the_undoing_of_the_batch_that_named_an_asset() {
    let keys = keys(&mut rng(4), 12_000);
    let records = |keys: &[_]| Vec::from_iter(keys.iter().map(|&key| OpenRecord::new(key, 1)));
    let mut rig = Rig::new(&Setup::new(0, 4, 2), records(&keys[..8000]));
    keys[8000..].chunks(1000).for_each(|keys| rig.commit(records(keys)));
    let (batch, before) = (rig.batch(), rig.slices[0].usage().index);
    let [undone, kept] = ["UNDONE", "KEPT"].map(|name| {
        let mut assets = ASSETS.clone();
        assets.insert(name.parse().unwrap()).unwrap();
        assets
    });
    let record = OpenRecord { asset: 4, ..OpenRecord::new([7; 32], 1) };
    let slice = &mut rig.slices[0];
    slice.apply_records(batch + 1, &undone, &[record]).unwrap();
    slice.discard_after(batch);
    let subtree = slice.apply_records(batch + 1, &kept, &[record]).unwrap().subtree;
    slice.publish(batch + 1).unwrap();

    rig.compact_step();
    assert_eq!(rig.slices[0].apply_records(batch + 2, &kept, &[]).unwrap().subtree, subtree);
    assert!(rig.slices[0].usage().index > before);
}
