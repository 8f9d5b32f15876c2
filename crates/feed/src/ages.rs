//! Marks the stages beyond the ledger, and gives Prometheus the batch's age at each.

use std::sync::Arc;

use rootbook_io::trace::{Stage, Tracer};
use rootbook_io::{Clock, Histogram, Host, Labelled};
use rootbook_protocol::Header;

/// Ages count from the batch's close, by this node's clock, so they include any difference
/// between that and the exchange's.
#[derive(Clone)]
pub struct Ages {
    clock: Arc<dyn Clock>,
    started_ms: u64,
    tracer: Tracer,
    stages: Labelled<Histogram>,
}

impl Ages {
    pub fn new(host: &Host) -> Self {
        let help = "From a batch's close until it reached a stage on this node";
        let stages = host.metrics.histograms("batch_age_seconds", help, ["stage"]);
        let tracer = host.metrics.tracer().clone();
        Self { clock: host.clock.clone(), started_ms: host.clock.unix_ms(), tracer, stages }
    }

    /// The age of a batch from before this node started says only how long the node was down, and is
    /// left out.
    pub fn reach(&self, stage: Stage, header: &Header) {
        self.tracer.closed(header.batch.0, header.time_ms, self.clock.unix_ms());
        self.tracer.reach(header.batch.0, stage);
        if header.time_ms >= self.started_ms {
            let label = match stage {
                Stage::Taken => "received".into(),
                _ => format!("{stage:?}").to_lowercase(),
            };
            self.stages.of([&label]).observe(self.age_ms(header) as f64 / 1e3);
        }
    }

    pub(crate) fn age_ms(&self, header: &Header) -> u64 {
        self.clock.unix_ms().saturating_sub(header.time_ms)
    }

    pub(crate) fn tracer(&self) -> &Tracer {
        &self.tracer
    }
}
