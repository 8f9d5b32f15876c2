//! Disks that have room for bytes, and none for files.

use std::time::Duration;

use tokio::time::sleep;

use crate::harness::{Cluster, eventually};

#[tokio::test(start_paused = true)]
async fn a_node_with_nothing_to_give_up_names_the_inodes_and_waits_for_some() {
    let mut cluster = Cluster::start(3).await;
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
