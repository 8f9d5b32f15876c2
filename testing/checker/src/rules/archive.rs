//! What the feed servers hold of old batches once the faults have ended.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Kept, Members};
use crate::spec::{COSIGNATURE_BYTES, Cosignature};

pub fn check(facts: &Facts, findings: &mut Findings) {
    let (record, at) = (facts.record, facts.record.calm_at());
    if !record.setup.reads_archives {
        return;
    }
    let kept = BTreeMap::from_iter(record.kept.iter().map(|it| ((it.node.as_str(), it.batch), it)));
    check_signatures(kept.values().copied(), facts, findings);

    let (Members { ledgers, relays, .. }, newest) = (facts.members, facts.chain.newest());
    // For these, the record does not rest on a relay's word that it holds them itself.
    let gave =
        |node: &String, batch| kept.get(&(node.as_str(), batch)).is_some_and(|it| it.has_delta);
    let dropped = (1..=newest).filter(|&batch| !ledgers.iter().any(|node| gave(node, batch)));
    findings.count("batches that no ledger node kept", dropped.count() as u64);
    for node in ledgers.iter().chain(relays) {
        let held = |batch| kept.get(&(node.as_str(), batch)).filter(|kept| kept.has_delta);
        // An auditor that lost its disk forgot its earlier replay, so only the latest stretch binds it.
        let latest = held(newest).map_or(&[][..], |kept| &*kept.cosignatures);
        let signers: BTreeSet<_> = Cosignature::all_in(latest).map(|it| it.key).collect();
        if signers.len() < facts.chain.trust.active_auditors().count() {
            findings.breach(Rule::CosignatureMissing, at, format!("{node}, the last batch"));
        }
        let must_keep_all = relays.contains(node) && record.setup.takes_copies;
        for batch in 1..=newest {
            if must_keep_all && !held(batch).is_some_and(|kept| kept.is_listed) {
                findings.breach(Rule::HistoryLost, at, format!("{node}, batch {batch}"));
            }
            let Some(kept) = held(batch) else { continue };
            findings.count(&format!("batches kept by {node}"), kept.is_listed.into());
            for key in Cosignature::missing(batch, &kept.cosignatures, latest) {
                let detail = format!("{node}, batch {batch}, by {}", hex::encode(key));
                findings.breach(Rule::CosignatureMissing, at, detail);
            }
        }
    }
}

/// Feed servers hold the same cosignatures, so each is verified once.
fn check_signatures<'a>(
    kept: impl Iterator<Item = &'a Kept>,
    facts: &Facts,
    findings: &mut Findings,
) {
    let distinct: BTreeSet<_> = kept
        .flat_map(|kept| kept.cosignatures.chunks(COSIGNATURE_BYTES).map(|it| (kept.batch, it)))
        .collect();
    findings.count("cosignatures in the archive", distinct.len() as u64);
    let verdicts = distinct.par_iter().map(|&(batch, it)| (batch, facts.chain.cosigner(batch, it)));
    for (batch, verdict) in verdicts.collect::<Vec<_>>() {
        let what = || format!("the archive, batch {batch}");
        findings.require(Rule::BadCosignature, facts.record.calm_at(), what, verdict);
    }
}
