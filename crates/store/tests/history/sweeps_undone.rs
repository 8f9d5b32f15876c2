//! A store that is put back between a sweep's last look at the policy and one of its removals.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use rootbook_model::LEDGER;
use rootbook_objects::{Creation, Faults, MemoryStore, Objects, Reach, StoreError};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, CopyRetention, History, Name};
use tokio::time::sleep;

use crate::gone_back::{put_back, stored_through};
use crate::tended::{NO_SCRUB, SECOND, Tended};

const HELD: BatchNumber = BatchNumber(7);

/// Calls `fault` just before the first removal in `folder` lands.
struct Ambush {
    objects: Arc<dyn Objects>,
    folder: &'static str,
    fault: Box<dyn Fn() + Send + Sync>,
    has_struck: AtomicBool,
}

impl Ambush {
    fn new(
        memory: &MemoryStore,
        folder: &'static str,
        fault: impl Fn(&MemoryStore) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (objects, memory) = (memory.objects(), memory.handle());
        let fault = Box::new(move || fault(&memory));
        Arc::new(Self { objects, folder, fault, has_struck: false.into() })
    }

    async fn until_it_strikes(&self) {
        for _ in 0..1000 {
            if self.has_struck.load(Relaxed) {
                return;
            }
            sleep(SECOND / 4).await;
        }
        panic!("nothing is removed in {}", self.folder);
    }
}

#[async_trait]
impl Objects for Ambush {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.objects.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.objects.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        if name.starts_with(self.folder) && !self.has_struck.swap(true, Relaxed) {
            (self.fault)();
        }
        self.objects.remove(name).await
    }
}

/// With a copy from before the retention was shortened.
async fn about_to_expire() -> (MemoryStore, Tended, MemoryStore) {
    let (memory, tended) = stored_through(300).await;
    tended.change(Command::Hold { batch: HELD, term: None }).await;
    let earlier = memory.copy();
    tended.change(Command::Keep { ms: 1000 }).await;
    (memory, tended, earlier)
}

/// It once went on for a second by the edition that was gone, and took the snapshot under the hold.
#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_under_a_removal_gets_the_object_again() {
    for folder in ["recent/batches/", "kept/fronts/", "kept/snapshots/"] {
        let (memory, tended, earlier) = about_to_expire().await;
        let ambush = Ambush::new(&memory, folder, move |memory| put_back(memory, &earlier));
        let _keeper = tended.start(ambush.clone(), 0, NO_SCRUB);
        ambush.until_it_strikes().await;
        sleep(10 * SECOND).await;
        tended.history.forget();
        assert_eq!(tended.kept().await.policy.floor(), 0);
        tended.check_all().await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_removed_is_held_until_the_store_answers_again() {
    let (memory, tended, earlier) = about_to_expire().await;
    let away = Faults { reach: Reach::Away(SECOND), ..Faults::default() };
    let ambush = Ambush::new(&memory, "kept/snapshots/", move |memory| {
        put_back(memory, &earlier);
        // The removal lands, and its answer is the first thing to be lost.
        memory.lose("kept/snapshots/000000/000/000/manifest");
        memory.set_store_faults(away.clone());
    });
    let _keeper = tended.start(ambush.clone(), 0, NO_SCRUB);
    ambush.until_it_strikes().await;
    sleep(300 * SECOND).await;
    memory.set_store_faults(Faults::default());
    sleep(120 * SECOND).await;
    tended.history.forget();
    tended.check_all().await;
}

/// The newest policy then lets the old snapshot go, and the new one went with the put-back.
#[tokio::test(start_paused = true)]
async fn an_edition_that_lands_after_the_put_back_confirms_no_removal() {
    let (memory, tended, earlier) = about_to_expire().await;
    let ambush = Ambush::new(&memory, "kept/snapshots/", move |memory| {
        let mut editions = memory.contents();
        editions.retain(|name, _| name.starts_with(Name::Policy(0).folder()));
        let (name, bytes) = editions.pop_last().unwrap();
        put_back(memory, &earlier);
        memory.overwrite(&name, bytes);
    });
    let _keeper = tended.start(ambush.clone(), 0, NO_SCRUB);
    while tended.kept().await.policy.floor() == 0 {
        sleep(SECOND / 4).await;
    }
    // Editions follow the one that the sweep begins with.
    let slow = Faults { delay: SECOND / 10, ..Faults::default() };
    memory.set_store_faults(slow);
    while !ambush.has_struck.load(Relaxed) {
        let _unless_it_is_put_back = tended.history.change(&Command::BackedUp).await;
        let _likewise = tended.history.change(&Command::Keep { ms: 1001 }).await;
        let _likewise = tended.history.change(&Command::Keep { ms: 1000 }).await;
    }
    memory.set_store_faults(Faults::default());
    sleep(120 * SECOND).await;
    tended.history.forget();
    assert!(tended.kept().await.policy.floor() > HELD);
    tended.check_ends().await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_put_back_under_its_sweep_stays_whole() {
    let (memory, tended) = stored_through(300).await;
    let backup = MemoryStore::new(1);
    let pass = async |objects| {
        let mut copier = Copier::new(tended.history.clone(), History::new(objects, LEDGER));
        copier.keep_by(CopyRetention::Sources);
        copier.pass().await.map(drop)
    };
    pass(backup.objects()).await.unwrap();
    let earlier = backup.copy();
    tended.change(Command::Keep { ms: 1000 }).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    tended.until_swept_to(BatchNumber(200)).await;

    let ambush = Ambush::new(&backup, "kept/snapshots/", move |it| put_back(it, &earlier));
    pass(ambush).await.unwrap_err();
    let verified = History::new(backup.objects(), LEDGER).verify(&tended).await;
    assert_eq!(verified.unwrap().faults, []);
}
