//! What a proof server counts for each answer.

use rootbook_io::{Counter, Histogram, Metrics};
use tokio::time::Instant;

pub struct Meters {
    fresh: Histogram,
    stale: Histogram,
    entries: Counter,
}

impl Meters {
    pub fn new(metrics: &Metrics) -> Self {
        let help = "From a request for proofs until its answer was ready";
        let answers = metrics.histograms("proof_seconds", help, ["outcome"]);
        let entries = metrics.counter("proved_entries", "Balances and absences proved");
        Self { fresh: answers.of(["fresh"]), stale: answers.of(["stale"]), entries }
    }

    pub fn answered(&self, arrived: Instant, entries: usize, is_stale: bool) {
        let times = if is_stale { &self.stale } else { &self.fresh };
        times.observe(arrived.elapsed().as_secs_f64());
        self.entries.inc_by(entries as u64);
    }
}
