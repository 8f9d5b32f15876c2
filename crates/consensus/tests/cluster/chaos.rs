//! Faults drawn from a seed, under a steady stream of proposals.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;

use rootbook_consensus::Phase;
use rootbook_host::{Aftermath, DiskFault};

use crate::harness::{Cluster, for_each_seed, pause};

const STEPS: usize = 60;

#[test]
fn no_mix_of_faults_loses_or_changes_a_commit() {
    for_each_seed(run);
}

async fn run(mut cluster: Cluster) {
    let voters = cluster.nodes.len();
    let mut images: Vec<_> = cluster.nodes.iter().map(|node| node.disk.image()).collect();
    // The rule holds while only a minority has lost something and not yet rejoined.
    let mut old = Vec::new();
    for _ in 0..STEPS {
        old.retain(|&node| !cluster.is_voting(node));
        let leader = cluster.current_leader().filter(|_| cluster.dice.bool());
        let node = leader.unwrap_or(cluster.dice.usize(..voters));
        let running = cluster.nodes[node].process.is_some();
        match cluster.dice.u8(..16) {
            0 => cluster.kill(node),
            1 => cluster.cut_power(node),
            2 => cluster.isolate(node),
            3 => cluster.switch.cut(node, cluster.dice.usize(..voters)),
            4 => images[node] = cluster.nodes[node].disk.image(),
            5 | 6 if old.len() < voters / 2 => {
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
    // Restarting also clears any disk fault that is still to come.
    cluster.all().for_each(|node| cluster.kill(node));
    repair(&mut cluster).await;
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
