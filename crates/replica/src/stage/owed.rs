//! What the slices that a ledger node or a worker holds owe in each asset.

use rootbook_protocol::{AssetIndex, OpenRecord, Total};

use crate::Replica;

/// A total for each asset of a list, by its index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Owing(pub Vec<Total>);

impl Owing {
    pub fn of(&self, asset: AssetIndex) -> Total {
        self.0.get(usize::from(asset)).copied().unwrap_or_default()
    }

    /// Adds that of other slices.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), Total::default());
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own = own.plus(*other));
    }
}

impl Replica<OpenRecord> {
    /// As of the newest batch that is closed.
    pub fn owing(&self) -> Owing {
        let mut sums = vec![Total::default(); self.staged_assets().count() as usize];
        for slice in self.slices.values() {
            slice.slice_totals().totals.iter().for_each(|(asset, total)| {
                let sum = &mut sums[usize::from(asset)];
                *sum = sum.plus(total);
            });
        }
        Owing(sums)
    }
}
