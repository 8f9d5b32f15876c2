//! What a node counts and times, for Prometheus. `docs/reference.md` lists every metric.
//!
//! Each node has a registry of its own, so many can share a process. A part of the node registers
//! its instruments when it starts and keeps the handles: using one takes no look-up.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use prometheus_client::encoding::text;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::{Metric, Registry};

use crate::trace::Tracer;
use crate::{Heap, StartTimer};

pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::histogram::Histogram;

pub type Gauge = prometheus_client::metrics::gauge::Gauge<f64, AtomicU64>;

/// Every latency target is a bound, so that the share which misses it is exact.
const BOUNDS_S: [f64; 18] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.1, 0.2, 0.35, 0.5,
    1.0, 2.5, 10.0, 60.0,
];

/// Cheap to clone. Names are given without their `rootbook_`, and counters without `_total`.
#[derive(Clone)]
pub struct Metrics(Arc<Mutex<Registry>>, Arc<StartTimer>, Tracer, Arc<Heap>);

impl Default for Metrics {
    fn default() -> Self {
        let registry = Registry::with_prefix("rootbook");
        Self(Arc::new(Mutex::new(registry)), Arc::default(), Tracer::default(), Arc::default())
    }
}

impl Metrics {
    pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

    pub fn start(&self) -> &StartTimer {
        &self.1
    }

    pub fn tracer(&self) -> &Tracer {
        &self.2
    }

    pub fn heap(&self) -> &Heap {
        &self.3
    }

    pub fn counter(&self, name: &str, help: &str) -> Counter {
        self.add(name, help, Counter::default())
    }

    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        self.add(name, help, Gauge::default())
    }

    /// Of times in seconds.
    pub fn histogram(&self, name: &str, help: &str) -> Histogram {
        self.add(name, help, seconds())
    }

    pub fn counters<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
    ) -> Labelled<Counter, N> {
        Labelled { labels, family: self.add(name, help, Family::default()) }
    }

    pub fn gauges<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
    ) -> Labelled<Gauge, N> {
        Labelled { labels, family: self.add(name, help, Family::default()) }
    }

    pub fn histograms<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
    ) -> Labelled<Histogram, N> {
        let family = Family::new_with_constructor(seconds as fn() -> Histogram);
        Labelled { labels, family: self.add(name, help, family) }
    }

    /// One answer to a scrape, from all of `parts`.
    pub fn encode(parts: &[&Self]) -> String {
        let mut out = String::new();
        let written = parts.iter().try_for_each(|it| text::encode_registry(&mut out, &it.0.lock()));
        written.and_then(|()| text::encode_eof(&mut out)).expect("a string takes any text");
        out
    }

    fn add<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.0.lock().register(name, help, metric.clone());
        metric
    }
}

fn seconds() -> Histogram {
    Histogram::new(BOUNDS_S)
}

/// One instrument for each set of values of its labels. Each stays for good, so values come only
/// from the code, the roster and the trust file, and never from a request.
#[derive(Clone)]
pub struct Labelled<M, const N: usize = 1> {
    labels: [&'static str; N],
    family: Family<[(&'static str, String); N], M>,
}

impl<M: Clone, const N: usize> Labelled<M, N> {
    /// This is a look-up, so a hot path keeps the result.
    pub fn of(&self, values: [&str; N]) -> M {
        let labels = std::array::from_fn(|place| (self.labels[place], values[place].to_owned()));
        self.family.get_or_create_owned(&labels)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_in_a_label_cannot_forge_a_sample() {
        let metrics = Metrics::default();
        metrics.counters("visits", "Visits", ["name"]).of(["a\"} 9\nforged{b=\"\\"]).inc();
        let text = Metrics::encode(&[&metrics]);
        let samples: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
        assert_eq!(samples, [r#"rootbook_visits_total{name="a\"} 9\nforged{b=\"\\"} 1"#]);
    }
}
