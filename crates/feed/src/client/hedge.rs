//! Fetching a late batch from a second source as well.
//!
//! Leaving a source is costly, so the [probe](super::probe) takes a second or more to decide on it.
//! Meanwhile a second stream keeps the batches on time. It starts when another source has had a
//! batch for longer than the first usually needs, and ends when the first is on time again.
//!
//! Where several streams share out the slices, the links may be full, and second copies would make every
//! batch later still. So only one that has all but stopped is hedged, and for one batch at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, Evidence, SliceRange};
use rootbook_rpc::Peer;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::heads::{Heads, next_best};
use super::probe::StreamState;
use super::reading::{Reading, Subscription};
use super::{FeedClient, Miss};

/// A follower that is further behind is catching up, which a second copy would only slow.
const MOST_BATCHES_BEHIND: u64 = 4;
/// One of several streams has all but stopped if it brings its last share over this while it is waited for.
const TRICKLE: u64 = 8;
/// What is taken for usual at first, since a new connection is slow.
const FIRST_LATENESS: Duration = Duration::from_millis(250);
/// What is usual is the median of this many batches. Stalls come in runs, so one must not blunt the hedge
/// against the next. A follower whose own link is slow asks twice for only three.
const TIMES_KEPT: usize = 5;
/// A follower that is usually later than this is slow from every source, or the probe will move it.
const MOST_LATENESS: Duration = Duration::from_millis(500);

enum Arrival {
    /// After this long, and whether the main stream brought it.
    Timed(Duration, bool),
    Untimed,
    FarBehind,
}

/// Backs up the stream of `range` that `main` measures. Ends only on a contradiction.
pub(super) async fn run(
    subscription: &Subscription,
    range: SliceRange,
    main: &StreamState,
    mut heads: watch::Receiver<Heads>,
) -> Evidence {
    let least = Duration::from_millis(subscription.client.0.settings.hedge_ms);
    let is_one_of_many = range != subscription.merger.range;
    let mut told = None;
    let mut second = Box::pin(Fuse::terminated());
    let mut times = VecDeque::from([FIRST_LATENESS; TIMES_KEPT]);
    loop {
        let usual = *Vec::from(times.clone()).select_nth_unstable(TIMES_KEPT / 2).1;
        let (start, mut starting) = watch::channel(None);
        let patience = if second.is_terminated() { least.max(2 * usual) } else { least };
        let may_help = usual <= MOST_LATENESS;
        let mut timing = std::pin::pin!(async {
            let (source, batch) = news(&subscription.client, main, &mut heads, &mut told).await;
            let hedge = || {
                if may_help {
                    start.send_replace(Some(source));
                }
            };
            time_arrival(subscription, main, is_one_of_many, batch, patience, hedge).await
        });
        let arrival = loop {
            tokio::select! {
                biased;
                Some(evidence) = &mut second => return evidence,
                Ok(()) = starting.changed(), if second.is_terminated() => {
                    reached!("feed: a second source is asked for a late batch");
                    let source = starting.borrow_and_update().clone().expect("it has been sent");
                    second.set(read_once(subscription, range, main, source).fuse());
                }
                arrival = &mut timing => break arrival,
            }
        };
        if is_one_of_many || matches!(arrival, Arrival::Timed(_, true) | Arrival::FarBehind) {
            second.set(Fuse::terminated());
        }
        if let Arrival::Timed(took, _) = arrival {
            times.pop_front();
            times.push_back(took);
        }
    }
}

/// Calls `hedge` if `batch` is late.
async fn time_arrival(
    Subscription { merger, client, .. }: &Subscription,
    main: &StreamState,
    is_one_of_many: bool,
    batch: BatchNumber,
    patience: Duration,
    hedge: impl FnOnce(),
) -> Arrival {
    if batch > merger.last().header.batch + MOST_BATCHES_BEHIND {
        return Arrival::FarBehind;
    }
    let heard_at = Instant::now();
    loop {
        let before = main.progress.lock().total_bytes;
        if timeout(patience, main.finished(batch)).await.is_ok() {
            return Arrival::Timed(heard_at.elapsed(), true);
        }
        let progress = main.progress.lock();
        // A very large batch is late from any source, though its bytes come as fast as ever.
        let least_bytes = progress.last_batch_bytes / if is_one_of_many { TRICKLE } else { 1 };
        let is_flowing = progress.total_bytes - before > least_bytes;
        if !is_flowing && !progress.is_waiting() && !merger.is_full() {
            break;
        }
    }
    if merger.last().header.batch >= batch {
        return Arrival::Untimed;
    }
    hedge();
    match timeout(client.stall(), merger.passed(batch)).await {
        Ok(()) => Arrival::Timed(heard_at.elapsed(), main.has_finished(batch)),
        Err(_) => Arrival::Untimed,
    }
}

async fn read_once(
    subscription: &Subscription,
    range: SliceRange,
    main: &StreamState,
    source: Peer,
) -> Option<Evidence> {
    let state = Arc::new(StreamState::at(subscription.merger.last().header.batch));
    *main.second.lock() = Arc::downgrade(&state);
    match Reading::new(subscription, range, &state).read(&source).await {
        Err(Miss::Ledger(evidence)) => Some(evidence),
        Ok(_) | Err(Miss::Source(_)) => None,
    }
}

/// Waits until the next best source has another batch than `told`, and gives both.
async fn news(
    client: &FeedClient,
    main: &StreamState,
    heads: &mut watch::Receiver<Heads>,
    told: &mut Option<BatchNumber>,
) -> (Peer, BatchNumber) {
    loop {
        let source = next_best(client, main);
        let head = source.as_ref().and_then(|it| heads.borrow_and_update().get(it.name()).copied());
        if let Some(news) = source.zip(head).filter(|_| head != *told) {
            *told = head;
            return news;
        }
        heads.changed().await.expect("the listener never ends");
    }
}
