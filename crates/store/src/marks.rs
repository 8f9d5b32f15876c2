//! How old batches are, in a list that stays short at any age.

use rootbook_protocol::BatchNumber;
use serde::{Deserialize, Serialize};

/// An age is known to within this share of it.
pub const GRAIN: u64 = 16;

/// Each is a batch, and a running time by which it was stored. Both rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(Vec<(BatchNumber, u64)>);

impl Marks {
    pub fn newest(&self) -> Option<BatchNumber> {
        self.0.last().map(|&(batch, _)| batch)
    }

    /// A batch whose mark is thinned out goes by the next one, and so passes for younger.
    pub fn add(&mut self, batch: BatchNumber, now_ms: u64) {
        let new = (self.newest() < Some(batch)).then_some((batch, now_ms));
        for (batch, at_ms) in std::mem::take(&mut self.0).into_iter().chain(new) {
            if let [.., (_, before_ms), _] = self.0[..]
                && at_ms - before_ms <= (now_ms - at_ms) / GRAIN
            {
                self.0.pop();
            }
            self.0.push((batch, at_ms));
        }
    }

    pub fn newest_by(&self, latest_ms: u64) -> Option<BatchNumber> {
        self.0.iter().rfind(|&&(_, at_ms)| at_ms <= latest_ms).map(|&(batch, _)| batch)
    }

    pub fn forget_after(&mut self, last: BatchNumber) {
        self.0.retain(|&(batch, _)| batch <= last);
    }

    pub fn forget_through(&mut self, floor: BatchNumber) {
        self.0.retain(|&(batch, _)| batch > floor);
    }
}
