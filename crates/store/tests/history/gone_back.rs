//! Keepers that go on while the store is put back or restored under them.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use rootbook_io::{Host, NoDisk};
use rootbook_model::LEDGER;
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_store::{
    Command, Copier, History, HistoryError, Keeper, Kept, Layer, Level, Name, Owner, Policy,
};
use tokio::time::sleep;

use crate::ledger::Ledger;
use crate::tended::{NO_SCRUB, SECOND, Tended};

pub async fn stored_through(last: u64) -> (MemoryStore, Tended) {
    let ledger = Arc::new(Ledger::new(1, 1, 20, BatchNumber(0), BatchNumber(300)));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(BatchNumber(last)).await;
    tended.catch_up().await;
    (memory, tended)
}

pub fn put_back(memory: &MemoryStore, earlier: &MemoryStore) {
    memory.empty();
    earlier.contents().into_iter().for_each(|(name, bytes)| memory.overwrite(&name, bytes));
}

/// It once passed for every block before it, so that lost batches counted as stored.
#[tokio::test(start_paused = true)]
async fn a_manifest_that_lands_after_a_put_back_is_no_block() {
    let (memory, tended) = stored_through(130).await;
    let earlier = memory.copy();
    tended.store_through(BatchNumber(256)).await;
    tended.catch_up().await;
    let late = Name::Manifest(Layer::Block(Level::Small, BatchNumber(193))).to_string();
    earlier.overwrite(&late, memory.contents()[&late].clone());
    put_back(&memory, &earlier);
    assert_eq!(tended.kept().await.last_packed().await, Ok(BatchNumber(128)));
    assert_eq!(tended.kept().await.last_batch().await, Ok(BatchNumber(130)));

    *tended.stored.lock() = BatchNumber(130);
    tended.store_through(BatchNumber(260)).await;
    tended.catch_up().await;
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_was_due_before_a_restore_spares_what_came_back() {
    let (memory, tended) = stored_through(300).await;
    let backup = History::new(MemoryStore::new(1).objects(), LEDGER);
    Copier::new(tended.history.clone(), backup.clone()).pass().await.unwrap();
    let _replaced = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(700 * SECOND).await;
    tended.change(Command::Keep { ms: 1000 }).await;
    while tended.kept().await.policy.floor() == 0 {
        sleep(SECOND / 4).await;
    }
    tended.change(Command::Keep { ms: Policy::DEFAULT_KEEP_MS }).await;
    sleep(60 * SECOND).await;

    assert_eq!(Copier::new(backup, tended.history.clone()).regain().await, Ok(Ok(Vec::new())));
    sleep(1500 * SECOND).await;
    assert_eq!(tended.kept().await.policy.floor(), 0);
    tended.check_all().await;
}

/// Has the store put back, and another task notice that, just before the keeper's first edition.
struct PutBackAtLast {
    tended: Tended,
    stores: Mutex<Option<(MemoryStore, MemoryStore)>>,
}

#[async_trait]
impl Owner for PutBackAtLast {
    fn stored(&self) -> Option<BatchNumber> {
        self.tended.stored()
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        self.tended.trusts(signed).await
    }

    async fn policy_in(&self, history: &History) -> Result<Kept, HistoryError> {
        if let Some((memory, earlier)) = self.stores.lock().take() {
            put_back(&memory, &earlier);
            history.forget();
        }
        history.current().await
    }
}

/// The policy then let the only copies of the block's deltas be swept.
#[tokio::test(start_paused = true)]
async fn a_block_that_went_with_a_put_back_is_not_called_merged() {
    let ledger = Arc::new(Ledger::around_the_bound(1, 1, 12));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(ledger.last()).await;
    let stores = Some((memory.handle(), memory.copy())).into();
    let owner = Arc::new(PutBackAtLast { tended: tended.clone(), stores });
    let keeper = Keeper::new(&Host::inline(NoDisk), tended.history.clone(), owner, NO_SCRUB);
    let _it_may_give_up = keeper.catch_up().await;
    tended.catch_up().await;
    tended.check_all().await;
}

/// The store goes back to `earlier`, and then takes the editions that were on their way.
fn put_back_under_the_editions(memory: &MemoryStore, earlier: &MemoryStore) {
    let is_edition = |name: &str| name.starts_with(Name::Policy(0).folder());
    let editions = memory.contents().into_iter().filter(|(name, _)| is_edition(name));
    editions.for_each(|(name, bytes)| earlier.overwrite(&name, bytes));
    put_back(memory, earlier);
}

/// The sweep once removed the only snapshot that the kept batches could be rebuilt from.
#[tokio::test(start_paused = true)]
async fn snapshots_that_went_with_a_put_back_are_made_again_before_a_sweep() {
    let (memory, tended) = stored_through(300).await;
    let earlier = memory.copy();
    let held = BatchNumber(7);
    tended.change(Command::Hold { batch: held, term: None }).await;
    tended.change(Command::Keep { ms: 1000 }).await;
    let killed = tended.start(memory.objects(), 0, NO_SCRUB);
    while tended.kept().await.policy.floor() == 0 {
        sleep(SECOND / 4).await;
    }
    drop(killed);
    put_back_under_the_editions(&memory, &earlier);

    let _next = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(60 * SECOND).await;
    let kept = tended.kept().await;
    for batch in [held, kept.policy.floor()] {
        assert_eq!(kept.store.has_sound_snapshot(batch).await, Ok(true));
    }
    assert_eq!(kept.store.has_sound_snapshot(BatchNumber::GENESIS).await, Ok(false));
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_block_that_went_with_a_put_back_is_made_again_before_a_sweep() {
    let ledger = Arc::new(Ledger::around_the_bound(1, 1, 12));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(ledger.last()).await;
    tended.catch_up().await;
    let (earlier, policy) = (MemoryStore::new(1), tended.kept().await.policy);
    let is_of_the_merge = |name: &str| match Name::parse(name) {
        Some(Name::Manifest(layer) | Name::Part(layer, _)) => match layer {
            Layer::Block(level, _) => level == Level::Large,
            Layer::Snapshot(_, batch) => batch == policy.merged(),
        },
        _ => false,
    };
    let older = memory.contents().into_iter().filter(|(name, _)| !is_of_the_merge(name));
    older.for_each(|(name, bytes)| earlier.overwrite(&name, bytes));
    put_back(&memory, &earlier);

    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    sleep(700 * SECOND).await;
    tended.check_all().await;
}
