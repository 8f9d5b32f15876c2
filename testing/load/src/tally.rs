//! What was counted and timed, over one second or over a whole run.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

/// How many messages of each kind a tally keeps. The counts are always complete.
const KEPT_MESSAGES: usize = 10;

/// Times, to three digits.
#[derive(Clone)]
pub struct Times(Histogram<u64>);

impl Default for Times {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are within the library's range"))
    }
}

impl Times {
    pub fn record(&mut self, time: Duration) {
        self.0.record(time.as_micros() as u64).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The time that `percent` of the samples were within, if there are any.
    pub fn percentile_ms(&self, percent: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_percentile(percent) as f64 / 1000.0)
    }
}

impl AddAssign<&Self> for Times {
    fn add_assign(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, derive_more::AddAssign)]
pub struct Counts {
    /// Batches published.
    pub batches: u64,
    /// Rows in those batches.
    pub changes: u64,
    /// Roots published more than one interval after their batch closed, or never.
    pub late_roots: u64,
    /// Batches that the ledger rejected, or left in doubt, and that were sent again.
    pub resubmitted: u64,
    /// Batches that were sent with an overdraft on purpose, and rejected for that row.
    pub rejected: u64,
    /// Batches that had no root when the run gave up on them.
    pub unpublished: u64,
    /// Roots under which no cosigned proof was served before the run gave up.
    pub uncosigned: u64,
    /// Roots that some live auditor had not cosigned before the run gave up.
    pub unaudited: u64,
    /// Proofs that verified and matched the model.
    pub proofs: u64,
    /// The bodies of all the answers that they took.
    pub answer_bytes: u64,
    /// The round trips of all the whole checks among them, with TCP's and TLS's.
    pub round_trips: u64,
    /// Users on slow phones, and how many of those had their answer.
    pub slow_users: u64,
    pub slow_users_served: u64,
    /// Proofs that showed an entry to be absent.
    pub absent_proofs: u64,
    /// Those that were asked for by batch number, from anywhere in the window.
    pub old_root_proofs: u64,
    /// Those that their server called stale.
    pub stale_proofs: u64,
    /// Requests refused, rightly, because their root left the window on the way.
    pub expired_proofs: u64,
    /// Tries that a proof server refused, being busy, behind or not ready.
    pub refusals: u64,
    /// Tries that met a broken connection or a time-out.
    pub errors: u64,
    /// Tries that had to wait for one of the generator's own connections.
    pub queued_tries: u64,
    /// Requests that no server answered in time.
    pub failed_proofs: u64,
    /// Answers that broke a promise.
    pub wrong: u64,
}

/// Everything is timed from when it was due, and whatever failed is timed to when the run gave up
/// on it, so trouble can only make a percentile worse.
#[derive(Clone, Default)]
pub struct Tally {
    pub counts: Counts,
    /// From a batch's scheduled close to its published root.
    pub published: Times,
    /// The same, by the node that was last seen to lead.
    pub published_by_leader: BTreeMap<String, Times>,
    /// From the close of a batch with an overdraft to its rejection.
    pub rejected: Times,
    /// From the close to a checked proof under a root cosigned as the trust file demands.
    pub cosigned: Times,
    /// From the close to a cosignature from every live auditor.
    pub audited: Times,
    /// From a proof's scheduled time to its checked answer.
    pub proof: Times,
    /// The same, but only of those that were answered.
    pub served: Times,
    pub wrong_answers: Vec<String>,
    pub troubles: Vec<String>,
}

impl Tally {
    /// Records a broken promise.
    pub fn wrong(&mut self, what: String) {
        self.counts.wrong += 1;
        keep(&mut self.wrong_answers, what);
    }

    /// Notes why something cost time. The caller counts it.
    pub fn trouble(&mut self, what: String) {
        keep(&mut self.troubles, what);
    }
}

fn keep(messages: &mut Vec<String>, message: String) {
    if messages.len() < KEPT_MESSAGES && !messages.contains(&message) {
        messages.push(message);
    }
}

impl AddAssign<&Self> for Tally {
    fn add_assign(&mut self, other: &Self) {
        self.counts += other.counts;
        self.published += &other.published;
        for (leader, times) in &other.published_by_leader {
            *self.published_by_leader.entry(leader.clone()).or_default() += times;
        }
        self.rejected += &other.rejected;
        self.cosigned += &other.cosigned;
        self.audited += &other.audited;
        self.proof += &other.proof;
        self.served += &other.served;
        other.wrong_answers.iter().for_each(|what| keep(&mut self.wrong_answers, what.clone()));
        other.troubles.iter().for_each(|what| keep(&mut self.troubles, what.clone()));
    }
}
