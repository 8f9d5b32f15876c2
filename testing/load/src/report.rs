//! What a run prints: a line for each second, and a summary.

use std::collections::BTreeMap;
use std::fmt;

use indicatif::HumanCount;
use rootbook_protocol::{BatchNumber, Root};
use rootbook_rpc::NodeStatus;
use rootbook_workload::Accounts;
use serde::Serialize;

use crate::run::Form;
use crate::tally::{Counts, Tally, Times};

/// A backlog has grown if its mean rose by more than this, from the run's first quarter to its last.
const BACKLOG_NOISE: f64 = 2.0;

/// Times in milliseconds, each from when the thing was due. `None` where there was no sample.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub published_p50_ms: Option<f64>,
    pub published_p99_ms: Option<f64>,
    pub published_max_ms: Option<f64>,
    pub cosigned_p50_ms: Option<f64>,
    pub cosigned_p99_ms: Option<f64>,
    pub cosigned_max_ms: Option<f64>,
    pub all_auditors_p50_ms: Option<f64>,
    pub all_auditors_p99_ms: Option<f64>,
    pub all_auditors_max_ms: Option<f64>,
    pub proof_p50_ms: Option<f64>,
    pub proof_p99_ms: Option<f64>,
    pub proof_max_ms: Option<f64>,
    /// Without the requests that got no answer.
    pub served_p50_ms: Option<f64>,
}

impl Percentiles {
    pub fn of(tally: &Tally) -> Self {
        Self {
            published_p50_ms: tally.published.percentile_ms(50.0),
            published_p99_ms: tally.published.percentile_ms(99.0),
            published_max_ms: tally.published.percentile_ms(100.0),
            cosigned_p50_ms: tally.cosigned.percentile_ms(50.0),
            cosigned_p99_ms: tally.cosigned.percentile_ms(99.0),
            cosigned_max_ms: tally.cosigned.percentile_ms(100.0),
            all_auditors_p50_ms: tally.audited.percentile_ms(50.0),
            all_auditors_p99_ms: tally.audited.percentile_ms(99.0),
            all_auditors_max_ms: tally.audited.percentile_ms(100.0),
            proof_p50_ms: tally.proof.percentile_ms(50.0),
            proof_p99_ms: tally.proof.percentile_ms(99.0),
            proof_max_ms: tally.proof.percentile_ms(100.0),
            served_p50_ms: tally.served.percentile_ms(50.0),
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            (
                "Close to published root",
                [self.published_p50_ms, self.published_p99_ms, self.published_max_ms],
            ),
            (
                "Close to cosigned proof",
                [self.cosigned_p50_ms, self.cosigned_p99_ms, self.cosigned_max_ms],
            ),
            (
                "Close to every auditor",
                [self.all_auditors_p50_ms, self.all_auditors_p99_ms, self.all_auditors_max_ms],
            ),
            ("A proof, checked", [self.proof_p50_ms, self.proof_p99_ms, self.proof_max_ms]),
        ];
        writeln!(out, "{}", Latency::heading())?;
        for (name, times) in rows {
            let [median, tail, worst] = times.map(milliseconds);
            writeln!(out, "{name:32}{median:>12}{tail:>12}{worst:>12}")?;
        }
        Ok(())
    }
}

/// The times of some batches, from their close.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub batches: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl Latency {
    pub fn of(times: &Times) -> Self {
        let [p50_ms, p99_ms, max_ms] = [50.0, 99.0, 100.0].map(|at| times.percentile_ms(at));
        Self { batches: times.count(), p50_ms, p99_ms, max_ms }
    }

    pub(crate) fn heading() -> String {
        format!("{:32}{:>12}{:>12}{:>12}", "", "p50", "p99", "worst")
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, tail, worst] = [self.p50_ms, self.p99_ms, self.max_ms].map(milliseconds);
        write!(out, "{median:>12}{tail:>12}{worst:>12}  of {} batches", HumanCount(self.batches))
    }
}

fn milliseconds(time: Option<f64>) -> String {
    time.map_or("-".into(), |time| format!("{time:.1} ms"))
}

/// What ended in one second of a run. As JSON, a line of the timeline.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub second: u32,
    /// The newest published batch.
    pub batch: BatchNumber,
    pub root: Root,
    /// Batches that have closed, and are yet to be cosigned by every live auditor.
    pub backlog: u64,
    #[serde(flatten)]
    pub counts: Counts,
    #[serde(flatten)]
    pub times: Percentiles,
    #[serde(skip)]
    pub nodes: Vec<NodeStatus>,
}

impl fmt::Display for Second {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "{:>4} s  batch {:<5} {:.8}  published {:>9}  cosigned {:>9}  {:>7} proofs, p99 {:>8}  \
             backlog {}  wrong {}",
            self.second,
            self.batch,
            self.root,
            milliseconds(self.times.published_max_ms),
            milliseconds(self.times.cosigned_max_ms),
            HumanCount(self.counts.proofs).to_string(),
            milliseconds(self.times.proof_p99_ms),
            self.backlog,
            self.counts.wrong,
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub form: Form,
    pub accounts: Accounts,
    pub seconds: u32,
    /// Those that were live at the end.
    pub auditors: usize,
    /// The last published batch.
    pub batch: BatchNumber,
    pub root: Root,
    /// How many entries the model holds at that batch. A run of proofs alone has no such checks.
    pub entries: Option<u64>,
    /// How many of the latest roots every live proof server proved at the end.
    pub provable_roots: Option<u64>,
    /// Checked within the load's own seconds. Those that a backlog put off do not count.
    pub proofs_a_second: u64,
    #[serde(flatten)]
    pub counts: Counts,
    #[serde(flatten)]
    pub times: Percentiles,
    pub published_by_leader: BTreeMap<String, Latency>,
    /// From the close to the rejection, of batches with an overdraft.
    pub rejections: Option<Latency>,
    #[serde(flatten)]
    pub backlog: Backlog,
    /// The first few of each.
    pub wrong_answers: Vec<String>,
    pub troubles: Vec<String>,
    /// The answers came from `bench bare`, so none was checked.
    #[serde(skip)]
    pub is_bare: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Backlog {
    pub backlog_max: u64,
    pub backlog_grew: bool,
}

impl Backlog {
    pub fn of(each_second: &[u64]) -> Self {
        let quarter = each_second.len().div_ceil(4);
        let mean = |part: &[u64]| part.iter().sum::<u64>() as f64 / quarter.max(1) as f64;
        let rise =
            mean(&each_second[each_second.len() - quarter..]) - mean(&each_second[..quarter]);
        Self {
            backlog_max: each_second.iter().copied().max().unwrap_or(0),
            backlog_grew: rise > BACKLOG_NOISE,
        }
    }
}

impl Report {
    /// Whether every answer was right and the whole job got done. Slowness alone does not fail.
    pub fn passed(&self) -> bool {
        let Counts { wrong, unpublished, uncosigned, proofs, failed_proofs, .. } = self.counts;
        let window = (self.batch + 1).min(BatchNumber(rootbook_protocol::PROVABLE_ROOTS));
        wrong + unpublished + uncosigned == 0
            && (proofs > 0 || failed_proofs == 0)
            && self.provable_roots.is_none_or(|proved| proved == window.0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { counts, backlog, .. } = self;
        let [batches, changes, proofs, absent, old] = [
            counts.batches,
            counts.changes,
            counts.proofs,
            counts.absent_proofs,
            counts.old_root_proofs,
        ]
        .map(HumanCount);
        write!(out, "{}", self.times)?;
        for (leader, latency) in &self.published_by_leader {
            writeln!(out, "{:32}{latency}", format!("Close to root under {leader}"))?;
        }
        if let Some(latency) = self.rejections {
            writeln!(out, "{:32}{latency}", "Close to rejection")?;
        }
        writeln!(out, "\nForm      {}", self.form)?;
        writeln!(out, "Batches   {batches}, with {changes} changes; {} late", counts.late_roots)?;
        let checked = if self.is_bare { "unchecked" } else { "checked" };
        writeln!(out, "Proofs    {proofs} {checked}, {absent} of absence, {old} at a chosen root")?;
        writeln!(out, "          {} a second", HumanCount(self.proofs_a_second))?;
        if counts.round_trips > 0 {
            let trips = counts.round_trips as f64 / counts.proofs as f64;
            let median = milliseconds(self.times.served_p50_ms);
            writeln!(out, "          {trips:.1} round trips each; p50 of those served {median}")?;
        }
        if counts.slow_users > 0 {
            writeln!(
                out,
                "          {} of {} slow users served",
                counts.slow_users_served, counts.slow_users
            )?;
        }
        let grew = if backlog.backlog_grew { "growing" } else { "not growing" };
        writeln!(
            out,
            "Auditors  {} live; backlog at most {}, {grew}",
            self.auditors, backlog.backlog_max
        )?;
        writeln!(out, "Root      {} at batch {}", self.root, self.batch)?;
        if let Some((entries, roots)) = self.entries.map(HumanCount).zip(self.provable_roots) {
            writeln!(out, "          {entries} entries; the latest {roots} roots are provable")?;
        }
        let setbacks = [
            (counts.resubmitted, "batches sent again"),
            (counts.unpublished, "batches never published"),
            (counts.uncosigned, "roots never cosigned"),
            (counts.unaudited, "roots that a live auditor did not cosign"),
            (counts.stale_proofs, "stale answers"),
            (counts.expired_proofs, "requests whose root left the window"),
            (counts.refusals, "tries refused"),
            (counts.errors, "tries that met an error"),
            (counts.queued_tries, "tries that waited for want of --connections"),
            (counts.failed_proofs, "requests never answered"),
        ];
        for (count, what) in setbacks.into_iter().filter(|&(count, _)| count > 0) {
            writeln!(out, "Setback   {what}: {}", HumanCount(count))?;
        }
        self.troubles.iter().try_for_each(|what| writeln!(out, "          {what}"))?;
        match counts.wrong {
            0 if self.is_bare => writeln!(out, "Wrong     0, but a bare server gives no proofs"),
            0 if self.entries.is_none() => {
                writeln!(out, "Wrong     0: every proof matches the model")
            }
            0 => writeln!(out, "Wrong     0: every proof, and the final root, matches the model"),
            wrong => writeln!(out, "WRONG     {}", HumanCount(wrong)),
        }?;
        self.wrong_answers.iter().try_for_each(|what| writeln!(out, "          {what}"))
    }
}
