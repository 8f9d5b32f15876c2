//! A restore once took the backup's runs or kept the store's. It must leave all that either could prove.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::{BatchNumber, Cosignature, Form, PublicKey, SignedHeader, SigningKey};
use rootbook_store::{
    BackupEditions, Command, Copier, Cosigner, Coverage, HistoryError, Name, Run,
};
use tokio::time::timeout;

use crate::holdings::{BASE, LONG_MS, REQUEST, SHORT_MS, Site, history, pins, snapshot_part};
use crate::ledger::BOUND;

impl Site {
    /// Says whether it ended before it was killed.
    async fn restore_for(&self, requests: u32) -> bool {
        let slow = self.store.handle();
        slow.set_faults(Faults { delay: REQUEST, ..Faults::default() });
        let copier = Copier::new(history(&self.backup), history(&slow));
        timeout(REQUEST * requests, copier.regain()).await.is_ok()
    }

    /// Kills a restore after every `step`th request, checks that the store's own batches are unharmed,
    /// and repeats it.
    async fn restores_however_killed_to(&self, step: usize, runs: &[Run]) {
        for requests in (0..).step_by(step) {
            let site = self.with_a_copy_of_each();
            let has_ended = site.restore_for(requests).await;
            let kept = site.tended.kept().await;
            let is_regained = kept.policy.runs() == runs;
            for run in kept.policy.runs() {
                let batch = run.last.unwrap_or((run.base + 20).min(site.stored()));
                site.tended.ledger.check_batch(&kept.store, run, batch).await.unwrap();
            }
            assert_eq!(site.restore().await.runs(), runs, "after {requests} requests");
            if has_ended || is_regained {
                break;
            }
        }
    }

    /// With the deltas from `first` on, as the nodes' caches had them.
    async fn with_a_store_refilled_from(&self, first: BatchNumber) -> Self {
        let site = self.with_a_refilled_store().await;
        let store = site.tended.kept().await.store;
        for batch in first.through(site.stored()) {
            site.tended.ledger.put_batch(&store, batch).await.unwrap();
        }
        site
    }

    async fn age_nine_days(&self) {
        let start_ms = self.tended.kept().await.policy.running_ms();
        for hours in (2..=9 * 24).step_by(2) {
            let running_ms = start_ms + hours * 3_600_000;
            self.tended.change(Command::Tick { running_ms, stored: self.stored() }).await;
        }
        self.sweep().await;
    }

    /// The store is refilled, is put back to `earlier` with or without a gap, or stays.
    async fn after_a_disaster(&self, earlier: &Self, random: &mut SmallRng) -> Self {
        let cached = BatchNumber(random.random_range(BASE.0 + 1..=self.stored().0));
        match random.random_range(0..4) {
            0 => self.with_a_store_refilled_from(cached).await,
            1 => self.with_store(earlier.store.copy()),
            2 if earlier.stored() < self.stored() => {
                let site = self.with_store(earlier.store.copy());
                site.newest_tree().put_base(&site.tended.kept().await.store).await.unwrap();
                site.tended
                    .change(Command::NewRun { last: earlier.stored(), base: self.stored() })
                    .await;
                site
            }
            _ => self.with_store(self.store.handle()),
        }
    }

    fn with_no_backup(self) -> Self {
        Self { backup: MemoryStore::new(9), ..self }
    }
}

fn lose_all(store: &MemoryStore, folder: &str) {
    store
        .contents()
        .keys()
        .filter(|name| name.starts_with(folder))
        .for_each(|name| store.lose(name));
}

#[tokio::test(start_paused = true)]
async fn a_backups_run_goes_on_through_the_deltas_that_a_refill_has_left() {
    let site = Site::new(LONG_MS).await;
    site.go_on(100).await;
    let joined = site.with_a_store_refilled_from(BASE + 21).await;
    joined.tended.store_through(BASE + 160).await;
    joined.tended.catch_up().await;
    joined.restores_however_killed_to(9, &[Run::new(BASE, None)]).await;

    let holed = site.with_a_store_refilled_from(BASE + 10).await;
    holed.store.damage(&Name::Batch(BASE + 90).to_string());
    let runs = [Run::new(BASE, Some(BASE + 89)), Run::new(BASE + 120, None)];
    assert_eq!(holed.restore().await.runs(), runs);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ends_before_the_backups_floor_keeps_its_batches_and_gets_the_backups() {
    let site = Site::new(LONG_MS).await.with_no_backup();
    let early = site.store.copy();
    site.keep(SHORT_MS).await;
    site.go_on(200).await;
    site.keep(LONG_MS).await;
    site.back_up().await.unwrap();
    let runs = [Run::new(BASE, Some(BASE + 20)), Run::new(BASE + 120, None)];
    let editions = Copier::new(history(&site.backup), history(&early)).use_of_editions().await;
    assert_eq!(editions, Ok(BackupEditions::OnlyRead));
    site.with_store(early).restores_however_killed_to(9, &runs).await;
}

#[tokio::test(start_paused = true)]
async fn a_gap_between_merged_blocks_is_filled_however_the_restore_is_killed() {
    let site = Site::new(LONG_MS).await;
    let early = site.store.copy();
    site.go_on(360).await;
    site.back_up().await.unwrap();
    let site = site.with_store(early);
    site.newest_tree().put_base(&site.tended.kept().await.store).await.unwrap();
    site.tended.change(Command::NewRun { last: BASE + 20, base: site.stored() }).await;
    site.go_on(130).await;
    site.age_nine_days().await;
    assert!(!site.store.contents().contains_key(&Name::Batch(BOUND).to_string()));
    site.restores_however_killed_to(70, &[Run::new(BASE, None)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_right_after_an_unpin_brings_the_batch_back() {
    let site = Site::new(SHORT_MS).await;
    site.pin(BASE + 5).await;
    site.go_on(180).await;
    site.back_up().await.unwrap();
    site.tended.change(Command::Release(BASE + 5)).await;
    site.sweep().await;
    assert_eq!(pins(&*site.restore().await), [BASE + 5].into());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_in_the_backup_costs_only_the_batches_that_need_it() {
    let first = Site::new(SHORT_MS).await.with_no_backup();
    first.pin(BASE + 7).await;
    first.pin(BASE + 9).await;
    first.go_on(400).await;
    first.keep(LONG_MS).await;
    first.back_up().await.unwrap();
    first.go_on(10).await;
    let floor = first.tended.kept().await.policy.floor();
    for (name, lost) in [
        (snapshot_part(BASE + 7), BASE + 7..=BASE + 7),
        (snapshot_part(floor), floor..=BOUND - 1),
        (Name::Batch(BOUND + 15).to_string(), BOUND + 15..=BOUND + 20),
    ] {
        let site = first.with_a_copy_of_each().with_a_refilled_store().await;
        site.backup.damage(&name);
        let mut held = BTreeSet::from([BASE + 7, BASE + 9]);
        held.retain(|batch| !lost.contains(batch));
        assert_eq!(pins(&*site.restore_all_but(vec![lost]).await), held);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_lost_a_folder_or_its_older_editions_gets_them_back() {
    let first = Site::new(LONG_MS).await;
    first.pin(BASE + 3).await;
    first.go_on(470).await;
    first.sweep().await;
    first.back_up().await.unwrap();
    for folder in ["kept/", "recent/", &Name::Policy(0).to_string(), &Name::Policy(1).to_string()] {
        let site = first.with_a_copy_of_each();
        lose_all(&site.store, folder);
        let left = Copier::new(history(&site.backup), history(&site.store)).regain().await;
        assert_eq!(left, Ok(Ok(Vec::new())));
        assert!(site.store.contents() == first.store.contents(), "{folder}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_batch_is_never_taken_for_the_end() {
    let first = Site::new(LONG_MS).await;
    first.go_on(55).await;
    first.back_up().await.unwrap();
    for lost in [17, 18, 20, 24, 32, 33, 48, 74].map(|place| Name::Batch(BASE + place)) {
        let site = first.with_a_copy_of_each();
        site.backup.lose(&lost.to_string());
        site.store.lose(&lost.to_string());
        assert_eq!(site.faults().await, [lost]);
        let checked = history(&site.store).verify(&|_: &SignedHeader| true).await.unwrap();
        assert_eq!(Vec::from_iter(checked.faults.iter().map(|fault| fault.name)), [lost]);

        let moved = MemoryStore::new(4);
        Copier::new(history(&site.store), history(&moved)).pass().await.unwrap();
        assert!(moved.contents() == site.store.contents());
    }
    first.store.lose(&Name::Batch(BASE + 24).to_string());
    let failure = first.with_no_backup().back_up().await.err();
    assert_eq!(failure, Some(HistoryError::Missing(Name::Batch(BASE + 24))));
}

#[tokio::test(start_paused = true)]
async fn a_backup_does_without_the_first_edition() {
    let site = Site::new(LONG_MS).await.with_no_backup();
    site.pin(BASE + 3).await;
    lose_all(&site.store, &Name::Policy(0).to_string());
    for _ in 0..2 {
        site.back_up().await.unwrap();
    }
    assert_eq!(site.faults().await, []);
    assert_eq!(pins(&*site.with_a_refilled_store().await.restore().await), [BASE + 3].into());
}

#[tokio::test(start_paused = true)]
async fn a_backup_takes_the_snapshot_that_makes_up_for_a_damaged_one() {
    let site = Site::new(LONG_MS).await.with_no_backup();
    site.store.damage(&snapshot_part(BASE));
    site.newest_tree().put_base(&site.tended.kept().await.store).await.unwrap();
    for _ in 0..2 {
        site.go_on(70).await;
        assert!(matches!(site.back_up().await, Err(HistoryError::CopiedAllBut { count: 1, .. })));
        let copy = history(&site.backup).current().await.unwrap();
        let run = copy.policy.newest_run();
        site.tended.ledger.check_batch(&copy.store, run, site.stored()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_makes_the_floors_snapshot_itself_if_the_stores_is_damaged() {
    let site = Site::new(SHORT_MS).await;
    site.go_on(90).await;
    site.store.damage(&snapshot_part(BASE + 10));
    assert_eq!(site.back_up().await.unwrap().newest.batch(), BASE + 110);
    assert_eq!(site.faults().await, []);
}

/// MinIO answers so for an object with a flipped bit.
#[tokio::test(start_paused = true)]
async fn an_unreadable_pin_keeps_nothing_else_from_a_backup_or_a_restore_and_is_never_left_behind()
{
    let site = Site::new(SHORT_MS).await.with_no_backup();
    site.pin(BASE + 7).await;
    site.pin(BASE + 9).await;
    site.go_on(200).await;
    let harmed = site.with_a_copy_of_each();
    harmed.store.make_unreadable(&snapshot_part(BASE + 7));
    harmed.store.make_unreadable(&Name::Batch(BASE + 150).to_string());
    let mut moving = Copier::new(history(&harmed.store), history(&MemoryStore::new(4)));
    for _ in 0..2 {
        for failure in [harmed.back_up().await.err(), moving.pass().await.err()] {
            assert!(matches!(failure, Some(HistoryError::CopiedAllBut { count: 1, .. })));
        }
    }
    assert_eq!(harmed.faults().await.len(), 1);

    site.back_up().await.unwrap();
    site.backup.make_unreadable(&snapshot_part(BASE + 7));
    let site = site.with_a_refilled_store().await;
    assert_eq!(pins(&*site.restore_all_but(vec![BASE + 7..=BASE + 7]).await), [BASE + 9].into());
}

async fn batches_and_pins(store: &MemoryStore) -> [BTreeSet<BatchNumber>; 2] {
    let kept = history(store).current().await.unwrap();
    let batches = BASE.through(kept.last_batch().await.unwrap());
    [batches.filter(|&batch| kept.policy.run_of(batch).is_some()).collect(), pins(&kept.policy)]
}

#[tokio::test(start_paused = true)]
async fn after_any_disasters_a_killed_and_repeated_restore_leaves_all_that_either_had() {
    // The last one has shown a fault that the others do not.
    for seed in (0..12).chain([45]) {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut site = Site::new(LONG_MS).await;
        let mut copies = vec![site.with_a_copy_of_each()];
        for _ in 0..3 {
            site.keep(if random.random_bool(0.5) { SHORT_MS } else { LONG_MS }).await;
            site.pin(site.stored()).await;
            site.go_on(random.random_range(1..170)).await;
            site.keep(LONG_MS).await;
            if random.random_bool(0.3) {
                site.age_nine_days().await;
            }
            site = site.with_no_backup();
            site.back_up().await.unwrap();
            let earlier = &copies[random.random_range(0..copies.len())];
            let copy = site.with_a_copy_of_each();
            site = site.after_a_disaster(earlier, random).await;
            copies.push(copy);
            if site.tended.kept().await.last_batch().await == Ok(site.stored())
                && random.random_bool(0.6)
            {
                site.keep(if random.random_bool(0.3) { SHORT_MS } else { LONG_MS }).await;
                site.go_on(random.random_range(0..55)).await;
                site.age_nine_days().await;
            }
            let before =
                [batches_and_pins(&site.store).await, batches_and_pins(&site.backup).await];
            site.restore_for(random.random_range(0..400)).await;
            site.restore().await;
            let [batches, pinned] = batches_and_pins(&site.store).await;
            assert!(
                before.iter().all(|had| had[0].is_subset(&batches) && had[1].is_subset(&pinned))
            );
        }
    }
}

/// The sweep took their packs and the coverage still listed them, so nobody asked the auditors again.
#[tokio::test(start_paused = true)]
async fn batches_that_come_back_are_not_taken_for_cosigned() {
    let site = Site::new(LONG_MS).await.with_no_backup();
    site.back_up().await.unwrap();
    site.keep(SHORT_MS).await;
    site.go_on(200).await;
    site.keep(LONG_MS).await;
    let store = site.tended.kept().await.store;
    let slices = store.slicing().all();
    let cosigner = Cosigner { auditor: PublicKey([1; 32]), form: Form::Blind, slices };
    let all = Coverage::from_iter([(cosigner, BASE..=site.stored())]);
    store.put_coverage(site.stored(), &all).await.unwrap();

    assert_eq!(site.restore().await.runs()[0].base, BASE);
    let (_, coverage) = store.coverage(site.stored()).await.unwrap().unwrap();
    assert!(coverage.known_from > BASE + 20, "their packs are yet to be surveyed");
    let unlisted =
        Vec::from_iter(all.beyond(&Coverage::from_iter(coverage.beyond(&Coverage::default()))));
    assert_eq!(unlisted, [(cosigner, BASE..=coverage.known_from - 1)]);

    // A doubt would deny users even the proof, for good if those auditors cannot sign again.
    assert_eq!(store.cosignatures(BASE + 1).await.doubt, None, "the retention took them");
    let kept = site.stored() - 1;
    assert_eq!(store.cosignatures(kept).await.doubt, Some(HistoryError::LostCosignatures(kept)));

    // The excuse lasts, but covers only what went before it.
    let header = site.tended.ledger.header(BASE + 1);
    let again =
        Cosignature::new(header, Form::Blind, slices, BASE, &SigningKey::from_seed([1; 32]));
    store.put_cosignatures(&[again]).await.unwrap();
    assert_eq!(store.cosignatures(BASE + 1).await.found, [again]);
    lose_all(&site.store, "kept/cosignatures/");
    let doubt = store.cosignatures(BASE + 1).await.doubt;
    assert_eq!(doubt, Some(HistoryError::LostCosignatures(BASE + 1)));
}
