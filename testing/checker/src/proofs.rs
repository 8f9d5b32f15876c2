//! Every proof is right, the window is whole, and no old answer is called fresh.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;

use crate::WINDOW;
use crate::answer::{Query, verify_answer};
use crate::books::Inputs;
use crate::chain::Chain;
use crate::history::History;
use crate::record::{Fetch, Micros, Outcome, Proved, Reply, read_fetches};
use crate::report::{Findings, Promise};

const GONE: u16 = 410;
/// Not here yet, too old, and ask another.
const DOCUMENTED_REFUSALS: [u16; 3] = [404, GONE, 503];
const ALLOWED_LAG: u64 = 2;

/// What the other checks need to know of the proofs.
#[derive(Default)]
pub struct Proofs {
    /// Sorted.
    pub answered_at: Vec<Micros>,
    pub stale: u64,
    pub unanswered: BTreeMap<String, u64>,
    /// The servers and batches of fresh answers after the last run's faults had ended.
    pub fresh_when_calm: BTreeSet<(usize, u64)>,
    /// For each batch, the first sign that any client had of it or of a later one.
    pub published_by: Vec<Micros>,
    /// For each batch, a time before which it cannot have been published.
    submitted_at: Vec<Micros>,
}

pub fn check(
    folder: &Path,
    history: &History,
    chain: &Chain,
    inputs: &impl Inputs,
    findings: &mut Findings,
) -> Result<Proofs> {
    let verify = |fetch: &Fetch| match &fetch.reply {
        Reply::Raw(answer) => Some(verify_answer(&Query::new(inputs, &fetch.entries), answer)),
        Reply::Verified(proved) => Some(Ok(*proved)),
        Reply::Refused(_) | Reply::Silence => None,
    };
    let mut proofs = Proofs::before_any(history, chain);
    // One server's answer can show that another's was old, so all are read before any is judged.
    for run in 0..history.runs.len() {
        read_fetches(folder, run, |fetch| {
            if let Some(Ok(proved)) = verify(&fetch) {
                proofs.note_published(proved.batch, fetch.asked_at + fetch.took);
            }
        })?;
    }
    for (number, run) in history.runs.iter().enumerate() {
        let is_last = number + 1 == history.runs.len();
        read_fetches(folder, number, |fetch| {
            let server = run.servers.get(fetch.server).map_or("an unlisted server", String::as_str);
            let starts = history.starts.get(server).map_or(&[][..], Vec::as_slice);
            let broken = match verify(&fetch) {
                Some(Ok(proved)) => {
                    proofs.answered_at.push(fetch.asked_at + fetch.took);
                    proofs.stale += u64::from(proved.stale);
                    if is_last && fetch.asked_at >= run.calm_at && !proved.stale {
                        proofs.fresh_when_calm.insert((fetch.server, proved.batch));
                    }
                    proofs.check_answer(&fetch, proved, chain, starts)
                }
                Some(Err(why)) => Some((Promise::Provable, "wrong proof", why.to_string())),
                None => proofs.check_refusal(&fetch),
            };
            if let Some((promise, rule, detail)) = broken {
                findings.add(promise, fetch.asked_at, rule, || format!("{server}: {detail}"));
            }
        })?;
    }
    proofs.answered_at.sort_unstable();
    Ok(proofs)
}

type Broken = Option<(Promise, &'static str, String)>;

impl Proofs {
    fn before_any(history: &History, chain: &Chain) -> Self {
        let mut proofs =
            Self { published_by: vec![Micros::MAX; chain.headers.len()], ..Self::default() };
        (0..).zip(&chain.seen_at).for_each(|(batch, &at)| proofs.note_published(batch, at));
        let mut first_submits = BTreeMap::new();
        for call in &history.calls {
            first_submits.entry(call.id).or_insert(call.began_at);
            if let Outcome::Saved { batch, .. } = call.outcome {
                proofs.note_published(batch, call.ended_at);
            }
        }
        let mut latest = 0;
        for header in &chain.headers {
            latest = latest.max(first_submits.get(&header.id).copied().unwrap_or(0));
            proofs.submitted_at.push(latest);
        }
        proofs
    }

    fn note_published(&mut self, batch: u64, at: Micros) {
        let so_far = self.published_by.get_mut(..=batch as usize).unwrap_or_default();
        so_far.iter_mut().rev().take_while(|by| **by > at).for_each(|by| *by = at);
    }

    /// The ledger's newest batch was at least this.
    pub fn least_head(&self, at: Micros) -> u64 {
        self.published_by.partition_point(|&by| by < at).saturating_sub(1) as u64
    }

    fn greatest_head(&self, at: Micros) -> u64 {
        self.submitted_at.partition_point(|&sent| sent <= at).saturating_sub(1) as u64
    }

    fn check_answer(
        &self,
        fetch: &Fetch,
        proved: Proved,
        chain: &Chain,
        starts: &[Micros],
    ) -> Broken {
        let Proved { batch, root, stale } = proved;
        if fetch.batch.is_some_and(|asked| asked != batch) {
            let detail = format!("asked for {:?}, and got {batch}", fetch.batch);
            return Some((Promise::Provable, "proof for another batch", detail));
        } else if chain.refutes(batch, |header| header.post_root == root) {
            return Some((
                Promise::Provable,
                "proof under an unpublished root",
                format!("{batch}"),
            ));
        } else if fetch.batch.is_some() {
            return None;
        }
        let head = self.least_head(fetch.asked_at);
        let started_at = starts.iter().rfind(|&&at| at < fetch.asked_at);
        let head_at_start = started_at.map_or(0, |&at| self.least_head(at));
        if !stale && batch + ALLOWED_LAG < head {
            let detail = format!("batch {batch}, when {head} was already published");
            Some((Promise::Fresh, "old answer called fresh", detail))
        } else if batch + ALLOWED_LAG < head_at_start {
            let detail =
                format!("batch {batch}, when {head_at_start} was published before it started");
            Some((Promise::Recovery, "answer before catching up", detail))
        } else {
            None
        }
    }

    fn check_refusal(&mut self, fetch: &Fetch) -> Broken {
        let Reply::Refused(status) = fetch.reply else {
            *self.unanswered.entry("silence".into()).or_default() += 1;
            return None;
        };
        *self.unanswered.entry(status.to_string()).or_default() += 1;
        let head = self.greatest_head(fetch.asked_at + fetch.took);
        if !DOCUMENTED_REFUSALS.contains(&status) {
            Some((Promise::Provable, "good request refused", format!("status {status}")))
        } else if status == GONE && fetch.batch.is_none_or(|batch| batch + WINDOW > head) {
            let detail = format!("batch {:?}, when the newest was at most {head}", fetch.batch);
            Some((Promise::Provable, "root in the window called too old", detail))
        } else {
            None
        }
    }
}
