//! Many users who ask about the past at once.

use std::num::NonZero;

use futures::future::join_all;
use rootbook_io::Metrics;
use rootbook_objects::Faults;

use super::*;

/// Its store is slow enough for requests to overlap, and it keeps no cell.
async fn server_of_the_past(mut settings: Settings) -> (Ledger, Running, Metrics) {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    settings.past.cache_mib = 0;
    settings.past.wait_ms = 600_000;
    let host = Host::inline(MemoryDisk::new());
    let transport = transport(&ledger.network, "prover-1");
    let running = Running::spawn_on(&ledger, transport, host.clone(), settings);
    eventually(async || running.server.ready().await.ok()).await;
    ledger.store.set_store_faults(Faults { delay: Duration::from_millis(30), ..Faults::default() });
    (ledger, running, host.metrics)
}

fn rebuilt_cells(metrics: &Metrics) -> u64 {
    let text = Metrics::encode(&[metrics]);
    let count = text.lines().find_map(|line| line.strip_prefix("rootbook_rebuilt_cells_total "));
    count.unwrap().parse().unwrap()
}

/// Each request once rebuilt every cell for itself, unless the cache had room for them all.
#[tokio::test]
async fn a_crowd_at_one_batch_shares_its_cells() {
    const USERS: u64 = 40;
    let (ledger, running, metrics) = server_of_the_past(patient()).await;
    let ask = async |first: u64| {
        let accounts = first..first + 20;
        let asked = request(Some(BatchNumber(5)), accounts.clone());
        check(&ledger, &running.server.fetch(&asked).await.unwrap(), accounts);
    };
    join_all((0..USERS).map(ask)).await;
    assert!(rebuilt_cells(&metrics) < USERS, "{}", rebuilt_cells(&metrics));
}

#[tokio::test]
async fn cells_past_the_limit_are_refused_and_the_rest_are_served() {
    let mut settings = patient();
    settings.past.cells_in_line = NonZero::<usize>::MIN;
    let (ledger, running, _) = server_of_the_past(settings).await;
    let ask = async |batch| running.server.fetch(&request(Some(BatchNumber(batch)), 0..20)).await;
    let (served, refused): (Vec<_>, Vec<_>) =
        join_all((0..10).map(ask)).await.into_iter().partition(Result::is_ok);
    assert!(!served.is_empty() && !refused.is_empty());
    served.into_iter().for_each(|answer| check(&ledger, &answer.unwrap(), 0..20));
    for refusal in refused.into_iter().map(Result::unwrap_err) {
        assert!(matches!(&refusal, FetchError::Unavailable(why) if why.contains("cells to")));
    }
    check(&ledger, &ask(9).await.unwrap(), 0..20);
}

/// They once kept their places among the requests for the latest roots, even after they had left.
#[tokio::test]
async fn requests_for_the_past_take_no_place_of_a_recent_one_and_end_with_their_callers() {
    let settings = Settings { requests_at_once: 1, pinned_requests_at_once: 1, ..patient() };
    let (ledger, running, _) = server_of_the_past(settings).await;
    let Running { server, .. } = &running;
    let old = request(Some(BatchNumber(5)), [1]);
    let before = ledger.store.requests();
    ledger.store.set_store_faults(Faults { delay: 10 * PATIENCE, ..Faults::default() });
    let recent = async {
        eventually(async || (ledger.store.requests() > before).then_some(())).await;
        server.fetch(&request(None, [1])).await
    };
    tokio::select! {
        answer = recent => check(&ledger, &answer.unwrap(), [1]),
        answer = server.fetch(&old) => panic!("{answer:?}"),
    }
    ledger.store.set_store_faults(Faults::default());
    check(&ledger, &eventually(async || server.fetch(&old).await.ok()).await, [1]);
}

/// Their retries once took every core, and the newest proofs took twenty times as long.
#[tokio::test]
async fn a_crowd_that_keeps_asking_is_refused_slowly() {
    let (ledger, running, _) =
        server_of_the_past(Settings { pinned_requests_at_once: 0, ..patient() }).await;
    let old = request(Some(BatchNumber(5)), [1]);
    let ask = async |_| {
        let asked = tokio::time::Instant::now();
        assert!(matches!(running.server.fetch(&old).await, Err(FetchError::Unavailable(_))));
        asked.elapsed()
    };
    let is_slow = |took: &Duration| *took >= Duration::from_secs(1);
    eventually(async || join_all((0..100).map(ask)).await.iter().any(is_slow).then_some(())).await;
    check(&ledger, &running.server.fetch(&request(None, [1])).await.unwrap(), [1]);
}
