//! What the open form adds to a slice: its totals by asset.

use std::any::Any;
use std::sync::Arc;

use rootbook_engine::{Note, NoteParts};
pub use rootbook_hash::Hashable as StoredRecord;
use rootbook_protocol::{AssetIndex, Blinder, Digest, Form, Total, Totals};

/// In a note, each total has its asset's number. The blinder follows, and whether it is known.
const BLINDER_PART: u32 = AssetIndex::MAX as u32 + 1;
const IS_KNOWN_PART: u32 = BLINDER_PART + 1;

/// Counts records into `totals`. Blind ones add nothing.
pub fn count_in<R: StoredRecord>(totals: &mut Totals, records: &[R]) {
    records.iter().filter_map(R::as_open).for_each(|record| totals.add(record));
}

/// `changes` has the old and new record of each entry that changed.
pub fn count_changes<R: StoredRecord>(
    totals: &mut Totals,
    changes: impl Iterator<Item = (Option<R>, R)>,
) {
    for (old, new) in changes {
        old.iter().filter_map(R::as_open).for_each(|old| totals.remove(old));
        new.as_open().into_iter().for_each(|new| totals.add(new));
    }
}

/// One slice's totals at one batch. In the blind form they stay empty.
#[derive(Clone)]
pub struct SliceTotals {
    pub totals: Arc<Totals>,
    /// Kept so that an untouched slice costs one hash a batch, however many assets there are.
    digest: Digest,
    /// The memory that it does not share with the batch before.
    own_bytes: usize,
    /// `None` in the blind form, and at the batch of a segment from disk, which does not record it.
    pub blinder: Option<Blinder>,
}

impl SliceTotals {
    pub fn new(totals: Totals, blinder: Option<Blinder>) -> Self {
        let own_bytes = totals.unshared_bytes();
        Self { digest: totals.digest(), own_bytes, totals: Arc::new(totals), blinder }
    }

    pub fn after<R: StoredRecord>(
        &self,
        changes: impl ExactSizeIterator<Item = (Option<R>, R)>,
        blinder: Option<Blinder>,
    ) -> Self {
        if R::FORM == Form::Blind || changes.len() == 0 {
            return Self { blinder, own_bytes: 0, ..self.clone() };
        }
        let mut totals = Totals::clone(&self.totals);
        count_changes(&mut totals, changes);
        Self::new(totals, blinder)
    }

    /// After `records` have taken the place of those that were `replaced`.
    pub fn replacing<R: StoredRecord>(
        &self,
        replaced: &[R],
        records: &[R],
        blinder: Option<Blinder>,
    ) -> Self {
        // Sums do not care which old record goes with which new one.
        let changes = records.iter().enumerate().map(|(at, new)| (replaced.get(at).copied(), *new));
        self.after(changes, blinder)
    }

    /// What the slice table holds, if the blinder is known.
    pub fn commitment(&self) -> Option<Digest> {
        self.blinder.map(|blinder| Totals::commitment(&self.digest, &blinder))
    }

    /// Whether the blinder is known and does not open `signed` to these totals.
    pub fn contradict(&self, signed: Digest) -> bool {
        self.commitment().is_some_and(|ours| ours != signed)
    }

    pub fn from_note(mut parts: NoteParts) -> Option<Self> {
        let blinder = Blinder(parts.remove(&BLINDER_PART).unwrap_or_default());
        let blinder = parts.remove(&IS_KNOWN_PART).map(|_| blinder);
        let mut totals = Totals::default();
        for (number, total) in parts {
            totals.raise(number.try_into().ok()?, Total::from_be_bytes(total));
        }
        Some(Self::new(totals, blinder))
    }
}

impl Note for SliceTotals {
    fn flips(&self, earlier: Option<&dyn Note>) -> Vec<(u32, [u8; 32])> {
        let none = Totals::default();
        let earlier = earlier.and_then(|note| (note as &dyn Any).downcast_ref::<Self>());
        let totals = self.totals.changes_since(earlier.map_or(&none, |it| &it.totals));
        let totals = totals.map(|(asset, both)| (asset.into(), both.map(Total::to_be_bytes)));
        let blinders = [earlier.and_then(|it| it.blinder), self.blinder];
        let others = [
            (BLINDER_PART, blinders.map(|it| it.unwrap_or_default().0)),
            (IS_KNOWN_PART, blinders.map(|it| [it.is_some().into(); 32])),
        ];
        let changed = totals.chain(others).filter(|(_, [old, new])| old != new);
        let xor = |[old, new]: [[u8; 32]; 2]| std::array::from_fn(|at| old[at] ^ new[at]);
        changed.map(|(number, both)| (number, xor(both))).collect()
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.own_bytes
    }
}

/// The sum of some slices' totals, which follows them at the cost of what has changed.
#[derive(Default)]
pub struct RunningSum {
    slices: Vec<Arc<Totals>>,
    sum: Totals,
}

impl RunningSum {
    pub fn of(&mut self, slices: Vec<Arc<Totals>>) -> Totals {
        if slices.len() != self.slices.len() {
            *self = Self { slices: vec![Arc::default(); slices.len()], sum: Totals::default() };
        }
        let both = self.slices.iter().zip(&slices).filter(|(old, new)| !Arc::ptr_eq(old, new));
        for (asset, [old, new]) in both.flat_map(|(old, new)| new.changes_since(old)) {
            self.sum.raise(asset, new.minus(old));
        }
        self.slices = slices;
        self.sum.clone()
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::Amount;

    use super::*;

    #[test]
    fn a_running_sum_follows_slices_that_rise_fall_come_and_go() {
        let mut running = RunningSum::default();
        let mut slices = vec![Totals::default(); 3];
        for step in 0..200_u16 {
            let asset = step % 7 * 9000;
            let slice = &mut slices[usize::from(step) % 3];
            let held = slice.iter().find(|it| it.0 == asset).map(|it| it.1);
            slice.raise(
                asset,
                held.map_or(Amount(step.into()).into(), |it| Total::default().minus(it)),
            );
            let held = &slices[..if step % 50 == 9 { 2 } else { 3 }];
            let mut expected = Totals::default();
            held.iter().for_each(|slice| expected.merge(slice));
            assert_eq!(running.of(held.iter().cloned().map(Arc::new).collect()), expected);
        }
    }
}
