//! A second store that follows the first.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::BatchNumber;
use rootbook_store::{
    Command, Copier, CopyRetention, Document, History, HistoryError, Layer, Level, Life, Name,
    Policy, Run, Sweeper,
};

use crate::ledger::{BOUND, Ledger};

const HOUR_MS: u64 = 3_600_000;
const HELD: BatchNumber = BatchNumber(BOUND.0 - 30);

fn history(store: &MemoryStore) -> History {
    History::new(store.objects(), LEDGER)
}

fn copier(from: &MemoryStore, to: &MemoryStore) -> Copier {
    Copier::new(history(from), history(to))
}

fn sweeping_copier(from: &MemoryStore, to: &MemoryStore) -> Copier {
    let mut copier = copier(from, to);
    copier.keep_by(CopyRetention::Sources);
    copier
}

/// All but a backup's note of its last sweep.
fn objects(copy: &MemoryStore) -> BTreeMap<String, Bytes> {
    copy.contents().into_iter().filter(|(name, _)| !name.starts_with("swept/")).collect()
}

/// A store with the ledger's first ten batches.
async fn young(ledger: &Ledger) -> MemoryStore {
    let source = MemoryStore::new(1);
    let store = ledger.open(source.objects());
    ledger.put_base(&store).await.unwrap();
    for batch in (ledger.run.base + 1).through(ledger.run.base + 10) {
        ledger.put_batch(&store, batch).await.unwrap();
    }
    history(&source).found(store.slicing(), Policy::new(vec![ledger.run], 0)).await.unwrap();
    source
}

/// Adds the rest, and lets all before the bound go but for one hold.
async fn age(ledger: &Ledger, source: &MemoryStore) {
    let store = ledger.open(source.objects());
    ledger.write_everything(&store).await;
    let headers: Vec<_> = ledger.batches.values().map(|(draft, _)| draft.sign().signed).collect();
    store.put_headers(&headers).await.unwrap();
    store.put_document(Document::Cosignatures, HELD, Bytes::from("signed")).await.unwrap();
    store.derive_snapshot(ledger.run, Life::Lasting, ledger.header(HELD)).await.unwrap();
    for command in [
        Command::Hold { batch: HELD, term: None },
        Command::Merged { from: ledger.run.base, to: BOUND },
        Command::Tick { running_ms: HOUR_MS, stored: BOUND + 100 },
        Command::RaiseFloor { to: BOUND, snapshots: BTreeSet::from([HELD, BOUND]) },
    ] {
        history(source).change(&command).await.unwrap().unwrap();
    }
    Sweeper::default()
        .sweep(&store, &history(source).current().await.unwrap().policy)
        .await
        .unwrap();
}

/// Checks the newest batch that the store seems to have, and gives it.
async fn newest(ledger: &Ledger, store: &MemoryStore) -> BatchNumber {
    let kept = history(store).current().await.unwrap();
    let last = kept.last_batch().await.unwrap();
    ledger.check_batch(&kept.store, kept.policy.newest_run(), last).await.unwrap();
    last
}

#[tokio::test]
async fn a_copy_follows_its_source_through_packing_and_sweeping_and_takes_only_what_is_new() {
    let ledger = Ledger::around_the_bound(1, 2, 60);
    let source = young(&ledger).await;
    let copy = MemoryStore::new(2);
    let mut following = sweeping_copier(&source, &copy);
    assert_eq!(following.pass().await.unwrap().newest.batch(), ledger.run.base + 10);
    assert_eq!(objects(&copy), source.contents());

    ledger.write_everything(&ledger.open(source.objects())).await;
    assert_eq!(following.pass().await.unwrap().newest.batch(), ledger.last());
    assert_eq!(objects(&copy), source.contents());

    age(&ledger, &source).await;
    assert_eq!(following.pass().await.unwrap().passed_over, []);
    assert_eq!(objects(&copy), source.contents());
    assert_eq!(copier(&source, &copy).pass().await.unwrap().objects, 0);

    let late = MemoryStore::new(3);
    copier(&source, &late).pass().await.unwrap();
    assert_eq!(late.contents(), source.contents());
}

#[tokio::test]
async fn a_pass_that_is_cut_short_anywhere_leaves_a_whole_copy() {
    let ledger = Ledger::around_the_bound(2, 1, 30);
    let source = young(&ledger).await;
    let first = MemoryStore::new(2);
    copier(&source, &first).pass().await.unwrap();
    age(&ledger, &source).await;
    let mut cuts = 0;
    for seed in 0..8 {
        let copy = MemoryStore::new(seed);
        copier(&first, &copy).pass().await.unwrap();
        let failing = copy.handle();
        failing.set_faults(Faults { fails: 0.02, fails_but_lands: 0.02, ..Faults::default() });
        while sweeping_copier(&source, &failing).pass().await.is_err() {
            assert!(newest(&ledger, &copy).await >= ledger.run.base + 10);
            cuts += 1;
        }
        let names = |store: &MemoryStore| -> BTreeSet<_> {
            objects(store).keys().map(|text| Name::parse(text).unwrap().to_string()).collect()
        };
        assert_eq!(names(&copy), names(&source));
    }
    assert!(cuts > 20);
}

#[tokio::test]
async fn a_source_that_is_emptied_put_back_or_forked_changes_nothing() {
    let ledger = Ledger::around_the_bound(3, 1, 30);
    let source = young(&ledger).await;
    let earlier = source.copy();
    ledger.upload(&ledger.open(source.objects())).await;
    let copy = MemoryStore::new(2);
    copier(&source, &copy).pass().await.unwrap();
    let before = copy.contents();

    let other = Ledger::around_the_bound(4, 1, 30);
    let forked = young(&other).await;
    age(&other, &forked).await;
    let refusal = async |source| copier(source, &copy).pass().await.err().unwrap();
    let emptied = MemoryStore::new(3);
    assert_eq!(refusal(&emptied).await, HistoryError::Unfounded);
    assert!(matches!(refusal(&earlier).await, HistoryError::Behind(_)));
    assert!(matches!(refusal(&forked).await, HistoryError::OtherHeader(_)));
    assert_eq!(copy.contents(), before);

    // Put back to before a hold, it goes on to a policy that would sweep the held batch.
    let without_hold = source.copy();
    let hold = Command::Hold { batch: HELD + 1, term: None };
    history(&source).change(&hold).await.unwrap().unwrap();
    copier(&source, &copy).pass().await.unwrap();
    age(&ledger, &without_hold).await;
    assert!(matches!(refusal(&without_hold).await, HistoryError::Behind(_)));
    assert_eq!(copy.contents(), source.contents());
}

#[tokio::test]
async fn damage_is_not_copied_and_a_policy_that_relies_on_it_sweeps_nothing() {
    let ledger = Ledger::around_the_bound(5, 1, 30);
    let source = young(&ledger).await;
    let copy = MemoryStore::new(2);
    copier(&source, &copy).pass().await.unwrap();
    let before = copy.contents();
    age(&ledger, &source).await;
    let sound = source.contents();
    let part = Name::Part(Layer::Snapshot(Life::Lasting, HELD), 0);

    let floor = Name::Part(Layer::Snapshot(Life::Lasting, BOUND), 0);
    let mut backing_up = copier(&source, &copy);
    backing_up.keep_by(CopyRetention::Own);

    source.damage(&part.to_string());
    source.damage(&floor.to_string());
    let failure = backing_up.pass().await.err().unwrap();
    assert!(matches!(failure, HistoryError::Damaged { name, .. } if name == floor));
    assert_eq!(newest(&ledger, &copy).await, ledger.run.base + 10);

    source.overwrite(&floor.to_string(), sound[&floor.to_string()].clone());
    source.damage(&Name::Batch(BOUND + 3).to_string());
    let failure = backing_up.pass().await.err().unwrap();
    assert!(failure.to_string().contains(&part.to_string()), "{failure}");
    let after = copy.contents();
    assert!(before.iter().all(|(name, bytes)| after[name] == bytes));
    assert_eq!(newest(&ledger, &copy).await, ledger.last());

    source.overwrite(&part.to_string(), sound[&part.to_string()].clone());
    assert_eq!(copier(&source, &copy).pass().await.unwrap().passed_over.len(), 1);
    assert_eq!(newest(&ledger, &copy).await, ledger.last());

    let part = Name::Part(Layer::Snapshot(Life::Lasting, BOUND), 0);
    copy.damage(&part.to_string());
    copier(&source, &copy).mend(part).await.unwrap();
    let kept = history(&copy).current().await.unwrap();
    ledger.check(&kept.store, kept.policy.newest_run(), 9).await.unwrap();
}

#[tokio::test]
async fn a_first_backup_takes_all_but_a_damaged_large_block_and_fails_until_it_has_that() {
    let ledger = Ledger::around_the_bound(6, 1, 30);
    let source = young(&ledger).await;
    ledger.write_everything(&ledger.open(source.objects())).await;
    let merged = Command::Merged { from: ledger.run.base, to: BOUND };
    let kept = history(&source).change(&merged).await.unwrap().unwrap();
    Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
    let sound = source.contents();
    let part = Name::Part(Layer::Block(Level::Large, ledger.run.base + 1), 0).to_string();
    source.damage(&part);

    let copy = MemoryStore::new(2);
    for held in [BOUND + 1, BOUND + 2] {
        history(&source).change(&Command::Hold { batch: held, term: None }).await.unwrap().unwrap();
        let failure = sweeping_copier(&source, &copy).pass().await.err().unwrap();
        assert!(failure.to_string().contains(&part), "{failure}");
        assert_eq!(newest(&ledger, &copy).await, ledger.last());
        assert_eq!(history(&copy).current().await.unwrap().policy.holds().last().unwrap().0, held);
    }
    // A store that is moved takes the damage along, with all that is sound of that block.
    let moved = MemoryStore::new(3);
    assert_eq!(copier(&source, &moved).pass().await.unwrap().passed_over.len(), 1);
    assert_eq!(moved.contents(), source.contents());

    source.overwrite(&part, sound[&part].clone());
    copier(&source, &copy).pass().await.unwrap();
    let copied = copy.contents();
    assert!(sound.iter().all(|(name, bytes)| copied[name] == bytes));
}

/// As when the disks have refilled a lost store from `base` on, and the keeper has packed that.
async fn founded_again(ledger: &Ledger, base: BatchNumber) -> MemoryStore {
    let later = Ledger { run: Run::new(base, None), batches: ledger.batches.clone() };
    let store = young(&later).await;
    later.write_everything(&later.open(store.objects())).await;
    if base < BOUND {
        let merged = Command::Merged { from: base, to: BOUND };
        let kept = history(&store).change(&merged).await.unwrap().unwrap();
        Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
    }
    store
}

#[tokio::test]
async fn a_store_that_was_founded_again_takes_back_a_backups_batches_and_holds() {
    let ledger = Ledger::around_the_bound(7, 1, 30);
    let backup = young(&ledger).await;
    let end = ledger.run.base + 10;
    history(&backup).change(&Command::Hold { batch: end - 8, term: None }).await.unwrap().unwrap();
    for base in [end - 5, end - 4, end - 1, end, end + 1, BOUND + 3] {
        let store = founded_again(&ledger, base).await;
        for _ in 0..2 {
            assert_eq!(copier(&backup, &store).regain().await, Ok(Ok(Vec::new())));
        }
        let kept = history(&store).current().await.unwrap();
        Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
        assert_eq!(Vec::from_iter(kept.policy.holds()), [(end - 8, None)]);
        assert_eq!(kept.policy.runs().len(), if base <= end { 1 } else { 2 });
        assert_eq!(kept.last_packed().await.unwrap(), BOUND + 64);
        for batch in ledger.run.base.through(ledger.last()) {
            match kept.policy.run_of(batch) {
                Some(run) => ledger.check_batch(&kept.store, run, batch).await.unwrap(),
                None => assert!(end < batch && batch < base),
            }
        }
    }
}

#[tokio::test]
async fn a_hold_below_a_backups_floor_is_taken_back_too() {
    let ledger = Ledger::around_the_bound(8, 1, 30);
    let backup = young(&ledger).await;
    age(&ledger, &backup).await;
    for base in [HELD + 5, BOUND + 5] {
        let store = founded_again(&ledger, base).await;
        assert_eq!(copier(&backup, &store).regain().await, Ok(Ok(Vec::new())));
        let kept = history(&store).current().await.unwrap();
        Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
        for batch in base.min(BOUND).through(ledger.last()).chain([HELD]) {
            let run = kept.policy.run_of(batch).unwrap();
            ledger.check_batch(&kept.store, run, batch).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_store_that_has_dropped_its_batches_own_objects_takes_older_ones_back_all_the_same() {
    let ledger = Ledger::around_the_bound(7, 1, 30);
    let backup = young(&ledger).await;
    let base = ledger.run.base + 5;
    let store = founded_again(&ledger, base).await;
    let history = history(&store);
    for hours in 1..=9 * 24 {
        let tick = Command::Tick { running_ms: hours * 3_600_000, stored: BOUND + 100 };
        history.change(&tick).await.unwrap().unwrap();
    }
    assert_eq!(copier(&backup, &store).regain().await, Ok(Ok(Vec::new())));
    let kept = history.current().await.unwrap();
    Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
    assert_eq!(kept.policy.runs(), [ledger.run]);
    for batch in ledger.run.base.through(ledger.last()) {
        ledger.check_batch(&kept.store, kept.policy.newest_run(), batch).await.unwrap();
    }
}
