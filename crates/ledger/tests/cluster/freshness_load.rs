//! However many ask what is fresh, the anchor's load has a bound, and roots do not wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rootbook_objects::Faults;
use rootbook_rpc::newest::Lookers;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::freshness::{ask, with_bucket};
use crate::harness::Cluster;

const LOCK_RETRY: Duration = Duration::from_millis(250);
const MOST_READS_A_SECOND: u64 = 200;

fn minio_of_four() -> Faults {
    Faults {
        delay: Duration::from_millis(6),
        create_delay: Duration::from_millis(20),
        retries_locks_after: Some(LOCK_RETRY),
        ..Faults::default()
    }
}

/// Each node is asked without a pause on several lines, until this is dropped.
struct Crowd {
    _lines: JoinSet<()>,
    unanswered: Arc<AtomicU64>,
}

impl Crowd {
    fn at(cluster: &Cluster, nodes: &[usize], lookers: Lookers) -> Self {
        let unanswered = Arc::new(AtomicU64::new(0));
        let mut lines = JoinSet::new();
        for (line, &node) in (0..4).flat_map(|line| nodes.iter().map(move |node| (line, node))) {
            let question = ask(cluster, node, lookers);
            let unanswered = unanswered.clone();
            lines.spawn(async move {
                loop {
                    unanswered.fetch_add(u64::from(question().await.is_none()), Relaxed);
                    sleep(Duration::from_millis(2 + line)).await;
                }
            });
        }
        Self { _lines: lines, unanswered }
    }
}

async fn started(faults: Faults) -> Cluster {
    let mut cluster = with_bucket(5);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.store.set_store_faults(faults);
    cluster
}

async fn requests_a_second(cluster: &Cluster) -> u64 {
    let before = cluster.store.requests();
    sleep(Duration::from_secs(4)).await;
    (cluster.store.requests() - before) / 4
}

/// The slowest of some roots at the usual pace, and then the time of a backlog.
async fn times_of_roots(cluster: &mut Cluster) -> (Duration, Duration) {
    let mut slowest = Duration::ZERO;
    for _ in 0..6 {
        sleep(Duration::from_millis(137)).await;
        let began = Instant::now();
        timeout(Duration::from_secs(5), cluster.trade(1)).await.expect("roots go on");
        slowest = slowest.max(began.elapsed());
    }
    let began = Instant::now();
    timeout(Duration::from_secs(20), cluster.pipeline(20)).await.expect("a backlog drains");
    (slowest, began.elapsed())
}

/// Each question once had every node read the next slot, and those readers kept its writer out for good.
#[tokio::test(start_paused = true)]
async fn no_question_reads_the_slot_that_is_being_written() {
    for lookers in [Lookers::Leader, Lookers::All] {
        let mut cluster = started(minio_of_four()).await;
        let (_, quiet_backlog) = times_of_roots(&mut cluster).await;
        let crowd = Crowd::at(&cluster, &Vec::from_iter(cluster.nodes()), lookers);
        sleep(Duration::from_millis(200)).await;
        let (slowest, backlog) = times_of_roots(&mut cluster).await;
        assert!(slowest < LOCK_RETRY, "{lookers:?}: {slowest:?}");
        assert!(backlog < quiet_backlog + LOCK_RETRY, "{backlog:?}, against {quiet_backlog:?}");
        assert_eq!(crowd.unanswered.load(Relaxed), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn all_nodes_together_keep_to_the_budget_even_when_each_looks_for_itself() {
    let cluster = started(Faults::default()).await;
    sleep(Duration::from_secs(10)).await;
    let idle = requests_a_second(&cluster).await;
    let nodes = Vec::from_iter(cluster.nodes());
    let crowd = Crowd::at(&cluster, &nodes, Lookers::All);
    let busy = requests_a_second(&cluster).await;
    assert!(busy <= idle + MOST_READS_A_SECOND, "{busy}, and {idle} when idle");

    // The leader is overdue with each answer.
    let slow = Faults { delay: Duration::from_millis(300), ..Faults::default() };
    cluster.machines[cluster.leader().await].store.set_faults(slow);
    let busy = requests_a_second(&cluster).await;
    assert!(busy <= idle + MOST_READS_A_SECOND, "{busy}, and {idle} when idle");
    assert_eq!(crowd.unanswered.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn questions_back_off_from_a_store_that_refuses_them() {
    let cluster = started(Faults { fails: 1.0, ..Faults::default() }).await;
    sleep(Duration::from_secs(10)).await;
    let idle = requests_a_second(&cluster).await;
    let _crowd = Crowd::at(&cluster, &Vec::from_iter(cluster.nodes()), Lookers::All);
    let busy = requests_a_second(&cluster).await;
    assert!(busy <= idle + MOST_READS_A_SECOND / 4, "{busy}, and {idle} when idle");
}

/// Once a write took over 150 ms, every node read its slot several times a second, and after 500 ms they all
/// wrote it too. Where each call held the name's lock for 70 ms, the name was then hardly ever free.
#[tokio::test(start_paused = true)]
async fn questions_and_followers_leave_a_slow_minio_time_for_its_writes() {
    let slow = Faults {
        delay: Duration::from_millis(70),
        jitter: Duration::from_millis(40),
        create_delay: Duration::from_millis(150),
        wants_syncs: true,
        ..minio_of_four()
    };
    let mut cluster = started(slow).await;
    sleep(Duration::from_secs(20)).await;
    let _crowd = Crowd::at(&cluster, &Vec::from_iter(cluster.nodes()), Lookers::All);
    let began = Instant::now();
    timeout(Duration::from_secs(120), cluster.trade(20)).await.expect("roots go on");
    // The calls alone take 420 ms, and a write may sleep twice.
    let each = began.elapsed() / 20;
    assert!(each < Duration::from_millis(420) + 2 * LOCK_RETRY, "{each:?}");
}

#[tokio::test(start_paused = true)]
async fn questions_are_answered_at_once_when_a_slow_minio_is_well_again() {
    let cluster = started(Faults { delay: Duration::from_millis(1200), ..minio_of_four() }).await;
    sleep(Duration::from_secs(40)).await;
    cluster.store.set_store_faults(minio_of_four());
    let question = ask(&cluster, cluster.leader().await, Lookers::Leader);
    for _ in 0..3 {
        question().await;
    }
    let began = Instant::now();
    for _ in 0..10 {
        question().await.unwrap();
    }
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}
