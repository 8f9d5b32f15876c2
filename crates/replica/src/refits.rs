//! What a replica remembers between two [refits](crate::refit).

use std::collections::BTreeMap;

use rootbook_engine::Choice;
use rootbook_protocol::BatchNumber;
use tokio::time::Instant;

#[derive(Default)]
pub struct Refits {
    /// The slices that keep their records until they have published that batch.
    pub records_until: BTreeMap<usize, BatchNumber>,
    pub rests_until: Option<Instant>,
}

impl Refits {
    pub fn choice(&self, slice: usize) -> Choice {
        if self.records_until.contains_key(&slice) { Choice::Records } else { Choice::Best }
    }
}
