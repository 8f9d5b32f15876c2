//! Disks that have room for bytes, and none for files.

use std::time::Duration;

use rootbook_io::MemoryDisk;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually};

async fn keeping_all_deltas() -> Cluster {
    let mut cluster = Cluster::found(3);
    for machine in &mut cluster.machines {
        machine.settings.feed.archive.keep_bytes = u64::MAX;
    }
    cluster.start_all().await;
    cluster
}

fn use_up_inodes(disk: &MemoryDisk) {
    disk.set_file_capacity(Some(disk.files().len()));
}

#[tokio::test(start_paused = true)]
async fn the_archive_leaves_inodes_for_the_log() {
    let mut cluster = keeping_all_deltas().await;
    let most = cluster.machines[0].disk.files().len() + 100;
    cluster.machines.iter().for_each(|machine| machine.disk.set_file_capacity(Some(most)));
    cluster.trade(150).await;
    // Those outran the uploads, so they had to stay. Folding them takes a few more batches.
    for _ in 0..8 {
        cluster.trade(1).await;
        sleep(Duration::from_millis(500)).await;
    }
    for machine in &cluster.machines {
        let files = machine.disk.files();
        let deltas = files.iter().filter(|(name, _)| name.ends_with(".batch")).count();
        assert!(deltas <= most - files.len(), "{deltas} of {}", files.len());
    }
}

/// Nothing was pruned until the tree was restored, which waited for a log that needed a new file.
#[tokio::test(start_paused = true)]
async fn a_node_that_starts_with_no_inode_left_makes_room_and_rejoins() {
    let mut cluster = keeping_all_deltas().await;
    cluster.trade(60).await;
    let node = cluster.others(cluster.leader().await)[0];
    cluster.kill(node);
    use_up_inodes(&cluster.machines[node].disk);
    cluster.boot(node);
    cluster.trade(3).await;
    cluster.expect_level(node).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_nothing_to_give_up_names_the_inodes_and_waits_for_some() {
    let mut cluster = keeping_all_deltas().await;
    let node = cluster.others(cluster.leader().await)[0];
    cluster.kill(node);
    cluster.machines[node].disk.set_file_capacity(Some(1));
    cluster.boot(node);
    cluster.trade(3).await;
    sleep(Duration::from_secs(2)).await;
    let names_them =
        async || cluster.status(node).await?.node.detail.filter(|detail| detail.contains("inodes"));
    assert!(eventually(names_them).await.is_some());
    cluster.machines[node].disk.set_file_capacity(None);
    cluster.expect_level(node).await;
}
