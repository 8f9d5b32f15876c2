//! The time that a leader gives a batch.
//!
//! A header's time may never fall, so one reading from a clock that is a day ahead would freeze
//! every later header for a day. A reading that is behind costs only as long as it lasts. So a node
//! doubts a sudden step ahead, and gives way to the other ledger nodes when they disagree with it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rootbook_host::Clock;
use rootbook_wire::{Peer, Role, Transport};
use tokio::time::{Instant, sleep};

/// Gives another ledger node [`Dating::own_ms`].
pub const CLOCK_PATH: &str = "/v1/clock";
/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 5000;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Shorter than an election, so that a node has heard its peers before it first leads.
const ASK_AGAIN: Duration = Duration::from_millis(100);
const PEER_READING_LASTS: Duration = Duration::from_secs(60);

/// What a clock showed at some instant. The monotonic clock carries it forward.
#[derive(Clone, Copy)]
struct Reading {
    taken: Instant,
    unix_ms: u64,
}

impl Reading {
    fn new(unix_ms: u64) -> Self {
        Self { taken: Instant::now(), unix_ms }
    }

    fn now_ms(self) -> u64 {
        self.unix_ms.saturating_add(self.taken.elapsed().as_millis() as u64)
    }

    fn agrees_with(self, unix_ms: u64) -> bool {
        self.now_ms().abs_diff(unix_ms) <= TOLERANCE_MS
    }
}

struct Readings {
    believed: Reading,
    /// The first reading after a step that has not lasted long enough to be believed.
    doubted: Option<Reading>,
    peers: BTreeMap<String, Reading>,
}

pub struct Dating {
    clock: Arc<dyn Clock>,
    doubt: Duration,
    readings: Mutex<Readings>,
}

impl Dating {
    /// A step of `clock` is believed once it has lasted for `doubt`.
    pub fn new(clock: Arc<dyn Clock>, doubt: Duration) -> Self {
        let believed = Reading::new(clock.unix_ms());
        let readings = Mutex::new(Readings { believed, doubted: None, peers: BTreeMap::new() });
        Self { clock, doubt, readings }
    }

    /// This node's time if it agrees with the median of the ledger nodes', and otherwise that.
    pub fn agreed_ms(&self) -> u64 {
        let own_ms = self.own_ms();
        let readings = self.readings.lock();
        let recent =
            readings.peers.values().filter(|peer| peer.taken.elapsed() < PEER_READING_LASTS);
        let mut times: Vec<_> = recent.map(|peer| peer.now_ms()).chain([own_ms]).collect();
        times.sort_unstable();
        let lower_median = times[(times.len() - 1) / 2];
        if own_ms.abs_diff(lower_median) <= TOLERANCE_MS { own_ms } else { lower_median }
    }

    /// The wall clock or, while a step of it is in doubt, the earlier of its two sides.
    pub fn own_ms(&self) -> u64 {
        let (wall_ms, mut readings) = (self.clock.unix_ms(), self.readings.lock());
        if !readings.believed.agrees_with(wall_ms) {
            let step = readings.doubted.filter(|step| step.agrees_with(wall_ms));
            let step = step.unwrap_or_else(|| {
                tracing::warn!(
                    wall_ms,
                    expected_ms = readings.believed.now_ms(),
                    "the clock has jumped"
                );
                Reading::new(wall_ms)
            });
            readings.doubted = Some(step);
            if step.taken.elapsed() < self.doubt {
                return wall_ms.min(readings.believed.now_ms());
            }
        }
        (readings.believed, readings.doubted) = (Reading::new(wall_ms), None);
        wall_ms
    }

    pub async fn listen_to_peers(&self, transport: &Transport) -> Infallible {
        loop {
            let peers = transport.peers(Role::Ledger);
            let heard = join_all(peers.iter().map(|peer| self.ask(peer))).await;
            let has_majority = 2 * heard.iter().filter(|&&heard| heard).count() >= peers.len();
            sleep(if has_majority { ASK_EVERY } else { ASK_AGAIN }).await;
        }
    }

    async fn ask(&self, peer: &Peer) -> bool {
        let Ok(unix_ms) = peer.get(CLOCK_PATH).timeout(ASK_EVERY).json().await else {
            return false;
        };
        self.readings.lock().peers.insert(peer.name().to_owned(), Reading::new(unix_ms));
        true
    }
}
