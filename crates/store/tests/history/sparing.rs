//! One mistaken `retention --keep` once swept the store, and then the backup that followed it.

use std::sync::Arc;

use rootbook_objects::MemoryStore;
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, CopyRetention, History, Layer, Life, Name, Policy, Term};
use tokio::time::sleep;

use crate::ledger::{BOUND, Ledger};
use crate::tended::{NO_SCRUB, Running, SECOND, Tended};

const BASE: BatchNumber = BatchNumber(BOUND.0 - 400);
const MISTAKE: Command = Command::Keep { ms: 5000 };
const MEANT: Command = Command::Keep { ms: Policy::DEFAULT_KEEP_MS };

struct Site {
    tended: Tended,
    backup: History,
    keeper: Running,
}

impl Site {
    /// With 150 batches, all backed up.
    async fn new() -> Self {
        let ledger = Arc::new(Ledger::new(1, 1, 12, BASE, BOUND + 200));
        let memory = MemoryStore::new(1);
        let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
        let keeper = tended.start(memory.objects(), 0, NO_SCRUB);
        let backup = History::new(MemoryStore::new(2).objects(), tended.history.ledger());
        tended.store_through(BASE + 150).await;
        sleep(20 * SECOND).await;
        let site = Self { tended, backup, keeper };
        assert!(!site.back_up(CopyRetention::Own).await);
        site
    }

    async fn back_up(&self, retention: CopyRetention) -> bool {
        let mut copier = Copier::new(self.tended.history.clone(), self.backup.clone());
        copier.keep_by(retention);
        copier.pass().await.unwrap().is_spared
    }

    async fn store_and_sweep(&self, last: BatchNumber) {
        self.tended.store_through(last).await;
        self.tended.until_swept_to(last - 100).await;
    }

    /// Gives the ends of each run, once a keeper has made its blocks again and all are checked.
    async fn take_back(self) -> Vec<(BatchNumber, Option<BatchNumber>)> {
        let Self { tended, backup, keeper } = self;
        drop(keeper);
        sleep(SECOND).await;
        for _ in 0..2 {
            let copier = Copier::new(backup.clone(), tended.history.clone());
            assert_eq!(copier.regain().await, Ok(Ok(Vec::new())));
        }
        tended.check_all().await;
        let _keeper = tended.start(tended.history.objects().clone(), 0, NO_SCRUB);
        // A sweep waits ten minutes under a long retention.
        sleep(1200 * SECOND).await;
        tended.until_swept_to(BASE).await;
        tended.check_all().await;
        let policy = tended.kept().await.policy;
        assert_eq!(policy.keep_ms(), Policy::DEFAULT_KEEP_MS);
        policy.runs().iter().map(|run| (run.base, run.last)).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_follows_a_mistaken_retention_gives_every_batch_back() {
    for steps in [1, 4, 6] {
        let site = Site::new().await;
        site.tended.change(MISTAKE).await;
        for step in 0..steps {
            site.store_and_sweep(BASE + 150 + 90 * step).await;
            site.back_up(CopyRetention::Own).await;
        }
        assert_eq!(site.backup.verify(&site.tended).await.unwrap().faults, []);
        assert_eq!(site.take_back().await, [(BASE, None)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_runs_too_seldom_for_the_mistaken_retention_gives_back_all_that_it_saw() {
    let site = Site::new().await;
    site.tended.change(MISTAKE).await;
    site.store_and_sweep(BASE + 350).await;
    site.back_up(CopyRetention::Own).await;
    site.store_and_sweep(BASE + 600).await;
    let runs = [(BASE, Some(BASE + 150)), (BASE + 250, Some(BASE + 350)), (BASE + 500, None)];
    assert_eq!(site.take_back().await, runs);
}

#[tokio::test(start_paused = true)]
async fn a_retention_that_is_set_back_too_late_loses_nothing_whether_or_not_a_backup_runs() {
    for runs_again in [true, false] {
        let site = Site::new().await;
        site.tended.change(MISTAKE).await;
        site.store_and_sweep(BASE + 200).await;
        site.tended.change(MEANT).await;
        if runs_again {
            site.back_up(CopyRetention::Own).await;
            site.back_up(CopyRetention::Own).await;
        }
        assert_eq!(site.take_back().await, [(BASE, None)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_sweeps_again_only_once_it_is_told_to() {
    let site = Site::new().await;
    site.tended.change(MISTAKE).await;
    assert!(site.back_up(CopyRetention::Own).await);
    site.tended.change(MEANT).await;
    assert!(site.back_up(CopyRetention::Own).await);

    site.tended.change(MISTAKE).await;
    site.store_and_sweep(BASE + 200).await;
    assert!(site.back_up(CopyRetention::Own).await);
    assert!(!site.back_up(CopyRetention::Sources).await);
    for last in [BASE + 201, BASE + 500] {
        site.store_and_sweep(last).await;
        assert!(!site.back_up(CopyRetention::Own).await);
    }
    let policy = site.tended.kept().await.policy;
    for name in site.backup.objects().list("", None, usize::MAX).await.unwrap() {
        assert!(name.starts_with("swept/") || policy.keeps(Name::parse(&name).unwrap()), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_an_unpinned_batch_until_it_is_told_but_not_one_whose_pin_ran_out() {
    for is_meant in [false, true] {
        let site = Site::new().await;
        let [unpinned, ended] = [BASE + 7, BASE + 8];
        site.tended.change(Command::Hold { batch: unpinned, term: None }).await;
        let term = Some(Term::between(0, 400_000));
        site.tended.change(Command::Hold { batch: ended, term }).await;
        site.tended.change(MISTAKE).await;
        site.store_and_sweep(BASE + 200).await;
        site.back_up(CopyRetention::Sources).await;
        let copy = site.backup.current().await.unwrap().store;
        let has = |batch| copy.has(Name::Manifest(Layer::Snapshot(Life::Lasting, batch)));
        assert_eq!(has(ended).await, Ok(true));

        site.tended.change(Command::Release(unpinned)).await;
        sleep(500 * SECOND).await;
        for last in [BASE + 250, BASE + 300] {
            site.store_and_sweep(last).await;
            site.back_up(CopyRetention::Own).await;
        }
        if is_meant {
            site.back_up(CopyRetention::Sources).await;
        }
        assert_eq!((has(unpinned).await, has(ended).await), (Ok(!is_meant), Ok(false)));

        let Site { tended, backup, keeper } = site;
        drop(keeper);
        sleep(SECOND).await;
        assert_eq!(Copier::new(backup, tended.history.clone()).regain().await, Ok(Ok(Vec::new())));
        let holds = Vec::from_iter(tended.kept().await.policy.holds());
        assert_eq!(holds, Vec::from_iter((!is_meant).then_some((unpinned, None))));
        tended.check_all().await;
    }
}
