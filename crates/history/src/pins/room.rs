//! How pins share a disk with the live tree and, on a ledger node, with the archive and new batches.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use rootbook_protocol::BatchNumber;

use super::bases::Need;
use super::settings::SLICES_LEFT_FREE;
use super::{Keeper, Pin, Pins};
use crate::catalog::{Catalogs, SAFE_COPIES};

/// A ledger node's copy of an ordered pin.
struct Ordered {
    batch: BatchNumber,
    bytes: u64,
    /// How many proof servers have the slice that fewest have.
    elsewhere: usize,
}

impl Pins {
    /// What its pins take, but for those that only the schedule has asked for.
    pub fn ordered_bytes(&self) -> u64 {
        // A pin outlasts its order by a moment.
        let is_ordered =
            |pin: &&Arc<Pin>| self.ordered_ms(pin.batch()) > 0 || pin.state().promised_ms == 0;
        self.all().iter().filter(is_ordered).map(|pin| pin.bytes()).sum()
    }
}

impl Keeper {
    /// Of the pins that found no room since its last call, it gives the free bytes that the smallest
    /// needs.
    pub fn wanted_room(&self) -> impl Fn() -> Option<u64> + Send + Sync + use<> {
        let wanted = self.wanted_room.clone();
        move || wanted.lock().take()
    }

    /// An older pin never makes way: it was promised, and the new one can be written later. One
    /// that nobody ordered leaves as much free as it takes, or daily pins would use up the room that
    /// the live tree needs to grow, and that an ordered pin needs. On a ledger node an ordered pin
    /// leaves the reserve too, and what two bases need.
    pub(super) async fn require_room(&self, pin: &Pin, slices: &[usize]) -> io::Result<()> {
        let sizes = || slices.iter().map(|&slice| pin.file(slice).bytes());
        let is_base = self.needs.lock().get(&pin.batch()) == Some(&Need::Write);
        let order = self.pins.0.orders.lock().standing(pin.batch());
        let (copies, reserve) = match order.map_or(0, |order| order.until_ms) {
            0 => (2, 0),
            _ if self.keeps_bases() && !is_base => (4, self.reserved_bytes),
            _ => (1, 0),
        };
        let spare = self.settings.leave_free_bytes.saturating_add(reserve);
        let needed = copies * sizes().sum::<u64>() + SLICES_LEFT_FREE * sizes().max().unwrap_or(0);
        let free = self.pins.in_background(|disk| disk.free_bytes()).await?;
        let needed = needed.saturating_add(spare);
        if free >= needed {
            return Ok(());
        }
        let mut wanted = self.wanted_room.lock();
        *wanted = Some(wanted.unwrap_or(u64::MAX).min(needed));
        let short = (needed - free).div_ceil(1 << 20);
        Err(io::Error::other(format!("the disk needs {short} MiB more free")))
    }

    /// A ledger node's copies make way for two bases if enough proof servers have theirs. For the
    /// archive and new batches one server is enough, and they go before the reserve is reached.
    pub(super) async fn give_up_ordered_pins_for_room(&self, catalogs: &Catalogs) {
        let free = self.pins.in_background(|disk| disk.free_bytes()).await.unwrap_or(u64::MAX);
        let Some(slicing) = self.reader.newest().map(|it| it.published().header().slicing) else {
            return;
        };
        let own = self.pins.catalog();
        let orders = self.pins.0.orders.lock().clone();
        let ordered = |batch| {
            let (until_ms, here) = (orders.until_ms(batch), own.pin(batch));
            let needs_cosignatures = here.is_some_and(|pin| pin.is_cosigned);
            let theirs = catalogs.of_provers().filter_map(|catalog| catalog.pin(batch));
            let as_good = Vec::from_iter(theirs.filter(|pin| {
                pin.until_ms >= until_ms && (pin.is_cosigned || !needs_cosignatures)
            }));
            let copies_of = |slice| as_good.iter().filter(|pin| pin.holds(slice)).count();
            let elsewhere = self.range.unwrap_or(slicing.all()).slices().map(copies_of).min();
            let bytes = here.map_or(0, |pin| pin.bytes);
            Ordered { batch, bytes, elsewhere: elsewhere.expect("there is a slice") }
        };
        let pins = Vec::from_iter(orders.kept_past(0).into_iter().map(ordered));
        let largest = pins.iter().map(|pin| pin.bytes).max().unwrap_or(0);
        let (reserve, spare) = (self.reserved_bytes, self.settings.leave_free_bytes);
        let least = reserve.saturating_add(reserve / 2);
        let ample = reserve.saturating_add(spare).saturating_add(2 * largest).max(least);
        *self.given_up.lock() = to_give_up(&pins, free, ample, least);
    }
}

/// No more than bring `free` up to `ample`, or with those that one server alone has, to `least`.
fn to_give_up(pins: &[Ordered], mut free: u64, ample: u64, least: u64) -> BTreeSet<BatchNumber> {
    let mut given_up = BTreeSet::new();
    for (enough, needed) in [(SAFE_COPIES, ample), (1, least)] {
        for pin in pins.iter().filter(|pin| pin.elsewhere >= enough) {
            if free < needed && given_up.insert(pin.batch) {
                free += pin.bytes;
            }
        }
    }
    given_up
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_copied_go_first_no_more_than_must_and_never_the_last() {
        let pin = |(batch, elsewhere)| Ordered { batch: BatchNumber(batch), bytes: 10, elsewhere };
        let pins = [(1, 0), (2, 1), (3, 2), (4, 1), (5, 3)].map(pin);
        for (free, expected) in
            [(100, &[][..]), (95, &[3]), (30, &[3, 5]), (29, &[2, 3, 5]), (0, &[2, 3, 4, 5])]
        {
            let given_up = to_give_up(&pins, free, 100, 50);
            assert_eq!(Vec::from_iter(given_up.iter().map(|it| it.0)), expected, "{free} free");
        }
    }
}
