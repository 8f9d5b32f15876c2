//! Disks that have room for the tree, but not for all the deltas that come their way.

use std::time::Duration;

use rootbook_protocol::BatchId;
use tokio::time::{sleep, timeout};

use crate::harness::Cluster;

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
