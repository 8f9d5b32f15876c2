//! A log that cannot be read at a start is damaged, and what it hides is unknown.

use std::sync::Arc;

use rootbook_io::{Disk, MemoryDisk};
use rootbook_raft::{Phase, check};

use crate::harness::{Cluster, pause};
use crate::machine::command;

/// Makes the body of `number`'s entry unreadable, and returns the file's name.
fn spoil_entry(disk: &MemoryDisk, number: u64) -> String {
    let (body, folder) = (command(number).body, disk.folder("raft").unwrap());
    let found = folder.list().unwrap().into_iter().find_map(|name| {
        let contents = folder.read(&name).unwrap()?;
        Some((format!("raft/{name}"), contents.windows(body.len()).position(|it| it == body)?))
    });
    let (file, offset) = found.expect("the entry is on disk");
    disk.set_unreadable(&file, Some(offset as u64));
    file
}

async fn stopped_after_twenty_entries(voters: usize) -> Cluster {
    let mut cluster = Cluster::new(voters, 0).await;
    cluster.commit(20).await;
    cluster.assert_nothing_lost().await;
    pause(100).await;
    cluster.all().for_each(|node| cluster.kill(node));
    cluster
}

/// The node once ended with the error, at every start.
#[tokio::test(start_paused = true)]
async fn a_bad_sector_is_named_and_then_repaired_from_a_peer() {
    for entry in [None, Some(7), Some(20)] {
        let mut cluster = stopped_after_twenty_entries(3).await;
        let disk = &cluster.nodes[0].disk;
        let file = match entry {
            Some(number) => spoil_entry(disk, number),
            None => "raft/checkpoint".to_owned(),
        };
        if entry.is_none() {
            disk.set_unreadable(&file, Some(3));
        }
        let damage = check(&(Arc::new(disk.clone()) as Arc<dyn Disk>)).unwrap();
        assert_eq!(damage[0].file, file);
        cluster.start_all().await;
        cluster.commit(5).await;
        cluster.assert_nothing_lost().await;
    }
}

/// The sector also hides the mark that the last entry was synced, so it could pass for a torn tail.
#[tokio::test(start_paused = true)]
async fn voters_that_all_have_a_bad_last_sector_wait_rather_than_forget() {
    for voters in [1, 3] {
        let mut cluster = stopped_after_twenty_entries(voters).await;
        cluster.nodes.iter().for_each(|node| drop(spoil_entry(&node.disk, 20)));
        cluster.start_all().await;
        pause(10_000).await;
        let phase = cluster.status(0).phase;
        let waits =
            matches!(&phase, Phase::Joining { waiting_for } if waiting_for.contains("operator"));
        assert!(waits, "{phase:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn logs_that_can_be_read_again_need_no_operator() {
    for (voters, entry) in [(1, None), (3, None), (3, Some(20))] {
        let mut cluster = stopped_after_twenty_entries(voters).await;
        let spoil = |disk: &MemoryDisk| match entry {
            Some(number) => spoil_entry(disk, number),
            None => {
                disk.set_unreadable("raft/checkpoint", Some(3));
                "raft/checkpoint".to_owned()
            }
        };
        let files = Vec::from_iter(cluster.nodes.iter().map(|node| spoil(&node.disk)));
        cluster.start_all().await;
        pause(1500).await;
        assert!(!cluster.is_voting(0));
        for (node, file) in cluster.nodes.iter().zip(files) {
            node.disk.set_unreadable(&file, None);
        }
        cluster.assert_nothing_lost().await;
    }
}
