//! When half, 90% and all of the machines had passed each phase.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use rootbook_io::trace::{Micros, Stage};

use super::floors::Floors;
use super::markdown::{heading, ms, row, spread};
use super::sample::{Group, Point, Sample, reached_by};
use crate::report::Report;

const ROWS: [(&str, Point); 13] = [
    ("Close at ledger nodes", Point::Machines(Group::Ledger, Stage::Logged)),
    ("Result computed", Point::Machines(Group::Ledger, Stage::Computed)),
    ("Seal committed", Point::Machines(Group::Ledger, Stage::Sealed)),
    ("Anchored", Point::Machines(Group::Ledger, Stage::Anchored)),
    ("Published", Point::Machines(Group::Ledger, Stage::Published)),
    ("**Root at the exchange**", Point::Saved),
    ("Delta at relays", Point::Machines(Group::Relay, Stage::Delivered)),
    ("Provable at proof servers", Point::Machines(Group::Prover, Stage::Accepted)),
    ("Delta at auditors", Point::Machines(Group::Auditor, Stage::Delivered)),
    ("Replayed", Point::Machines(Group::Auditor, Stage::Replayed)),
    ("Cosignature back", Point::Returned),
    ("**Cosigned proof**", Point::Proved),
    ("Known to be stored", Point::Machines(Group::Ledger, Stage::Stored)),
];

#[derive(Default)]
pub(super) struct Phases {
    rows: BTreeMap<Point, Row>,
    batches: usize,
}

/// Each list has a time for each batch.
#[derive(Default)]
struct Row {
    half: Vec<Micros>,
    most: Vec<Micros>,
    last: Vec<Micros>,
    tail: Vec<Micros>,
    machines: usize,
    marks: usize,
}

impl Phases {
    pub fn add(&mut self, sample: &Sample) {
        self.batches += 1;
        for (_, point) in ROWS {
            let mut times = match point {
                Point::Machines(group, stage) => sample.times(group, stage),
                Point::Saved => Vec::from_iter(sample.moments.saved),
                Point::Returned => sample.returned.values().copied().collect(),
                Point::Proved => Vec::from_iter(sample.moments.proved),
            };
            times.sort_unstable();
            let by = |percent| Some((reached_by(&times, percent)? - sample.moments.close).max(0));
            let (Some(half), Some(most), Some(last)) = (by(50), by(90), by(100)) else { continue };
            let row = self.rows.entry(point).or_default();
            row.half.push(half);
            row.most.push(most);
            row.last.push(last);
            row.tail.push(last - most);
            row.machines = row.machines.max(times.len());
            row.marks += times.len();
        }
    }

    pub fn write(&self, out: &mut String, floors: &Floors, report: &Report) -> fmt::Result {
        let about = "Times are ms from the scheduled close, as p50/p99 over the batches. \
                     Of fewer than ten machines, 90% means the last.";
        let columns = ["Phase", "Machines", "Least", "Half", "90%", "Last", "Long tail"];
        heading(out, "When each phase ended", about, &columns)?;
        let least = |floor: Option<Micros>| floor.map_or("-".into(), |it| ms(it as f64));
        let mut lacking = Vec::new();
        for (title, point) in ROWS {
            let Some(times) = self.rows.get(&point) else { continue };
            let mut cells =
                vec![title.into(), times.machines.to_string(), least(floors.least(point))];
            cells.push(spread(&times.half));
            for (list, fewest) in [(&times.most, 10), (&times.last, 2), (&times.tail, 10)] {
                cells.push(if times.machines >= fewest { spread(list) } else { String::new() });
            }
            row(out, &cells)?;
            let due = times.machines * self.batches;
            if times.marks < due {
                lacking.push(format!(
                    "{} of {due} for \"{}\"",
                    due - times.marks,
                    title.trim_matches('*')
                ));
            }
        }
        if let Some((median, tail)) = report.times.proof_p50_ms.zip(report.times.proof_p99_ms) {
            let time = format!("{}/{}", ms(median * 1e3), ms(tail * 1e3));
            let mut cells = vec!["One proof, from when it was due".into(), String::new()];
            cells.extend([least(floors.least_proof()), time]);
            cells.resize(columns.len(), String::new());
            row(out, &cells)?;
        }
        writeln!(
            out,
            "\nThe nodes had notes of {} of the {} batches.",
            self.batches, report.counts.batches
        )?;
        if !lacking.is_empty() {
            let lacking = lacking.join(", ");
            writeln!(
                out,
                "A machine that was down or far behind is left out of a batch, which flatters the last. \
                 Times that are missing: {lacking}."
            )?;
        }
        Ok(())
    }
}
