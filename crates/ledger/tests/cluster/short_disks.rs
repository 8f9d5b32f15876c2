//! Disks that have room for the tree, but not for all the deltas that come their way.

use std::time::Duration;

use rootbook_objects::Faults;
use rootbook_protocol::BatchId;
use tokio::time::{sleep, timeout};

use crate::harness::Cluster;
use crate::storing::{expect_all_stored, full, start};

/// Each batch's delta has about 25 kB.
async fn save_large(cluster: &mut Cluster, count: u64) {
    let lines = Vec::from_iter((0..500).map(|account| (account, "BTC", 1)));
    for _ in 0..count {
        let saving = cluster.save(BatchId(cluster.id.0 + 1), &lines);
        let _saved = timeout(Duration::from_secs(30), saving).await.expect("roots go on");
        sleep(Duration::from_millis(50)).await;
    }
}

fn for_large_batches(voters: usize) -> Cluster {
    let mut cluster = Cluster::found_split(&vec![0; voters]);
    for machine in &mut cluster.machines {
        machine.settings.step_rows = 1000;
        machine.settings.feed.archive.keep_bytes = u64::MAX;
    }
    cluster
}

fn leave_room(cluster: &Cluster, node: usize, bytes: u64) {
    let disk = &cluster.machines[node].disk;
    disk.set_capacity(Some(disk.used_bytes() + bytes));
}

/// Nothing was compacted or dropped until the restore had ended.
#[tokio::test(start_paused = true)]
async fn a_returning_node_catches_up_on_more_than_its_disk_holds() {
    let mut cluster = for_large_batches(3);
    cluster.start_all().await;
    let node = cluster.others(cluster.leader().await)[0];
    cluster.kill(node);
    save_large(&mut cluster, 120).await;
    leave_room(&cluster, node, 2 << 20);
    cluster.boot(node);
    cluster.expect_level(node).await;
}

/// Only batches brought compaction due, and with the disk full none came.
#[tokio::test(start_paused = true)]
async fn a_cycle_of_compaction_is_as_short_as_the_disk_needs() {
    let mut cluster = for_large_batches(1);
    cluster.machines[0].settings.replica.store.fold_cycle_batches = 1200;
    cluster.start_all().await;
    leave_room(&cluster, 0, 3 << 20);
    save_large(&mut cluster, 200).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_has_more_batches_than_its_disk_has_inodes() {
    let (mut cluster, store) = start(Cluster::found(1)).await;
    cluster.trade(1).await;
    let disk = &cluster.machines[0].disk;
    disk.set_file_capacity(Some(disk.files().len() + 400));
    store.set_store_faults(full());
    for id in (2..=420).map(BatchId) {
        let saving = cluster.save(id, &[(1, "BTC", 1)]);
        let _saved = timeout(Duration::from_secs(30), saving).await.expect("roots go on");
        sleep(Duration::from_millis(10)).await;
    }
    cluster.kill_all();
    cluster.start_all().await;
    store.set_store_faults(Faults::default());
    expect_all_stored(&cluster, &store).await;
    sleep(Duration::from_secs(2)).await;
    let files = cluster.machines[0].disk.files();
    assert!(!files.iter().any(|(name, _)| name.ends_with(".batches")), "{files:?}");
}
