//! The rule that deletes, and the sweep that follows it.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootbook_archive::{
    Command, Document, HistoryStore, Layer, Level, Life, Name, Policy, Refusal, Run, Swept,
};
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore, StoreErrorKind};
use rootbook_protocol::{BatchNumber, Digest, Slicing};

use crate::ledger::BOUND;

const HOUR_MS: u64 = 3_600_000;
pub const DAY_MS: u64 = 24 * HOUR_MS;

pub fn wait(policy: &mut Policy, ms: u64) {
    for _ in 0..ms / HOUR_MS {
        policy.apply(&Command::Tick { running_ms: policy.running_ms() + HOUR_MS }).unwrap();
    }
}

fn raise(to: BatchNumber, snapshots: &[BatchNumber]) -> Command {
    Command::RaiseFloor { to, snapshots: snapshots.iter().copied().collect() }
}

#[test]
fn the_floor_waits_for_seven_years_of_running_and_for_every_snapshot() {
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    wait(&mut policy, 3000 * DAY_MS);
    assert_eq!(policy.apply(&raise(BOUND, &[BOUND])), Err(Refusal::NotDue(BOUND)));
    assert!(policy.keeps(Name::Batch(BatchNumber(1))));
    assert_eq!(
        policy.apply(&Command::Merged { to: BOUND + 64 }),
        Err(Refusal::NotNext(BOUND + 64))
    );
    policy.apply(&Command::Merged { to: BOUND }).unwrap();
    assert_eq!(policy.apply(&Command::Tick { running_ms: 9000 * DAY_MS }), Err(Refusal::Leap));

    wait(&mut policy, 8 * DAY_MS);
    assert!(policy.keeps(Name::Batch(BOUND)));
    wait(&mut policy, Policy::DEFAULT_KEEP_MS - 8 * DAY_MS);
    assert!(!policy.keeps(Name::Batch(BOUND)) && policy.due_floor().is_none());
    wait(&mut policy, HOUR_MS);
    assert_eq!(policy.due_floor(), Some(BOUND));

    let held = BatchNumber(5);
    assert_eq!(policy.apply(&raise(held, &[held])), Err(Refusal::NotDue(held)));
    assert_eq!(policy.apply(&raise(BOUND, &[])), Err(Refusal::NeedsSnapshot(BOUND)));
    policy.apply(&Command::Hold { batch: held, for_ms: None }).unwrap();
    assert_eq!(policy.apply(&raise(BOUND, &[BOUND])), Err(Refusal::NeedsSnapshot(held)));
    policy.apply(&raise(BOUND, &[held, BOUND])).unwrap();
    policy.apply(&Command::Release(held)).unwrap();
    assert_eq!(
        policy.apply(&Command::Hold { batch: held, for_ms: None }),
        Err(Refusal::Gone(held))
    );
    assert!(!policy.keeps(Name::Manifest(Layer::Snapshot(Life::Lasting, held))));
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
        Run { base: at(0, 64), last: Some(at(0, 64)) },
        Run { base: at(0, 32_768), last: Some(at(2, 0)) },
        Run { base: at(2, 1), last: Some(at(3, 63)) },
        Run { base: at(3, 65), last: None },
    ];
    let places = [0, 1, 63, 64, 65, 32_768, BOUND.0 - 1];
    let batches: Vec<_> = (0..7).flat_map(|blocks| places.map(|more| at(blocks, more))).collect();
    let mut floors = BTreeSet::new();
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut policy = Policy::new(runs.clone(), 10 * DAY_MS);
        let mut earlier = Vec::new();
        for _ in 0..80 {
            let batch = *batches.choose(&mut random).unwrap();
            let to = policy.due_floor().unwrap_or(batch);
            let command = match random.random_range(0..8) {
                0 => Command::Keep { ms: random.random_range(0..20) * DAY_MS },
                1 => Command::Merged { to: policy.next_milestone() },
                2 | 3 => Command::Hold { batch, for_ms: None },
                4 => Command::Release(batch),
                5 => raise(batch, &[batch]),
                _ => Command::RaiseFloor { to, snapshots: policy.snapshots_for_floor(to) },
            };
            let before = policy.clone();
            assert!(policy.apply(&command).is_ok() || policy == before);
            wait(&mut policy, DAY_MS);
            floors.insert(policy.floor());
            earlier.push(policy.clone());
            for &batch in &batches {
                let founded = runs.iter().find(|run| run.contains(batch));
                let Some(run) = policy.run_of(batch) else {
                    assert!(batch < policy.floor() || founded.is_none());
                    continue;
                };
                // The floor never cuts into a block, which would change its name.
                let span = run.span_of(Level::Large, batch);
                assert!(span.is_none() || span == founded.unwrap().span_of(Level::Large, batch));
                for name in needs(&policy, run, batch) {
                    assert!(earlier.iter().all(|policy| policy.keeps(name)), "seed {seed}: {name}");
                }
            }
        }
    }
    assert!(floors.iter().take(7).eq(&[
        at(0, 64),
        at(0, 32_768),
        at(1, 0),
        at(2, 0),
        at(2, 1),
        at(3, 0),
        at(3, 65)
    ]));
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
    policy.apply(&Command::Merged { to: BOUND }).unwrap();
    wait(&mut policy, HOUR_MS);
    policy.apply(&raise(BOUND, &[BOUND])).unwrap();

    memory
        .set_faults(Faults { refuses_removes: Some(StoreErrorKind::Locked), ..Faults::default() });
    assert_eq!(store.sweep(&policy).await, Ok(Swept { removed: 0, locked: 1999 }));
    memory.set_faults(Faults::default());
    assert_eq!(store.sweep(&policy).await, Ok(Swept { removed: 2049, locked: 0 }));
    let requests = memory.requests();
    assert_eq!(store.sweep(&policy).await, Ok(Swept::default()));
    assert_eq!(memory.requests() - requests, 10);
    assert!(memory.contents().keys().take(3).eq([
        others[0],
        others[1],
        "kept/fronts/000000/131/073"
    ]));
}
