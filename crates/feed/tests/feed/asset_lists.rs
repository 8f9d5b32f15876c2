//! Archives of a ledger with thousands of assets.

use std::io::ErrorKind;
use std::ops::RangeInclusive;

use rootbook_feed::*;
use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_protocol::{BatchNumber, Encoded, Form};

use crate::support::*;

async fn assert_whole(disk: &MemoryDisk, chain: &Chain, batches: RangeInclusive<BatchNumber>) {
    let kept = Kept::uncached(disk).await;
    assert_eq!(kept.archive.head().unwrap().batch(), *batches.end());
    for batch in BatchNumber::each(batches) {
        chain.assert_has(batch, &kept.archive.batch(batch, Form::Open, None).await.unwrap());
    }
}

/// Every batch's file once held the whole list.
#[tokio::test(start_paused = true)]
async fn a_long_list_is_stored_twice_however_many_batches_name_it() {
    let (chain, disk) = (Chain::with_assets(BatchNumber(40), 5000), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(40)).await;
    let list_bytes = chain.batch(BatchNumber(40)).assets.encode().len() as u64;
    assert!(disk.used_bytes() < 2 * list_bytes + 41 * 2500, "{} bytes", disk.used_bytes());
    assert_whole(&disk.power_cut(0), &chain, BatchNumber(0)..=BatchNumber(40)).await;
}

#[tokio::test(start_paused = true)]
async fn a_list_that_grows_long_outlasts_a_fault_at_every_call() {
    let chain = Chain::with_assets(BatchNumber(9), 254);
    let lost = DiskFault::Error(ErrorKind::StorageFull, Aftermath::Lost);
    for (calls, fault) in (0..120).flat_map(|calls| [(calls, DiskFault::PowerOff), (calls, lost)]) {
        let disk = MemoryDisk::new();
        let kept = Kept::uncached(&disk).await;
        kept.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
        disk.fail_after(calls, fault);
        for batch in (3..=9).map(BatchNumber) {
            let _may_have_stopped = kept.archive.append(chain.batch(batch)).await;
            pass_seconds(1).await;
        }
        let durable = *kept.archive.durable().borrow();
        let disk = disk.power_cut(calls);
        assert_eq!(check(&disk).unwrap(), [], "{calls}");
        let kept = Kept::uncached(&disk).await;
        let newest = kept.archive.head().unwrap().batch();
        assert!(Some(newest) >= durable, "{calls}");
        kept.add(&chain, newest..=BatchNumber(9)).await;
        assert_whole(&disk.power_cut(0), &chain, BatchNumber(0)..=BatchNumber(9)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn either_copy_of_the_list_mends_the_other_and_a_peer_mends_both() {
    let (cluster, chain) = (Cluster::new(1, 1), Chain::with_assets(BatchNumber(6), 300));
    for damaged in [&["first"][..], &["second"], &["first", "second"]] {
        let disk = MemoryDisk::new();
        Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(6)).await;
        damaged.iter().for_each(|name| disk.flip_bit(&format!("archive/{name}.assets"), 999));
        assert_eq!(check(&disk).unwrap()[0].file, format!("archive/{}.assets", damaged[0]));
        let ledger = match damaged.len() {
            2 => {
                Some(cluster.feed_server("ledger-1", &chain, BatchNumber(6)..=BatchNumber(6)).await)
            }
            _ => None,
        };
        let relay = cluster.relay("relay-1", &disk);
        pass_seconds(5).await;
        relay.stop.cancel();
        soon(relay.task).await.unwrap().unwrap();
        ledger.inspect(|ledger| ledger.stop.cancel());
        assert_eq!(check(&disk).unwrap(), [], "{damaged:?}");
        disk.folder("archive").unwrap().remove("first.assets").unwrap();
        // Without either, the older deltas were of no use, and the cache has dropped them.
        let oldest = BatchNumber(if damaged.len() == 2 { 6 } else { 0 });
        assert_whole(&disk, &chain, oldest..=BatchNumber(6)).await;
    }
}
