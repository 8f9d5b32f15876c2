//! There is one chain of signed headers, and all that any node said lies on it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rayon::prelude::*;

use crate::history::{Attested, History};
use crate::record::Micros;
use crate::report::{Findings, Promise};
use crate::signed::{Cosignature, Header};

/// From genesis, as far as it is unbroken.
pub struct Chain {
    pub headers: Vec<Header>,
    /// When each header was first seen.
    pub seen_at: Vec<Micros>,
    is_cut_short: bool,
}

impl Chain {
    pub fn assemble(history: &History, findings: &mut Findings) -> Self {
        let mut read = Vec::new();
        for seen in &history.headers {
            match Header::read(&seen.signed.0) {
                Ok(header) => read.push((header, seen)),
                Err(why) => findings.add(Promise::OneRoot, seen.at, "unreadable header", || {
                    format!("from {}: {why}", seen.node)
                }),
            }
        }
        read.sort_by_key(|(header, seen)| (header.batch, seen.at));

        let mut keys: BTreeSet<_> = history.trust.ledger_keys.iter().map(|it| it.key).collect();
        let is_cut_short = history.runs.last().is_some_and(|run| run.recovery_ms.is_none());
        let mut chain = Self { headers: Vec::new(), seen_at: Vec::new(), is_cut_short };
        for (header, seen) in read {
            let (batch, node) = (header.batch, &seen.node);
            let mut report = |promise, rule, detail: &str| {
                findings
                    .add(promise, seen.at, rule, || format!("batch {batch} from {node}{detail}"));
            };
            if header.ledger != history.trust.ledger
                || !keys.iter().any(|it| header.is_signed_by(it))
            {
                report(Promise::OneRoot, "untrusted header", "");
            } else if let Some(first) = chain.get(batch) {
                if first.hash != header.hash {
                    report(Promise::Saved, "two headers signed for one batch", "");
                }
            } else if batch > chain.headers.len() as u64 {
                report(Promise::Saved, "header missing", ": no node gave the one before it");
                break;
            } else {
                if let Some(Err(why)) = chain.headers.last().map(|last| header.check_follows(last))
                {
                    report(Promise::OneRoot, "broken link", &format!(": {why}"));
                }
                keys.insert(header.next_key);
                chain.headers.push(header);
                chain.seen_at.push(seen.at);
            }
        }
        chain
    }

    pub fn get(&self, batch: u64) -> Option<&Header> {
        self.headers.get(usize::try_from(batch).ok()?)
    }

    /// Whether the chain refutes that this batch was published as `matches` says. A recorder that
    /// was killed may have heard of its last batches and not yet fetched their headers.
    pub fn refutes(&self, batch: u64, matches: impl FnOnce(&Header) -> bool) -> bool {
        self.get(batch).map_or(!self.is_cut_short, |header| !matches(header))
    }

    pub fn head(&self) -> u64 {
        self.headers.len().saturating_sub(1) as u64
    }

    /// The batch that each saved id became.
    pub fn batches_by_id(&self) -> BTreeMap<u64, u64> {
        self.headers.iter().map(|header| (header.id, header.batch)).collect()
    }

    /// Holds status reports and cosignatures against the chain, and counts the cosignatures.
    pub fn check_witnesses(&self, history: &History, findings: &mut Findings) -> u64 {
        for status in &history.statuses {
            for node in &status.nodes {
                if node.state == "halted" {
                    // No fault makes the ledger lie, so a halt is a mismatch or a false alarm.
                    findings
                        .add(Promise::OneRoot, status.at, "node halted", || format!("{node:?}"));
                } else if let (Some(batch), Some(root)) = (node.batch, &node.root)
                    && self.refutes(batch, |header| hex::encode(header.post_root) == *root)
                {
                    findings.add(Promise::OneRoot, status.at, "node holds another root", || {
                        format!("{node:?}")
                    });
                }
            }
        }
        let faults = history
            .attested
            .par_iter()
            .filter_map(|attested| Some((attested, check_attested(attested).err()?)));
        for (Attested { node, batch, .. }, why) in faults.collect::<Vec<_>>() {
            let at = self.seen_at.get(*batch as usize).copied().unwrap_or_default();
            findings.add(Promise::OneRoot, at, "bad cosignature", || {
                format!("batch {batch} from {node}: {why}")
            });
        }
        history.attested.iter().map(|attested| attested.cosignatures.len() as u64).sum()
    }
}

/// Its header is held against the chain like any other.
fn check_attested(attested: &Attested) -> Result<()> {
    let header = Header::read(&attested.header.0)?;
    ensure!(header.batch == attested.batch, "it came with the header of batch {}", header.batch);
    for signed in &attested.cosignatures {
        let Cosignature { batch, header: hash, .. } = Cosignature::verify(&signed.0)?;
        ensure!((batch, hash) == (header.batch, header.hash), "it is for another header");
    }
    Ok(())
}
