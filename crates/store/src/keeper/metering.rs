//! What a keeper shows of the jobs that it has in hand.

use rootbook_io::{Counter, Gauge, Labelled, Metrics};

use crate::crew::Meters;

pub(super) struct JobMetrics {
    held_bytes: Gauge,
    read_window: Labelled<Gauge>,
    parts: Labelled<Counter>,
}

impl JobMetrics {
    pub(super) fn new(metrics: &Metrics) -> Self {
        let held = "What is set aside for the parts of layers that are in hand";
        let window = "How many reads of the store a chore's latest job could have under way";
        let parts = "Parts of blocks that this node has written";
        Self {
            held_bytes: metrics.gauge("keeper_memory_bytes", held),
            read_window: metrics.gauges("keeper_read_window", window, ["chore"]),
            parts: metrics.counters("keeper_parts", parts, ["chore"]),
        }
    }

    pub(super) fn of(&self, chore: &str) -> Meters {
        Meters {
            held_bytes: self.held_bytes.clone(),
            read_window: self.read_window.of([chore]),
            parts: self.parts.of([chore]),
        }
    }
}
