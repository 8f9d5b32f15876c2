//! The monitor's traces of every batch: for the page, the log, Prometheus and a collector of spans.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::trace::Tracer;
use rootbook_io::{Counter, Histogram, Labelled, Metrics};
use rootbook_trace::{Exporter, Look, Phase, Trace};
use serde::Serialize;
use tokio::sync::mpsc;

/// As many as a feed server lists, with room for those that come between two surveys.
const NEWEST_KEPT: usize = 256;
const SLOW_SHOWN: usize = 20;
/// For so long the page names the slowest batch at its top, however many were slow after it.
const SLOW_NEWS_MS: u64 = 60_000;
/// As long as the nodes keep their notes, so `rootbook trace` can explain each one that is shown.
const SLOW_KEPT_MS: u64 = 3_600_000;
/// Looks that may wait for the collector. Any more are dropped.
const UNSENT_LOOKS: usize = 64;

pub struct Tracing {
    /// A batch is slow if it takes longer from its close until it is cosigned.
    pub slow: Duration,
    /// Spans let a collector show batches beside the exchange's own traces. Sending them is off by
    /// default, since few have a collector. See `journal/tracing.md`.
    pub exporter: Option<Exporter>,
}

/// What the page says of a batch.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub batch: u64,
    /// When the monitor traced it.
    time_ms: u64,
    pub is_cosigned: bool,
    pub total_ms: f64,
    is_slow: bool,
    slowest: Phase,
    slowest_ms: f64,
    machine: String,
    cause: String,
}

impl Summary {
    fn is_within(&self, period_ms: u64, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.time_ms) < period_ms
    }
}

pub(super) struct Batches {
    slow_after_ms: f64,
    newest: Mutex<BTreeMap<u64, Summary>>,
    /// Newest first.
    slow: Mutex<VecDeque<Summary>>,
    unsent: Option<mpsc::Sender<Vec<Trace>>>,
    pub metrics: Metrics,
    totals: Histogram,
    phases: Labelled<Histogram>,
    slow_batches: Labelled<Counter, 2>,
    dropped: Counter,
}

impl Batches {
    /// `tracer` has the clock that the traces will be gathered by.
    pub fn start(Tracing { slow, exporter }: Tracing, tracer: Tracer) -> Self {
        let metrics = Metrics::default();
        let dropped = metrics
            .counter("cluster_dropped_traces", "Batches whose spans the collector did not get");
        let unsent = exporter.map(|exporter| {
            let (unsent, queue) = mpsc::channel(UNSENT_LOOKS);
            tokio::spawn(export(exporter, queue, tracer, dropped.clone()));
            unsent
        });
        let of_slow = "Slow batches, by their slowest phase and its machine";
        let of_phases = "What each phase took of the path that a batch waited for";
        Self {
            slow_after_ms: slow.as_secs_f64() * 1e3,
            newest: Mutex::default(),
            slow: Mutex::default(),
            unsent,
            totals: metrics.histogram(
                "cluster_cosigned_seconds",
                "From a batch's close until it was cosigned",
            ),
            phases: metrics.histograms("cluster_phase_seconds", of_phases, ["phase"]),
            slow_batches: metrics.counters("cluster_slow_batches", of_slow, ["phase", "machine"]),
            dropped,
            metrics,
        }
    }

    pub fn take(&self, look: Look, time_ms: u64) {
        let mut newest = self.newest.lock();
        for trace in look.others.iter().chain(&look.finished) {
            let summary = self.summary(trace, time_ms);
            self.show_if_slow(&summary);
            newest.insert(trace.batch, summary);
        }
        while newest.len() > NEWEST_KEPT {
            newest.pop_first();
        }
        look.finished.iter().for_each(|trace| self.count(trace));
        let count = look.finished.len() as u64;
        if let Some(unsent) = self.unsent.as_ref().filter(|_| count > 0)
            && unsent.try_send(look.finished).is_err()
        {
            self.dropped.inc_by(count);
        }
    }

    pub fn of(&self, batch: u64) -> Option<Summary> {
        self.newest.lock().get(&batch).cloned()
    }

    /// The newest of the last hour, and then the slowest of the last minute that is not among those.
    pub fn slow(&self, now_ms: u64) -> Vec<Summary> {
        let slow = self.slow.lock();
        let newest = slow.iter().take(SLOW_SHOWN).filter(|it| it.is_within(SLOW_KEPT_MS, now_ms));
        let others = slow.iter().skip(SLOW_SHOWN).filter(|it| it.is_within(SLOW_NEWS_MS, now_ms));
        newest.chain(others.max_by(|a, b| a.total_ms.total_cmp(&b.total_ms))).cloned().collect()
    }

    fn summary(&self, trace: &Trace, time_ms: u64) -> Summary {
        Summary {
            batch: trace.batch,
            time_ms,
            is_cosigned: trace.is_cosigned,
            total_ms: trace.total_ms,
            is_slow: trace.total_ms > self.slow_after_ms,
            slowest: trace.slowest,
            slowest_ms: trace.slowest_ms(),
            machine: trace.machine.clone(),
            cause: trace.cause.clone(),
        }
    }

    /// In place of what an earlier look said of it.
    fn show_if_slow(&self, summary: &Summary) {
        let mut slow = self.slow.lock();
        slow.retain(|earlier| earlier.batch != summary.batch);
        if summary.is_slow {
            let place = slow.partition_point(|other| other.batch > summary.batch);
            slow.insert(place, summary.clone());
            let mut places = 0..;
            slow.retain(|it| {
                places.next() < Some(SLOW_SHOWN) || it.is_within(SLOW_NEWS_MS, summary.time_ms)
            });
        }
    }

    fn count(&self, trace: &Trace) {
        let Trace { batch, total_ms, slowest, machine, cause, is_cosigned, .. } = trace;
        if *is_cosigned {
            self.totals.observe(total_ms / 1e3);
            for (phase, ms) in &trace.phases {
                self.phases.of([&phase.to_string()]).observe(ms / 1e3);
            }
        }
        if *total_ms > self.slow_after_ms {
            self.slow_batches.of([&slowest.to_string(), machine]).inc();
            let slowest_ms = trace.slowest_ms();
            tracing::warn!(batch, total_ms, is_cosigned, %slowest, slowest_ms, %machine, cause, "a slow batch");
        }
    }
}

async fn export(
    exporter: Exporter,
    mut queue: mpsc::Receiver<Vec<Trace>>,
    tracer: Tracer,
    dropped: Counter,
) {
    let mut was_failing = false;
    while let Some(traces) = queue.recv().await {
        let sent = exporter.send(&traces, &tracer).await;
        if let Err(error) = &sent {
            dropped.inc_by(traces.len() as u64);
            if !was_failing {
                tracing::warn!(%error, "the collector takes no spans, so they are dropped");
            }
        }
        was_failing = sent.is_err();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a stall, each batch that waited is less slow than the one before.
    #[test]
    fn the_slowest_batch_of_a_long_stall_is_shown_for_a_minute() {
        let tracing = Tracing { slow: Duration::from_secs(1), exporter: None };
        let batches = Batches::start(tracing, Metrics::default().tracer().clone());
        for batch in 0..140 {
            batches.show_if_slow(&Summary {
                batch,
                time_ms: 0,
                is_cosigned: true,
                total_ms: 72_000.0 - 500.0 * batch as f64,
                is_slow: true,
                slowest: Phase::Relay,
                slowest_ms: 0.0,
                machine: String::new(),
                cause: String::new(),
            });
        }
        let shown = |now_ms| Vec::from_iter(batches.slow(now_ms).iter().map(|it| it.batch));
        assert_eq!(shown(0), Vec::from_iter((120..140).rev().chain([0])));
        assert_eq!(shown(SLOW_NEWS_MS), Vec::from_iter((120..140).rev()));
    }
}
