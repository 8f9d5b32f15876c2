//! A server that cannot prove says so truly.

use parking_lot::Mutex;
use rootbook_io::{Inline, Job, Lane, Workers};
use tokio::sync::oneshot;

use super::*;

/// Hands over the next job for the disk, in place of running it.
#[derive(Default)]
struct Catcher(Mutex<Option<oneshot::Sender<Job>>>);

impl Workers for Catcher {
    fn spawn(&self, lane: Lane, job: Job) {
        let catcher = self.0.lock().take_if(|_| lane == Lane::Disk);
        match catcher {
            Some(catcher) => drop(catcher.send(job)),
            None => job(),
        }
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task)
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

/// A server without its ports, which has caught up.
async fn bare_server(ledger: &Ledger, workers: Arc<dyn Workers>) -> Arc<Prover> {
    let host = Host::inline(MemoryDisk::new());
    let (transport, trust) = (transport(&ledger.network, "prover-1"), ledger.trust.clone());
    let settings = patient();
    let feed =
        FeedClient::new(&host, transport.clone(), trust.clone(), Sources::Ledgers, settings.feed);
    let follower = Follower::new(host.clone(), feed.clone(), settings.replica.clone());
    let store = CosignatureStore::open(&host, trust.clone(), Default::default()).await.unwrap();
    let past = Past::new(
        &host,
        ledger.history.clone(),
        follower.reader(),
        feed.clone(),
        trust.clone(),
        &settings,
    );
    let proving = Host { workers, ..host };
    let prover = Prover::new(
        &proving,
        (&transport, key(PROVER_KEY)),
        trust,
        &follower,
        store,
        past,
        (&settings, &Exposure::Loopback),
    );
    tokio::spawn(follower.run(|_| {}, CancellationToken::new()));
    tokio::select! {
        () = prover.catch_up(&feed) => {}
        _ = prover.handovers.keep_current(&prover.reader, &feed) => unreachable!(),
    }
    Arc::new(prover)
}

#[tokio::test]
async fn a_root_that_the_user_did_not_name_is_never_called_too_old() {
    let (mut ledger, catcher) = (Ledger::start().await, Arc::new(Catcher::default()));
    ledger.publish(1).await;
    let prover = bare_server(&ledger, catcher.clone()).await;
    let (sender, caught) = oneshot::channel();
    *catcher.0.lock() = Some(sender);
    let (newest, tags) = (prover.newest().unwrap(), request(None, 0..ACCOUNTS).tags);
    let proving = routing::prove(&prover, newest, tags, routing::Leeway::BackTo(BatchNumber(0)));
    let (proved, ()) = tokio::join!(proving, async {
        let job = caught.await.unwrap();
        ledger.publish(110).await;
        let is_gone = || prover.recent(BatchNumber(1)).is_err_and(|it| it.status == 410);
        eventually(async || is_gone().then_some(())).await;
        job();
    });
    assert_eq!(proved.unwrap_err().status, 503);
}

#[tokio::test]
async fn a_server_is_not_ready_while_a_slice_is_damaged() {
    let ledger = Ledger::start().await;
    let prover = bare_server(&ledger, Arc::new(Inline)).await;
    prover.readiness().unwrap();
    // The follower shares this thread, so it cannot mend the slice in between.
    prover.reader.report_damage(0);
    assert!(prover.readiness().unwrap_err().message.contains("damaged"));
    eventually(async || prover.readiness().ok()).await;
}
