//! The table of where a run's time went, from the nodes' own notes of each batch.
//!
//! Each part takes a [`Sample`] of every batch, and writes one section. All times are by this
//! process's clock, to which the notes have been moved.

mod floors;
mod phases;
mod roots;
mod shares;
mod tail;

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use rootbook_io::trace::{Micros, Note, Stage};
use rootbook_rpc::Role;
use rootbook_trace::{Notes, Trace};

use self::floors::Floors;
use self::phases::Phases;
use self::roots::Roots;
use self::shares::Shares;
use self::tail::Tail;
use crate::report::Report;
use crate::run::Load;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Ledger,
    Relay,
    Prover,
    Auditor,
}

const GROUPS: [Group; 4] = [Group::Ledger, Group::Relay, Group::Prover, Group::Auditor];

impl Group {
    fn title(self) -> &'static str {
        match self {
            Self::Ledger => "Ledger nodes",
            Self::Relay => "Relays",
            Self::Prover => "Proof servers",
            Self::Auditor => "Auditors",
        }
    }

    /// Where a machine's own work on a batch begins.
    fn first(self) -> Stage {
        if self == Self::Ledger { Stage::Logged } else { Stage::Announced }
    }

    fn last(self) -> Stage {
        match self {
            Self::Ledger => Stage::Published,
            Self::Relay => Stage::Taken,
            Self::Prover | Self::Auditor => Stage::Accepted,
        }
    }
}

/// What this process saw of a batch.
pub struct Moments {
    /// The scheduled one.
    pub close: Micros,
    pub saved: Option<Micros>,
    pub proved: Option<Micros>,
}

struct Sample<'a> {
    moments: Moments,
    leader: Option<(&'a str, &'a Note)>,
    machines: BTreeMap<Group, BTreeMap<&'a str, &'a Note>>,
    /// When each auditor's cosignature first reached a feed server.
    returned: BTreeMap<&'a str, Micros>,
}

impl<'a> Sample<'a> {
    fn new(moments: Moments, notes: &'a Notes) -> Self {
        let mut auditors = BTreeMap::new();
        let mut returned = BTreeMap::new();
        for (name, note) in notes.servers.values().flat_map(|noted| &noted.note.auditors) {
            if note.at(Stage::Accepted).is_some() {
                auditors.entry(name.as_str()).or_insert(note);
            }
            if let Some(at) = note.at(Stage::Returned) {
                let first = returned.entry(name.as_str()).or_insert(at);
                *first = at.min(*first);
            }
        }
        let machines = BTreeMap::from([
            (Group::Ledger, notes.with_role(Role::Ledger).collect()),
            (Group::Relay, notes.with_role(Role::Relay).collect()),
            (Group::Prover, notes.with_role(Role::Prover).collect()),
            (Group::Auditor, auditors),
        ]);
        Self { moments, leader: notes.leader(), machines, returned }
    }

    /// When each machine of a group reached a stage, soonest first.
    fn times(&self, group: Group, stage: Stage) -> Vec<Micros> {
        let mut times =
            Vec::from_iter(self.machines[&group].values().filter_map(|it| it.at(stage)));
        times.sort_unstable();
        times
    }
}

#[derive(Default)]
pub struct Table {
    floors: Floors,
    phases: Phases,
    shares: Shares,
    tail: Tail,
    roots: Roots,
}

impl Table {
    pub fn add(&mut self, moments: Moments, notes: &Notes, trace: Option<Trace>, load: &Load) {
        let sample = Sample::new(moments, notes);
        self.floors.add(&sample);
        self.phases.add(&sample);
        self.shares.add(&sample, load.streamed);
        self.tail.add(&sample);
        if let Some(trace) = trace {
            self.roots.add(&sample, &trace);
        }
    }

    /// In Markdown.
    pub async fn write(
        mut self,
        transport: &rootbook_rpc::Transport,
        load: &Load,
        entries: u64,
        report: &Report,
    ) -> String {
        self.floors.finish(transport, load, entries).await;
        let mut out = String::new();
        self.sections(&mut out, load, entries, report).expect("a string takes any text");
        out
    }

    fn sections(
        &self,
        out: &mut String,
        load: &Load,
        entries: u64,
        report: &Report,
    ) -> fmt::Result {
        let form = if load.streamed { "streamed" } else { "handed over whole" };
        writeln!(out, "# Where the time goes\n")?;
        writeln!(
            out,
            "{entries} entries, {} changes every {} ms, {form}, and {} proofs a second, for {} s. \
             {} batches were published, and {} answers were wrong.",
            load.traffic.changes,
            load.interval_ms,
            load.proof_rate,
            load.seconds,
            report.counts.batches,
            report.counts.wrong,
        )?;
        self.phases.write(out, &self.floors, report)?;
        self.floors.write(out)?;
        self.shares.write(out)?;
        self.tail.write(out)?;
        self.roots.write(out)
    }
}

/// The one by which `percent` of the sorted `values` are reached.
fn reached_by<T: Copy>(values: &[T], percent: usize) -> Option<T> {
    values.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}

/// Milliseconds, with a decimal only where it matters.
fn ms(micros: f64) -> String {
    let decimals = if micros < 1000.0 { 2 } else { usize::from(micros < 100_000.0) };
    format!("{:.decimals$}", micros / 1e3)
}

/// As p50/p99.
fn spread(values: &[Micros]) -> String {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    match reached_by(&sorted, 50).zip(reached_by(&sorted, 99)) {
        Some((median, tail)) => format!("{}/{}", ms(median as f64), ms(tail as f64)),
        None => "-".into(),
    }
}

fn heading(out: &mut String, title: &str, about: &str, columns: &[&str]) -> fmt::Result {
    writeln!(out, "\n## {title}\n\n{about}\n")?;
    writeln!(out, "| {} |\n|{}", columns.join(" | "), "---|".repeat(columns.len()))
}

fn row(out: &mut String, cells: &[String]) -> fmt::Result {
    writeln!(out, "| {} |", cells.join(" | "))
}
