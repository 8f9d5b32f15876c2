//! Damaged, failing and full disks.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_raft::{Damage, Phase, Refused, check};

use crate::harness::{Cluster, pause};
use crate::machine::command;

fn damage(disk: &MemoryDisk) -> Vec<Damage> {
    check(&(Arc::new(disk.clone()) as Arc<dyn Disk>)).unwrap()
}

/// Flips a bit in the body of `number`'s entry, and returns the file's name.
fn damage_entry(disk: &MemoryDisk, number: u64) -> String {
    let body = command(number).body;
    let folder = disk.folder("raft").unwrap();
    let found = folder.list().unwrap().into_iter().find_map(|name| {
        let contents = folder.read(&name).unwrap()?;
        Some((format!("raft/{name}"), contents.windows(body.len()).position(|it| it == body)?))
    });
    let (file, offset) = found.expect("the entry is on disk");
    disk.flip_bit(&file, offset as u64 * 8 + 8);
    file
}

#[tokio::test(start_paused = true)]
async fn a_damaged_record_or_checkpoint_is_named_and_then_repaired_from_a_peer() {
    for checkpoint in [false, true] {
        let mut cluster = Cluster::new(3, 0).await;
        cluster.commit(20).await;
        cluster.assert_nothing_lost().await;
        pause(100).await;
        cluster.kill(0);
        let disk = &cluster.nodes[0].disk;
        assert_eq!(damage(disk), []);
        let file = if checkpoint {
            disk.flip_bit("raft/checkpoint", 20);
            "raft/checkpoint".to_owned()
        } else {
            damage_entry(disk, 7)
        };
        assert_eq!(damage(disk).into_iter().map(|it| it.file).collect::<Vec<_>>(), [file]);
        cluster.start(0).await;
        cluster.assert_nothing_lost().await;

        // The repair is on its disk: it is now the only node left with a log.
        pause(100).await;
        cluster.kill(0);
        cluster.wipe(1);
        cluster.wipe(2);
        cluster.start(0).await;
        cluster.try_start(1, &[2]).await.unwrap();
        cluster.start(2).await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_a_running_leader_meets_is_repaired_and_never_sent() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let (term, [behind]) = (cluster.status(leader).term, cluster.after(leader));
    cluster.isolate(behind);
    cluster.commit(60).await;
    damage_entry(&cluster.nodes[leader].disk, 50);
    cluster.switch.heal();
    cluster.until("it to leave", || cluster.status(leader).term > term).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_with_a_damaged_record_waits_rather_than_forget() {
    let mut cluster = Cluster::new(1, 0).await;
    cluster.commit(10).await;
    cluster.kill(0);
    damage_entry(&cluster.nodes[0].disk, 10);
    cluster.start(0).await;
    pause(10_000).await;
    let phase = cluster.status(0).phase;
    assert!(matches!(phase, Phase::Joining { waiting_for } if waiting_for.contains("operator")));
}

#[tokio::test(start_paused = true)]
async fn damage_on_two_of_three_is_repaired_if_the_third_has_everything() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(20).await;
    cluster.assert_nothing_lost().await;
    pause(100).await;
    cluster.all().for_each(|node| cluster.kill(node));
    damage_entry(&cluster.nodes[0].disk, 5);
    damage_entry(&cluster.nodes[1].disk, 9);
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_or_sync_halts_the_node_and_it_writes_no_more() {
    for calls in [0, 1] {
        let mut cluster = Cluster::new(3, 0).await;
        cluster.assert_nothing_lost().await;
        let leader = cluster.leader().await;
        pause(100).await;
        let disk = cluster.nodes[leader].disk.clone();
        disk.fail_after(calls, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
        cluster.propose(leader);
        cluster
            .until("a halt", || matches!(cluster.status(leader).phase, Phase::Halted { .. }))
            .await;
        let calls = disk.calls();
        cluster.commit(5).await;
        assert_eq!(disk.calls(), calls);
        cluster.kill(leader);
        cluster.start(leader).await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_a_clear_refusal_and_recovers_with_room() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let [follower] = cluster.after(leader);
    let [leaders, followers] = [leader, follower].map(|node| cluster.nodes[node].disk.clone());

    leaders.set_capacity(Some(leaders.used_bytes() + 1000));
    // A count of the free bytes is good for this long.
    pause(100).await;
    let proposed = cluster.process(leader).log.propose(cluster.status(leader).term, command(1));
    assert_eq!(proposed.await, Err(Refused::DiskFull));
    leaders.set_capacity(None);

    followers.set_capacity(Some(followers.used_bytes()));
    cluster.commit(30).await;
    pause(3000).await;
    assert_eq!(cluster.status(follower).phase, Phase::DiskFull);
    followers.set_capacity(None);
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.applied(follower).restores, 1, "its state machine just carried on");
}

/// The leader goes by its last count of the free bytes, so only the write can tell.
#[tokio::test(start_paused = true)]
async fn a_disk_that_fills_just_after_it_was_counted_loses_nothing() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(1).await;
    let leader = cluster.leader().await;
    let disk = cluster.nodes[leader].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    (0..30).for_each(|_| _ = cluster.propose(leader));
    cluster.until("it to leave", || cluster.status(leader).phase == Phase::DiskFull).await;
    cluster.commit(5).await;
    disk.set_capacity(None);
    cluster.assert_nothing_lost().await;
}

/// The power fails at one node's nth call to its disk, and a moment later at every node.
#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_write_loses_no_commit() {
    for voters in [1, 3] {
        for calls in 0.. {
            let mut cluster = Cluster::new(voters, calls).await;
            let disk = cluster.nodes[0].disk.clone();
            let last_call = disk.calls() + calls;
            disk.fail_after(calls, DiskFault::PowerOff);
            for step in 0..110 {
                if disk.calls() > last_call
                    || matches!(cluster.status(0).phase, Phase::Halted { .. })
                {
                    break;
                }
                if let Some(leader) = cluster.current_leader().filter(|_| step % 3 == 0) {
                    cluster.propose(leader);
                }
                if step % 40 == 0 {
                    cluster.checkpoint_and_purge(0).await;
                }
                pause(5).await;
            }
            if disk.calls() < last_call {
                assert!(calls > 80, "the workload made only {calls} calls");
                break;
            }
            cluster.all().for_each(|node| cluster.cut_power(node));
            assert_eq!(damage(&cluster.nodes[0].disk), [], "a torn tail is not damage");
            cluster.start_all().await;
            cluster.assert_nothing_lost().await;
        }
    }
}

/// The first start once gave away all of the room that the log had set aside.
#[tokio::test(start_paused = true)]
async fn a_leader_is_elected_after_several_restarts_on_disks_that_stay_full() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.settings.file_bytes = 1 << 20;
    cluster.all().for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    for _ in 0..2 {
        cluster.commit(1).await;
        pause(500).await;
    }
    for _ in 0..5 {
        cluster.all().for_each(|node| cluster.kill(node));
        cluster.nodes.iter().for_each(|it| it.disk.set_capacity(Some(it.disk.used_bytes())));
        cluster.start_all().await;
        cluster.leader().await;
        pause(500).await;
    }
}
