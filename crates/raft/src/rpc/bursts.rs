//! A burst of entries goes first to the quickest followers that make a majority.
//!
//! A leader's link carries each byte once for every follower, and a commit needs only half of them. So
//! the others wait until the burst is committed. Only time depends on this file, and
//! `journal/a-whole-batch.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use rootbook_io::reached;
use tokio::time::{Instant, timeout};

use super::messages::Append;
use crate::health::Links;
use crate::log::{Log, Logged, State};

/// Entries are a burst once they are this far ahead of [`STEADY_BYTES_A_MICROSECOND`].
const BURST_BYTES: u64 = 32 << 10;
/// Well under what any link carries to four followers at once, and over a million rows a second.
const STEADY_BYTES_A_MICROSECOND: u64 = 24;
/// A follower that went first may have stopped, and this is then what that costs.
const LONGEST_WAIT: Duration = Duration::from_millis(20);
/// Followers that changed places within a burst would all wait.
const CHOICE_LASTS: Duration = Duration::from_millis(200);

pub struct Bursts {
    log: Arc<Log>,
    links: Arc<Links>,
    /// The voters that go first, and when they were chosen.
    chosen: Mutex<Option<(Vec<u64>, Instant)>>,
}

/// One follower's stream.
struct Turn {
    bursts: Arc<Bursts>,
    voter: u64,
    allowed_bytes: u64,
    counted_at: Instant,
    /// Entries up to this index have waited already.
    waited_through: u64,
}

impl Bursts {
    pub fn new(log: Arc<Log>, links: Arc<Links>) -> Self {
        Self { log, links, chosen: Mutex::default() }
    }

    /// Gives the same `requests` in the same order, each when it may be sent to `voter`.
    pub fn pace(
        self: Arc<Self>,
        voter: u64,
        requests: impl Stream<Item = (Append, Vec<Logged>)> + Unpin,
    ) -> impl Stream<Item = (Append, Vec<Logged>)> {
        let turn = Turn {
            bursts: self,
            voter,
            allowed_bytes: BURST_BYTES,
            counted_at: Instant::now(),
            waited_through: 0,
        };
        stream::unfold((turn, requests), async |(mut turn, mut requests)| {
            let request = requests.next().await?;
            turn.wait(&request.1).await;
            Some((request, (turn, requests)))
        })
    }

    /// Nobody waits while too few followers are ready.
    fn goes_first(&self, voter: u64) -> bool {
        let mut chosen = self.chosen.lock();
        if chosen.as_ref().is_none_or(|(_, at)| at.elapsed() >= CHOICE_LASTS) {
            *chosen = self.links.quickest_majority().map(|voters| (voters, Instant::now()));
        }
        chosen.as_ref().is_none_or(|(voters, _)| voters.contains(&voter))
    }
}

impl Turn {
    async fn wait(&mut self, entries: &[Logged]) {
        let Some(first) = entries.first().map(|entry| entry.id.index) else { return };
        let is_awaited = first > self.waited_through.max(self.bursts.log.look(committed_index));
        if !is_awaited || self.is_steady(entries) || self.bursts.goes_first(self.voter) {
            return;
        }
        reached!("raft: a burst goes to other followers first");
        let log = &self.bursts.log;
        let is_over = |state: &State| (committed_index(state) >= last_index(state)).then_some(());
        let _or_it_goes_on = timeout(LONGEST_WAIT, log.until(is_over)).await;
        self.waited_through = log.look(last_index);
    }

    fn is_steady(&mut self, entries: &[Logged]) -> bool {
        let passed = std::mem::replace(&mut self.counted_at, Instant::now()).elapsed();
        let earned = (passed.as_micros() as u64).saturating_mul(STEADY_BYTES_A_MICROSECOND);
        let allowed = self.allowed_bytes.saturating_add(earned).min(BURST_BYTES);
        let left = allowed.checked_sub(entries.iter().map(Logged::size).sum());
        self.allowed_bytes = left.unwrap_or(0);
        left.is_some()
    }
}

fn committed_index(state: &State) -> u64 {
    state.committed.map_or(0, |id| id.index)
}

fn last_index(state: &State) -> u64 {
    state.chain.last().map_or(0, |id| id.index)
}
