//! How many streams a follower reads.
//!
//! One connection carries a TCP window each round trip: about 30 MB a second over 100 ms, with the
//! buffers that most systems come with. So an auditor that is far behind shares out its slices
//! among several. A stream that is ahead of the others waits, and its socket holds what comes.

use std::time::Duration;

use futures::future::{pending, select_all};
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, Evidence, SliceRange};
use tokio::sync::watch;
use tokio::time::sleep;

use super::probe::StreamState;
use super::reading::{Reading, Subscription};
use super::{FeedError, Sources, heads, hedge, race};

const FAR_BEHIND_BATCHES: u64 = 16;

/// Follows until that is no longer possible. `main` measures the only stream, or the first.
pub(super) async fn run(subscription: &Subscription, main: &StreamState) -> FeedError {
    let (range, settings) = (subscription.merger.range, subscription.client.0.settings);
    loop {
        tokio::select! {
            biased;
            error = Reading::new(subscription, range, main).run() => return error,
            evidence = back_up(subscription, main) => return FeedError::Contradiction(evidence),
            () = until_far_behind(subscription, main) => {}
        }
        reached!("feed: a follower catches up over several streams");
        let ranges = split(range, settings.catch_up_streams);
        let at = subscription.merger.last().header.batch;
        let others = Vec::from_iter(ranges[1..].iter().map(|_| StreamState::at(at)));
        let streams = ranges.iter().zip([main].into_iter().chain(&others));
        let streams = streams.map(|(&range, state)| Reading::new(subscription, range, state).run());
        let level = async {
            while behind(subscription, main) > 1 {
                subscription.merger.passed(subscription.merger.last().header.batch + 1).await;
            }
        };
        tokio::select! {
            biased;
            () = level => {}
            (error, ..) = select_all(streams.map(Box::pin)) => return error,
        }
    }
}

/// Makes up for a late source with the others. Ends only on a contradiction.
async fn back_up(subscription: &Subscription, main: &StreamState) -> Evidence {
    if subscription.client.0.settings.hedge_ms == 0 {
        return pending().await;
    }
    let heard = watch::Sender::default();
    tokio::select! {
        biased;
        never = heads::listen(&subscription.client, main, &heard) => match never {},
        never = race::run(subscription, main, heard.subscribe()) => match never {},
        evidence = hedge::run(subscription, main, heard.subscribe()) => evidence,
    }
}

async fn until_far_behind(subscription: &Subscription, main: &StreamState) {
    let Subscription { client, merger, .. } = subscription;
    let settings = client.0.settings;
    // Only auditors are far away. Any other follower would just take more of its source's link.
    if client.1 != Sources::FeedServers || split(merger.range, settings.catch_up_streams).len() == 1
    {
        return pending().await;
    }
    loop {
        sleep(Duration::from_millis(settings.probe_ms.max(1))).await;
        // Each stream repeats every header, which would outweigh small batches.
        let is_large = main.progress.lock().last_batch_bytes >= settings.check_bytes as u64;
        if is_large && behind(subscription, main) >= FAR_BEHIND_BATCHES {
            return;
        }
    }
}

fn behind(Subscription { client, merger, .. }: &Subscription, main: &StreamState) -> u64 {
    let seen = client.newest_seen().map_or(BatchNumber::GENESIS, |signed| signed.header.batch);
    seen.max(main.progress.lock().head).saturating_since(merger.last().header.batch)
}

fn split(range: SliceRange, most: usize) -> Vec<SliceRange> {
    let slices = Vec::from_iter(range.slices().map(|slice| slice as u8));
    let runs = slices.chunks(slices.len().div_ceil(most.max(1)));
    runs.map(|run| SliceRange::new(run[0], run[run.len() - 1]).expect("slices rise")).collect()
}
