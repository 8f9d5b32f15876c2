//! A period's copy on a local disk, against the model.

use std::sync::Arc;

use rootbook_io::{Disk, MemoryDisk};
use rootbook_model::{LEDGER, LEDGER_SEEDS, key};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, Period, Tag, Trust};
use rootbook_store::{PeriodFile, PeriodOrder, Prefix, Version};

use crate::ledger::Ledger;

#[tokio::test]
async fn every_entry_has_its_versions_however_the_pieces_are_cut_and_damage_is_an_error() {
    let ledger = Ledger::new(5, 1, 300, BatchNumber(0), BatchNumber(70));
    let store = Arc::new(ledger.open(MemoryStore::new(0).objects()));
    ledger.write_everything(&store).await;
    let [first, last] = [3, 70].map(BatchNumber);
    let [opening, closing] = [first, last].map(|batch| *ledger.header(batch));
    let period = &Period { opening, closing, from_ms: None, to_ms: None };
    let opening = &store.past_batch(ledger.run, &opening).await.unwrap();
    let keyring = &Trust::new(LEDGER, key(LEDGER_SEEDS[0]).public(), Vec::new()).keyring();

    let held = ledger.records(first, Prefix::ROOT).into_iter();
    let mut all = Vec::from_iter(held.map(|record| Version { batch: first, record }));
    for (&batch, (draft, _)) in ledger.batches.range(first + 1..) {
        all.extend(draft.slices.iter().flatten().map(|it| Version { batch, record: it.open }));
    }
    let tags = all.iter().map(|it| it.record.tag).chain((0..=255).map(|byte| Tag([byte; 32])));
    let tags = Vec::from_iter(tags);
    for most_versions in [None, Some(20)] {
        let disk = MemoryDisk::new();
        let store = store.clone();
        let run = ledger.run;
        let order = PeriodOrder { store, run, period, opening, keyring, at_once: 2, most_versions };
        let file = PeriodFile::write(disk.create("copy").unwrap(), order).await.unwrap();
        let versions = |tag: &Tag| file.versions(tag, file.place_of(&tag.path()));
        for tag in &tags {
            let expected = all.iter().filter(|it| it.record.tag == *tag).copied();
            assert_eq!(versions(tag).unwrap(), Vec::from_iter(expected));
        }
        assert_eq!(file.date_of(last), (closing.id, closing.time_ms));
        disk.flip_bit("copy", 4 * disk.used_bytes());
        assert!(tags.iter().any(|tag| versions(tag).is_err()));
    }
}
