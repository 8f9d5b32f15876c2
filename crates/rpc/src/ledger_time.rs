//! What time it is, by the ledger nodes' clocks.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;

use crate::{Peer, Role, Route, Transport};

/// A time, which the monotonic clock carries forward.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    unix_ms: u64,
    taken: Instant,
}

impl ClockReading {
    pub fn new(unix_ms: u64) -> Self {
        Self { unix_ms, taken: Instant::now() }
    }

    pub fn age(self) -> Duration {
        self.taken.elapsed()
    }

    pub fn now_ms(self) -> u64 {
        self.unix_ms.saturating_add(self.age().as_millis() as u64)
    }
}

/// The latest time that most ledger nodes' clocks have reached, if so many answer.
pub async fn ledger_time(transport: &Transport, patience: Duration) -> Option<ClockReading> {
    let nodes = transport.peers(Role::Ledger);
    let ask = async |node: &Peer| {
        node.get(Route::Clock.path()).timeout(patience).json().await.ok().map(ClockReading::new)
    };
    let mut readings = Vec::from_iter(join_all(nodes.iter().map(ask)).await.into_iter().flatten());
    readings.sort_by_cached_key(|reading| reading.now_ms());
    readings.into_iter().nth_back(nodes.len() / 2)
}
