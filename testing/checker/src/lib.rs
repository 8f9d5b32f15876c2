//! Holds a record of all that clients sent and got back against the promises in
//! `docs/guarantees.md`.
//!
//! It shares no code with the nodes. Its hashing and parsing are written from `docs/spec.md`, and it
//! recomputes the root of every batch from the rows that were sent.

// The protocol, read afresh.
mod answer;
mod books;
mod bytes;
mod hashing;
mod signed;

// The record, and one module for each thing that is asked of it.
mod chain;
mod dates;
mod history;
mod proofs;
pub mod record;
mod recovery;
mod report;
mod submits;
mod timing;

use std::path::Path;

use anyhow::Result;

pub use answer::{Query, verify_answer};
pub use books::{Batch, Entry, Inputs};
pub use hashing::Hash;
pub use report::{Promise, Report};
pub use signed::SIGNED_HEADER_BYTES;

use chain::Chain;
use history::History;
use report::Findings;

/// How many of the newest roots must be provable.
pub const WINDOW: u64 = 100;

/// An error means that the record is unreadable. Broken promises are in the report.
pub fn check(folder: &Path, inputs: &impl Inputs) -> Result<Report> {
    let history = History::read(folder)?;
    let mut findings = Findings::default();
    let chain = Chain::assemble(&history, &mut findings);
    let cosignatures = chain.check_witnesses(&history, &mut findings);
    let changes = submits::check(&history, &chain, inputs, &mut findings)?;
    dates::check(&history, &chain, &mut findings);
    let proofs = proofs::check(folder, &history, &chain, inputs, &mut findings)?;
    let recovery_ms = recovery::check(&history, &chain, &proofs, &mut findings);
    Ok(Report {
        faults: history.faults.len() as u64,
        batches: chain.head(),
        proofs: proofs.answered_at.len() as u64,
        violations: findings.count(),
        findings,
        root: chain.get(chain.head()).map(|header| hex::encode(header.post_root)),
        changes,
        submits: history.count_outcomes(),
        stale_proofs: proofs.stale,
        unanswered_proofs: proofs.unanswered.clone(),
        cosignatures,
        exits: history.exits.len() as u64,
        recovery_ms,
        timing: timing::measure(&history, &proofs),
    })
}

#[cfg(test)]
mod tests;
