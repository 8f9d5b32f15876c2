//! The checker's verdict.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::record::Micros;
use crate::timing::Timing;

/// As `docs/guarantees.md` numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Saved = 1,
    OneRoot = 2,
    Provable = 3,
    Fresh = 4,
    Recovery = 5,
}

#[derive(Serialize)]
pub struct Report {
    pub faults: u64,
    pub batches: u64,
    /// Answers that verified.
    pub proofs: u64,
    pub violations: u64,
    pub findings: Findings,
    /// The last batch's. With no violation, the model has arrived at it and at every one before.
    pub root: Option<String>,
    pub changes: u64,
    /// How many ended each way.
    pub submits: BTreeMap<String, u64>,
    pub stale_proofs: u64,
    /// By HTTP status.
    pub unanswered_proofs: BTreeMap<String, u64>,
    pub cosignatures: u64,
    /// Nodes that stopped by themselves.
    pub exits: u64,
    pub recovery_ms: Option<u64>,
    #[serde(flatten)]
    pub timing: Timing,
}

/// One for each rule that was broken.
#[derive(Default, Serialize)]
pub struct Findings(Vec<Finding>);

#[derive(Serialize)]
struct Finding {
    promise: u8,
    rule: &'static str,
    times: u64,
    /// These two are of the first time.
    unix_ms: u64,
    detail: String,
}

impl Findings {
    pub(crate) fn add(
        &mut self,
        promise: Promise,
        at: Micros,
        rule: &'static str,
        detail: impl FnOnce() -> String,
    ) {
        if let Some(finding) = self.0.iter_mut().find(|finding| finding.rule == rule) {
            finding.times += 1;
        } else {
            let (promise, unix_ms, detail) = (promise as u8, at / 1000, detail());
            self.0.push(Finding { promise, rule, times: 1, unix_ms, detail });
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.iter().map(|finding| finding.times).sum()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, batches, changes, proofs, stale_proofs, cosignatures, timing, .. } =
            self;
        let list = |counts: &BTreeMap<String, u64>| {
            counts
                .iter()
                .map(|(name, count)| format!("{name}: {count}"))
                .collect::<Vec<_>>()
                .join(", ")
        };
        if !timing.costs.is_empty() {
            writeln!(out, "Median and worst, in ms:")?;
            let (roots, proofs, whole) = ("root gap", "proof gap", "until whole");
            writeln!(out, "{:28}{:>6}{roots:>14}{proofs:>14}{whole:>14}", "fault", "count")?;
        }
        for (kind, cost) in &timing.costs {
            write!(out, "{kind:28}{:6}", cost.count)?;
            for spread in [&cost.root_gap_ms, &cost.proof_gap_ms, &cost.until_whole_ms] {
                write!(out, "{:8}{:6}", spread.median, spread.worst)?;
            }
            writeln!(out)?;
        }
        writeln!(out, "Faults        {faults}, and {} nodes stopped by themselves", self.exits)?;
        writeln!(out, "Batches       {batches}, of {changes} rows ({})", list(&self.submits))?;
        let unanswered = list(&self.unanswered_proofs);
        writeln!(out, "Proofs        {proofs}, {stale_proofs} stale; unanswered ({unanswered})")?;
        writeln!(out, "Cosignatures  {cosignatures}")?;
        let (roots, proofs) = (timing.longest_root_gap_ms, timing.longest_proof_gap_ms);
        writeln!(out, "Longest gap   {roots} ms between roots, {proofs} ms between proofs")?;
        if let Some(ms) = self.recovery_ms {
            writeln!(out, "Recovery      {ms} ms")?;
        }
        writeln!(out, "Violations    {}", self.violations)?;
        self.findings.0.iter().try_for_each(|Finding { promise, rule, times, unix_ms, detail }| {
            writeln!(
                out,
                "  Promise {promise}, {rule} ({times} times, first at {unix_ms}): {detail}"
            )
        })
    }
}
