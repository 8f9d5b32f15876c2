//! Small trees, exhaustively, where lifting a leaf or merging a bucket could go wrong.

use rootbook_protocol::{BatchNumber, BlindRecord, Path};

use crate::rig::*;

/// The path with `depth` zeros, then `bits`, then zeros.
fn key(depth: usize, bits: &str) -> [u8; 32] {
    let ones = bits.char_indices().filter(|&(_, bit)| bit == '1');
    ones.fold(Path::ZERO, |path, (at, _)| path.turned(depth + at)).0
}

/// Elsewhere, a delete lifted its sibling although that was an inner node.
#[test]
fn a_delete_never_lifts_an_inner_node_at_any_depth() {
    for (slice_bits, depth) in [0, 3].into_iter().flat_map(|bits| (0..=253).map(move |d| (bits, d)))
    {
        let trio = ["0", "100", "101"].map(|bits| key(depth, bits));
        // With four more beside them, the same shape spans nodes instead of lying in one bucket.
        let crowd = ["001", "010", "110", "111"].map(|bits| key(depth, bits));
        for others in [&[][..], &crowd] {
            let all = [&trio[..], others].concat();
            let genesis = all.iter().map(|&key| BlindRecord::new(key, 1));
            let mut rig = Rig::new(&Setup::new(slice_bits, 4, 1), genesis);
            for &key in others.iter().chain(&trio) {
                rig.commit([BlindRecord::new(key, 0)]);
                rig.assert_readable(rig.batch(), &trio);
            }
        }
    }
}

/// Elsewhere, deletes under one branch each assumed that the others' leaves survived.
#[test]
fn six_clustered_keys_go_from_every_subset_to_every_other() {
    for depth in [0, 7, 251] {
        let keys = ["00000", "00001", "0001", "01", "0111", "1"].map(|bits| key(depth, bits));
        let subset =
            |mask: u64| (0..).zip(keys).map(move |(i, key)| BlindRecord::new(key, mask >> i & 1));
        for before in 0..64 {
            // Coming down from all six leaves inner nodes that a fresh load would not have.
            for genesis in [before, 63] {
                let mut rig = Rig::new(&Setup::new(0, 4, 1), subset(genesis));
                rig.commit(subset(before));
                rig.assert_readable(BatchNumber(1), &keys);
                for after in 0..64 {
                    rig.stage(subset(after));
                    rig.discard_after(BatchNumber(1));
                }
            }
        }
    }
}

#[test]
fn thousands_of_paths_may_share_all_but_their_last_bits() {
    crowd_one_prefix(0);
}

#[test]
fn the_same_holds_with_too_little_memory_for_the_segment() {
    crowd_one_prefix(1);
}

fn crowd_one_prefix(memory_mib: u64) {
    let mut setup = Setup::new(0, 12, 1);
    setup.settings.memory_mib = memory_mib;
    let rng = &mut rng(3);
    let keys: Vec<_> = (0..6000).map(|n| key(243, &format!("{n:013b}"))).collect();
    let genesis = keys.iter().map(|&key| BlindRecord::new(key, 9));
    let spread = crate::rig::keys(rng, 6000).into_iter().map(|key| BlindRecord::new(key, 1));
    let mut rig = Rig::new(&setup, genesis.chain(spread));
    for round in 0..4 {
        rig.commit(updates(rng, &keys, 300, 0.3));
        rig.assert_readable(rig.batch(), &[keys[0], keys[3001], keys[5999], key(243, "11")]);
        if round % 2 == 1 {
            rig.compact_all();
        }
    }
    rig.commit(keys.iter().map(|&key| BlindRecord::new(key, 0)));
    rig.scrub().unwrap();
}

/// A bucket becomes an overflow cell, which is emptied and becomes a bucket again, with every
/// version read.
#[test]
fn overflow_cells_come_and_go_under_readers_of_old_versions() {
    for serves_proofs in [true, false] {
        let (rng, mut setup) = (&mut rng(4), Setup::new(0, 4, 6));
        setup.settings.serves_proofs = serves_proofs;
        let places = (0..400).map(|n| key(if n % 2 == 0 { 30 } else { 247 }, &format!("{n:09b}")));
        let keys = Vec::from_iter(places);
        let probes = [keys[0], keys[1], keys[399], key(29, "1"), key(100, "1"), key(0, "1")];
        let all = |value| keys.iter().map(move |&key| BlindRecord::new(key, value));
        let mut rig = Rig::new(&setup, all(1).take(200));
        for round in 0..28 {
            match round % 7 {
                0 => rig.stage(all(2)),
                3 => rig.stage(all(0).skip(1)),
                4 => rig.stage(all(0)),
                _ => rig.stage(updates(rng, &keys, 50, 0.4)),
            }
            rig.stage(all(round % 2));
            rig.discard_after(rig.batch() - 1);
            rig.publish(rig.batch());
            rig.compact_step();
            BatchNumber::each(rig.readers()[0].retained())
                .for_each(|batch| rig.assert_readable(batch, &probes));
            rig.scrub().unwrap();
        }
        rig.reopen();
    }
}

/// Rehashing the one bucket for each would take hours.
#[test]
fn single_changes_to_a_huge_overflow_cell_do_not_rehash_it() {
    let keys = Vec::from_iter((0..200_000).map(|n| key(40, &format!("{n:018b}"))));
    let mut rig = Rig::new(&Setup::new(0, 4, 1), keys.iter().map(|&key| BlindRecord::new(key, 1)));
    let before = rig.root();
    for (batch, value) in (1..=40_000).zip([2, 1].into_iter().cycle()) {
        let record = BlindRecord::new(keys[(batch as usize - 1) / 2 * 7], value);
        rig.slices[0].apply_records(BatchNumber(batch), &ASSETS, &[record]).unwrap();
        rig.slices[0].publish(BatchNumber(batch)).unwrap();
        assert_eq!(rig.root() == before, value == 1);
    }
}
