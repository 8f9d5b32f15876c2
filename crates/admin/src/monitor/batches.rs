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

    /// Of the last hour, newest first.
    pub fn slow(&self, now_ms: u64) -> Vec<Summary> {
        let is_recent = |summary: &&Summary| now_ms.saturating_sub(summary.time_ms) < SLOW_KEPT_MS;
        self.slow.lock().iter().filter(is_recent).cloned().collect()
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
            slow.truncate(SLOW_SHOWN);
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
