//! Which batches lack a receipt, going by the gaps that a feed server knows in each key's cosignatures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use rootbook_client::trust_files::TrustFiles;
use rootbook_feed::calls::{Cosigner, uncosigned};
use rootbook_io::{Lane, Workers};
use rootbook_protocol::{Auditor, BatchNumber, PublicKey, SliceRange, Slicing, Trust};
use rootbook_rpc::{CallError, Peer, Roster};

/// Oldest first.
pub type Runs = Vec<RangeInclusive<BatchNumber>>;

/// A key's slices, and the batches that it has not cosigned.
type Gaps = BTreeMap<PublicKey, (SliceRange, Runs)>;

/// What a receipt takes: any one of the files must be met for every slice.
#[derive(Clone)]
pub struct Demand {
    pub files: TrustFiles,
    pub slicing: Slicing,
}

impl Demand {
    /// Those of `runs` that may lack one. A key that cosigns in another form or range than the trust file
    /// and the roster say counts for nothing, which at worst costs a replay.
    pub async fn unmet(
        self,
        runs: Runs,
        feed_server: &Peer,
        roster: &Roster,
        workers: &(dyn Workers + 'static),
    ) -> Result<Runs, CallError> {
        let Self { files, slicing } = self;
        let Some((first, last)) = runs.first().zip(runs.last()) else { return Ok(runs) };
        let (from, to) = (*first.start(), *last.end());
        let ask = async |&Auditor { key, form, .. }: &Auditor| {
            let slices = roster.admit(&key.0).and_then(|it| it.slices()).unwrap_or(slicing.all());
            let cosigner = Cosigner { auditor: key, form, slices };
            let (mut gaps, mut end) = (Runs::new(), to.saturating_add(1));
            // An answer has only the newest gaps.
            while from < end {
                let older = uncosigned(feed_server, cosigner, from..=end - 1).await?;
                let Some(first) = older.first().filter(|gap| *gap.start() < end) else { break };
                end = *first.start();
                gaps.splice(..0, older);
            }
            Ok::<_, CallError>((key, (slices, gaps)))
        };
        let gaps = Gaps::from_iter(try_join_all(files.newest.auditors.iter().map(ask)).await?);
        let work = move || unmet(&files, slicing, &gaps, &runs);
        Ok(workers.run(Lane::Background, work).await)
    }
}

fn unmet(files: &TrustFiles, slicing: Slicing, gaps: &Gaps, runs: &Runs) -> Runs {
    let has_receipt = |batch: BatchNumber| {
        let cosigned = |it: &Auditor| {
            let (slices, gaps) = gaps.get(&it.key)?;
            let next = gaps.get(gaps.partition_point(|gap| *gap.end() < batch));
            (it.counts_at(batch) && next.is_none_or(|gap| batch < *gap.start())).then_some(*slices)
        };
        let is_met = |file: &Trust| {
            let covers = |slice| {
                file.can_be_met_by(|it| cosigned(it).is_some_and(|own| own.contains(slice)))
            };
            slicing.all().slices().all(covers)
        };
        files.reaching(batch).iter().any(is_met)
    };

    // The answer changes only where a gap or a key's term begins or has ended.
    let terms = files.newest.auditors.iter().flat_map(|it| {
        let first = it.first_batch().unwrap_or(BatchNumber::GENESIS);
        let own = first..=it.last_batch.unwrap_or(BatchNumber::MAX);
        it.earlier_terms().map(|term| term.first..=term.last).chain([own])
    });
    let spans = gaps.values().flat_map(|(_, gaps)| gaps.iter().cloned()).chain(terms);
    let edges = BTreeSet::from_iter(spans.flat_map(|it| [*it.start(), it.end().saturating_add(1)]));
    let mut unmet = Runs::new();
    for run in runs.iter().filter(|run| !run.is_empty()) {
        let mut first = *run.start();
        let inside = edges.range(run.clone()).filter(|edge| *edge > run.start());
        for last in inside.map(|edge| *edge - 1).chain([*run.end()]) {
            unmet.extend((!has_receipt(first)).then_some(first..=last));
            first = last.saturating_add(1);
        }
    }
    unmet
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::SigningKey;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_receipt_takes_enough_keys_that_count_and_cover_every_slice() {
        let key = |seed: u8| SigningKey::from_seed([seed; 32]).public();
        let listed = |name, seed| json!({ "name": name, "key": key(seed), "form": "blind" });
        let mut trust: Trust = serde_json::from_value(json!({
            "version": 1,
            "ledger": "00".repeat(32),
            "ledger_keys": [{ "key": key(9), "certifies": true }],
            "auditors": [listed("stolen", 0), listed("late", 1), listed("split", 2), listed("split", 3)],
            "require": [{ "at_least": 2 }],
        }))
        .unwrap();
        trust.auditors[0].last_batch = Some(BatchNumber(20));
        let trust = TrustFiles::of_member(trust, Vec::new());
        let slicing = Slicing::new(1).unwrap();
        let runs = |all: &[(u64, u64)]| {
            Runs::from_iter(all.iter().map(|&(first, last)| BatchNumber(first)..=BatchNumber(last)))
        };
        let gaps = Gaps::from([
            (key(0), (slicing.all(), runs(&[]))),
            (key(1), (slicing.all(), runs(&[(0, 29)]))),
            (key(2), ("0-0".parse().unwrap(), runs(&[]))),
            (key(3), ("1-1".parse().unwrap(), runs(&[(5, 6)]))),
        ]);
        assert_eq!(unmet(&trust, slicing, &gaps, &runs(&[(1, 40)])), runs(&[(5, 6), (21, 29)]));
        assert_eq!(
            unmet(&trust, slicing, &gaps, &runs(&[(6, 9), (25, 26)])),
            runs(&[(6, 6), (25, 26)])
        );
    }
}
