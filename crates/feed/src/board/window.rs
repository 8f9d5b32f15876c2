//! The cosignatures in memory, bounded for each auditor so that none can push out another's.

use std::collections::BTreeMap;

use rootbook_protocol::{Cosignature, PublicKey};

/// One for each key range of an auditor that is split over machines.
const PER_AUDITOR_AND_BATCH: usize = 64;
/// 10 MB. Past it, while the disk fails, those that leave the window are lost to this hub.
const MOST_UNFILED: usize = 1 << 16;

pub(super) struct Window {
    /// Those that have left, and are not yet in the annals. `None` on a node that keeps no annals.
    pub(super) unfiled: Option<Vec<Cosignature>>,
    keep_batches: usize,
    /// By order of arrival, so that a reader needs only a cursor, and no queue of its own.
    arrived: BTreeMap<u64, Cosignature>,
    arrivals: u64,
    by_auditor: BTreeMap<PublicKey, BTreeMap<u64, Vec<u64>>>,
}

impl Window {
    pub(super) fn new(keep_batches: usize) -> Self {
        let (arrived, by_auditor) = Default::default();
        Self { unfiled: None, keep_batches, arrived, arrivals: 0, by_auditor }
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
            return batches.len() < self.keep_batches || batches.keys().next() < Some(&new.batch);
        };
        let claim = |one: &Cosignature| (one.header, one.form, one.slices);
        kept.len() < PER_AUDITOR_AND_BATCH
            && kept.iter().all(|arrival| claim(&self.arrived[arrival]) != claim(new))
    }

    pub(super) fn add(&mut self, new: Cosignature) {
        if !self.wants(&new) {
            return;
        }
        let batches = self.by_auditor.entry(new.auditor).or_default();
        batches.entry(new.batch).or_default().push(self.arrivals);
        self.arrived.insert(self.arrivals, new);
        self.arrivals += 1;
        if batches.len() > self.keep_batches {
            for arrival in batches.pop_first().into_iter().flat_map(|(_, oldest)| oldest) {
                let left = self.arrived.remove(&arrival);
                if let Some(unfiled) = self.unfiled.as_mut().filter(|it| it.len() < MOST_UNFILED) {
                    unfiled.extend(left);
                }
            }
        }
    }

    pub(super) fn of_batch(&self, batch: u64) -> impl Iterator<Item = &Cosignature> {
        let arrivals = self.by_auditor.values().filter_map(move |batches| batches.get(&batch));
        arrivals.flatten().map(|arrival| &self.arrived[arrival])
    }

    pub(super) fn since(&self, cursor: u64) -> impl Iterator<Item = (u64, &Cosignature)> {
        self.arrived.range(cursor..).map(|(arrival, cosignature)| (*arrival, cosignature))
    }
}
