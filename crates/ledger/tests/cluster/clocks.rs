//! Ledger clocks that were a day ahead for eight seconds once dated every header of the next day
//! wrongly, since a header's time may not fall. `pin --at` then chose the wrong batch.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use rootbook_client::submit::Submitter;
use rootbook_host::{Clock, Host, MemoryDisk};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::harness::Cluster;

const DAY_MS: i64 = 86_400_000;

/// Runs with simulated time, from day 10.
struct Wall {
    started: Instant,
    error_ms: AtomicI64,
}

impl Wall {
    fn beside(&self, error_ms: i64) -> Arc<Self> {
        Arc::new(Self { started: self.started, error_ms: error_ms.into() })
    }

    fn true_ms(&self) -> i64 {
        10 * DAY_MS + self.started.elapsed().as_millis() as i64
    }
}

impl Clock for Wall {
    fn unix_ms(&self) -> u64 {
        (self.true_ms() + self.error_ms.load(Relaxed)) as u64
    }
}

async fn start_with_errors(errors_ms: [i64; 3]) -> (Cluster, [Arc<Wall>; 3]) {
    let (mut cluster, started) = (Cluster::found(3), Instant::now());
    let walls = errors_ms.map(|error| Arc::new(Wall { started, error_ms: error.into() }));
    for (machine, wall) in cluster.machines.iter_mut().zip(&walls) {
        machine.clock = Some(wall.clone());
        machine.settings.clock_doubt_ms = 30_000;
    }
    cluster.start_all().await;
    (cluster, walls)
}

/// Saves a batch, and gives how far its header's time is from the truth, in whole seconds.
async fn error_s(cluster: &mut Cluster, wall: &Wall) -> i64 {
    cluster.trade(1).await;
    let (true_ms, leader) = (wall.true_ms(), cluster.leader().await);
    (cluster.headers(leader).await.last().unwrap().header.time_ms as i64 - true_ms) / 1000
}

#[tokio::test(start_paused = true)]
async fn a_brief_step_ahead_of_every_clock_dates_no_header() {
    let (mut cluster, walls) = start_with_errors([0; 3]).await;
    for error_ms in [0, DAY_MS, DAY_MS, 0, 0] {
        walls.iter().for_each(|wall| wall.error_ms.store(error_ms, Relaxed));
        sleep(Duration::from_secs(4)).await;
        assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn headers_are_right_again_as_soon_as_a_step_back_ends() {
    let (mut cluster, walls) = start_with_errors([0; 3]).await;
    assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
    for (error_ms, expected_s) in [(-DAY_MS, -4), (0, 0)] {
        walls.iter().for_each(|wall| wall.error_ms.store(error_ms, Relaxed));
        sleep(Duration::from_secs(4)).await;
        assert_eq!(error_s(&mut cluster, &walls[0]).await, expected_s);
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_lasts_is_believed() {
    let (mut cluster, walls) = start_with_errors([-DAY_MS; 3]).await;
    walls.iter().for_each(|wall| wall.error_ms.store(0, Relaxed));
    sleep(Duration::from_secs(35)).await;
    assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_clock_stays_wrong_is_outvoted() {
    for error_ms in [DAY_MS, -DAY_MS] {
        let (mut cluster, walls) = start_with_errors([0; 3]).await;
        let leader = cluster.leader().await;
        walls[leader].error_ms.store(error_ms, Relaxed);
        sleep(Duration::from_secs(35)).await;
        assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
        assert_eq!(cluster.leader().await, leader);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_leader_that_starts_with_a_wrong_clock_is_outvoted() {
    // Elections are random, so it takes a few starts before the wrong node wins one.
    for wrong in (0..3).cycle().take(90) {
        let errors_ms = std::array::from_fn(|node| if node == wrong { DAY_MS } else { 0 });
        let (mut cluster, walls) = start_with_errors(errors_ms).await;
        assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
        if cluster.leader().await == wrong {
            return;
        }
        cluster.kill_all();
    }
    panic!("the node with the wrong clock never led");
}

fn give_the_exchange(cluster: &mut Cluster, wall: Arc<Wall>) {
    cluster.submitter = Submitter::with_clock(cluster.transport("desk"), Default::default(), wall);
}

#[tokio::test(start_paused = true)]
async fn the_exchange_dates_headers_while_every_ledger_clock_is_ahead() {
    for at_start_ms in [DAY_MS, 0] {
        let (mut cluster, walls) = start_with_errors([at_start_ms; 3]).await;
        give_the_exchange(&mut cluster, walls[0].beside(0));
        for error_ms in [at_start_ms, DAY_MS, DAY_MS, 0] {
            walls.iter().for_each(|wall| wall.error_ms.store(error_ms, Relaxed));
            assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
            sleep(Duration::from_secs(70)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_followers_date_headers_if_the_exchange_is_no_help() {
    let (mut cluster, walls) = start_with_errors([DAY_MS; 3]).await;
    give_the_exchange(&mut cluster, walls[0].beside(DAY_MS));
    let host = Host { clock: walls[0].beside(0), ..Host::inline(MemoryDisk::new()) };
    let (transport, trust) =
        (cluster.transport("relay"), watch::channel(cluster.trust.clone().into()).1);
    tokio::spawn(rootbook_feed::relay::run(
        host,
        transport,
        trust,
        Default::default(),
        CancellationToken::new(),
    ));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_exchange_whose_clock_is_ahead_or_before_the_last_header_is_ignored() {
    let (mut cluster, walls) = start_with_errors([0; 3]).await;
    let exchange = walls[0].beside(0);
    give_the_exchange(&mut cluster, exchange.clone());
    for error_ms in [0, DAY_MS, -DAY_MS, -100_000, 0] {
        exchange.error_ms.store(error_ms, Relaxed);
        assert_eq!(error_s(&mut cluster, &walls[0]).await, 0);
        sleep(Duration::from_secs(70)).await;
    }
}
