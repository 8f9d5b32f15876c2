//! Faults drawn from a seed, under a steady stream of proposals.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_io::{Aftermath, DiskFault, DiskImage};
use rootbook_raft::{MemberState, Phase};

use crate::harness::{Cluster, for_each_seed, pause};

const STEPS: usize = 60;

#[test]
fn no_mix_of_faults_loses_or_changes_a_commit() {
    for_each_seed(async |cluster| run(cluster, false).await);
}

#[test]
fn nor_does_any_while_the_members_change() {
    for_each_seed(async |cluster| run(cluster, true).await);
}

#[test]
fn nor_does_any_while_state_machines_are_too_slow_for_the_log() {
    for_each_seed(async |mut cluster| {
        cluster.settings.backlog_entries = 8;
        for node in cluster.all() {
            let delay_ms = cluster.dice.choice([0, 20, 60]).unwrap();
            cluster.nodes[node].machine_delay_ms.store(delay_ms, Relaxed);
            cluster.kill(node);
        }
        cluster.start_all().await;
        run(cluster, false).await;
    });
}

/// Adds a node, or goes on removing one, and keeps three to six listed.
async fn change_members(cluster: &mut Cluster, leaving: &mut Option<usize>) {
    let listed = Vec::from_iter(cluster.all().filter(|&node| cluster.nodes[node].is_listed));
    let staying = listed
        .iter()
        .filter(|&&node| {
            cluster
                .current_leader()
                .is_some_and(|at| cluster.state_of(at, node) == Some(MemberState::Voter))
        })
        .count();
    match *leaving {
        Some(node) if cluster.try_to_remove(node).await => *leaving = None,
        // A vote that is not committed may be lost again, and three must be left.
        None if staying > 3 && cluster.has_settled() && cluster.dice.bool() => {
            *leaving = cluster.dice.choice(listed);
        }
        _ if listed.len() < 6 && cluster.dice.u8(..3) == 0 => {
            let node = cluster.list_new_node();
            cluster.start(node).await;
        }
        _ => {}
    }
}

impl Cluster {
    fn has_settled(&self) -> bool {
        self.current_leader()
            .is_some_and(|at| self.applied(at).id == Some(self.process(at).log.last()))
    }
}

async fn run(mut cluster: Cluster, changes_members: bool) {
    let most_old = if changes_members { 1 } else { cluster.nodes.len() / 2 };
    let mut leaving = None;
    let mut images: Vec<_> = cluster.nodes.iter().map(|node| node.disk.image()).collect();
    // The rule holds while only a minority has lost something and not yet rejoined.
    let mut old = Vec::new();
    for _ in 0..STEPS {
        if changes_members {
            change_members(&mut cluster, &mut leaving).await;
            images.resize(cluster.nodes.len(), DiskImage::default());
        }
        let voters = cluster.nodes.len();
        old.retain(|&node| !cluster.is_voting(node) && cluster.nodes[node].is_listed);
        let leader = cluster.current_leader().filter(|_| cluster.dice.bool());
        let node = leader.unwrap_or(cluster.dice.usize(..voters));
        let running = cluster.nodes[node].process.is_some();
        match cluster.dice.u8(..16) {
            0 => cluster.kill(node),
            1 => cluster.cut_power(node),
            2 => cluster.isolate(node),
            3 => cluster.switch.cut(node, cluster.dice.usize(..voters)),
            4 => images[node] = cluster.nodes[node].disk.image(),
            5 | 6 if old.len() < most_old => {
                old.push(node);
                match cluster.dice.u8(..3) {
                    0 => cluster.wipe(node),
                    1 => cluster.roll_back(node, images[node].clone()),
                    _ => flip_a_bit(&mut cluster, node),
                }
            }
            7 | 8 if running => cluster.checkpoint_and_purge(node).await,
            9 => cluster.nodes[node].disk_delay_ms.store(cluster.dice.u64(..60), Relaxed),
            10 if running => {
                let kind = cluster.dice.choice([ErrorKind::StorageFull, ErrorKind::Other]).unwrap();
                let aftermaths = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short];
                let fault = DiskFault::Error(kind, cluster.dice.choice(aftermaths).unwrap());
                cluster.nodes[node].disk.fail_after(cluster.dice.u64(..10), fault);
            }
            11 if cluster.dice.bool() => cluster.all().for_each(|node| cluster.cut_power(node)),
            _ => repair(&mut cluster).await,
        }
        for _ in 0..cluster.dice.usize(..30) {
            let leading: Vec<_> = cluster.processes().map(|(at, _)| at).collect();
            for node in leading {
                if cluster.status(node).leading {
                    cluster.propose(node);
                }
            }
            pause(cluster.dice.u64(..40)).await;
        }
    }
    cluster.nodes.iter().for_each(|node| node.machine_delay_ms.store(0, Relaxed));
    // Restarting also clears any disk fault that is still to come.
    cluster.all().for_each(|node| cluster.kill(node));
    repair(&mut cluster).await;
    if let Some(node) = leaving {
        cluster.remove(node).await;
    }
    cluster.assert_nothing_lost().await;
}

fn flip_a_bit(cluster: &mut Cluster, node: usize) {
    cluster.cut_power(node);
    let disk = &cluster.nodes[node].disk;
    if let Some((file, size)) = cluster.dice.choice(disk.files()).filter(|(_, size)| *size > 0) {
        disk.flip_bit(&file, cluster.dice.u64(..size * 8));
    }
}

async fn repair(cluster: &mut Cluster) {
    cluster.switch.heal();
    for node in cluster.all() {
        let running = cluster.nodes[node].process.is_some();
        if running && let Phase::Halted { reason } = cluster.status(node).phase {
            assert!(reason.starts_with("writing the log failed"), "halted because {reason}");
            cluster.kill(node);
        }
    }
    cluster.start_all().await;
}
