//! A restore compares old objects by name, and so once left damage that its backup could mend.

use std::sync::Arc;

use rootbook_model::LEDGER;
use rootbook_objects::{Objects, StoreError};
use rootbook_store::{Copier, History, Layer, Level, Name, Unmended};

use crate::holdings::{BASE, LONG_MS, SHORT_MS, Site, history, snapshot_part};
use crate::ledger::BOUND;
use crate::unreadable::{Failing, Request};

async fn mend_through(site: &Site, store: Arc<dyn Objects>) -> Unmended {
    let copier = Copier::new(history(&site.backup), History::new(store, LEDGER));
    assert_eq!(copier.regain().await, Ok(Ok(Vec::new())));
    copier.mend_store(&site.tended).await.unwrap()
}

async fn assert_is_mended(site: &Site) {
    assert_eq!(mend_through(site, site.store.objects()).await, Unmended::default());
    site.tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn old_pins_are_mended_whether_the_backup_has_their_snapshots_or_their_run() {
    for has_snapshots in [true, false] {
        let site = Site::new(SHORT_MS).await;
        site.pin(BASE + 7).await;
        site.pin(BASE + 15).await;
        site.back_up().await.unwrap();
        site.go_on(200).await;
        if has_snapshots {
            site.back_up().await.unwrap();
        }
        site.store.damage(&snapshot_part(BASE + 7));
        site.store.lose(&snapshot_part(BASE + 15));
        assert_is_mended(&site).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_block_is_mended_whether_the_backup_has_it_or_what_it_was_made_from() {
    let part = Name::Part(Layer::Block(Level::Large, BASE + 1), 0).to_string();
    for has_block in [true, false] {
        let site = Site::new(LONG_MS).await;
        site.tended.store_through(BOUND + 5).await;
        site.back_up().await.unwrap();
        site.go_on(100).await;
        if has_block {
            site.back_up().await.unwrap();
            site.store.damage(&Name::Fronts(BASE + 1).to_string());
        }
        assert_eq!(site.backup.contents().contains_key(&part), has_block);
        site.store.damage(&part);
        assert_is_mended(&site).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pins_that_are_archived_or_beyond_mending_stop_neither_the_restore_nor_the_mending() {
    let site = Site::new(SHORT_MS).await;
    let [archived, mendable, too_new] = [BASE + 7, BASE + 15, BASE + 30];
    for batch in [archived, mendable, too_new] {
        site.pin(batch).await;
    }
    site.go_on(200).await;
    site.store.damage(&snapshot_part(mendable));
    site.store.damage(&snapshot_part(too_new));
    let refusal = StoreError::misconfigured("403 InvalidObjectState");
    let bucket = Failing(
        site.store.handle(),
        refusal,
        move |request: Request<'_>| matches!(request, Request::Read(name) if name == snapshot_part(archived)),
    );
    let Unmended { faults, unread } = mend_through(&site, Arc::new(bucket)).await;
    let harmed = Vec::from_iter(faults.iter().map(|fault| fault.name.batch()));
    assert_eq!((harmed, unread.len()), (vec![Some(too_new)], 1));
}
