//! Taking a batch from a rival that has it, when the follower's own source has yet to begin on it.
//!
//! The old stream is closed before it has carried any of the batch, so no byte is sent twice.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::pending;
use rootbook_io::reached;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Peer;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::heads::Heads;
use super::probe::{Advice, Lag, StreamState};
use super::reading::Subscription;
use super::{FeedClient, Sources};

/// A source is given this long, and a few round trips, which is about what a move would cost.
const LEAST_GRACE: Duration = Duration::from_millis(3);
const GRACE_ROUND_TRIPS: u32 = 3;

pub(super) async fn run(
    Subscription { client, merger, .. }: &Subscription,
    main: &StreamState,
    mut heads: watch::Receiver<Heads>,
) -> Infallible {
    // Auditors are far away, where a new connection takes longer over a batch than a late source.
    if client.1 == Sources::FeedServers {
        return pending().await;
    }
    loop {
        let next = merger.last().header.batch + 1;
        tokio::select! {
            biased;
            () = merger.passed(next) => {}
            () = contest(client, main, &mut heads, next) => {}
        }
    }
}

/// Ends if the follower has moved in vain.
async fn contest(
    client: &FeedClient,
    main: &StreamState,
    heads: &mut watch::Receiver<Heads>,
    batch: BatchNumber,
) {
    let round_trip = loop {
        let holder = best_holder(client, main, &heads.borrow_and_update(), batch);
        match holder.and_then(|holder| client.round_trip_to(holder.name())) {
            Some(round_trip) => break round_trip,
            None => heads.changed().await.expect("the listener never ends"),
        }
    };
    sleep(LEAST_GRACE + GRACE_ROUND_TRIPS * round_trip).await;
    let Some(better) = best_holder(client, main, &heads.borrow(), batch) else { return };
    let is_awaited = {
        let progress = main.progress.lock();
        let has_shown = progress.announced.max(progress.head) >= batch;
        progress.source.is_some() && progress.finished + 1 == batch && !has_shown
    };
    // One that has it too is only slow to send, which is for the hedge and the probe.
    let has_it_too = main.source().is_some_and(|own| heads.borrow().get(&own) >= Some(&batch));
    if !is_awaited || has_it_too {
        return pending().await;
    }

    reached!("feed: a batch is taken from a source that had it first");
    let settings = client.0.settings;
    // Going home costs a batch twice over, so it must not follow every lost race.
    *main.stays_until.lock() = Some(Instant::now() + Duration::from_millis(settings.shun_ms));
    let advice = Advice { better: better.clone(), lag: Some(Lag::Outrun(batch)) };
    main.progress.lock().advice = Some(advice);
    main.advised.notify_one();

    // Heads are not signed, and a source that claims what it lacks would win every race.
    let bytes = || main.progress.lock().total_bytes;
    let before = bytes();
    sleep(Duration::from_millis(settings.hedge_ms) + GRACE_ROUND_TRIPS * round_trip).await;
    if bytes() > before || main.source().is_some_and(|now| now != better.name()) {
        return pending().await;
    }
    client.shun(&better);
    *main.stays_until.lock() = None;
}

/// The best rival that says it has `batch`, but for the present source.
fn best_holder(
    client: &FeedClient,
    main: &StreamState,
    heads: &Heads,
    batch: BatchNumber,
) -> Option<Peer> {
    if heads.values().all(|&head| head < batch) {
        return None;
    }
    let rivals = client.rivals();
    let current = main.source();
    client.order().into_iter().find(|source| {
        let name = source.name();
        heads.get(name) >= Some(&batch)
            && rivals.iter().any(|rival| rival == name)
            && current.as_deref() != Some(name)
            && !client.0.failed.lock().contains_key(name)
    })
}
