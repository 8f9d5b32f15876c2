//! Where an auditor's own history begins, by which `can-stop` tells whether it is needed.

use rootbook_protocol::{BatchNumber, SliceRange};

use crate::Listed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    /// Its files are not open yet.
    Unknown,
    Nowhere,
    At {
        /// The oldest batch that is pinned whole, or may be.
        oldest: BatchNumber,
        /// From here on, it can rebuild every batch.
        unbroken: Option<BatchNumber>,
    },
}

impl Beginning {
    /// `pins` is oldest first. Every delta from `deltas_from` on is held.
    pub(crate) fn of(pins: &[Listed], all: SliceRange, deltas_from: Option<BatchNumber>) -> Self {
        let may_be_whole =
            |pin: &&Listed| all.slices().all(|it| pin.holds(it) || pin.unread.contains(&it));
        let is_base = |pin: &&Listed| {
            all.slices().all(|it| pin.holds(it))
                && deltas_from.is_some_and(|first| first <= pin.batch + 1)
        };
        let unbroken = pins.iter().find(is_base).map(|pin| pin.batch);
        let oldest = pins.iter().find(may_be_whole);
        oldest.map_or(Self::Nowhere, |pin| Self::At { oldest: pin.batch, unbroken })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_with_an_unread_slice_is_claimed_but_not_relied_on() {
        let [all, first] = [1, 0].map(|last| SliceRange::new(0, last).unwrap());
        let pin = |batch, slices, unread| Listed::example(BatchNumber(batch), vec![slices], unread);
        let pins = [pin(1, first, vec![]), pin(3, first, vec![1]), pin(5, all, vec![])];
        assert_eq!(
            Beginning::of(&pins, all, Some(BatchNumber::GENESIS)),
            Beginning::At { oldest: BatchNumber(3), unbroken: Some(BatchNumber(5)) }
        );
    }
}
