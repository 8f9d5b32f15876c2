//! How old a batch is when it reaches each stage beyond the ledger.

use std::sync::Arc;

use rootbook_host::{Clock, Histogram, Host, Labelled};
use rootbook_protocol::Header;

/// Ages count from the time in the header, by this node's clock, so they include any difference
/// between that and the leader's.
#[derive(Clone)]
pub struct Ages {
    clock: Arc<dyn Clock>,
    started_ms: u64,
    stages: Labelled<Histogram>,
}

impl Ages {
    pub fn new(host: &Host) -> Self {
        let help = "From the time in a batch's header until it reached a stage on this node";
        let stages = host.metrics.histograms("batch_age_seconds", help, ["stage"]);
        Self { clock: host.clock.clone(), started_ms: host.clock.unix_ms(), stages }
    }

    /// Records the batch's age now, and gives it in milliseconds.
    pub fn reach(&self, stage: &str, header: &Header) -> Option<u64> {
        let age_ms = self.age_ms(header)?;
        self.stages.of([stage]).observe(age_ms as f64 / 1e3);
        Some(age_ms)
    }

    /// `None` for a batch from before this node started, whose age says only how long it was down.
    pub(crate) fn age_ms(&self, header: &Header) -> Option<u64> {
        let is_witnessed = header.time_ms >= self.started_ms;
        is_witnessed.then(|| self.clock.unix_ms().saturating_sub(header.time_ms))
    }
}
