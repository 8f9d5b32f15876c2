//! Leaves beside the other engine and a plain map, with keys so short that they often collide.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;
use rootbook_engine::{
    Choice, Engine, Error, LeafSettings, Leaves, Log, Merger, Replayed, Store, Unlogged,
};
use rootbook_io::{Aftermath, Disk, DiskFault, Entropy, Host, Lane, MemoryDisk};
use rootbook_protocol::{
    Amount, BatchNumber, BlindRecord, Form, OpenRecord, Path, Subtree, sha256,
};

use crate::rig::*;

/// The bits of a whole fingerprint.
const FULL: u32 = LeafSettings::ALL_BITS[1];

/// One slice of leaves, and the rig that it must agree with.
struct Pair<R> {
    setup: Setup,
    bits: (u32, u32),
    disk: MemoryDisk,
    host: Host,
    leaves: Box<Leaves<R>>,
    merger: Merger,
    rig: Rig<R>,
    published: BatchNumber,
    false_matches: usize,
}

fn store(setup: &Setup, disk: &MemoryDisk, host: &Host, bits: (u32, u32)) -> Store {
    let settings = LeafSettings { from_entries: 0, key_bits: bits.0, fingerprint_bits: bits.1 };
    setup.store(Arc::new(disk.clone())).keeping_leaves(settings, &*host.entropy)
}

fn open<R: Sample>(store: &Store, slice: usize, choice: Choice) -> (Engine<R>, Vec<R>) {
    let stored = store.stored::<R>(slice).unwrap();
    stored.open(choice, &ASSETS, |seen: &mut Vec<R>, run| seen.extend(run)).unwrap()
}

fn apply<R: Sample>(leaves: &mut Leaves<R>, records: &[R]) -> Result<Replayed<R>, Error> {
    let mut encoded = Vec::new();
    records.iter().for_each(|record| record.write(&mut encoded));
    leaves.apply(&ASSETS, records, encoded.into())
}

fn subtree<R: Sample>(model: &Model<R>) -> Subtree {
    Subtree::of(&Vec::from_iter(model.values().map(R::leaf)), 0)
}

fn sorted<R: Sample>(records: impl IntoIterator<Item = R>) -> Vec<R> {
    by_path(records).into_values().collect()
}

/// Amounts of every size, of which some need the table.
fn scaled<R: Sample>(rng: &mut StdRng, record: R) -> R {
    let scale = [1, 10_u128.pow(19), 10_u128.pow(30), u128::MAX / 7][rng.random_range(0..4)];
    let amount = record.as_open().map_or(0, |open| open.amount.0 * scale);
    record.with_amount(Amount(amount)).unwrap_or(record)
}

impl<R: Sample> Pair<R> {
    fn new(bits: (u32, u32), genesis: Vec<R>) -> Self {
        let mut setup = Setup::new(0, 4, if R::FORM == Form::Open { 2 } else { 1 });
        setup.settings.fold_cycle_changes = 0;
        let disk = MemoryDisk::new();
        let host = Host::inline(disk.clone());
        drop(Rig::on(Arc::new(disk.clone()), &setup, genesis.clone()));
        let (Engine::Leaves(leaves), _) = open(&store(&setup, &disk, &host, bits), 0, Choice::Best)
        else {
            panic!("it is held as leaves")
        };
        let rig = Rig::new(&setup, genesis);
        assert_eq!(leaves.subtree(), rig.slices[0].subtree());
        let merger = Merger::default();
        let published = BatchNumber(0);
        Self { setup, bits, disk, host, leaves, merger, rig, published, false_matches: 0 }
    }

    fn log(&self) -> Log<R> {
        self.leaves.handle().log
    }

    fn stage(&mut self, records: Vec<R>) {
        let records = sorted(records);
        let before = self.rig.model().clone();
        self.rig.stage(records.clone());
        let replayed = apply(&mut self.leaves, &records).unwrap();
        let old = |record: &R| before.get(&record.leaf().path).copied();
        if self.leaves.subtree() != self.rig.slices[0].subtree() {
            return self.after_false_match();
        }
        let changes = |it: &R| old(it) != Some(*it).filter(|it| !it.is_delete());
        if self.bits.1 == FULL || R::FORM == Form::Open {
            assert_eq!(replayed.is_strict, records.iter().all(changes));
        }
        if R::FORM == Form::Open {
            assert_eq!(replayed.replaced, Vec::from_iter(records.iter().filter_map(old)));
        }
        let leaves = replayed.paths.into_iter().zip(replayed.value_hashes);
        assert!(leaves.eq(records.iter().map(R::leaf).map(|it| (it.path, it.value_hash))));
    }

    /// Does as an auditor whose leaves differ: asks the records, and opens the slice again.
    fn after_false_match(&mut self) {
        assert!(R::FORM == Form::Blind && self.bits.1 < FULL, "only a short fingerprint misleads");
        self.false_matches += 1;
        self.discard_after(self.rig.batch() - 1);
        self.publish();
        let records = self.log().newest().replayed(&ASSETS).unwrap();
        self.rig.assert_pinned(0, &records.reader().pin_newest(), &[]);
        self.log().append(BatchNumber::MAX).unwrap();
        self.reopen();
    }

    fn stage_merged(&mut self, deltas: [Vec<R>; 3]) {
        self.publish();
        let deltas = deltas.map(sorted);
        deltas.iter().for_each(|delta| self.rig.stage(delta.clone()));
        self.leaves.apply_merged(self.rig.batch(), &ASSETS, &deltas.concat()).unwrap();
        if self.leaves.subtree() != self.rig.slices[0].subtree() {
            assert!(R::FORM == Form::Blind && self.bits.1 < FULL);
            self.discard_after(self.published);
        }
        self.publish();
    }

    fn discard_after(&mut self, batch: BatchNumber) {
        self.rig.discard_after(batch);
        self.leaves.discard_after(batch);
        assert_eq!(self.leaves.subtree(), self.rig.slices[0].subtree());
    }

    fn publish(&mut self) {
        while self.published < self.leaves.batch() {
            self.published = self.leaves.publish();
        }
    }

    fn step(&mut self) -> Result<u64, Error> {
        let done = self.merger.step(&[self.log()], &*self.host.workers, Lane::Upkeep);
        done.map(|done| done.bytes_written).map_err(|(_, error)| error)
    }

    /// Opens whatever the disk has, and takes the rig back to that batch.
    fn reopen(&mut self) -> BatchNumber {
        let store = store(&self.setup, &self.disk, &self.host, self.bits);
        let (Engine::Leaves(leaves), seen) = open::<R>(&store, 0, Choice::Best) else {
            panic!("it is held as leaves")
        };
        assert!(leaves.batch() <= self.published);
        self.published = leaves.batch();
        self.leaves = leaves;
        self.discard_after(self.published);
        assert!(seen.iter().eq(self.rig.model().values()));
        self.published
    }
}

fn wander<R: Sample>(seed: u64, bits: (u32, u32), is_crafted: bool) -> usize {
    let rng = &mut rng(seed);
    let count = [12, 80, 600][seed as usize % 3];
    let keys = if is_crafted { crafted_keys(rng, count.min(200)) } else { keys(rng, count) };
    let draw = |rng: &mut StdRng, most: usize| {
        let (count, deletes) =
            (rng.random_range(0..=most), [0.05, 0.4, 0.9][rng.random_range(0..3)]);
        let records = updates::<R>(rng, &keys, count, deletes);
        Vec::from_iter(records.into_iter().map(|record| scaled(rng, record)))
    };
    let mut pair = Pair::new(bits, draw(rng, count));
    for _ in 0..150 {
        match rng.random_range(0..20) {
            0..9 => pair.stage(draw(rng, count / 4)),
            9..12 => pair.publish(),
            12..15 => _ = pair.step().unwrap(),
            15..17 => {
                let batch = rng.random_range(pair.published.0..=pair.rig.batch().0);
                pair.discard_after(BatchNumber(batch));
            }
            17 => pair.stage_merged([(); 3].map(|()| draw(rng, count / 4))),
            18 => pair.merger.scrub(&[pair.log()], 1 << 20).unwrap(),
            _ => {
                pair.disk = if rng.random() { pair.disk.power_cut(seed) } else { pair.disk.kill() };
                pair.reopen();
            }
        }
    }
    pair.false_matches
}

#[test]
fn leaves_agree_with_records_and_the_model_however_short_their_keys() {
    for seed in 0..3 {
        for key_bits in [0, 2, 5, 32] {
            wander::<OpenRecord>(seed, (key_bits, 0), false);
            wander::<BlindRecord>(seed, (key_bits, FULL), false);
            wander::<BlindRecord>(seed, (key_bits, FULL), true);
        }
    }
}

#[test]
fn a_short_fingerprint_that_misleads_is_undone_and_the_records_decide() {
    let wrong = |seed| wander::<BlindRecord>(seed, (3, seed as u32 % 4), seed % 2 == 0);
    assert!((0..12).map(wrong).sum::<usize>() > 25);
}

/// A ledger signs a root in which a new entry has pushed out another with its key.
fn pushes_out<R: Sample>(bits: (u32, u32)) -> (Pair<R>, bool) {
    let keys = keys(&mut rng(1), 100);
    let held = R::new(keys[0], 1);
    let cell = |record: &R| record.leaf().path.0[0] >> 6;
    let mut others = keys[1..].iter().map(|&key| R::new(key, 2));
    let new = others.find(|new| cell(new) == cell(&held)).unwrap();
    let mut pair = Pair::new(bits, vec![held]);
    apply(&mut pair.leaves, &[new]).unwrap();
    let is_accepted = pair.leaves.subtree() == subtree(&by_path([new]));
    (pair, is_accepted)
}

#[test]
fn no_entry_passes_for_another_with_its_key() {
    assert!(!pushes_out::<OpenRecord>((0, 0)).1);
    assert!(!pushes_out::<BlindRecord>((0, FULL)).1);
}

/// A secret that the test knows, in place of a ledger's luck.
struct Known;

impl Entropy for Known {
    fn next_u64(&self) -> u64 {
        0
    }
}

/// Two paths with one cell and key, and 32 bits of their fingerprints in common under [`Known`].
fn lucky_pair() -> [[u8; 32]; 2] {
    let draw = |number: u64| sha256(&[&[0; 32], &number.to_be_bytes()]).as_chunks().0[0];
    let multipliers = Vec::from_iter((1..9).map(draw).map(u64::from_be_bytes));
    let mut seen = BTreeMap::new();
    let rng = &mut rng(1);
    loop {
        let mut path = [0; 32];
        rng.fill(&mut path[16..]);
        let words = path.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
        let products = words.zip(&multipliers).map(|(word, it)| word.wrapping_mul(*it));
        let sum = products.fold(u64::from_be_bytes(draw(0)), u64::wrapping_add);
        if let Some(other) = seen.insert(sum >> 32, path) {
            return [other, path];
        }
    }
}

/// With fingerprints of 32 bits, this root was accepted.
#[test]
fn a_ledger_that_guesses_32_bits_of_a_fingerprint_pushes_nothing_out() {
    let [held, new] = lucky_pair().map(|path| BlindRecord::new(path, path[31] as u64 + 1));
    let setup = Setup::new(0, 4, 1);
    let disk = Arc::new(MemoryDisk::new());
    drop(Rig::on(disk.clone(), &setup, [held]));
    let settings = LeafSettings { from_entries: 0, key_bits: 32, fingerprint_bits: FULL };
    let store = setup.store(disk).keeping_leaves(settings, &Known);
    let (Engine::Leaves(mut leaves), _) = open(&store, 0, Choice::Best) else {
        panic!("it is held as leaves")
    };
    apply(&mut leaves, &[new]).unwrap();
    assert_eq!(leaves.subtree(), subtree(&by_path([held, new])));
}

#[test]
fn a_lucky_guess_of_the_fingerprint_is_found_by_the_merge() {
    let (mut pair, is_accepted) = pushes_out::<BlindRecord>((0, 0));
    assert!(is_accepted);
    pair.publish();
    assert!(matches!(pair.log().merge(BatchNumber::MAX), Err(Error::Damaged(_))));
}

#[test]
fn a_delete_under_another_asset_is_not_strict() {
    let held = OpenRecord::new([4; 32], 9);
    let mut pair = Pair::new((32, FULL), vec![held]);
    let replayed =
        apply(&mut pair.leaves, &[OpenRecord { asset: 1, amount: Amount::ZERO, ..held }]);
    let Replayed { is_strict, replaced, .. } = replayed.unwrap();
    assert_eq!((is_strict, replaced), (false, vec![held]));
}

#[test]
fn a_crowd_is_refused_without_a_trace_and_its_slice_opens_with_records() {
    let crowd = (0..300_u16).map(|number| {
        let mut key = [0; 32];
        key[2..4].copy_from_slice(&number.to_be_bytes());
        BlindRecord::new(key, 1)
    });
    let crowd = Vec::from_iter(crowd);
    let mut pair = Pair::new((32, FULL), crowd[..100].to_vec());
    assert!(matches!(apply(&mut pair.leaves, &crowd[100..]), Err(Error::Crowded)));
    pair.stage(crowd[100..200].to_vec());

    drop(Rig::on(Arc::new(pair.disk.clone()), &pair.setup, crowd.clone()));
    let store = store(&pair.setup, &pair.disk, &pair.host, pair.bits);
    let (engine, seen) = open::<BlindRecord>(&store, 0, Choice::Best);
    assert!(matches!(engine, Engine::Records(_)) && seen == crowd);
}

/// Twenty batches with a step after each, until the disk's fault if it is a power cut.
fn write_logs<R: Sample>(fault: Option<(u64, DiskFault)>) -> (Pair<R>, u64) {
    let rng = &mut rng(5);
    let keys = keys(rng, 60);
    let mut pair = Pair::new((32, FULL), updates::<R>(rng, &keys, 60, 0.0));
    let before = pair.disk.calls();
    fault.inspect(|&(calls, fault)| pair.disk.fail_after(calls, fault));
    for batch in 0..20 {
        pair.stage(updates(rng, &keys, batch % 9, 0.2));
        pair.publish();
        let stepped = pair.step().and_then(|_| Ok(pair.log().sync()?));
        if stepped.is_err() && matches!(fault, Some((_, DiskFault::PowerOff))) {
            break;
        }
    }
    let calls = pair.disk.calls() - before;
    (pair, calls)
}

#[test]
fn a_power_cut_at_any_call_leaves_a_whole_batch_and_all_that_was_synced() {
    for call in 0..write_logs::<OpenRecord>(None).1 {
        for seed in 0..4 {
            let (mut pair, _) = write_logs::<OpenRecord>(Some((call, DiskFault::PowerOff)));
            let synced = pair.published.saturating_sub(2);
            pair.disk = pair.disk.power_cut(seed);
            assert!(pair.reopen() >= synced, "call {call}");
        }
    }
}

#[test]
fn a_failed_call_anywhere_costs_no_batch_whether_it_landed_or_not() {
    for aftermath in [Aftermath::Lost, Aftermath::Landed, Aftermath::Short] {
        for call in 0..write_logs::<BlindRecord>(None).1 {
            let fault = DiskFault::Error(ErrorKind::Other, aftermath);
            let (mut pair, _) = write_logs::<BlindRecord>(Some((call, fault)));
            pair.log().merge(BatchNumber::MAX).unwrap();
            pair.disk = pair.disk.power_cut(call);
            assert_eq!(pair.reopen(), 20, "call {call}");
            assert_eq!(pair.disk.list().unwrap(), ["slice-000.segment"]);
        }
    }
}

#[test]
fn a_flipped_bit_in_the_log_is_found_and_a_start_takes_what_comes_before_it() {
    let with_log = || {
        let keys = keys(&mut rng(2), 50);
        let mut pair =
            Pair::new((32, FULL), Vec::from_iter(keys.iter().map(|&it| BlindRecord::new(it, 1))));
        for &key in &keys[..3] {
            pair.stage(vec![BlindRecord::new(key, 2)]);
        }
        pair.publish();
        pair.step().unwrap();
        pair
    };
    for byte in 0..5 + 3 * 96_u64 {
        let mut pair = with_log();
        pair.disk.flip_bit("slice-000.log", 8 * byte + byte % 8);
        if byte >= 5 && (byte - 5) % 96 >= 32 {
            assert!(pair.merger.scrub(&[pair.log()], 1 << 20).is_err());
            assert!(matches!(pair.log().merge(BatchNumber::MAX), Err(Error::Damaged(_))));
        }
        assert_eq!(pair.reopen(), byte.saturating_sub(5) / 96);
    }
}

#[test]
fn flipped_bits_in_memory_never_panic_or_reach_the_disk() {
    for seed in 0..300 {
        let rng = &mut rng(seed);
        let keys = keys(rng, 100);
        let mut pair = Pair::new((32, FULL), updates::<OpenRecord>(rng, &keys, 100, 0.0));
        pair.leaves.handle().flip_bit(&Path(keys[0]), 9, 256 + seed as usize % 64);
        for _ in 0..10 {
            let records = sorted(updates(rng, &keys, 30, 0.3));
            pair.rig.stage(records.clone());
            let applied = apply(&mut pair.leaves, &records);
            if applied.is_err() || pair.leaves.subtree() != pair.rig.slices[0].subtree() {
                pair.leaves.discard_after(pair.published);
                break;
            }
            pair.publish();
            pair.step().unwrap();
        }
        pair.reopen();
    }
}

/// For a power cut that keeps nothing unsynced.
fn harshest_seed() -> u64 {
    let loses_all = |&seed: &u64| {
        let disk = MemoryDisk::new();
        (0..30).for_each(|name| drop(disk.create(&name.to_string()).unwrap()));
        disk.power_cut(seed).files().is_empty()
    };
    (0..).find(loses_all).unwrap()
}

/// Sixteen slices of leaves on one disk, which take uniform batches.
struct Flood {
    rng: StdRng,
    keys: Vec<[u8; 32]>,
    setup: Setup,
    disk: MemoryDisk,
    host: Host,
    segment_bytes: f64,
    slices: Vec<Leaves<BlindRecord>>,
    logs: Vec<Log<BlindRecord>>,
    merger: Merger,
    /// After each batch.
    subtrees: Vec<Vec<Subtree>>,
}

impl Flood {
    /// The disk holds `capacity_share` times the segments.
    fn new(capacity_share: Option<f64>, memory_mib: u64) -> Self {
        Self::of(32_000, capacity_share, memory_mib)
    }

    fn of(entries: usize, capacity_share: Option<f64>, memory_mib: u64) -> Self {
        let mut rng = rng(3);
        let keys = keys(&mut rng, entries);
        let mut setup = Setup::new(4, 4, 1);
        setup.settings.fold_cycle_batches = 1000;
        setup.settings.fold_cycle_changes = 0;
        setup.settings.memory_mib = memory_mib;
        let disk = MemoryDisk::new();
        let host = Host::inline(disk.clone());
        drop(Rig::on(
            Arc::new(disk.clone()),
            &setup,
            keys.iter().map(|&key| BlindRecord::new(key, 9)),
        ));
        let segment_bytes = disk.used_bytes() as f64;
        disk.set_capacity(capacity_share.map(|share| (share * segment_bytes) as u64));
        let store = store(&setup, &disk, &host, (32, FULL));
        let slices =
            Vec::from_iter((0..16).map(|slice| match open(&store, slice, Choice::Best).0 {
                Engine::Leaves(leaves) => *leaves,
                Engine::Records(_) => panic!("it is held as leaves"),
            }));
        let logs = Vec::from_iter(slices.iter().map(|slice| slice.handle().log));
        let merger = Merger::default();
        Self {
            rng,
            keys,
            setup,
            disk,
            host,
            segment_bytes,
            slices,
            logs,
            merger,
            subtrees: Vec::new(),
        }
    }

    /// Returns its bytes.
    fn batch(&mut self) -> usize {
        let delta = by_path(updates::<BlindRecord>(&mut self.rng, &self.keys, 500, 0.0));
        for (number, slice) in self.slices.iter_mut().enumerate() {
            apply(slice, &share(self.setup.slicing(), number, &delta)).unwrap();
            slice.publish();
        }
        self.subtrees.push(Vec::from_iter(self.slices.iter().map(Leaves::subtree)));
        64 * delta.len()
    }

    /// Returns the bytes written.
    fn step(&mut self) -> u64 {
        self.merger.step(&self.logs, &*self.host.workers, Lane::Upkeep).unwrap().bytes_written
    }

    fn assert_a_power_cut_leaves_one_batch(&self) {
        let store =
            store(&self.setup, &self.disk.power_cut(harshest_seed()), &self.host, (32, FULL));
        let stored =
            Vec::from_iter((0..16).map(|slice| store.stored::<BlindRecord>(slice).unwrap()));
        let common = stored.iter().map(|it| it.batch()).min().unwrap();
        for (slice, stored) in stored.into_iter().enumerate() {
            let stored = stored.up_to(common).expect("no merge has passed a log's synced end");
            let records = stored.replayed(&ASSETS).unwrap();
            assert_eq!(records.subtree(), self.subtrees[common.0 as usize - 1][slice]);
        }
    }
}

/// The bytes written for each byte changed, and the most that the disk held over the segments.
fn steady_writes(capacity_share: Option<f64>) -> (f64, f64) {
    let mut flood = Flood::new(capacity_share, 0);
    let (mut changed, mut written, mut most) = (0, 0, 0);
    for batch in 0..600 {
        let batch_bytes = flood.batch();
        let step_bytes = flood.step();
        most = most.max(flood.disk.used_bytes());
        if batch >= 300 {
            changed += batch_bytes;
            written += step_bytes;
        }
    }
    flood.assert_a_power_cut_leaves_one_batch();
    (written as f64 / changed as f64, most as f64 / flood.segment_bytes)
}

/// Logs that had used up their room once counted as a failing disk, and merges then came with a pause
/// between any two.
#[test]
fn batches_that_outrun_the_merges_on_a_small_disk_wait_for_them_and_nothing_fails() {
    let mut flood = Flood::new(Some(1.4), 24);
    let mut waits = 0;
    for _ in 0..100 {
        for _ in 0..6 {
            flood.batch();
            Merger::relieve(&flood.logs);
        }
        flood.step();
        for steps in 0.. {
            if Unlogged::of(&flood.logs, 0) < Unlogged::Full {
                break;
            }
            assert!(steps < 16 && flood.merger.is_behind(&flood.logs));
            waits += 1;
            flood.step();
        }
    }
    assert!(waits > 10, "{waits}");
}

/// The runs filled their memory before any merge was due, and so stopped the batches for good.
#[test]
fn a_disk_with_room_for_a_merge_and_no_log_still_takes_batches() {
    let mut flood = Flood::of(800_000, Some(1.15), 66);
    for _ in 0..40 {
        flood.batch();
        for steps in 0.. {
            if Unlogged::of(&flood.logs, 0) < Unlogged::Full {
                break;
            }
            assert!(steps < 16);
            flood.step();
        }
    }
    assert!(flood.logs.iter().any(|log| log.written_batch() > BatchNumber(0)));
}

#[test]
fn the_log_of_a_growing_slice_leaves_room_for_its_merge() {
    let rng = &mut rng(5);
    let keys = keys(rng, 4000);
    let mut pair = Pair::new((32, FULL), updates::<BlindRecord>(rng, &keys, 400, 0.0));
    pair.disk.set_capacity(Some(5 * 64 * keys.len() as u64));
    for _ in 0..30 {
        pair.stage(updates(rng, &keys, 1000, 0.0));
        pair.publish();
        Merger::relieve(&[pair.log()]);
    }
    assert!(pair.log().written_batch() < pair.published, "the log has used up its room");
    pair.step().unwrap();
    assert_eq!(pair.log().written_batch(), pair.published);
}

#[test]
fn a_log_is_not_relieved_past_the_round_that_has_yet_to_merge_it() {
    for steps in 1..5 {
        let mut flood = Flood::new(None, 0);
        (0..60).for_each(|_| _ = flood.batch());
        for _ in 0..steps {
            flood.step();
            flood.batch();
            Merger::relieve(&flood.logs);
        }
        assert!(flood.merger.is_in_arrears());
        assert!(flood.logs.iter().any(|log| log.written_batch() == 60 + steps));
        flood.assert_a_power_cut_leaves_one_batch();
    }
}

#[test]
fn a_version_that_is_kept_stays_under_one_that_is_discarded_and_cannot_itself_be() {
    let keys = keys(&mut rng(8), 3);
    let [first, second, third] = [0, 1, 2].map(|at| vec![BlindRecord::new(keys[at], 1)]);
    let mut pair = Pair::new((32, FULL), first);
    pair.stage(second);
    pair.leaves.keep_staged();
    pair.stage(third.clone());
    pair.discard_after(BatchNumber(1));
    pair.stage(third.clone());
    pair.leaves.discard_after(BatchNumber(0));
    assert!(matches!(apply(&mut pair.leaves, &third), Err(Error::Damaged(_))));
}

#[test]
fn changes_are_written_about_twice_and_more_often_on_a_small_disk() {
    let (writes, most) = steady_writes(None);
    assert!((1.9..2.2).contains(&writes) && most < 1.6, "{writes} {most}");
    let (writes, most) = steady_writes(Some(1.4));
    assert!((2.5..4.0).contains(&writes) && most < 1.33, "{writes} {most}");
}

#[test]
fn slices_that_do_not_fit_keep_their_records_and_the_rest_stay_within_the_memory() {
    let disk = MemoryDisk::new();
    let host = Host::inline(disk.clone());
    let mut setup = Setup::new(3, 4, 1);
    setup.settings.largest_batch = 10;
    let genesis = keys(&mut rng(4), 120_000).into_iter().map(|key| BlindRecord::new(key, 1));
    drop(Rig::on(Arc::new(disk.clone()), &setup, genesis));
    let held = [1, 3, 4, 5, 6, 7, 0].map(|memory_mib| {
        setup.settings.memory_mib = memory_mib;
        let store = store(&setup, &disk, &host, (32, FULL));
        let engines = (0..8).map(|slice| open::<BlindRecord>(&store, slice, Choice::Best).0);
        let engines = engines.inspect(|engine| assert!(engine.suits_its_size()));
        let bytes = Vec::from_iter(engines.filter_map(|engine| match engine {
            Engine::Leaves(leaves) => Some(leaves.memory_bytes()),
            Engine::Records(_) => None,
        }));
        assert!(memory_mib == 0 || bytes.iter().sum::<u64>() <= (memory_mib << 20) / 12 * 11);
        bytes.len()
    });
    assert_eq!(held, [0, 2, 4, 5, 7, 8, 8]);

    setup.settings.largest_batch = 1000;
    setup.settings.memory_mib = 7;
    let store = store(&setup, &disk, &host, (32, FULL));
    assert!(!store.prefers_leaves::<BlindRecord>(7), "large batches need the last slice's memory");
}

#[test]
fn a_growing_slice_reuses_its_memory_and_asks_to_be_opened_again() {
    let keys = keys(&mut rng(6), 60_000);
    let records = Vec::from_iter(keys.iter().map(|&key| BlindRecord::new(key, 1)));
    let mut pair = Pair::new((32, FULL), records[..12_000].to_vec());
    for more in records[12_000..].chunks(4000) {
        pair.stage(more.to_vec());
        pair.publish();
    }
    pair.stage(Vec::new());
    assert!(pair.leaves.memory_bytes() < 60_000 * 47 + (80 << 11));
    assert!(!Engine::Leaves(pair.leaves).suits_its_size());
}

#[test]
fn either_engine_goes_on_from_where_the_other_is_even_on_a_full_disk() {
    for is_full in [false, true] {
        let rng = &mut rng(7);
        let keys = keys(rng, 3000);
        let mut pair = Pair::new((32, FULL), updates::<OpenRecord>(rng, &keys, 3000, 0.0));
        (0..3).for_each(|_| pair.stage(updates(rng, &keys, 200, 0.3)));
        pair.publish();
        pair.log().append(BatchNumber::MAX).unwrap();
        pair.disk.set_capacity(is_full.then(|| pair.disk.used_bytes()));
        let store = store(&pair.setup, &pair.disk, &pair.host, pair.bits);
        let (Engine::Records(mut slice), seen) = open::<OpenRecord>(&store, 0, Choice::Records)
        else {
            panic!("it keeps its records")
        };
        pair.rig.discard_after(BatchNumber(2));
        pair.rig.assert_pinned(0, &slice.reader().pin(BatchNumber(2)).unwrap(), &keys[..50]);
        assert!(seen.iter().eq(pair.rig.model().values()));

        for batch in BatchNumber::each(BatchNumber(3)..=BatchNumber(6)) {
            let records = sorted(updates(rng, &keys, 200, 0.3));
            slice.apply_records(batch, &ASSETS, &records).unwrap();
            slice.publish(batch).unwrap();
            pair.rig.stage(records);
        }
        let mut engine = Engine::Records(slice);
        for choice in [Choice::Best, Choice::Best, Choice::Records, Choice::Best] {
            engine = engine.refitted(choice, &ASSETS).unwrap();
            assert_eq!(matches!(engine, Engine::Leaves(_)), choice == Choice::Best);
            assert_eq!(
                (engine.batch(), engine.subtree()),
                (BatchNumber(6), subtree(pair.rig.model()))
            );
        }
        pair.disk.set_capacity(None);
        let Engine::Leaves(leaves) = engine else { panic!("it is held as leaves") };
        leaves.handle().log.append(BatchNumber::MAX).unwrap();
        pair.disk = pair.disk.kill();
        pair.published = BatchNumber(6);
        // Where its changes were held in memory, they were one version, and that is still retained.
        assert_eq!(pair.reopen(), if is_full { 2 } else { 5 });
    }
}
