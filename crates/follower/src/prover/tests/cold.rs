//! A server whose records are on its disk, as after a power cut.

use parking_lot::Mutex;
use rootbook_io::{Inline, Job, Lane, Workers};

use super::*;

/// Its reads for users wait until the test runs them.
#[derive(Default)]
struct HeldReads(Mutex<Vec<Job>>);

impl Workers for HeldReads {
    fn spawn(&self, lane: Lane, job: Job) {
        if lane == Lane::Reads { self.0.lock().push(job) } else { job() }
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task)
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

/// They were once read on the event loops, one at a time, while health checks waited too.
#[tokio::test]
async fn proofs_wait_for_the_disk_side_by_side_and_hold_up_nobody() {
    const USERS: u64 = 20;
    let mut ledger = Ledger::start().await;
    ledger.publish(3).await;
    let mut settings = patient();
    settings.replica.store.cache_from_records = 0;
    let files = MemoryDisk::new();
    let first = Running::spawn(&ledger, files.clone(), settings.clone());
    eventually(async || first.server.ready().await.ok()).await;
    first.stop().await;

    // It does not get round to reading its segments back into memory.
    settings.replica.upkeep_ms = 3_600_000;
    let disk = Arc::new(HeldReads::default());
    let host = Host { workers: disk.clone(), ..Host::inline(files.power_cut(1)) };
    let transport = transport(&ledger.network, "prover-1");
    let Running { server, .. } = Running::spawn_on(&ledger, transport, host, settings);
    eventually(async || server.ready().await.ok()).await;

    let ask = async |number| {
        check(&ledger, &server.fetch(&request(None, [number])).await.unwrap(), [number]);
    };
    tokio::join!(futures::future::join_all((0..USERS).map(ask)), async {
        eventually(async || (disk.0.lock().len() == USERS as usize).then_some(())).await;
        server.ready().await.unwrap();
        std::mem::take(&mut *disk.0.lock()).into_iter().for_each(|read| read());
    });
}
