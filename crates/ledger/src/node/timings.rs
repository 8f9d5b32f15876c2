//! Holds the marks of a command until it has a batch number, and then gives them to the tracer.

use std::collections::BTreeMap;

use parking_lot::Mutex;
pub use rootbook_io::trace::Stage;
use rootbook_io::trace::{Meter, Micros, Spending, Tracer};
use rootbook_io::{Histogram, Host, Labelled};
use rootbook_protocol::{BatchNumber, Header};
use rootbook_raft::LogId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const KEPT_COMMANDS: usize = 64;

/// A row of `timings` in `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchTimings {
    pub batch: BatchNumber,
    /// Microseconds from the first stage that this node saw.
    pub stages_us: BTreeMap<Stage, u64>,
}

pub struct Timings {
    host: Host,
    started_ms: u64,
    commands: Mutex<BTreeMap<LogId, Command>>,
    stages: Labelled<Histogram>,
    whole: Histogram,
}

#[derive(Default)]
struct Command {
    batch: Option<BatchNumber>,
    stages: BTreeMap<Stage, Micros>,
    waiting: Option<Spending>,
}

impl Timings {
    pub fn new(host: &Host) -> Self {
        let stages = "What a batch took to reach a stage of the commit from the stage before";
        let whole = "From a batch's close at the leader to its published root";
        Self {
            host: host.clone(),
            started_ms: host.clock.unix_ms(),
            commands: Mutex::default(),
            stages: host.metrics.histograms("batch_stage_seconds", stages, ["stage"]),
            whole: host.metrics.histogram("batch_publish_seconds", whole),
        }
    }

    pub fn reach(&self, position: LogId, stage: Stage) {
        self.mark(position, stage, self.tracer().stamp());
    }

    /// Unless it has already.
    pub fn reach_once(&self, position: LogId, stage: Stage) {
        let has = |command: &Command| command.stages.contains_key(&stage);
        if !self.commands.lock().get(&position).is_some_and(has) {
            self.reach(position, stage);
        }
    }

    pub fn reached_at(&self, position: LogId, stage: Stage, time: Instant) {
        self.mark(position, stage, self.tracer().moment(time));
    }

    pub fn publish(&self, position: LogId, header: &Header) {
        self.reach(position, Stage::Published);
        let mut commands = self.commands.lock();
        let command = commands.entry(position).or_default();
        command.batch = Some(header.batch);
        self.observe(&command.stages);
        if header.time_ms < self.started_ms && !command.stages.contains_key(&Stage::Received) {
            // A start goes through its log again, and those times are not the batch's.
            return;
        }
        self.tracer().closed(header.batch.0, header.time_ms, self.host.clock.unix_ms());
        for (&stage, &at) in &command.stages {
            self.tracer().reached_at(header.batch.0, stage, at);
        }
    }

    /// Newest first.
    pub fn batches(&self) -> Vec<BatchTimings> {
        let summarize = |command: &Command| {
            let first = *command.stages.values().min()?;
            let offsets = command.stages.iter().map(|(&stage, &at)| (stage, (at - first) as u64));
            Some(BatchTimings { batch: command.batch?, stages_us: offsets.collect() })
        };
        self.commands.lock().values().rev().filter_map(summarize).collect()
    }

    fn tracer(&self) -> &Tracer {
        self.host.metrics.tracer()
    }

    fn mark(&self, position: LogId, stage: Stage, at: Micros) {
        let mut commands = self.commands.lock();
        if commands.len() >= KEPT_COMMANDS && !commands.contains_key(&position) {
            commands.pop_first();
        }
        let command = commands.entry(position).or_default();
        command.stages.insert(stage, at);
        if let Some(batch) = command.batch {
            return self.tracer().reached_at(batch.0, stage, at);
        }
        let has = |stage| command.stages.contains_key(&stage);
        let awaited = match (has(Stage::Computed), has(Stage::Sealed), has(Stage::Anchored)) {
            (_, true, false) => Some(Meter::Anchor),
            (true, false, _) => Some(Meter::Majority),
            _ => None,
        };
        command.waiting = awaited.map(|meter| self.tracer().spend(meter));
        if has(Stage::Sealed) && has(Stage::Anchored) {
            // An earlier command that still waits was cut from the log.
            commands.range_mut(..position).for_each(|(_, earlier)| earlier.waiting = None);
        }
    }

    fn observe(&self, stages: &BTreeMap<Stage, Micros>) {
        let seconds = |micros: Micros| micros.max(0) as f64 / 1e6;
        let mut times = stages.iter();
        let Some((_, &began)) = times.next() else { return };
        // Followers may agree before the leader has computed, so a stage can take no time.
        let ended = times.fold(began, |before, (stage, &at)| {
            let name = format!("{stage:?}").to_lowercase();
            self.stages.of([&name]).observe(seconds(at - before));
            at.max(before)
        });
        if let Some(&closed) = stages.get(&Stage::Received) {
            self.whole.observe(seconds(ended - closed));
        }
    }
}
