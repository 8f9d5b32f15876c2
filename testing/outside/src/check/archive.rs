//! What the hubs hold of old batches once the faults have ended.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::{Facts, Report, Rule};
use crate::{
    event::{Event, Kept, Listing},
    spec::{COSIGNATURE_BYTES, Cosignature},
};

pub fn check(story: &[Event], facts: &Facts, report: &mut Report) {
    let kept: BTreeMap<_, &Kept> = story
        .iter()
        .filter_map(|event| match event {
            Event::Kept(kept) => Some(((kept.hub.as_str(), kept.batch), kept)),
            _ => None,
        })
        .collect();
    check_signatures(kept.values().copied(), facts, report);

    let (Listing { ledgers, relays, .. }, newest) = (facts.members(), facts.chain.newest());
    // A relay can pass on what a ledger node has, so only these show that it holds them itself.
    let gave =
        |hub: &String, batch| kept.get(&(hub.as_str(), batch)).is_some_and(|it| it.has_delta);
    let dropped = (1..=newest).filter(|&batch| !ledgers.iter().any(|hub| gave(hub, batch)));
    report.count("batches that no ledger node kept", dropped.count() as u64);
    for hub in ledgers.iter().chain(relays) {
        let held = |batch| kept.get(&(hub.as_str(), batch)).filter(|kept| kept.has_delta);
        // An auditor that lost its disk forgot its earlier replay, so only the latest stretch binds it.
        let latest = held(newest).map_or(&[][..], |kept| &kept.cosignatures);
        let signers: BTreeSet<_> = Cosignature::all_in(latest).map(|it| it.key).collect();
        if signers.len() < facts.chain.trust.auditors.len() {
            report.breach(Rule::CosignatureMissing, format!("{hub}, the last batch"));
        }
        let must_keep_all = relays.contains(hub) && !facts.setup.no_copies;
        for batch in 1..=newest {
            match held(batch) {
                Some(kept) => {
                    report.count(&format!("batches kept by {hub}"), 1);
                    for key in Cosignature::missing(batch, &kept.cosignatures, latest) {
                        let example = format!("{hub}, batch {batch}, by {}", hex::encode(key));
                        report.breach(Rule::CosignatureMissing, example);
                    }
                }
                None if must_keep_all => {
                    report.breach(Rule::HistoryLost, format!("{hub}, batch {batch}"));
                }
                None => {}
            }
        }
    }
}

/// Hubs hold the same cosignatures, so each is verified once.
fn check_signatures<'a>(kept: impl Iterator<Item = &'a Kept>, facts: &Facts, report: &mut Report) {
    let distinct: BTreeSet<_> = kept
        .flat_map(|kept| kept.cosignatures.chunks(COSIGNATURE_BYTES).map(|it| (kept.batch, it)))
        .collect();
    report.count("cosignatures in the archive", distinct.len() as u64);
    let verdicts = distinct.par_iter().map(|&(batch, it)| (batch, facts.chain.cosigner(batch, it)));
    for (batch, verdict) in verdicts.collect::<Vec<_>>() {
        report.require(Rule::BadCosignature, || format!("the archive, batch {batch}"), verdict);
    }
}
