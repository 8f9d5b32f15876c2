//! Holds a [record](record) of what clients sent and got back against the promises in
//! `docs/guarantees.md`. The simulator, `rootbook torture` and the outside check all write one.
//!
//! It shares no code with the nodes. Its hashing and parsing are written from `docs/spec.md`, and it
//! recomputes the root of every batch from the rows that were sent. [`Rule`] lists what it checks.

// The protocol, read afresh. The benchmark checks its answers with these two as they come.
pub mod spec;
pub mod trust;

// The books as they should be.
mod model;
mod tree;

// What the record establishes, and the rules that it is then held to.
mod chain;
mod facts;
mod keeping;
pub mod record;
mod replay;
mod rules;

// The verdict.
mod findings;
mod report;
mod timing;

use std::path::Path;

use anyhow::{Result, ensure};
use rootbook_workload::Batch;

pub use findings::Rule;
pub use report::Report;
pub use tree::root_of;

use facts::Facts;
use findings::Findings;
use record::{Ask, Record};

/// An error means that the record is unreadable. Broken promises are in the report.
pub fn check_folder(folder: &Path) -> Result<Report> {
    let record = Record::read(folder)?;
    check(&record, || record::read_asks(folder, record.runs.len()))
}

/// `asks` gives the users' requests, which may not fit in memory. It is called twice, since one
/// server's answer can show that another's was old.
pub fn check<I: Iterator<Item = Result<Ask>>>(
    record: &Record,
    asks: impl Fn() -> I,
) -> Result<Report> {
    let mut findings = Findings::default();
    let facts = Facts::establish(record, asks(), &mut findings)?;
    rules::answers::check(&facts, &mut findings);
    rules::limits::check(&facts, &mut findings);
    let proofs = rules::proofs::check(asks(), &facts, &mut findings)?;
    rules::commands::check(&facts, &mut findings);
    rules::nodes::check(&facts, &mut findings);
    rules::polls::check(&facts, &mut findings);
    rules::rosters::check(&facts, &mut findings);
    rules::abandoned::check(&facts, &mut findings);
    rules::archive::check(&facts, &mut findings);
    rules::history::check(&facts, &mut findings);
    rules::outages::check(&facts, &proofs.answered_at, &mut findings);
    let recovery_ms = rules::recovery::check(&facts, &proofs.fresh_at_last, &mut findings);
    let timing = timing::measure(&facts, &proofs.answered_at);
    Ok(Report::new(&facts, findings, recovery_ms, timing))
}

/// The rows of each batch after genesis, as the exchange would give them to `restore`.
pub fn saved_rows(record: &Record) -> Result<Vec<Batch>> {
    let mut findings = Findings::default();
    let facts = Facts::establish(record, std::iter::empty(), &mut findings)?;
    ensure!(findings.is_empty(), "{findings}");
    let applied = facts.replayed.batches.iter().filter_map(|batch| batch.applied);
    Ok(applied.map(|submit| submit.rows.batch(&record.setup.books).into_owned()).collect())
}

#[cfg(test)]
mod tests;
