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
use rootbook_rpc::{Refusal, Route, Transport};
use rootbook_submit::api::is_in_future;
use tokio::time::{Instant, sleep};

const ASK_EVERY: Duration = Duration::from_secs(1);
const READING_LASTS: Duration = Duration::from_secs(60);

/// Keeps what each peer's clock last showed, and when. The monotonic clock carries that forward.
pub struct Clocks {
    host: Host,
    transport: Transport,
    log: Consensus,
    readings: Mutex<BTreeMap<String, (u64, Instant)>>,
}

impl Clocks {
    pub fn new(host: Host, transport: Transport, log: Consensus) -> Self {
        Self { host, transport, log, readings: Mutex::default() }
    }

    fn now_ms(&self, name: &str) -> Knowledge<u64> {
        match self.readings.lock().get(name) {
            Some(&(unix_ms, taken)) if taken.elapsed() < READING_LASTS => {
                Knowledge::Has(unix_ms.saturating_add(taken.elapsed().as_millis() as u64))
            }
            _ => Knowledge::Unknown,
        }
    }

    /// Keeps the readings fresh, so that no batch waits for one.
    pub async fn watch(&self) -> Infallible {
        loop {
            join_all(self.log.peers().into_iter().map(|name| self.ask(name))).await;
            sleep(ASK_EVERY).await;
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

    async fn ledger_time_ms(&self) -> Result<u64, Refusal> {
        let peers = self.log.peers();
        let mut asking: FuturesUnordered<_> = peers.iter().map(|it| self.ask(it.clone())).collect();
        loop {
            let own = Knowledge::Has(self.host.clock.unix_ms());
            let clocks = peers.iter().map(|name| self.now_ms(name)).chain([own]);
            if let Some(unix_ms) = reached_by_most(&Vec::from_iter(clocks)) {
                return Ok(unix_ms);
            }
            reached!("clocks: a batch waits for a peer's clock");
            if asking.next().await.is_none() {
                return Err(Refusal::unavailable("most ledger nodes have not told their time"));
            }
        }
    }

    async fn ask(&self, name: String) {
        let call = self.transport.peer(&name).get(Route::Clock.path()).timeout(ASK_EVERY);
        if let Ok(unix_ms) = call.json().await {
            self.readings.lock().insert(name, (unix_ms, Instant::now()));
        }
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
