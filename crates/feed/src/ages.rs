//! How old a batch is when it reaches each stage beyond the ledger.

use std::sync::Arc;

use rootbook_io::{Clock, Histogram, Host, Labelled};
use rootbook_protocol::Header;

/// Ages count from the batch's close, by this node's clock, so they include any difference
/// between that and the exchange's.
#[derive(Clone)]
pub struct Ages {
    clock: Arc<dyn Clock>,
    started_ms: u64,
    stages: Labelled<Histogram>,
}

impl Ages {
    pub fn new(host: &Host) -> Self {
        let help = "From a batch's close until it reached a stage on this node";
        let stages = host.metrics.histograms("batch_age_seconds", help, ["stage"]);
        Self { clock: host.clock.clone(), started_ms: host.clock.unix_ms(), stages }
    }

    /// Records the batch's age now. That of one from before this node started says only how long the
    /// node was down, and is left out.
    pub fn reach(&self, stage: &str, header: &Header) {
        if header.time_ms >= self.started_ms {
            let age_ms = self.clock.unix_ms().saturating_sub(header.time_ms);
            tracing::debug!(stage, batch = header.batch.0, age_ms, "reached");
            self.stages.of([stage]).observe(age_ms as f64 / 1e3);
        }
    }
}
