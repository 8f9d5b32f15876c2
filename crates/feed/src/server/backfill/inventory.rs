//! What a feed server holds, and what that says of the deltas which another lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rootbook_io::Knowledge;
use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

/// The answer to `GET /v1/inventory`.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::server) struct Inventory {
    pub(super) deltas: Vec<Range<BatchNumber>>,
    /// Others that it may give once its disk does.
    #[serde(default)]
    pub(super) unread: Vec<BatchNumber>,
    /// By the first batch of each group, a number that changes with the group's cosignatures.
    pub(super) cosignatures: BTreeMap<BatchNumber, u64>,
    pub(super) evidence: Vec<String>,
    /// The time from which it counts the ages of its deltas.
    pub(super) retention_ms: Option<u64>,
    /// Its settings of those names.
    #[serde(default)]
    pub(super) keep_ms: u64,
    #[serde(default)]
    pub(super) keep_bytes: u64,
    /// The most bytes of deltas that those and its disk let it keep.
    #[serde(default)]
    pub(super) room_bytes: u64,
}

/// Batches that we lack, and the peers that have them all, by their places among the answers.
pub(super) type Gap = (Range<BatchNumber>, Knowledge<Vec<usize>>);

/// The gaps before `head`, newest first. A peer that did not answer may have any of them.
pub(super) fn gaps(
    own: &[Range<BatchNumber>],
    head: BatchNumber,
    peers: &[Knowledge<&[Range<BatchNumber>]>],
) -> Vec<Gap> {
    let listed = peers.iter().flat_map(|peer| match peer {
        Knowledge::Has(stretches) => *stretches,
        Knowledge::HasNone | Knowledge::Unknown => &[],
    });
    let edges = own.iter().chain(listed).flat_map(|stretch| [stretch.start, stretch.end]);
    let edges: BTreeSet<_> =
        edges.filter(|&edge| edge < head).chain([BatchNumber::GENESIS, head]).collect();
    let has = |stretches: &[Range<BatchNumber>], batch: BatchNumber| {
        let next = stretches.partition_point(|stretch| stretch.end <= batch);
        stretches.get(next).is_some_and(|stretch| stretch.contains(&batch))
    };
    let holders_of = |batch| {
        let holds = |&peer: &usize| matches!(peers[peer], Knowledge::Has(its) if has(its, batch));
        match Vec::from_iter((0..peers.len()).filter(holds)) {
            holders if !holders.is_empty() => Knowledge::Has(holders),
            _ if peers.contains(&Knowledge::Unknown) => Knowledge::Unknown,
            _ => Knowledge::HasNone,
        }
    };
    let pieces = edges.iter().rev().skip(1).zip(edges.iter().rev());
    let lacking = pieces.filter(|&(&start, _)| !has(own, start));
    lacking.map(|(&start, &end)| (start..end, holders_of(start))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: BatchNumber = BatchNumber(4);

    fn stretches(bits: u64) -> Vec<Range<BatchNumber>> {
        let batches = Vec::from_iter((0..=HEAD.0).filter(|batch| bits >> batch & 1 == 1));
        let runs = batches.chunk_by(|one, next| one + 1 == *next);
        runs.map(|run| BatchNumber(run[0])..BatchNumber(run[run.len() - 1] + 1)).collect()
    }

    #[test]
    fn a_batch_is_given_up_only_if_every_peer_has_said_that_it_lacks_it() {
        let sets = || 0..2 << HEAD.0;
        let answers = || sets().map(Knowledge::Has).chain([Knowledge::HasNone, Knowledge::Unknown]);
        let pairs = answers().flat_map(|one| answers().map(move |other| [one, other]));
        for (own, pair) in pairs.flat_map(|pair| sets().map(move |own| (own, pair))) {
            let listed = pair.map(|answer| answer.map(stretches));
            let peers = [0, 1].map(|peer| match &listed[peer] {
                Knowledge::Has(its) => Knowledge::Has(&its[..]),
                Knowledge::HasNone => Knowledge::HasNone,
                Knowledge::Unknown => Knowledge::Unknown,
            });
            let found = gaps(&stretches(own), HEAD, &peers).into_iter();
            let found = found.flat_map(|(gap, who)| {
                BatchNumber::each(gap).rev().map(move |it| (it.0, who.clone()))
            });

            let expected = (0..HEAD.0).rev().filter(|batch| own >> batch & 1 == 0).map(|batch| {
                let holds =
                    |&peer: &usize| pair[peer].map(|it| it >> batch & 1) == Knowledge::Has(1);
                let holders = Vec::from_iter((0..2).filter(holds));
                match (holders.is_empty(), pair.contains(&Knowledge::Unknown)) {
                    (false, _) => (batch, Knowledge::Has(holders)),
                    (true, true) => (batch, Knowledge::Unknown),
                    (true, false) => (batch, Knowledge::HasNone),
                }
            });
            assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{own:b}, {pair:?}");
        }
    }
}
