//! The table of where a run's time went, from the nodes' own notes of each batch.
//!
//! Each part takes a [`Sample`] of every batch, and writes one section. All times are by this
//! process's clock, to which the notes have been moved.

mod floors;
mod markdown;
mod phases;
mod roots;
mod sample;
mod shares;
mod tail;

use std::fmt::{self, Write};

use rootbook_rpc::Transport;
use rootbook_trace::{Notes, Trace};

use self::floors::Floors;
use self::phases::Phases;
use self::roots::Roots;
use self::sample::Sample;
use self::shares::Shares;
use self::tail::Tail;
use crate::report::Report;
use crate::run::{Load, Moments};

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
        transport: &Transport,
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
