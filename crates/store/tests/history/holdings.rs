//! Copying, sweeping, verifying and restoring once each had their own idea of what a backup keeps.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::BatchNumber;
use rootbook_store::{
    Command, Copied, Copier, CopyRetention, History, HistoryError, Layer, Level, Life, Name,
    Policy, Run, Sweeper, Term,
};
use tokio::time::{sleep, timeout};

use crate::ledger::{BOUND, Ledger};
use crate::papers::cosignatures;
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

pub const BASE: BatchNumber = BatchNumber(BOUND.0 - 400);
pub const SHORT_MS: u64 = 5000;
pub const LONG_MS: u64 = Policy::DEFAULT_KEEP_MS;
pub const REQUEST: Duration = Duration::from_millis(2);

type Passing = LocalBoxFuture<'static, Result<Copied, HistoryError>>;

pub struct Site {
    pub tended: Tended,
    pub store: MemoryStore,
    pub backup: MemoryStore,
}

pub fn history(store: &MemoryStore) -> History {
    History::new(store.objects(), LEDGER)
}

pub fn snapshot_part(batch: BatchNumber) -> String {
    Name::Part(Layer::Snapshot(Life::Lasting, batch), 0).to_string()
}

impl Site {
    /// With 20 batches, all backed up.
    pub async fn new(keep_ms: u64) -> Self {
        let ledger = Arc::new(Ledger::new(1, 1, 12, BASE, BOUND + 300));
        let store = MemoryStore::new(1);
        let tended = Tended::found(&ledger, store.objects(), keep_ms).await;
        let site = Self { tended, store, backup: MemoryStore::new(2) };
        site.go_on(20).await;
        site.back_up().await.unwrap();
        site
    }

    pub fn stored(&self) -> BatchNumber {
        *self.tended.stored.lock()
    }

    /// Stores more batches, and has a keeper do all that is then due.
    pub async fn go_on(&self, batches: u64) {
        self.tended
            .store_through((self.stored() + batches).min(self.tended.ledger.last() - 1))
            .await;
        let _keeper = self.tended.start(self.store.objects(), 0, NO_SCRUB);
        sleep(20 * SECOND).await;
    }

    pub async fn keep(&self, ms: u64) {
        self.tended.change(Command::Keep { ms }).await;
    }

    pub async fn pin(&self, batch: BatchNumber) {
        self.tended.change(Command::Hold { batch, term: None }).await;
    }

    pub fn back_up(&self) -> Passing {
        self.back_up_by(CopyRetention::Own)
    }

    /// Each request takes a moment, so that the run can be paused or killed at any.
    pub fn back_up_by(&self, retention: CopyRetention) -> Passing {
        let slow = self.backup.handle();
        slow.set_faults(Faults { delay: REQUEST, jitter: REQUEST, ..Faults::default() });
        let mut copier = Copier::new(history(&self.store), history(&slow));
        copier.keep_by(retention);
        async move { copier.pass().await }.boxed_local()
    }

    pub fn with_a_copy_of_each(&self) -> Self {
        let mut site = self.with_store(self.store.copy());
        site.backup = self.backup.copy();
        site
    }

    pub fn with_store(&self, store: MemoryStore) -> Self {
        let mut tended = self.tended.clone();
        tended.history = history(&store);
        tended.stored = Arc::new(self.stored().into());
        Self { tended, store, backup: self.backup.handle() }
    }

    /// As the nodes' disks refill a lost store: from their newest batch on.
    pub async fn with_a_refilled_store(&self) -> Self {
        let store = MemoryStore::new(3);
        Tended::found(&self.newest_tree(), store.objects(), SHORT_MS).await;
        self.with_store(store)
    }

    pub fn newest_tree(&self) -> Arc<Ledger> {
        let batches = self.tended.ledger.batches.range(self.stored()..=self.stored());
        let batches = batches.map(|(&batch, made)| (batch, made.clone())).collect();
        Arc::new(Ledger { run: Run::new(self.stored(), None), batches })
    }

    pub async fn faults(&self) -> Vec<Name> {
        let ledger = &self.tended.ledger;
        let is_true = |signed: &rootbook_protocol::SignedHeader| {
            *ledger.header(signed.header.batch) == signed.header
        };
        let checked = history(&self.backup).verify_backup(&is_true).await.unwrap();
        checked.faults.iter().chain(&checked.owed).map(|fault| fault.name).collect()
    }

    pub async fn sweep(&self) {
        let kept = self.tended.kept().await;
        Sweeper::default().sweep(&kept.store, &kept.policy).await.unwrap();
    }

    pub async fn restore(&self) -> Arc<Policy> {
        self.restore_all_but(Vec::new()).await
    }

    /// Takes the backup back, sweeps, and checks the ends of every run and each hold.
    pub async fn restore_all_but(&self, lost: Vec<RangeInclusive<BatchNumber>>) -> Arc<Policy> {
        let copier = Copier::new(history(&self.backup), history(&self.store));
        assert_eq!(copier.regain().await, Ok(Ok(lost)));
        self.tended.store_through(self.stored() + 1).await;
        self.tended.catch_up().await;
        let kept = self.tended.kept().await;
        self.sweep().await;
        self.tended.check_ends().await;
        // After a killed run, a backup may have some batches only in blocks.
        if !self.tended.history.verify(&self.tended).await.unwrap().faults.is_empty() {
            self.keep(LONG_MS).await;
            let _keeper = self.tended.start(self.store.objects(), 0, QUICK_SCRUB);
            sleep(60 * SECOND).await;
        }
        self.tended.check_all().await;
        kept.policy
    }
}

pub fn pins(policy: &Policy) -> BTreeSet<BatchNumber> {
    policy.holds().map(|(batch, _)| batch).collect()
}

#[tokio::test(start_paused = true)]
async fn whatever_the_operator_does_and_however_runs_end_a_restore_has_all_that_was_spared() {
    // Each of the last three has shown a fault that the others do not.
    for seed in (0..30).chain([117, 122, 232]) {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        // Under the short one, batches are meant to go, and only pins are spared.
        let meant_ms = [LONG_MS, SHORT_MS][seed as usize % 2];
        let mut site = Site::new(meant_ms).await;
        let mut batches = BTreeSet::from_iter(BASE.through(BASE + 20));
        let mut pinned = BTreeSet::new();
        let mut let_go = BTreeSet::new();
        let mut paused = Vec::<Passing>::new();
        for _ in 0..30 {
            let policy = site.tended.kept().await.policy;
            match random.random_range(0..12) {
                0..3 => site.go_on(random.random_range(1..130)).await,
                3 => {
                    site.pin(BatchNumber(random.random_range(policy.floor().0..=site.stored().0)))
                        .await
                }
                4 => {
                    let Some(batch) = pins(&policy).into_iter().choose(random) else { continue };
                    let_go.extend((batch >= policy.floor()).then_some(batch));
                    site.tended.change(Command::Release(batch)).await;
                }
                5 => {
                    site.keep(if policy.keep_ms() == meant_ms { SHORT_MS } else { meant_ms }).await
                }
                6 | 7 => {
                    site.back_up().await.unwrap();
                    batches.retain(|_| meant_ms == LONG_MS);
                    batches.extend(policy.floor().through(site.stored()));
                    pinned.extend(pins(&policy));
                }
                8 | 9 => {
                    let mut run = site.back_up();
                    if timeout(REQUEST * random.random_range(0..300), &mut run).await.is_err() {
                        paused.extend(random.random_bool(0.6).then_some(run));
                    }
                    assert_eq!(site.faults().await, []);
                }
                10 => {
                    let Some(run) = paused.pop() else { continue };
                    let _its_store_may_have_moved = run.await;
                }
                _ => {
                    let next = MemoryStore::new(seed);
                    Copier::new(history(&site.store), history(&next)).pass().await.unwrap();
                    site = site.with_store(next);
                }
            }
        }
        assert_eq!(site.faults().await, []);
        for site in [site.with_a_refilled_store().await, site] {
            let policy = site.restore().await;
            assert!((&pinned - &let_go).is_subset(&pins(&policy)), "{pinned:?} in {policy:?}");
            for &batch in batches.iter().filter(|_| meant_ms == LONG_MS) {
                assert!(policy.run_of(batch).is_some(), "{batch} in {policy:?}");
            }
        }
    }
}

/// The paused run once took the other's note for outdated, and swept by the other's edition.
#[tokio::test(start_paused = true)]
async fn a_run_that_is_paused_anywhere_removes_nothing_that_a_later_one_spares() {
    for retention in [CopyRetention::Own, CopyRetention::Sources] {
        let first = Site::new(30_000).await;
        first.go_on(130).await;
        first.go_on(0).await;
        first.go_on(0).await;
        let floor = first.tended.kept().await.policy.floor();
        assert!(floor > BASE);
        for requests in (0..).step_by(4) {
            let site = first.with_a_copy_of_each();
            let mut slow = site.back_up_by(retention);
            // Before its first requests, it has not begun.
            if timeout(REQUEST * (8 + requests), &mut slow).await.is_ok() {
                break;
            }
            site.back_up().await.unwrap();
            site.keep(SHORT_MS).await;
            site.go_on(60).await;
            site.back_up().await.unwrap();
            let _its_source_was_swept_under_it = slow.await;
            assert_eq!(site.faults().await, []);
            assert!(site.restore().await.floor() <= floor, "after {requests} requests");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_killed_anywhere_leaves_a_backup_that_verifies() {
    for keep_ms in [LONG_MS, SHORT_MS] {
        let first = Site::new(keep_ms).await;
        first.go_on(80).await;
        first.back_up().await.unwrap();
        for batch in [BASE + 2, BASE + 3, BASE + 4] {
            first.pin(batch).await;
        }
        first.go_on(250).await;
        for requests in (0..).step_by(3) {
            let site = first.with_a_copy_of_each();
            if timeout(REQUEST * requests, site.back_up()).await.is_ok() {
                break;
            }
            assert_eq!(site.faults().await, [], "after {requests} requests");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_expired_and_was_unpinned_between_two_runs_comes_back() {
    for has_seen_the_pin in [true, false] {
        let site = Site::new(SHORT_MS).await;
        site.pin(BASE + 5).await;
        if has_seen_the_pin {
            site.back_up().await.unwrap();
        }
        site.go_on(180).await;
        site.tended.change(Command::Release(BASE + 5)).await;
        assert_eq!(site.back_up().await.unwrap().unpinned, [BASE + 5].into());
        assert_eq!(pins(&*site.restore().await), [BASE + 5].into());
    }
}

/// A run once noted only those that had expired by then, so the others later left the backup too.
#[tokio::test(start_paused = true)]
async fn a_kept_batch_that_was_pinned_and_unpinned_between_two_runs_comes_back() {
    let site = Site::new(SHORT_MS).await;
    let [copied, pinned_again, newer] = [BASE + 5, BASE + 6, BASE + 25];
    site.go_on(10).await;
    let term = Some(Term::between(0, 1000));
    for batch in [copied, pinned_again, newer] {
        let term = term.filter(|_| batch == pinned_again);
        site.tended.change(Command::Hold { batch, term }).await;
        site.tended.change(Command::Release(batch)).await;
    }
    site.tended.change(Command::Hold { batch: pinned_again, term }).await;
    for _ in 0..3 {
        assert_eq!(site.back_up().await.unwrap().unpinned, [copied, newer].into());
        site.go_on(130).await;
    }
    assert!(site.tended.kept().await.policy.floor() > newer);
    assert_eq!(site.faults().await, []);
    let restored = site.restore().await;
    let endless = restored.holds().filter(|(_, left_ms)| left_ms.is_none());
    assert_eq!(Vec::from_iter(endless.map(|(batch, _)| batch)), [copied, newer]);
}

#[tokio::test(start_paused = true)]
async fn pins_of_batches_that_are_still_kept_come_back_unless_they_ran_out() {
    let site = Site::new(LONG_MS).await;
    let [unpinned, shortened, ended] = [BASE + 5, BASE + 6, BASE + 7];
    let hold = |batch, ms| Command::Hold { batch, term: Some(Term::between(0, ms)) };
    site.pin(unpinned).await;
    site.pin(shortened).await;
    site.tended.change(hold(ended, SHORT_MS)).await;
    site.back_up().await.unwrap();
    site.tended.change(Command::Release(unpinned)).await;
    site.tended.change(Command::Release(shortened)).await;
    site.tended.change(hold(shortened, LONG_MS)).await;
    site.go_on(0).await;
    assert_eq!(pins(&site.tended.kept().await.policy), [shortened].into());
    assert_eq!(Vec::from_iter(site.restore().await.holds()), [(unpinned, None), (shortened, None)]);
}

/// A run between the mistake and the restore once said nothing, and the shorter date then stood.
#[tokio::test(start_paused = true)]
async fn a_pin_that_was_replaced_by_a_shorter_one_gets_its_date_back_unless_that_was_meant() {
    let batch = BASE + 5;
    let hold = |ms: Option<u64>| Command::Hold { batch, term: ms.map(|ms| Term::between(0, ms)) };
    for (first_ms, is_meant) in [(None, false), (Some(LONG_MS), false), (None, true)] {
        let site = Site::new(LONG_MS).await;
        site.tended.change(hold(first_ms)).await;
        site.back_up().await.unwrap();
        site.tended.change(Command::Release(batch)).await;
        site.tended.change(hold(Some(LONG_MS / 2))).await;
        for _ in 0..2 {
            assert_eq!(site.back_up().await.unwrap().unpinned, [batch].into());
        }
        if is_meant {
            assert_eq!(site.back_up_by(CopyRetention::Sources).await.unwrap().unpinned, [].into());
        }
        let date = if is_meant { LONG_MS / 2 } else { first_ms.unwrap_or(Term::FOR_EVER_MS) };
        for site in [&site.with_a_refilled_store().await, &site] {
            assert_eq!(Vec::from_iter(site.restore().await.hold_dates()), [(batch, date)]);
        }
        assert_eq!(site.back_up().await.unwrap().unpinned, [].into());
    }
}

#[tokio::test(start_paused = true)]
async fn the_unpin_of_a_kept_batch_outlasts_later_runs_only_if_it_was_meant() {
    let [unpinned, pinned_again] = [BASE + 5, BASE + 6];
    for (is_meant, expires) in [(false, false), (false, true), (true, false), (true, true)] {
        let site = Site::new(SHORT_MS).await;
        site.pin(unpinned).await;
        site.pin(pinned_again).await;
        site.back_up().await.unwrap();
        site.tended.change(Command::Release(unpinned)).await;
        site.tended.change(Command::Release(pinned_again)).await;
        assert_eq!(site.back_up().await.unwrap().unpinned, [unpinned, pinned_again].into());
        let term = Some(Term::between(0, LONG_MS));
        site.tended.change(Command::Hold { batch: pinned_again, term }).await;
        assert_eq!(site.back_up().await.unwrap().unpinned, [unpinned].into());
        if is_meant {
            site.back_up_by(CopyRetention::Sources).await.unwrap();
        }
        for _ in (0..2).filter(|_| expires) {
            site.go_on(130).await;
            assert_eq!(site.back_up().await.unwrap().is_spared, !is_meant);
        }
        assert_eq!(site.faults().await, []);
        for site in [site.with_a_refilled_store().await, site] {
            let endless =
                Vec::from_iter(site.restore().await.holds().map(|it| (it.0, it.1.is_none())));
            let expected = [(unpinned, true), (pinned_again, false)];
            assert_eq!(endless, expected[usize::from(is_meant)..], "{is_meant}, {expires}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pins_that_are_made_or_lengthened_after_a_shorter_retention_come_back() {
    let site = Site::new(LONG_MS).await;
    let term = Some(Term::between(0, LONG_MS));
    site.tended.change(Command::Hold { batch: BASE + 3, term }).await;
    site.back_up().await.unwrap();
    site.keep(LONG_MS / 2).await;
    site.back_up().await.unwrap();
    site.pin(BASE + 3).await;
    site.pin(BASE + 15).await;
    for keep_ms in [LONG_MS / 2, 2 * LONG_MS] {
        site.keep(keep_ms).await;
        site.back_up().await.unwrap();
        let policy = site.with_a_refilled_store().await.restore().await;
        assert_eq!(Vec::from_iter(policy.holds()), [(BASE + 3, None), (BASE + 15, None)]);
        assert_eq!(policy.keep_ms(), keep_ms.max(LONG_MS));
    }
}

#[tokio::test(start_paused = true)]
async fn verifying_names_any_damaged_object_of_the_history_that_only_the_backup_has() {
    let site = Site::new(LONG_MS).await;
    site.pin(BASE + 7).await;
    site.keep(SHORT_MS).await;
    for _ in 0..3 {
        site.go_on(70).await;
        site.back_up().await.unwrap();
    }
    let block = Name::Part(Layer::Block(Level::Small, BASE + 1), 0).to_string();
    for name in [snapshot_part(BASE), block, Name::Batch(BASE + 60).to_string()] {
        let site = site.with_a_copy_of_each();
        site.backup.damage(&name);
        assert_eq!(site.faults().await.len(), 1, "{name}");
    }
    // A block has the same, so the batches after it are no less kept.
    site.backup.lose(&Name::Batch(BASE + 60).to_string());
    let Site { tended, store, backup } = site.with_a_copy_of_each();
    assert_eq!(Copier::new(history(&backup), history(&store)).regain().await, Ok(Ok(Vec::new())));
    assert_eq!(tended.kept().await.policy.runs(), [Run::new(BASE, None)]);
    tended.check_ends().await;

    site.back_up_by(CopyRetention::Sources).await.unwrap();
    site.tended.change(Command::Release(BASE + 7)).await;
    site.back_up().await.unwrap();
    site.backup.damage(&snapshot_part(BASE + 7));
    assert_eq!(site.faults().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_pin_keeps_nothing_else_from_the_backup() {
    let site = Site::new(SHORT_MS).await;
    site.pin(BASE + 7).await;
    site.pin(BASE + 15).await;
    site.go_on(200).await;
    let sound = site.store.contents()[&snapshot_part(BASE + 7)].clone();
    site.store.damage(&snapshot_part(BASE + 7));
    for _ in 0..2 {
        assert!(matches!(site.back_up().await, Err(HistoryError::CopiedAllBut { count: 1, .. })));
        assert_eq!(site.faults().await.len(), 1);
    }
    // The batches from before the floor rose still give the damaged one.
    let policy = site.with_a_refilled_store().await.restore().await;
    assert_eq!(pins(&policy), [BASE + 7, BASE + 15].into());
    assert!(policy.run_of(BASE + 150).is_some());

    site.store.overwrite(&snapshot_part(BASE + 7), sound);
    assert!(!site.back_up().await.unwrap().is_spared);
    assert!(!site.backup.contents().contains_key(&snapshot_part(BASE)));
    assert_eq!(site.faults().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_packs_sound_records_are_copied_and_a_backup_fails_until_it_has_the_rest() {
    let ledger = Arc::new(Ledger::new(1, 1, 12, BatchNumber(0), BatchNumber(0)));
    let store = MemoryStore::new(1);
    let tended = Tended::found(&ledger, store.objects(), LONG_MS).await;
    let site = Site { tended, store, backup: MemoryStore::new(2) };
    let store = site.tended.kept().await.store;
    let signed = cosignatures(10, 1);
    store.put_cosignatures(&signed).await.unwrap();
    let pack = site.tended.names("kept/cosignatures/").await.remove(0);
    site.store.damage(&pack);
    let remains = store.cosignatures_of_group(BatchNumber(0)).await.found;
    assert_eq!(remains.len(), 9);

    let moved = MemoryStore::new(6);
    let copied = Copier::new(history(&site.store), history(&moved)).pass().await;
    assert_eq!(copied.unwrap().passed_over.len(), 1);
    for _ in 0..2 {
        assert!(matches!(site.back_up().await, Err(HistoryError::CopiedAllBut { count: 1, .. })));
        assert_eq!(site.faults().await, [Name::parse(&pack).unwrap()]);
    }
    for copy in [&moved, &site.backup] {
        let copy = history(copy).current().await.unwrap().store;
        assert_eq!(copy.cosignatures_of_group(BatchNumber(0)).await.found, remains);
    }
    // If nobody can sign the rest again, the operator gives it up.
    let given_up = site.with_a_copy_of_each();
    let trace = site.tended.names("kept/traces-of-cosignatures/").await.remove(0);
    given_up.store.lose(&trace);
    given_up.backup.lose(&trace);
    assert_eq!(given_up.back_up().await.unwrap().passed_over.len(), 1);
    assert_eq!(given_up.faults().await, []);

    let lost = Vec::from_iter(signed.into_iter().filter(|one| !remains.contains(one)));
    store.put_cosignatures(&lost).await.unwrap();
    site.back_up().await.unwrap();
    assert_eq!(site.faults().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_backup_verifies_without_an_object_just_if_others_have_the_same() {
    let site = Site::new(LONG_MS).await;
    site.go_on(380).await;
    let first = (BASE + 100).round_down(64) + 1;
    site.store.lose(&Name::Manifest(Layer::Block(Level::Small, first)).to_string());
    site.store.lose(&Name::Batch(first + 70).to_string());
    site.back_up().await.unwrap();
    assert_eq!(site.faults().await, []);
    site.backup.lose(&Name::Manifest(Layer::Block(Level::Large, BASE + 1)).to_string());
    assert!(site.faults().await.contains(&Name::Batch(first + 70)));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_put_back_to_before_the_floor_loses_no_batch_to_a_backup() {
    let site = Site::new(SHORT_MS).await;
    let early = site.store.copy();
    site.go_on(200).await;
    site.keep(LONG_MS).await;
    site.go_on(100).await;
    site.back_up().await.unwrap();

    let site = site.with_store(early);
    site.newest_tree().put_base(&site.tended.kept().await.store).await.unwrap();
    site.tended.change(Command::NewRun { last: BASE + 20, base: site.stored() }).await;
    site.pin(BASE + 9).await;
    let policy = site.restore().await;
    assert_eq!(policy.runs(), [Run::new(BASE, Some(BASE + 20)), Run::new(BASE + 120, None)]);
    assert_eq!(pins(&policy), [BASE + 9].into());
}

#[tokio::test(start_paused = true)]
async fn a_floor_inside_a_large_block_and_past_the_backups_end_keeps_no_batch_out() {
    let site = Site::new(LONG_MS).await;
    site.go_on(430).await;
    site.keep(SHORT_MS).await;
    site.go_on(0).await;
    site.keep(LONG_MS).await;
    // The store's block still has the deltas between the two.
    assert_eq!(site.restore().await.runs(), [Run::new(BASE, None)]);
}

/// The proof servers once deleted their copies, since only the hold came back.
#[tokio::test(start_paused = true)]
async fn a_pin_that_comes_back_is_served_again_unless_only_its_serving_was_ended() {
    let site = Site::new(LONG_MS).await;
    let [served, no_longer] = [BASE + 5, BASE + 6];
    for batch in [served, no_longer] {
        site.pin(batch).await;
        site.tended.change(Command::Serve(batch)).await;
    }
    site.back_up().await.unwrap();
    let refilled = site.with_a_refilled_store().await;
    assert_eq!(*refilled.restore().await.served(), [served, no_longer].into());

    site.tended.change(Command::Release(served)).await;
    site.tended.change(Command::StopServing(no_longer)).await;
    assert_eq!(*site.restore().await.served(), [served].into());
}

/// The stand-in for it once had the floor from before the restore, and a sweep took all that had come back.
#[tokio::test(start_paused = true)]
async fn what_a_restore_brought_back_outlasts_the_loss_of_the_newest_edition() {
    let site = Site::new(LONG_MS).await;
    site.back_up().await.unwrap();
    let site = site.with_a_refilled_store().await;
    let regained = site.restore().await;
    let newest = Name::Policy(site.tended.kept().await.edition).to_string();
    site.store.damage(&newest);
    site.store.damage(&format!("{newest}.1"));
    let store = history(&site.store);
    assert_eq!(store.mend_policy(None).await, Ok(true));
    assert_eq!(store.current().await.unwrap().policy.runs(), regained.runs());
}
