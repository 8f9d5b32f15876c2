//! Which batches the packs hold each auditor's cosignature of, as runs of batches in a row.
//!
//! A copy is stored now and then, so that nobody reads years of packs to find an auditor's gaps. It
//! decides which cosignatures are asked for again, and can be made anew from the packs. An old one is
//! also the only sign of a pack that was lost before it had a trace.
//!
//! ```text
//! an object = "RBCV" ‖ version (1 byte) ‖ u64 known from ‖ runs
//! a run     = key ‖ is open (1 byte) ‖ first and last slice (1 byte each) ‖ u64 first ‖ u64 last
//! ```

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use futures::future::join_all;
use rootbook_protocol::{BatchNumber, Cosignature, DecodeError, Digest, Form, PublicKey};
use rootbook_protocol::{Reader, SliceRange};
use serde::{Deserialize, Serialize};

use crate::checksum::ensure;
use crate::error::HistoryError;
use crate::names::{Document, Name};
use crate::store::HistoryStore;

const PREAMBLE: &[u8] = b"RBCV\x01";
/// An auditor has one for each key range and each time that it joined.
const RUNS_PER_AUDITOR: usize = 4096;
/// The first after a batch may have been made just before its pack.
const ASKED_ABOUT_A_BATCH: usize = 2;

/// Who cosigns, and what part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Batches in a row.
pub type CosignedRun = (Cosigner, RangeInclusive<BatchNumber>);

/// Each run's last batch, by its first.
type Runs = BTreeMap<(Form, SliceRange, BatchNumber), BatchNumber>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Earlier packs have not all been read, so no gap is known among them.
    pub known_from: BatchNumber,
    auditors: BTreeMap<PublicKey, Runs>,
}

impl FromIterator<CosignedRun> for Coverage {
    fn from_iter<I: IntoIterator<Item = CosignedRun>>(runs: I) -> Self {
        let mut coverage = Self::default();
        for (cosigner, batches) in runs {
            coverage.insert_run(cosigner, *batches.start(), *batches.end());
        }
        coverage
    }
}

impl Coverage {
    pub(crate) fn of(cosignatures: &[Cosignature]) -> Self {
        cosignatures.iter().map(|one| (Cosigner::of(one), one.batch..=one.batch)).collect()
    }

    pub fn unknown() -> Self {
        Self { known_from: BatchNumber::MAX, auditors: BTreeMap::new() }
    }

    pub fn has(&self, one: &Cosignature) -> bool {
        self.runs(Cosigner::of(one), one.batch).next_back().is_some_and(|run| run.1 >= one.batch)
    }

    pub fn insert(&mut self, one: &Cosignature) {
        self.insert_run(Cosigner::of(one), one.batch, one.batch);
    }

    pub fn merge(&mut self, other: &Self) {
        self.known_from = self.known_from.min(other.known_from);
        other.all_runs().for_each(|(cosigner, first, last)| self.insert_run(cosigner, first, last));
    }

    fn insert_run(&mut self, cosigner: Cosigner, mut first: BatchNumber, mut last: BatchNumber) {
        let is_full =
            self.auditors.get(&cosigner.auditor).is_some_and(|it| it.len() >= RUNS_PER_AUDITOR);
        let before = || self.runs(cosigner, last.saturating_add(1)).rev();
        let mut joined =
            Vec::from_iter(before().take_while(|run| run.1.saturating_add(1) >= first));
        if is_full && joined.is_empty() {
            // This hides a gap. To leave the run out would have it posted again and again.
            joined.extend(before().next());
        }
        let runs = self.auditors.entry(cosigner.auditor).or_default();
        for run in joined {
            runs.remove(&(cosigner.form, cosigner.slices, run.0));
            first = first.min(run.0);
            last = last.max(run.1);
        }
        if runs.len() < RUNS_PER_AUDITOR {
            runs.insert((cosigner.form, cosigner.slices, first), last);
        }
    }

    pub fn forget(&mut self, Range { start, end }: Range<BatchNumber>) {
        let outside =
            |(&(form, slices, first), &last): (&(Form, SliceRange, BatchNumber), &BatchNumber)| {
                let before = (first < start).then(|| ((form, slices, first), last.min(start - 1)));
                before
                    .into_iter()
                    .chain((last >= end).then_some(((form, slices, first.max(end)), last)))
            };
        self.auditors.values_mut().for_each(|runs| *runs = runs.iter().flat_map(outside).collect());
    }

    /// Those of `batches` that are known to be neither in a run nor among `others`, oldest first.
    pub fn gaps(
        &self,
        cosigner: Cosigner,
        batches: RangeInclusive<BatchNumber>,
        others: impl Iterator<Item = BatchNumber>,
    ) -> Vec<RangeInclusive<BatchNumber>> {
        let mut next = self.known_from.max(*batches.start());
        let end = *batches.end();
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

    /// What this has and `other` is known to lack.
    pub fn beyond(&self, other: &Self) -> impl Iterator<Item = CosignedRun> {
        self.all_runs().flat_map(|(cosigner, first, last)| {
            let gaps = other.gaps(cosigner, first..=last, std::iter::empty());
            gaps.into_iter().map(move |batches| (cosigner, batches))
        })
    }

    /// The first and last batch of each run that starts at or before `batch`.
    fn runs(
        &self,
        cosigner: Cosigner,
        batch: BatchNumber,
    ) -> impl DoubleEndedIterator<Item = (BatchNumber, BatchNumber)> {
        let key = |first| (cosigner.form, cosigner.slices, first);
        let runs = self
            .auditors
            .get(&cosigner.auditor)
            .map(|runs| runs.range(key(BatchNumber::GENESIS)..=key(batch)));
        runs.into_iter().flatten().map(|(&(.., first), &last)| (first, last))
    }

    fn all_runs(&self) -> impl Iterator<Item = (Cosigner, BatchNumber, BatchNumber)> {
        self.auditors.iter().flat_map(|(&auditor, runs)| {
            runs.iter().map(move |(&(form, slices, first), &last)| {
                (Cosigner { auditor, form, slices }, first, last)
            })
        })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut out = [PREAMBLE, &self.known_from.to_be_bytes()].concat();
        for (Cosigner { auditor, form, slices }, first, last) in self.all_runs() {
            out.extend(auditor.0);
            out.extend([(form == Form::Open).into(), slices.first() as u8, slices.last() as u8]);
            out.extend([first, last].into_iter().flat_map(BatchNumber::to_be_bytes));
        }
        out
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        ensure(reader.take(PREAMBLE.len())? == PREAMBLE, "a later release wrote it")?;
        let mut coverage = Self { known_from: BatchNumber(reader.u64()?), ..Self::default() };
        while !reader.rest().is_empty() {
            let cosigner = Cosigner {
                auditor: PublicKey(reader.array()?),
                form: if reader.flag()? { Form::Open } else { Form::Blind },
                slices: SliceRange::new(reader.u8()?, reader.u8()?)?,
            };
            coverage.insert_run(cosigner, BatchNumber(reader.u64()?), BatchNumber(reader.u64()?));
        }
        Ok(coverage)
    }
}

impl HistoryStore {
    /// `coverage` tells of the packs up to the group of `newest`.
    pub async fn put_coverage(
        &self,
        newest: BatchNumber,
        coverage: &Coverage,
    ) -> Result<(), HistoryError> {
        self.put_document(Document::Coverage, newest, coverage.encode().into()).await
    }

    /// Has the packs before `batch` surveyed again. A coverage still lists those that have been swept.
    pub(crate) async fn doubt_coverage_before(
        &self,
        batch: BatchNumber,
        newest: BatchNumber,
    ) -> Result<(), HistoryError> {
        let Some((last, mut coverage)) = self.coverage(newest).await? else { return Ok(()) };
        let doubted = BatchNumber(batch.0.next_multiple_of(Name::COSIGNED_BATCHES));
        if coverage.known_from >= doubted {
            return Ok(());
        }
        coverage.forget(BatchNumber::GENESIS..doubted);
        coverage.known_from = doubted;
        // Those of one batch are merged, so only a later name takes their place.
        self.put_coverage(last + 1, &coverage).await
    }

    /// For batches that come back. Their packs went with them, though later coverages list them still.
    ///
    /// This puts one ahead of those, which knows nothing and so ends the search for early cosigners.
    pub(crate) async fn excuse_cosignatures(
        &self,
        regained: &[RangeInclusive<BatchNumber>],
        newest: BatchNumber,
    ) -> Result<(), HistoryError> {
        let Some((_, mut coverage)) = self.coverage(newest).await? else { return Ok(()) };
        coverage.known_from = BatchNumber::MAX;
        regained.iter().for_each(|batches| coverage.forget(*batches.start()..*batches.end() + 1));
        for batches in regained {
            // The last group may never have been swept, and then has coverages of its own.
            let last_group = batches.end().round_down(Name::COSIGNED_BATCHES);
            let before_it = (last_group > *batches.start()).then(|| last_group - 1);
            for batch in before_it.into_iter().chain([*batches.end()]) {
                let mut excuse = coverage.clone();
                excuse.forget(batch..BatchNumber::MAX);
                self.put_coverage(batch, &excuse).await?;
            }
        }
        Ok(())
    }

    /// Whose cosignatures of `batch` the packs had soon after it.
    pub(crate) async fn early_cosigners(
        &self,
        batch: BatchNumber,
    ) -> Result<Vec<Cosigner>, HistoryError> {
        let before = Name::Document(Document::Coverage, batch, Digest::ZERO);
        let after = before.to_string();
        let listed = self.objects.list(before.folder(), Some(&after), ASKED_ABOUT_A_BATCH).await?;
        let names = Vec::from_iter(listed.iter().filter_map(|text| Name::parse(text)));
        let mut cosigners = Vec::new();
        for read in join_all(names.into_iter().map(|name| self.document(name))).await {
            let coverage = match read {
                Err(failure) if failure.calls_for_another_copy() => continue,
                read => Coverage::decode(&read?).unwrap_or_default(),
            };
            let runs =
                coverage.all_runs().filter(|&(_, first, last)| first <= batch && batch <= last);
            cosigners.extend(runs.map(|(cosigner, ..)| cosigner));
            if coverage.known_from == BatchNumber::MAX {
                break;
            }
        }
        Ok(cosigners)
    }

    /// The newest that is sound, with its batch. The search goes back from about `newest`.
    pub async fn coverage(
        &self,
        newest: BatchNumber,
    ) -> Result<Option<(BatchNumber, Coverage)>, HistoryError> {
        let mut reach = Name::HEADER_BATCHES;
        loop {
            let from = newest.saturating_sub(reach);
            let before = Name::Document(Document::Coverage, from, Digest::ZERO);
            let after = before.to_string();
            let listed = self.objects.list(before.folder(), Some(&after), usize::MAX).await?;
            let names = Vec::from_iter(listed.iter().filter_map(|text| Name::parse(text)));
            let mut found: Option<(BatchNumber, Coverage)> = None;
            for name in names.into_iter().rev() {
                let batch = name.batch().unwrap_or_default();
                if found.as_ref().is_some_and(|(latest, _)| *latest > batch) {
                    break;
                }
                let bytes = match self.document(name).await {
                    Err(failure) if failure.calls_for_another_copy() => continue,
                    read => read?,
                };
                if let Ok(one) = Coverage::decode(&bytes) {
                    found.get_or_insert((batch, Coverage::unknown())).1.merge(&one);
                }
            }
            if found.is_some() || from == BatchNumber::GENESIS {
                return Ok(found);
            }
            reach = reach.saturating_mul(8);
        }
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
            coverage.forget(BatchNumber(0)..BatchNumber(forgotten));
            coverage = Coverage::decode(&coverage.encode()).unwrap();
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
