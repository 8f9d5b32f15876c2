//! What the faults cost in time. None of it is judged, since it depends on the machines.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::{Fault, History};
use crate::proofs::Proofs;
use crate::record::Micros;

const LISTED_GAPS: usize = 20;

#[derive(Serialize)]
pub struct Timing {
    pub longest_root_gap_ms: u64,
    pub longest_proof_gap_ms: u64,
    pub slowest_status_ms: u64,
    /// The longest waits from one new root to the next, as clients saw them.
    pub root_gaps: Vec<Gap>,
    /// The longest times in which no server gave a proof.
    pub proof_gaps: Vec<Gap>,
    /// By kind of fault. A kind is blamed for all that happened meanwhile, so these mean most when
    /// faults come one at a time.
    pub costs: BTreeMap<String, Cost>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Gap {
    pub from_unix_ms: u64,
    pub ms: u64,
}

#[derive(Serialize)]
pub struct Cost {
    pub count: usize,
    pub root_gap_ms: Spread,
    pub proof_gap_ms: Spread,
    /// From the fault's end until every node was ready, with the batches published by then.
    pub until_whole_ms: Spread,
}

#[derive(Serialize)]
pub struct Spread {
    pub median: u64,
    pub worst: u64,
}

impl Spread {
    fn of(values: impl Iterator<Item = u64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable();
        let at = |index: usize| values.get(index).copied().unwrap_or(0);
        Self { median: at(values.len() / 2), worst: at(values.len().saturating_sub(1)) }
    }
}

pub fn measure(history: &History, proofs: &Proofs) -> Timing {
    let root_gaps = gaps(history, &proofs.published_by);
    let proof_gaps = gaps(history, &proofs.answered_at);
    let whole_at = |fault: &Fault| {
        let head = proofs.least_head(fault.ended_at);
        let mut later = history.statuses.iter().filter(|status| status.asked_at >= fault.ended_at);
        let whole = later.find(|status| status.nodes.iter().all(|node| node.is_ready_at(head)));
        whole.map_or(fault.ended_at, |status| status.at)
    };
    let mut by_kind = BTreeMap::<_, Vec<_>>::new();
    for fault in &history.faults {
        by_kind.entry(fault.kind.clone()).or_default().push((fault, whole_at(fault)));
    }
    let cost = |faults: &[(&Fault, Micros)]| {
        let longest = |gaps: &[Gap]| {
            Spread::of(faults.iter().map(|(fault, whole_at)| {
                let overlaps = |gap: &&Gap| {
                    gap.from_unix_ms <= whole_at / 1000
                        && gap.from_unix_ms + gap.ms >= fault.began_at / 1000
                };
                gaps.iter().find(overlaps).map_or(0, |gap| gap.ms)
            }))
        };
        Cost {
            count: faults.len(),
            root_gap_ms: longest(&root_gaps),
            proof_gap_ms: longest(&proof_gaps),
            until_whole_ms: Spread::of(faults.iter().map(|(it, at)| (at - it.ended_at) / 1000)),
        }
    };
    let status_times = history.statuses.iter().map(|status| (status.at - status.asked_at) / 1000);
    Timing {
        longest_root_gap_ms: root_gaps.first().map_or(0, |gap| gap.ms),
        longest_proof_gap_ms: proof_gaps.first().map_or(0, |gap| gap.ms),
        slowest_status_ms: status_times.max().unwrap_or(0),
        costs: by_kind.into_iter().map(|(kind, faults)| (kind, cost(&faults))).collect(),
        root_gaps: root_gaps.into_iter().take(LISTED_GAPS).collect(),
        proof_gaps: proof_gaps.into_iter().take(LISTED_GAPS).collect(),
    }
}

/// The gaps of a millisecond or more between sorted `times` while there was load, longest first.
fn gaps(history: &History, times: &[Micros]) -> Vec<Gap> {
    let mut gaps = Vec::new();
    for run in &history.runs {
        let during = times.iter().filter(|&&at| (run.began_at..run.calm_at).contains(&at));
        let mut from = run.began_at;
        for &until in during.chain([&run.calm_at]) {
            if until - from >= 1000 {
                gaps.push(Gap { from_unix_ms: from / 1000, ms: (until - from) / 1000 });
            }
            from = until;
        }
    }
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.ms));
    gaps
}
