//! How many streams a follower reads.
//!
//! One connection carries a TCP window each round trip: about 30 MB a second over 100 ms, with the
//! buffers that most systems come with. So an auditor shares out its slices among several while it
//! is far behind, and while each batch is larger than such a window.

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
/// New connections take a second to find their windows, so the streams change only for a lasting cause:
/// this many batches in a row that are larger than a window, or smaller than three quarters of one.
const LARGE_IN_A_ROW: u32 = 2;
const SMALL_IN_A_ROW: u32 = 64;

/// Follows until that is no longer possible. `main` measures the only stream, or the first.
pub(super) async fn run(subscription: &Subscription, main: &StreamState) -> FeedError {
    let Subscription { client, merger, .. } = subscription;
    let ranges = split(merger.range, client.0.settings.catch_up_streams);
    let whole = [(merger.range, main)];
    // Only auditors are far away. Any other follower would just take more of its source's link.
    if client.1 != Sources::FeedServers || ranges.len() == 1 {
        return read(subscription, &whole).await;
    }
    let window = client.window_bytes();
    loop {
        let mut small_wanted = tokio::select! {
            biased;
            error = read(subscription, &whole) => return error,
            () = until_large(subscription, main, window) => SMALL_IN_A_ROW,
            () = until_far_behind(subscription, main) => 0,
        };
        reached!("feed: a follower catches up over several streams");
        main.progress.lock().last_batch_bytes /= ranges.len() as u64;
        let at = merger.last().header.batch;
        let others = Vec::from_iter(ranges[1..].iter().map(|_| StreamState::at(at)));
        let streams = Vec::from_iter(ranges.iter().copied().zip([main].into_iter().chain(&others)));
        let level = async {
            while small_wanted > 0 || behind(subscription, main) > 1 {
                merger.passed(merger.last().header.batch + 1).await;
                let bytes = streams.iter().map(|(_, state)| state.progress.lock().last_batch_bytes);
                let most = if small_wanted > 0 { window * 3 / 4 } else { window };
                small_wanted = match bytes.sum::<u64>() <= most {
                    true => small_wanted.saturating_sub(1),
                    false => SMALL_IN_A_ROW,
                };
            }
        };
        tokio::select! {
            biased;
            () = level => {}
            error = read(subscription, &streams) => return error,
        }
    }
}

async fn read(subscription: &Subscription, streams: &[(SliceRange, &StreamState)]) -> FeedError {
    let read = |&(range, state)| Box::pin(Reading::new(subscription, range, state).run());
    tokio::select! {
        biased;
        (error, ..) = select_all(streams.iter().map(read)) => error,
        evidence = back_up(subscription, streams) => FeedError::Contradiction(evidence),
    }
}

/// Makes up for a late source with the others. Ends only on a contradiction.
async fn back_up(subscription: &Subscription, streams: &[(SliceRange, &StreamState)]) -> Evidence {
    if subscription.client.0.settings.hedge_ms == 0 {
        return pending().await;
    }
    let main = streams[0].1;
    let heard = watch::Sender::default();
    // Large batches reach the sources at uneven times, and a move would leave many windows behind.
    let finds_tardy = streams.len() == 1;
    let hedge =
        |&(range, state)| Box::pin(hedge::run(subscription, range, state, heard.subscribe()));
    tokio::select! {
        biased;
        never = heads::listen(&subscription.client, main, &heard, finds_tardy) => match never {},
        never = race::run(subscription, main, heard.subscribe()) => match never {},
        (evidence, ..) = select_all(streams.iter().map(hedge)) => evidence,
    }
}

async fn until_far_behind(subscription: &Subscription, main: &StreamState) {
    let settings = subscription.client.0.settings;
    loop {
        sleep(Duration::from_millis(settings.probe_ms.max(1))).await;
        // Each stream repeats every header, which would outweigh small batches.
        let is_large = main.progress.lock().last_batch_bytes >= settings.check_bytes as u64;
        if is_large && behind(subscription, main) >= FAR_BEHIND_BATCHES {
            return;
        }
    }
}

async fn until_large(Subscription { merger, .. }: &Subscription, main: &StreamState, window: u64) {
    let mut in_a_row = 0;
    while in_a_row < LARGE_IN_A_ROW {
        merger.passed(merger.last().header.batch + 1).await;
        in_a_row = if main.progress.lock().last_batch_bytes > window { in_a_row + 1 } else { 0 };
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
