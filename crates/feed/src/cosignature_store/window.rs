//! The cosignatures in memory, bounded for each auditor so that none can push out another's.
//!
//! Those for batches far ahead of the node's own are bounded apart. They may be of a chain that a
//! thief signed, and must not push out the same auditor's cosignatures of the true one.

use std::collections::BTreeMap;
use std::ops::Bound;

use rootbook_protocol::{BatchNumber, Cosignature, PublicKey};

/// One for each key range of an auditor that is split over machines.
pub(super) const PER_AUDITOR_AND_BATCH: usize = 64;

#[derive(Default)]
pub(super) struct Window {
    keep_batches: usize,
    /// The `keep_batches` from this one on are never pushed out.
    pub(super) wanted_from: BatchNumber,
    /// By order of arrival, so that a reader needs only a cursor, and no queue of its own.
    arrived: BTreeMap<u64, Cosignature>,
    arrivals: u64,
    /// The arrivals of each auditor's newest batches.
    by_auditor: BTreeMap<PublicKey, BTreeMap<BatchNumber, Vec<u64>>>,
}

impl Window {
    pub(super) fn new(keep_batches: usize) -> Self {
        Self { keep_batches, ..Self::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.arrived.len()
    }

    /// The cursor just past the newest.
    pub(super) fn end(&self) -> u64 {
        self.arrivals
    }

    /// Whether it would add anything.
    pub(super) fn wants(&self, new: &Cosignature) -> bool {
        let Some(batches) = self.by_auditor.get(&new.auditor) else { return true };
        let Some(kept) = batches.get(&new.batch) else {
            let (side, most) = self.side_of(new.batch);
            let newer = batches.range(side).filter(|it| *it.0 > new.batch);
            return newer.count() < most;
        };
        let claim = |one: &Cosignature| (one.header, one.form, one.slices);
        kept.len() < PER_AUDITOR_AND_BATCH
            && kept.iter().all(|arrival| claim(&self.arrived[arrival]) != claim(new))
    }

    /// The batches that share a bound with `batch`, and how many of them are kept.
    fn side_of(&self, batch: BatchNumber) -> ((Bound<BatchNumber>, Bound<BatchNumber>), usize) {
        match self.wanted_from.saturating_add(self.keep_batches as u64) {
            far if batch < far => ((Bound::Unbounded, Bound::Excluded(far)), self.keep_batches),
            far => ((Bound::Included(far), Bound::Unbounded), self.keep_batches.div_ceil(2)),
        }
    }

    /// Says whether it was wanted.
    pub(super) fn add(&mut self, new: Cosignature) -> bool {
        if !self.wants(&new) {
            return false;
        }
        let (side, most) = self.side_of(new.batch);
        let batches = self.by_auditor.entry(new.auditor).or_default();
        batches.entry(new.batch).or_default().push(self.arrivals);
        self.arrived.insert(self.arrivals, new);
        self.arrivals += 1;
        let oldest = batches.range(side).rev().skip(most).map(|(batch, _)| *batch);
        for arrival in Vec::from_iter(oldest).iter().filter_map(|it| batches.remove(it)).flatten() {
            self.arrived.remove(&arrival);
        }
        true
    }

    pub(super) fn has(&self, one: &Cosignature) -> bool {
        let kept = self.by_auditor.get(&one.auditor).and_then(|batches| batches.get(&one.batch));
        kept.into_iter().flatten().any(|arrival| self.arrived[arrival] == *one)
    }

    pub(super) fn of_batch(&self, batch: BatchNumber) -> impl Iterator<Item = &Cosignature> {
        let arrivals = self.by_auditor.values().filter_map(move |batches| batches.get(&batch));
        arrivals.flatten().map(|arrival| &self.arrived[arrival])
    }

    pub(super) fn since(&self, cursor: u64) -> impl Iterator<Item = (u64, &Cosignature)> {
        self.arrived.range(cursor..).map(|(arrival, cosignature)| (*arrival, cosignature))
    }
}
