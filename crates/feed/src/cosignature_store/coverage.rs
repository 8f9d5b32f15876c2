//! Which batches the group files hold each auditor's cosignature of, as runs of batches in a row.
//!
//! Only those of the feed server's own headers count.
//! It may leave out what is there, which only costs a second post, and never lists what is not.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rootbook_protocol::{BatchNumber, Cosignature, Form, PublicKey, SliceRange};

/// An auditor has one for each key range and each time that it joined.
const RUNS_PER_AUDITOR: usize = 4096;

/// Who cosigns, and what part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cosigner {
    pub auditor: PublicKey,
    pub form: Form,
    pub slices: SliceRange,
}

impl Cosigner {
    pub fn of(cosignature: &Cosignature) -> Self {
        let &Cosignature { auditor, form, slices, .. } = cosignature;
        Self { auditor, form, slices }
    }
}

/// Each run's last batch, by its first.
type Runs = BTreeMap<(Form, SliceRange, BatchNumber), BatchNumber>;

#[derive(Default)]
pub(super) struct Coverage(BTreeMap<PublicKey, Runs>);

impl Coverage {
    pub(super) fn has(&self, one: &Cosignature) -> bool {
        self.runs(Cosigner::of(one), one.batch).next_back().is_some_and(|run| run.1 >= one.batch)
    }

    pub(super) fn insert(&mut self, one: &Cosignature) {
        let before = self.runs(Cosigner::of(one), one.batch).next_back();
        let first = match before {
            Some((_, last)) if last >= one.batch => return,
            Some((first, last)) if last + 1 == one.batch => first,
            _ => one.batch,
        };
        let runs = self.0.entry(one.auditor).or_default();
        let key = |first| (one.form, one.slices, first);
        let after = one.batch.checked_add(1).and_then(|next| runs.remove(&key(next)));
        if first < one.batch || runs.len() < RUNS_PER_AUDITOR {
            runs.insert(key(first), after.unwrap_or(one.batch));
        }
    }

    pub(super) fn forget_before(&mut self, batch: BatchNumber) {
        self.forget(BatchNumber::GENESIS..batch);
    }

    pub(super) fn forget(&mut self, Range { start, end }: Range<BatchNumber>) {
        let outside =
            |(&(form, slices, first), &last): (&(Form, SliceRange, BatchNumber), &BatchNumber)| {
                let before = (first < start).then(|| ((form, slices, first), last.min(start - 1)));
                before
                    .into_iter()
                    .chain((last >= end).then_some(((form, slices, first.max(end)), last)))
            };
        self.0.values_mut().for_each(|runs| *runs = runs.iter().flat_map(outside).collect());
    }

    /// Those of `batches` that are neither in a run nor among `others`, oldest first.
    pub(super) fn gaps(
        &self,
        cosigner: Cosigner,
        batches: RangeInclusive<BatchNumber>,
        others: impl Iterator<Item = BatchNumber>,
    ) -> Vec<RangeInclusive<BatchNumber>> {
        let (mut next, end) = batches.into_inner();
        let others = others.filter(|&batch| batch <= end).map(|batch| (batch, batch));
        let mut held = Vec::from_iter(self.runs(cosigner, end).chain(others));
        held.sort_unstable();
        let mut gaps = Vec::new();
        for (first, last) in held {
            gaps.extend((next < first).then(|| next..=first - 1));
            next = next.max(last.saturating_add(1));
        }
        gaps.extend((next <= end).then_some(next..=end));
        gaps
    }

    /// The first and last batch of each run that starts at or before `batch`.
    fn runs(
        &self,
        cosigner: Cosigner,
        batch: BatchNumber,
    ) -> impl DoubleEndedIterator<Item = (BatchNumber, BatchNumber)> {
        let key = |first| (cosigner.form, cosigner.slices, first);
        let runs = self
            .0
            .get(&cosigner.auditor)
            .map(|runs| runs.range(key(BatchNumber::GENESIS)..=key(batch)));
        runs.into_iter().flatten().map(|(&(.., first), &last)| (first, last))
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{HeaderHash, Signature};

    use super::*;

    #[test]
    fn the_gaps_are_exactly_the_batches_that_were_not_added() {
        let of_batch = |batch| Cosignature {
            batch,
            header: HeaderHash([0; 32]),
            form: Form::Blind,
            slices: SliceRange::new(0, 3).unwrap(),
            since: BatchNumber(0),
            auditor: PublicKey([1; 32]),
            signature: Signature::ZERO,
        };
        for (added, forgotten) in (0..1 << 9).flat_map(|added| (0..4).map(move |to| (added, to))) {
            let is_added = |batch: &u64| added >> batch & 1 == 1;
            let mut coverage = Coverage::default();
            for batch in [4, 0, 8, 2, 3, 7, 1, 6, 5, 4].into_iter().filter(is_added) {
                coverage.insert(&of_batch(BatchNumber(batch)));
                coverage
                    .insert(&Cosignature { form: Form::Open, ..of_batch(BatchNumber(8 - batch)) });
            }
            coverage.forget_before(BatchNumber(forgotten));
            let is_kept = |batch: &u64| is_added(batch) && *batch >= forgotten;
            assert!(
                (0..10).all(|batch| coverage.has(&of_batch(BatchNumber(batch))) == is_kept(&batch))
            );
            let gaps = coverage.gaps(
                Cosigner::of(&of_batch(BatchNumber(0))),
                BatchNumber(1)..=BatchNumber(7),
                [5, 9].map(BatchNumber).into_iter(),
            );
            let lacking = (1..=7).filter(|batch| !is_kept(batch) && *batch != 5);
            assert!(
                gaps.into_iter().flat_map(BatchNumber::each).eq(lacking),
                "{added:b} from {forgotten}"
            );
        }
    }
}
