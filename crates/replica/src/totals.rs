//! What the open form adds to a slice: its totals by asset.

use std::sync::Arc;

pub use rootbook_hash::Hashable as StoredRecord;
use rootbook_protocol::{Blinder, Digest, Encoded, Form, Reader, Totals};
use rootbook_store::Note;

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
    /// `None` in the blind form, and at the batch of a segment from disk, which does not record it.
    pub blinder: Option<Blinder>,
}

impl SliceTotals {
    pub fn new(totals: Totals, blinder: Option<Blinder>) -> Self {
        Self { digest: totals.digest(), totals: Arc::new(totals), blinder }
    }

    pub fn after<R: StoredRecord>(
        &self,
        changes: impl ExactSizeIterator<Item = (Option<R>, R)>,
        blinder: Option<Blinder>,
    ) -> Self {
        if R::FORM == Form::Blind || changes.len() == 0 {
            return Self { blinder, ..self.clone() };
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

    pub fn from_note(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let blinder = reader.flag().ok()?.then(|| reader.array().map(Blinder)).transpose().ok()?;
        Some(Self::new(Totals::decode(reader.rest()).ok()?, blinder))
    }
}

impl Note for SliceTotals {
    fn encode(&self) -> Vec<u8> {
        let mut out = vec![self.blinder.is_some().into()];
        out.extend(self.blinder.iter().flat_map(|blinder| blinder.0));
        self.totals.write(&mut out);
        out
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.totals.memory_bytes()
    }
}
