//! Sends traces to an OpenTelemetry collector, as OTLP over HTTP in its JSON encoding.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::trace::{Micros, Tracer};
use rootbook_io::{Clock, Entropy, SystemClock, SystemEntropy, Tcp};
use rootbook_rpc::{CallError, Peer};
use serde_json::{Value, json};

use crate::Trace;

const PATH: &str = "/v1/traces";
const TIMEOUT: Duration = Duration::from_secs(5);
const MOST_ANSWER_BYTES: usize = 64 << 10;
const KIND_INTERNAL: u8 = 1;

pub struct Exporter {
    collector: Peer,
}

impl Exporter {
    /// `url` is the collector's, with or without `/v1/traces`.
    pub fn new(url: &str) -> io::Result<Self> {
        let base = url.trim_end_matches('/').trim_end_matches(PATH);
        Ok(Self { collector: Peer::public(Arc::new(Tcp), base, None)? })
    }

    /// `tracer` has the clock that the traces were gathered by.
    pub async fn send(&self, traces: &[Trace], tracer: &Tracer) -> Result<(), CallError> {
        let to_unix_us = SystemClock.unix_ms() as Micros * 1000 - tracer.now();
        let spans = traces.iter().flat_map(|trace| spans(trace, trace.closed_us + to_unix_us));
        let request = json!({ "resourceSpans": [{
            "resource": { "attributes": [text("service.name", "rootbook")] },
            "scopeSpans": [{ "scope": { "name": "rootbook" }, "spans": Vec::from_iter(spans) }],
        }] });
        let call = self.collector.post_json(PATH, &request).timeout(TIMEOUT);
        call.bytes(MOST_ANSWER_BYTES).await.map(drop)
    }
}

/// One for the batch, and under it one for each step.
fn spans(trace: &Trace, closed_unix_us: Micros) -> Vec<Value> {
    let random_id = || format!("{:016x}", SystemEntropy.next_u64().max(1));
    let trace_id = random_id() + &random_id();
    // The encoding has 64-bit numbers as text.
    let nanos =
        |ms: f64| ((closed_unix_us + (ms * 1e3) as Micros).max(0) as u64 * 1000).to_string();
    let batch =
        json!({ "key": "rootbook.batch", "value": { "intValue": trace.batch.to_string() } });
    let span = |name: String, start_ms: f64, ms: f64, machine: &str, what: &str| {
        json!({
            "traceId": trace_id,
            "spanId": random_id(),
            "name": name,
            "kind": KIND_INTERNAL,
            "startTimeUnixNano": nanos(start_ms),
            "endTimeUnixNano": nanos(start_ms + ms),
            "attributes": [batch, text("rootbook.machine", machine), text("rootbook.what", what)],
        })
    };
    let mut whole = span("batch".into(), 0.0, trace.total_ms, &trace.machine, &trace.cause);
    let attributes = whole["attributes"].as_array_mut().expect("it was just made so");
    attributes.push(text("rootbook.slowest", &trace.slowest.to_string()));
    attributes.push(
        json!({ "key": "rootbook.is_cosigned", "value": { "boolValue": trace.is_cosigned } }),
    );
    let mut spans = Vec::new();
    for step in &trace.steps {
        let mut part =
            span(step.phase.to_string(), step.start_ms, step.ms, &step.machine, &step.what);
        part["parentSpanId"] = whole["spanId"].clone();
        spans.push(part);
    }
    spans.push(whole);
    spans
}

fn text(key: &str, value: &str) -> Value {
    json!({ "key": key, "value": { "stringValue": value } })
}
