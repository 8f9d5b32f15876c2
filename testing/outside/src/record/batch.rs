//! A batch, and how it is to be sent.

use std::fs;

use rootbook_checker::record::{self, Submit, Way};
use rootbook_workload::Batch as Rows;

use super::files;
use super::run::{Run, wall_clock_ms};

#[derive(Clone)]
pub struct Batch {
    pub id: u64,
    pub after: u64,
    /// The ticket of a rejected submit of `after`, behind which this one is pipelined.
    pub behind: Option<u64>,
    pub is_faulty: bool,
    pub rows: Rows,
    pub way: Way,
    /// How long a streamed batch stays open.
    pub open_ms: u64,
    /// Its first connection is broken halfway, so that it carries on over another.
    pub is_interrupted: bool,
}

impl Batch {
    /// The record of a submit that has heard nothing yet.
    pub fn begin(&self, run: &Run) -> Submit {
        let (rows, now) = (record::Rows::Listed(self.rows.clone()), run.now());
        let closed_ms = wall_clock_ms() + self.open_ms;
        let call = run.next_call();
        if let Some(folder) = run.options.sent.as_ref().filter(|_| !self.is_faulty) {
            let file = folder.join(format!("{}-{}-{call}.csv", self.id, self.after));
            if let Err(error) = fs::write(&file, files::csv(&run.books, &self.rows)) {
                eprintln!("cannot write {}: {error}", file.display());
            }
        }
        Submit {
            way: self.way,
            follows_rejected: self.behind.is_some(),
            is_faulty: self.is_faulty,
            earliest_ms: closed_ms,
            latest_ms: closed_ms,
            span: run.since(now),
            ..Submit::new(call, self.id, Some(self.after), rows, now)
        }
    }
}

/// A batch that must follow one which was never sent.
pub fn out_of_turn(id: u64, rows: Rows, way: Way) -> Batch {
    Batch {
        id,
        after: id - 1,
        behind: None,
        is_faulty: true,
        rows,
        way,
        open_ms: 0,
        is_interrupted: false,
    }
}
