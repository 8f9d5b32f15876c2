//! The rule that deletes, and the sweep that follows it.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore, StoreErrorKind};
use rootbook_protocol::{BatchNumber, Digest, Slicing};
use rootbook_store::{
    Command, Document, HistoryStore, Layer, Level, Life, Name, Policy, Refusal, Run, Sweeper,
    Swept, Term,
};

use crate::ledger::BOUND;

const HOUR_MS: u64 = 3_600_000;
pub const DAY_MS: u64 = 24 * HOUR_MS;

fn tick(policy: &mut Policy, ms: u64, stored: BatchNumber) {
    policy.apply(&Command::Tick { running_ms: policy.running_ms() + ms, stored }).unwrap();
}

pub fn wait(policy: &mut Policy, ms: u64, stored: BatchNumber) {
    (0..ms / HOUR_MS).for_each(|_| tick(policy, HOUR_MS, stored));
}

fn raise(to: BatchNumber, snapshots: &[BatchNumber]) -> Command {
    Command::RaiseFloor { to, snapshots: snapshots.iter().copied().collect() }
}

#[test]
fn the_floor_waits_for_seven_years_of_running_and_for_every_snapshot() {
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    let stored = BOUND + 100;
    let from = BatchNumber::GENESIS;
    wait(&mut policy, 3000 * DAY_MS, from);
    wait(&mut policy, 8 * DAY_MS, stored);
    assert_eq!(policy.apply(&raise(BOUND, &[BOUND])), Err(Refusal::NotDue(BOUND)));
    let to = BOUND + 64;
    assert_eq!(policy.apply(&Command::Merged { from, to }), Err(Refusal::NotNext(to)));
    policy.apply(&Command::Merged { from, to: BOUND }).unwrap();
    let leap = Command::Tick { running_ms: 9000 * DAY_MS, stored };
    assert_eq!(policy.apply(&leap), Err(Refusal::Leap));

    assert!(policy.keeps(Name::Batch(BatchNumber(1))));
    wait(&mut policy, Policy::DEFAULT_KEEP_MS - 8 * DAY_MS, stored);
    assert!(!policy.keeps(Name::Batch(BOUND)) && policy.due_floor().is_none());
    assert_eq!(policy.tick_every_ms(stored), Some(HOUR_MS));
    wait(&mut policy, HOUR_MS, stored);
    assert_eq!((policy.due_floor(), policy.tick_every_ms(stored)), (Some(BOUND), None));

    let held = BatchNumber(5);
    assert_eq!(policy.apply(&raise(BOUND + 1, &[BOUND + 1])), Err(Refusal::NotDue(BOUND + 1)));
    assert_eq!(policy.apply(&raise(BOUND, &[])), Err(Refusal::NeedsSnapshot(BOUND)));
    policy.apply(&Command::Hold { batch: held, term: None }).unwrap();
    assert_eq!(policy.apply(&raise(BOUND, &[BOUND])), Err(Refusal::NeedsSnapshot(held)));
    policy.apply(&raise(BOUND, &[held, BOUND])).unwrap();
    policy.apply(&Command::Release(held)).unwrap();
    assert_eq!(policy.apply(&Command::Hold { batch: held, term: None }), Err(Refusal::Gone(held)));
    assert!(!policy.keeps(Name::Manifest(Layer::Snapshot(Life::Lasting, held))));
}

#[test]
fn the_floor_follows_any_keep_closely_and_never_early_and_an_edition_stays_small() {
    // How long is kept, and how far apart batches are.
    for (keep_ms, apart_ms) in
        [(30 * DAY_MS, HOUR_MS), (Policy::DEFAULT_KEEP_MS, 500), (60_000, 50)]
    {
        let mut policy = Policy::new(vec![Run::FROM_GENESIS], keep_ms);
        let mut rises = 0;
        while policy.running_ms() < 3 * keep_ms {
            let step_ms = policy.tick_every_ms(BatchNumber(u64::MAX)).unwrap();
            let now_ms = policy.running_ms() + step_ms;
            tick(&mut policy, step_ms, BatchNumber(now_ms / apart_ms));
            if let Some(to) = policy.due_floor() {
                assert!(now_ms - to.0 * apart_ms >= keep_ms);
                policy.apply(&raise(to, &[to])).unwrap();
                rises += 1;
            }
            assert!(now_ms - policy.floor().0 * apart_ms <= keep_ms + keep_ms / 16 + apart_ms);
        }
        let bytes = serde_json::to_string(&policy).unwrap().len();
        println!("keeping {keep_ms} ms: {rises} rises in twice that time, and {bytes} bytes");
        assert!(rises <= 64 && bytes < 8000);
    }
}

#[test]
fn a_hold_lasts_its_time_from_its_command_and_a_repeat_never_shortens_it() {
    let batch = BatchNumber::GENESIS;
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    let hold = |policy: &mut Policy, for_ms: Option<u64>| {
        policy.apply(&Command::Hold { batch, term: for_ms.map(|ms| Term::between(0, ms)) }).unwrap()
    };
    assert_eq!(policy.tick_every_ms(batch), None);
    hold(&mut policy, Some(160_000));
    // All of this hour may have passed before the command.
    tick(&mut policy, HOUR_MS, batch);
    assert_eq!(policy.tick_every_ms(batch), Some(10_000));
    hold(&mut policy, Some(1));
    tick(&mut policy, 1000, batch);
    tick(&mut policy, 159_999, batch);
    assert!(policy.holds().eq([(batch, Some(1))]));
    tick(&mut policy, 1, batch);
    assert_eq!((policy.holds().count(), policy.tick_every_ms(batch)), (0, None));

    hold(&mut policy, None);
    hold(&mut policy, Some(1));
    assert!(policy.holds().eq([(batch, None)]));
    let mut more = (1..).map(|n| policy.apply(&Command::Hold { batch: batch + n, term: None }));
    assert_eq!(more.position(|it| it == Err(Refusal::TooManyHolds)), Some(Policy::MOST_HOLDS - 1));
}

fn cosignatures(batch: BatchNumber) -> Name {
    Name::Document(Document::Cosignatures, batch.round_down(Name::COSIGNED_BATCHES), Digest::ZERO)
}

/// What a receipt at `batch` is made from, if only what was committed as merged is known to be.
fn needs(policy: &Policy, run: Run, batch: BatchNumber) -> Vec<Name> {
    let base = batch.round_down(BOUND.0).min(policy.merged()).max(run.base);
    let mut names = vec![cosignatures(batch), Name::Part(Layer::Snapshot(Life::Lasting, base), 0)];
    if let Some((small, large)) =
        run.span_of(Level::Small, batch).zip(run.span_of(Level::Large, batch))
    {
        names.extend([
            Name::Fronts(small.first),
            Name::Cells(small.first),
            Name::Manifest(Layer::of(large)),
        ]);
        if batch > policy.merged() {
            names.extend([
                Name::Batch(batch),
                Name::Batch(base + 1),
                Name::Manifest(Layer::of(small)),
            ]);
        }
    }
    names
}

#[test]
fn no_earlier_policy_would_remove_what_a_later_one_needs() {
    let at = |blocks: u64, more: u64| BatchNumber(blocks * BOUND.0 + more);
    let runs = vec![
        Run::new(at(0, 64), Some(at(0, 64))),
        Run::new(at(0, 32_768), Some(at(2, 0))),
        Run::new(at(2, 1), Some(at(3, 63))),
        Run::new(at(3, 65), None),
    ];
    let places = [0, 1, 63, 64, 65, 32_768, BOUND.0 - 1];
    let batches: Vec<_> = (0..7).flat_map(|blocks| places.map(|more| at(blocks, more))).collect();
    let mut floors = BTreeSet::new();
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut policy = Policy::new(runs.clone(), 10 * DAY_MS);
        let mut earlier = Vec::new();
        for day in 0..80 {
            let batch = *batches.choose(&mut random).unwrap();
            let to = *batches
                .iter()
                .find(|&&to| to > policy.floor() && policy.run_of(to).is_some())
                .unwrap_or(&batch);
            let command = match random.random_range(0..8) {
                0 => Command::Keep { ms: random.random_range(0..20) * DAY_MS },
                1 => Command::Merged { from: policy.merged(), to: policy.next_milestone() },
                2 | 3 => Command::Hold { batch, term: None },
                4 => Command::Release(batch),
                5 => raise(batch, &[batch]),
                _ => Command::RaiseFloor { to, snapshots: policy.snapshots_for_floor(to) },
            };
            let before = policy.clone();
            assert!(policy.apply(&command).is_ok() || policy == before);
            wait(&mut policy, DAY_MS, at(3, 65 + day * 6000));
            floors.insert(policy.floor());
            earlier.push(policy.clone());
            for &batch in &batches {
                let founded = runs.iter().find(|run| run.contains(batch));
                let Some(run) = policy.run_of(batch) else {
                    assert!(batch < policy.floor() || founded.is_none());
                    continue;
                };
                // The floor never renames a small span, or a large block that is made.
                let span = run.span_of(Level::Small, batch);
                assert!(span.is_none() || span == founded.unwrap().span_of(Level::Small, batch));
                let span = run.span_of(Level::Large, batch).filter(|_| batch <= before.merged());
                let made = before.run_of(batch).unwrap().span_of(Level::Large, batch);
                assert!(span.is_none() || span == made);
                for name in needs(&policy, run, batch) {
                    assert!(earlier.iter().all(|policy| policy.keeps(name)), "seed {seed}: {name}");
                }
            }
        }
    }
    let mut founded = batches.iter().filter(|&&batch| runs.iter().any(|run| run.contains(batch)));
    assert!(founded.all(|batch| floors.contains(batch) || *batch > at(5, 0)));
}

#[tokio::test]
async fn a_sweep_of_ten_million_batches_lists_little_and_spares_strangers_and_locked_objects() {
    let memory = MemoryStore::new(0);
    let store = HistoryStore::new(memory.objects(), LEDGER, Slicing::DEFAULT);
    let fronts =
        (1..10_000_000).step_by(64).map(|first| Name::Fronts(BatchNumber(first)).to_string());
    let others =
        ["anchor/000000/000/000", "kept/fronts/000000/000/notes", "kept/fronts/000000/000/001.1"];
    fronts.chain(others.map(String::from)).for_each(|name| memory.overwrite(&name, Bytes::new()));
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], 0);
    wait(&mut policy, HOUR_MS, BOUND + 100);
    let mut sweeper = Sweeper::default();
    policy.apply(&raise(BOUND, &[BOUND])).unwrap();

    memory
        .set_faults(Faults { refuses_removes: Some(StoreErrorKind::Locked), ..Faults::default() });
    assert_eq!(sweeper.sweep(&store, &policy).await, Ok(Swept { removed: 0, locked: 1999 }));
    // The oldest page again, and then those that the last sweep did not reach.
    assert_eq!(sweeper.sweep(&store, &policy).await, Ok(Swept { removed: 0, locked: 999 + 50 }));
    memory.set_faults(Faults::default());
    assert_eq!(sweeper.sweep(&store, &policy).await, Ok(Swept { removed: 2049, locked: 0 }));
    let requests = memory.requests();
    assert_eq!(sweeper.sweep(&store, &policy).await, Ok(Swept::default()));
    assert_eq!(memory.requests() - requests, 11);
    assert!(memory.contents().keys().take(3).eq([
        others[0],
        others[1],
        "kept/fronts/000000/131/073"
    ]));
}

/// The guard once went by the last tick, and the next added an hour or two to every age.
#[test]
fn a_shorter_keep_is_known_to_remove_whatever_its_first_tick_lets_go() {
    for hours in 0..5 {
        let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
        (1..=hours).for_each(|hour| tick(&mut policy, HOUR_MS, BatchNumber(70 * hour)));
        let stored = BatchNumber(500);
        for keep_ms in (0..8 * HOUR_MS).step_by(HOUR_MS as usize / 4) {
            let foretold = policy.floor_under(keep_ms, stored);
            for uncounted_ms in [1000, HOUR_MS - 1, 2 * HOUR_MS] {
                let mut shorter = policy.clone();
                shorter.apply(&Command::Keep { ms: keep_ms }).unwrap();
                tick(&mut shorter, uncounted_ms, stored);
                assert!(shorter.due_floor() <= foretold, "{keep_ms} ms after {hours} hours");
            }
            assert!(foretold.is_none() || keep_ms <= (hours + 2) * HOUR_MS);
        }
    }
}

/// A proof by time needs the next header's cosignatures, which for one batch in 64 are in another pack.
#[test]
fn a_hold_keeps_the_cosignatures_of_the_next_batch_too() {
    for (held, groups) in
        [(0, &[0][..]), (62, &[0]), (63, &[0, 64]), (64, &[64]), (127, &[64, 128])]
    {
        let held = BatchNumber(held);
        let mut policy = Policy::new(vec![Run::FROM_GENESIS], 0);
        policy.apply(&Command::Hold { batch: held, term: None }).unwrap();
        wait(&mut policy, HOUR_MS, BOUND + 100);
        policy.apply(&raise(BOUND, &[held, BOUND])).unwrap();
        let kept =
            (0..BOUND.0).step_by(64).filter(|&it| policy.keeps(cosignatures(BatchNumber(it))));
        assert_eq!(Vec::from_iter(kept), groups);
    }
}

#[test]
fn a_hold_that_does_not_run_out_calls_for_no_tick_each_second() {
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::KEEP_ALL_MS);
    let (batch, term) = (BatchNumber(1), Some(Term::between(0, Policy::DEFAULT_KEEP_MS)));
    policy.apply(&Command::Hold { batch, term }).unwrap();
    policy.apply(&Command::Tick { running_ms: 1000, stored: batch }).unwrap();
    assert_eq!(policy.tick_every_ms(batch), Some(3_600_000));
}
