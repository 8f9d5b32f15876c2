//! How far each ledger node is from here. Every submit says so, and the lead moves accordingly.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::LeastTime;
use rootbook_rpc::Peer;
use tokio::time::sleep;

use super::api::RoundTrips;

/// No multiple of a usual interval between batches, or every call could queue behind one.
const MEASURE_EVERY: Duration = Duration::from_millis(630);

#[derive(Default)]
pub(super) struct RoundTripMeter(Mutex<BTreeMap<String, LeastTime>>);

impl RoundTripMeter {
    /// It never ends.
    pub async fn keep_measuring(&self, node: &Peer) {
        // So that no batch finds its warm connection taken.
        let node = node.dedicated();
        loop {
            match node.round_trip().await {
                Ok(took) => self.0.lock().entry(node.name().into()).or_default().note(took),
                Err(_) => drop(self.0.lock().remove(node.name())),
            }
            sleep(MEASURE_EVERY).await;
        }
    }

    pub fn forget(&self) {
        self.0.lock().clear();
    }

    pub fn read(&self) -> RoundTrips {
        let times = self.0.lock();
        let settled = times.iter().filter_map(|(name, it)| Some((name.clone(), it.settled()?)));
        RoundTrips(settled.collect())
    }
}
