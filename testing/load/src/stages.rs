//! Collects the nodes' notes of a run's batches, and what those cost the ledger in bytes.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use indicatif::DecimalBytes;
use rootbook_io::trace::{Note, Stage};
use rootbook_ledger::Status;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{MOST_NOTES, Role, Transport};
use rootbook_trace::{Auditors, Trace, gather};
use serde::Serialize;

use crate::report::Report;
use crate::run::Timetable;
use crate::table::Table;
use crate::tally::Times;

const TIMEOUT: Duration = Duration::from_secs(2);
/// Off the beat of the closes, so as to meet few of them.
const PERIOD: Duration = Duration::from_millis(2_730);
/// Late enough for a slow auditor's note, and before the feed servers drop it at 128.
const BATCHES_BEHIND: u64 = 64;
/// For the last batches to be stored, and for the auditors' notes of them.
const LAST_NOTES: Duration = Duration::from_millis(1500);

/// When each stage was reached, in milliseconds from a node's first stage. A streamed batch
/// arrives a whole interval early, so its leader's stages are from when the close was received.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stages {
    /// Medians.
    leader: BTreeMap<Stage, f64>,
    followers: BTreeMap<Stage, f64>,
    /// The one batch that took a leader longest.
    slowest: BTreeMap<Stage, f64>,
}

/// All that ledger nodes sent to other members during a run, over its batches.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sent {
    /// By whichever node was leading.
    leader: u64,
    all_ledger_nodes: u64,
}

/// What the nodes have said of a run's batches.
pub struct Survey {
    transport: Transport,
    timetable: Timetable,
    /// The newest batch whose notes have been taken.
    taken: BatchNumber,
    batches: u64,
    /// Each ledger node's stages of each batch, in microseconds.
    timings: Vec<BTreeMap<Stage, u64>>,
    table: Option<Table>,
    /// Each node's count, when it last answered.
    counted_bytes: BTreeMap<String, u64>,
    sent: Sent,
}

impl Survey {
    pub fn new(transport: Transport, timetable: Timetable, table: Option<Table>) -> Self {
        Self {
            transport,
            taken: timetable.published(),
            timetable,
            batches: 0,
            timings: Vec::new(),
            table,
            counted_bytes: BTreeMap::new(),
            sent: Sent { leader: 0, all_ledger_nodes: 0 },
        }
    }

    pub async fn keep_asking(&mut self) -> ! {
        loop {
            self.count_bytes().await;
            self.take_notes(self.timetable.published().saturating_sub(BATCHES_BEHIND)).await;
            tokio::time::sleep(PERIOD).await;
        }
    }

    /// Takes the notes that are left, once the load is over.
    pub async fn finish(&mut self) {
        self.count_bytes().await;
        if self.table.is_some() {
            tokio::time::sleep(LAST_NOTES).await;
        }
        self.take_notes(self.timetable.published()).await;
    }

    /// A node that does not answer is left out.
    async fn count_bytes(&mut self) {
        let peers = self.transport.peers(Role::Ledger);
        let asking =
            peers.iter().map(|peer| peer.get("/v1/status").timeout(TIMEOUT).json::<Status>());
        for status in futures::future::join_all(asking).await.into_iter().flatten() {
            if let Some(before) =
                self.counted_bytes.insert(status.node.name.clone(), status.sent_bytes)
            {
                // A restart sets the count back to nothing.
                let since = status.sent_bytes.checked_sub(before).unwrap_or(status.sent_bytes);
                self.sent.all_ledger_nodes += since;
                self.sent.leader += if status.node.leader { since } else { 0 };
            }
        }
    }

    /// It asks even if there are none to take, so that the clocks are known at every moment of the run.
    async fn take_notes(&mut self, up_to: BatchNumber) {
        let auditors = if self.table.is_some() { Auditors::All } else { Auditors::Decider };
        loop {
            let last = up_to.min(self.taken + MOST_NOTES as u64);
            let gathered = gather(&self.transport, self.taken.0 + 1..=last.0, auditors).await;
            for (&batch, notes) in &gathered.batches {
                self.batches += 1;
                let is_streamed = self.timetable.load().streamed;
                self.timings
                    .extend(notes.with_role(Role::Ledger).map(|(_, it)| stages(it, is_streamed)));
                if let Some(table) = &mut self.table {
                    let moments =
                        self.timetable.moments(BatchNumber(batch), self.transport.tracer());
                    table.add(moments, notes, Trace::of(&gathered, batch), self.timetable.load());
                }
            }
            self.taken = self.taken.max(last);
            if last == up_to {
                return;
            }
        }
    }

    pub fn sent_a_batch(&self) -> Option<Sent> {
        let Sent { leader, all_ledger_nodes } = self.sent;
        let leader = leader.checked_div(self.batches)?;
        Some(Sent { leader, all_ledger_nodes: all_ledger_nodes / self.batches })
    }

    pub fn stages(&self) -> Stages {
        let (led, followed): (Vec<_>, _) =
            self.timings.iter().partition(|stages| stages.contains_key(&Stage::Arrived));
        let slowest = led.iter().max_by_key(|stages| stages.get(&Stage::Published));
        let slowest = medians(slowest.map_or(&[], std::slice::from_ref));
        Stages { leader: medians(&led), followers: medians(&followed), slowest }
    }

    /// In Markdown, if one was asked for.
    pub async fn table(self, report: &Report) -> Option<String> {
        let entries = self.timetable.entries();
        Some(self.table?.write(&self.transport, self.timetable.load(), entries, report).await)
    }
}

fn stages(note: &Note, is_streamed: bool) -> BTreeMap<Stage, u64> {
    let marks = note.marks.range(Stage::Arrived..=Stage::Published);
    let first = marks.clone().map(|(_, mark)| mark.at_us).min();
    let start = note.at(Stage::Received).filter(|_| is_streamed).or(first).unwrap_or(0);
    marks.map(|(&stage, mark)| (stage, (mark.at_us - start).max(0) as u64)).collect()
}

fn medians(batches: &[&BTreeMap<Stage, u64>]) -> BTreeMap<Stage, f64> {
    let mut times = BTreeMap::<_, Times>::new();
    for (&stage, &micros) in batches.iter().copied().flatten() {
        times.entry(stage).or_default().record(Duration::from_micros(micros));
    }
    let median = |(stage, times): (Stage, Times)| Some((stage, times.percentile_ms(50.0)?));
    times.into_iter().filter_map(median).collect()
}

impl fmt::Display for Stages {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { leader, followers, slowest } = self;
        for (name, stages) in [("Leader", leader), ("Followers", followers), ("Slowest", slowest)] {
            let stages: Vec<_> =
                stages.iter().map(|(stage, ms)| format!("{stage:?} {ms:.1}")).collect();
            if !stages.is_empty() {
                writeln!(out, "{name:10}{} ms", stages.join(", ").to_lowercase())?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Sent {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [leader, all] = [self.leader, self.all_ledger_nodes].map(DecimalBytes);
        writeln!(out, "Sent      {leader} a batch by the leader, {all} by all ledger nodes")
    }
}
