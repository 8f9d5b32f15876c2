//! What the feed servers give of old batches.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use crate::facts::Facts;
use crate::findings::{Findings, Rule};
use crate::record::{Fault, Kept};
use crate::spec::{COSIGNATURE_BYTES, Cosignature};
use crate::trust::Auditor;

pub fn check(facts: &Facts, findings: &mut Findings) {
    let record = facts.record;
    if !record.setup.reads_archives {
        return;
    }
    record.kept.iter().for_each(|kept| check_refusals(kept, facts, findings));
    check_signatures(record.kept.iter(), facts, findings);
    let joined_at = first_replays(facts);
    for node in facts.members.feed_servers() {
        check_at_the_end(node, &joined_at, facts, findings);
    }
}

/// An auditor skips a batch on 410, so no fault may cause that.
fn check_refusals(kept: &Kept, facts: &Facts, findings: &mut Findings) {
    let Kept { ref node, batch, span, delta_status, cosignatures_status, .. } = *kept;
    let answer = delta_status.map_or("silence".into(), |status| status.to_string());
    findings.count(&format!("old deltas: {answer}"), 1);
    if (delta_status == Some(410) && facts.must_keep(batch, span))
        || (cosignatures_status == Some(410) && facts.must_prove(batch, span))
    {
        findings.breach(Rule::KeptBatchCalledGone, span.began, format!("{node}, batch {batch}"));
    }
}

/// The earliest `since` of each auditor that is known to have kept its disk.
fn first_replays<'a>(facts: &'a Facts) -> Vec<(&'a Auditor, u64)> {
    let record = facts.record;
    let mut earliest = BTreeMap::new();
    for it in record.kept.iter().flat_map(|kept| Cosignature::all_in(&kept.cosignatures)) {
        let since = earliest.entry(it.key).or_insert(it.since);
        *since = it.since.min(*since);
    }
    let empties = |fault: &&Fault| fault.damages() || fault.kind.starts_with("wipe");
    let emptied: Vec<_> = record.faults.iter().filter(empties).flat_map(|it| &it.nodes).collect();
    let auditors = facts.chain.trust.active_auditors();
    let spared = auditors.filter(|it| !record.faults.is_empty() && !emptied.contains(&&it.name));
    spared.filter_map(|auditor| Some((auditor, *earliest.get(&auditor.key)?))).collect()
}

fn check_at_the_end(
    node: &str,
    joined_at: &[(&Auditor, u64)],
    facts: &Facts,
    findings: &mut Findings,
) {
    let at = facts.record.calm_at();
    let newest = facts.chain.newest();
    let asked = facts.record.kept.iter().filter(|it| it.node == node && it.span.began >= at);
    let asked = BTreeMap::from_iter(asked.map(|kept| (kept.batch, kept)));
    // An auditor that lost its disk forgot its earlier replay, so only the latest stretch binds it.
    let latest = asked.get(&newest).map_or(&[][..], |kept| &*kept.cosignatures);
    let signers = |joined| BTreeSet::from_iter(Cosignature::all_in(joined).map(|it| it.key));
    if signers(latest).len() < facts.chain.trust.active_auditors().count() {
        findings.breach(Rule::CosignatureMissing, at, format!("{node}, the last batch"));
    }
    for batch in 1..=newest {
        let kept = asked.get(&batch);
        if kept.is_some_and(|kept| !facts.must_keep(batch, kept.span)) {
            continue;
        }
        let Some(kept) = kept.filter(|kept| kept.has_delta()) else {
            findings.breach(Rule::HistoryLost, at, format!("{node}, batch {batch}"));
            continue;
        };
        for key in Cosignature::missing(batch, &kept.cosignatures, latest) {
            let detail = format!("{node}, batch {batch}, by {}", hex::encode(key));
            findings.breach(Rule::CosignatureMissing, at, detail);
        }
        let signers = signers(&kept.cosignatures);
        for (Auditor { name, key, .. }, since) in joined_at {
            if *since <= batch && !signers.contains(key) {
                findings.breach(Rule::AuditorSkipped, at, format!("{name}, batch {batch}"));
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
