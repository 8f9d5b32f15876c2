//! What the faults cost in time. None of it is judged, since it depends on the machines.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::facts::Facts;
use crate::record::{Fault, NEVER, Record, Submit, Time, Way};

/// This many of the longest gaps are listed, and any more that are long.
const LISTED_GAPS: usize = 20;
/// The target for the next root after a leader is killed: a period and a second.
const LONG_GAP_MS: u64 = 1500;
/// The target for a root whose leader is paused or cut off.
const LONG_WAIT_MS: u64 = 250;

#[derive(Serialize)]
pub struct Timing {
    pub longest_root_gap_ms: u64,
    pub longest_proof_gap_ms: u64,
    pub slowest_status_ms: u64,
    /// The longest waits from one new root to the next, as clients saw them.
    pub root_gaps: Vec<Gap>,
    /// The longest times in which no server gave a proof.
    pub proof_gaps: Vec<Gap>,
    /// Each long wait from a stated close to its answer. A gap between roots includes the wait for
    /// the next close, which hides a quick failover.
    pub slow_closes: Vec<Gap>,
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

/// `proofs_at` are the sorted times at which proofs came.
pub fn measure(Facts { record, chain, .. }: &Facts, proofs_at: &[Time]) -> Timing {
    let unix_ms = |at: Time| record.setup.began_ms + at / 1000;
    let (root_gaps, proof_gaps) = (gaps(record, &chain.seen_at), gaps(record, proofs_at));
    let whole_at = |fault: &Fault| {
        let head = chain.known_at(fault.span.ended);
        let mut later = record.statuses.iter().filter(|it| it.span.began >= fault.span.ended);
        let whole = later.find(|status| status.nodes.iter().all(|node| node.is_ready_at(head)));
        whole.map_or(fault.span.ended, |status| status.span.ended)
    };
    let mut by_kind = BTreeMap::<_, Vec<_>>::new();
    for fault in &record.faults {
        by_kind.entry(fault.kind.clone()).or_default().push((fault, whole_at(fault)));
    }
    let cost = |faults: &[(&Fault, Time)]| {
        let longest = |gaps: &[Gap]| {
            Spread::of(faults.iter().map(|(fault, whole_at)| {
                let overlaps = |gap: &&Gap| {
                    gap.from_unix_ms <= unix_ms(*whole_at)
                        && gap.from_unix_ms + gap.ms >= unix_ms(fault.span.began)
                };
                gaps.iter().find(overlaps).map_or(0, |gap| gap.ms)
            }))
        };
        Cost {
            count: faults.len(),
            root_gap_ms: longest(&root_gaps),
            proof_gap_ms: longest(&proof_gaps),
            until_whole_ms: Spread::of(faults.iter().map(|(it, at)| (at - it.span.ended) / 1000)),
        }
    };
    let status_times =
        record.statuses.iter().map(|status| (status.span.ended - status.span.began) / 1000);
    let wait = |submit: &Submit| Gap {
        from_unix_ms: submit.latest_ms,
        ms: unix_ms(submit.span.ended).saturating_sub(submit.latest_ms),
    };
    let stated = record.submits.iter().filter(|it| it.way != Way::Library && it.answer.is_saved());
    let listed = |mut gaps: Vec<Gap>| {
        gaps.truncate(gaps.partition_point(|gap| gap.ms > LONG_GAP_MS).max(LISTED_GAPS));
        gaps
    };
    Timing {
        longest_root_gap_ms: root_gaps.first().map_or(0, |gap| gap.ms),
        longest_proof_gap_ms: proof_gaps.first().map_or(0, |gap| gap.ms),
        slowest_status_ms: status_times.max().unwrap_or(0),
        costs: by_kind.into_iter().map(|(kind, faults)| (kind, cost(&faults))).collect(),
        root_gaps: listed(root_gaps),
        proof_gaps: listed(proof_gaps),
        slow_closes: stated.map(wait).filter(|wait| wait.ms > LONG_WAIT_MS).collect(),
    }
}

/// The gaps of a millisecond or more between sorted `times` while there was load, longest first.
fn gaps(record: &Record, times: &[Time]) -> Vec<Gap> {
    let mut gaps = Vec::new();
    for (number, run) in record.runs.iter().enumerate() {
        let next_at = record.runs.get(number + 1).map_or(NEVER, |next| next.began_at);
        let calm_at = run.calm.map(|calm| calm.at);
        let during =
            times.iter().filter(|at| (run.began_at..calm_at.unwrap_or(next_at)).contains(at));
        let mut from = run.began_at;
        for &until in during.chain(&calm_at) {
            if until - from >= 1000 {
                gaps.push(Gap {
                    from_unix_ms: record.setup.began_ms + from / 1000,
                    ms: (until - from) / 1000,
                });
            }
            from = until;
        }
    }
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.ms));
    gaps
}
