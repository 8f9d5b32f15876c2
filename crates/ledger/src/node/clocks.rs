//! The ledger nodes' clocks, which limit how late a batch may be dated.
//!
//! A header's time may never fall, so one that is too late would misdate every batch after it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_io::{Host, Knowledge, reached};
use rootbook_raft::Consensus;
use rootbook_rpc::{ClockReading, Refusal, Route, Transport};
use rootbook_submit::api::is_in_future;
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_AT_FIRST_EVERY: Duration = Duration::from_millis(50);
/// A first call takes three round trips.
const ASK_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a round of questions, so this matters only to a node that was itself paused.
const READING_LASTS: Duration = Duration::from_secs(5);

pub struct Clocks {
    host: Host,
    transport: Transport,
    log: Consensus,
    /// Of each peer that answered the last question.
    readings: Mutex<BTreeMap<String, ClockReading>>,
    /// As of the last round of questions that most nodes answered.
    median: Mutex<Option<ClockReading>>,
}

impl Clocks {
    pub fn new(host: Host, transport: Transport, log: Consensus) -> Self {
        Self { host, transport, log, readings: Mutex::default(), median: Mutex::default() }
    }

    fn now_ms(&self, name: &str) -> Knowledge<u64> {
        match self.readings.lock().get(name) {
            Some(it) if it.age() < READING_LASTS => Knowledge::Has(it.now_ms()),
            _ => Knowledge::Unknown,
        }
    }

    /// Silent nodes leave a range in which the median may lie. It is taken to have moved no more than
    /// it must have, so one wrong clock among those that answer counts for nothing, fast or slow.
    fn median_ms(&self, peers: &[String]) -> Option<u64> {
        let own = Knowledge::Has(self.host.clock.unix_ms());
        let clocks = Vec::from_iter(peers.iter().map(|name| self.now_ms(name)).chain([own]));
        let if_fast = clocks.iter().map(|clock| match clock {
            Knowledge::Has(_) => *clock,
            _ => Knowledge::Has(u64::MAX),
        });
        let (earliest, latest) =
            (reached_by_most(&clocks)?, reached_by_most(&Vec::from_iter(if_fast))?);
        Some(self.median.lock().map_or(earliest, |last| last.now_ms().clamp(earliest, latest)))
    }

    /// Keeps the readings fresh, so that no batch waits for one.
    pub async fn watch(&self) -> Infallible {
        loop {
            // Until it has read its log, a node knows of no voters.
            let has_voters = self.log.members().borrow().voters().next().is_some();
            let peers = self.log.peers();
            join_all(peers.iter().map(|name| self.ask(name.clone()))).await;
            if let Some(unix_ms) = self.median_ms(&peers).filter(|_| has_voters) {
                *self.median.lock() = Some(ClockReading::new(unix_ms));
            }
            let is_known = self.median.lock().is_some();
            sleep(if is_known { ASK_EVERY } else { ASK_AT_FIRST_EVERY }).await;
        }
    }

    /// The time to log for a batch that the exchange closed at `closed_ms`. Executing the batch
    /// raises that to the previous header's time.
    pub async fn batch_time_ms(&self, closed_ms: Option<u64>) -> Result<u64, Refusal> {
        let ledger_ms = self.ledger_time_ms().await?;
        Ok(match closed_ms {
            // Not the latest time allowed, which would misdate the next seconds' batches as well.
            Some(closed_ms) if is_in_future(closed_ms, ledger_ms) => {
                reached!("clocks: a batch closed in the future");
                tracing::warn!(
                    closed_ms,
                    ledger_ms,
                    "a close time is ahead of the ledger's clocks"
                );
                ledger_ms
            }
            Some(closed_ms) => closed_ms,
            None => ledger_ms,
        })
    }

    pub async fn ledger_time_ms(&self) -> Result<u64, Refusal> {
        let peers = self.log.peers();
        let mut asking: FuturesUnordered<_> = peers.iter().map(|it| self.ask(it.clone())).collect();
        loop {
            if let Some(unix_ms) = self.median_ms(&peers) {
                return Ok(unix_ms);
            }
            reached!("clocks: a batch waits for a peer's clock");
            if asking.next().await.is_none() {
                return Err(Refusal::unavailable("most ledger nodes have not told their time"));
            }
        }
    }

    async fn ask(&self, name: String) {
        let call = self.transport.peer(&name).get(Route::Clock.path()).timeout(ASK_PATIENCE);
        match call.json().await {
            Ok(unix_ms) => self.readings.lock().insert(name, ClockReading::new(unix_ms)),
            // It may have been stopped to have its clock set.
            Err(_) => self.readings.lock().remove(&name),
        };
    }
}

/// The latest time that more than half of the clocks are known to have reached. That is their
/// median if all are known, and never later than it, whatever the others show.
fn reached_by_most(clocks: &[Knowledge<u64>]) -> Option<u64> {
    let known = clocks.iter().filter_map(|clock| match *clock {
        Knowledge::Has(unix_ms) => Some(unix_ms),
        Knowledge::HasNone | Knowledge::Unknown => None,
    });
    let mut known: Vec<_> = known.collect();
    known.sort_unstable();
    known.into_iter().nth_back(clocks.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_unknown_clock_lets_the_time_pass_the_median() {
        for count in 1..=5 {
            for (times, unknown) in (0..3_u64.pow(count))
                .flat_map(|times| (0..1_u32 << count).map(move |unknown| (times, unknown)))
            {
                let mut times: Vec<_> = (0..count).map(|n| times / 3_u64.pow(n) % 3).collect();
                let told = |(n, &time): (usize, &u64)| match unknown >> n & 1 {
                    0 => Knowledge::Has(time),
                    _ => Knowledge::Unknown,
                };
                let found = reached_by_most(&Vec::from_iter(times.iter().enumerate().map(told)));
                times.sort_unstable();
                let median = Some(times[(times.len() - 1) / 2]);
                assert!(found <= median && (unknown != 0 || found == median));
                assert_eq!(found.is_some(), 2 * unknown.count_ones() < count);
            }
        }
    }
}
