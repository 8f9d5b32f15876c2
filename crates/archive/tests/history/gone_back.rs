//! Keepers that go on while the store is put back or restored under them.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use rootbook_archive::{
    Command, Copier, History, HistoryError, Keeper, Kept, Layer, Level, Name, Owner, Policy,
};
use rootbook_io::{Host, NoDisk};
use rootbook_model::LEDGER;
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, SignedHeader};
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
