//! One batch's time, from its close until it was cosigned.

use std::collections::BTreeMap;
use std::fmt;

use rootbook_io::trace::Micros;
use serde::Serialize;

use crate::{Gathered, Phase, Step, path};

/// A shorter step would print as 0.0.
const LEAST_SHOWN_MS: f64 = 0.05;

/// Serializes as `rootbook trace --json` prints it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Trace {
    pub batch: u64,
    /// If not, the times go only as far as is known.
    pub is_cosigned: bool,
    pub total_ms: f64,
    /// Milliseconds, which add up to the total.
    pub phases: BTreeMap<Phase, f64>,
    pub slowest: Phase,
    /// The one that took most of the slowest phase.
    pub machine: String,
    /// What took most of that, for people.
    pub cause: String,
    pub steps: Vec<Step>,
    /// The servers whose notes could not be had.
    pub silent: Vec<String>,
    /// Whether the deciding auditor's own note is still to come.
    #[serde(skip)]
    pub(crate) lacks_auditors_note: bool,
    /// The close, by the clock of whoever gathered the notes.
    #[serde(skip)]
    pub(crate) closed_us: Micros,
}

impl Trace {
    /// `None` unless a server that answered has a note of the batch.
    pub fn of(gathered: &Gathered, batch: u64) -> Option<Self> {
        let is_awaited = gathered.newest_cosigned < Some(batch);
        let path =
            path::follow(gathered.batches.get(&batch)?, is_awaited.then_some(gathered.asked_us))?;
        let steps = path.steps;
        let sum = |is_wanted: &dyn Fn(&Step) -> bool| {
            rounded(steps.iter().filter(|step| is_wanted(step)).map(|step| step.ms).sum())
        };
        let phases = BTreeMap::from(Phase::ALL.map(|phase| (phase, sum(&|it| it.phase == phase))));
        let weight = |step: &Step| {
            let of_machine = sum(&|it| it.phase == step.phase && it.machine == step.machine);
            (phases[&step.phase], of_machine, step.ms)
        };
        let worst = steps.iter().reduce(|a, b| if weight(b) > weight(a) { b } else { a })?.clone();
        Some(Self {
            batch,
            is_cosigned: path.is_cosigned,
            total_ms: sum(&|_| true),
            slowest: worst.phase,
            machine: worst.machine,
            cause: worst.what,
            phases,
            steps,
            silent: gathered.silent.clone(),
            lacks_auditors_note: path.lacks_auditors_note,
            closed_us: path.closed_us,
        })
    }

    /// Whether no later look could add to it.
    pub fn is_whole(&self) -> bool {
        self.is_cosigned && !self.lacks_auditors_note
    }

    pub fn slowest_ms(&self) -> f64 {
        self.phases[&self.slowest]
    }
}

/// To the microsecond. The sum of nothing would otherwise print as -0.
fn rounded(ms: f64) -> f64 {
    (ms * 1e3).round() / 1e3 + 0.0
}

impl fmt::Display for Trace {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batch, total_ms, slowest, machine, cause, .. } = self;
        if self.is_cosigned {
            writeln!(out, "Batch {batch} was cosigned {total_ms:.1} ms after its close.")?;
        } else {
            writeln!(
                out,
                "Batch {batch} is not known to be cosigned. These are its first {total_ms:.1} ms."
            )?;
        }
        writeln!(
            out,
            "Slowest: {slowest}, with {:.1} ms, at {machine}: {cause}.\n",
            self.slowest_ms()
        )?;
        let width = self.steps.iter().map(|step| step.machine.len()).max().unwrap_or(0).max(7);
        write!(
            out,
            "{:>10} {:>10}  {:8} {:width$}  What",
            "From ms", "Took ms", "Phase", "Machine"
        )?;
        for Step { phase, machine, what, start_ms, ms } in
            self.steps.iter().filter(|it| it.ms >= LEAST_SHOWN_MS)
        {
            write!(out, "\n{start_ms:10.1} {ms:10.1}  {phase:8} {machine:width$}  {what}")?;
        }
        if !self.silent.is_empty() {
            write!(out, "\n\nNo notes came from {}.", self.silent.join(", "))?;
        }
        Ok(())
    }
}
