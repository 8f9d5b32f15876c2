//! The checker's verdict.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};

use crate::facts::Facts;
use crate::findings::{Breaches, Findings, Rule};
use crate::record::Answer;
use crate::timing::Timing;

#[derive(Serialize)]
pub struct Report {
    pub faults: u64,
    pub batches: u64,
    /// Answers that verified.
    pub proofs: u64,
    pub violations: u64,
    /// One for each rule that was broken.
    pub findings: Vec<Finding>,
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
    /// From the end of the faults until every node was ready at the last batch.
    pub recovery_ms: Option<u64>,
    /// Counts that show how much each rule had to work on.
    pub figures: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub timing: Timing,
}

#[derive(Serialize)]
pub struct Finding {
    pub promise: u8,
    #[serde(serialize_with = "in_words")]
    pub rule: Rule,
    pub times: u64,
    /// These two are of the first time.
    pub unix_ms: u64,
    pub detail: String,
    /// The details of the next few.
    pub more: Vec<String>,
}

fn in_words<S: Serializer>(rule: &Rule, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(rule)
}

impl Report {
    pub(crate) fn new(
        Facts { record, chain, .. }: &Facts,
        Findings { breaches, mut figures }: Findings,
        recovery_ms: Option<u64>,
        timing: Timing,
    ) -> Self {
        let finding = |(rule, Breaches { times, mut examples }): (Rule, Breaches)| {
            let (at, detail) = examples.remove(0);
            let more = examples.into_iter().map(|(_, detail)| detail).collect();
            let unix_ms = record.setup.began_ms + at / 1000;
            Finding { promise: rule.promise(), rule, times, unix_ms, detail, more }
        };
        let findings: Vec<_> = breaches.into_iter().map(finding).collect();
        let mut submits = BTreeMap::new();
        for submit in &record.submits {
            let ending = match &submit.answer {
                _ if submit.closed_at.is_none() => "abandoned",
                Answer::Saved { .. } => "saved",
                Answer::Rejected(reason) => &reason.code,
                Answer::Unknown => "unknown",
            };
            *submits.entry(ending.to_owned()).or_default() += 1;
        }
        let unanswered = figures.extract_if(.., |name, _| name.starts_with("unanswered: "));
        let unanswered = unanswered.map(|(name, count)| (name.replace("unanswered: ", ""), count));
        let unanswered_proofs = unanswered.collect();
        let mut take = |figure| figures.remove(figure).unwrap_or(0);
        Self {
            faults: record.faults.len() as u64,
            batches: chain.newest(),
            proofs: take("proofs"),
            violations: findings.iter().map(|finding| finding.times).sum(),
            findings,
            root: chain.headers.last().map(|header| hex::encode(header.post_root)),
            changes: take("changes"),
            submits,
            stale_proofs: take("stale proofs"),
            unanswered_proofs,
            cosignatures: take("cosignatures"),
            exits: record.exits.len() as u64,
            recovery_ms,
            figures,
            timing,
        }
    }

    pub fn finds(&self, rule: Rule) -> bool {
        self.findings.iter().any(|finding| finding.rule == rule)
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
        self.findings.iter().try_for_each(
            |Finding { promise, rule, times, unix_ms, detail, .. }| {
                writeln!(
                    out,
                    "  Promise {promise}, {rule} ({times} times, first at {unix_ms}): {detail}"
                )
            },
        )
    }
}
