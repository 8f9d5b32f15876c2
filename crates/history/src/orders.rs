//! Orders to pin, and what several of them come to.

use std::time::Duration;

use rootbook_protocol::BatchNumber;
use rootbook_rpc::{CallError, Peer, Route};
use serde::{Deserialize, Serialize};

const TIMEOUT: Duration = Duration::from_secs(3);

/// The exchange's word to keep a batch, whatever the schedule says.
///
/// Servers copy orders from one another and [collect](Orders) them, so all come to agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub batch: BatchNumber,
    /// Counts up with each order for the batch.
    pub revision: u64,
    /// 0 withdraws the earlier orders.
    pub until_ms: u64,
}

impl Order {
    /// The end of the year 9999, which every JSON reader holds exactly.
    pub const FOR_EVER: u64 = 253_402_300_800_000;

    /// For a batch to replay from, given by a ledger node or by `unpin`. It runs beside the
    /// exchange's orders, and none of those ends it.
    pub(crate) fn for_base(batch: BatchNumber, until_ms: u64) -> Self {
        Self { batch, revision: 0, until_ms: until_ms.min(Self::FOR_EVER - 1) }
    }

    pub(crate) fn is_for_base(&self) -> bool {
        *self == Self::for_base(self.batch, self.until_ms)
    }

    pub fn is_withdrawal(&self) -> bool {
        self.until_ms == 0
    }

    /// The later of two orders for a batch. Only a withdrawal ends a pin early: whoever gave the
    /// later one may not have known of the earlier.
    ///
    /// The result is never less than either, so every server's order rises to the same one.
    fn merged(self, other: Self) -> Self {
        let (earlier, later) = (self.min(other), self.max(other));
        // Revision 0 is a node's own, in place of an order that it has lost.
        if later.is_withdrawal() || earlier.revision == 0 {
            return later;
        }
        Self { until_ms: later.until_ms.max(earlier.until_ms), ..later }
    }

    /// Once this returns, the order is on the server's disk.
    pub async fn give(&self, server: &Peer) -> Result<(), CallError> {
        server
            .post_json(Route::OrderPin.path(), self)
            .repeatable()
            .timeout(TIMEOUT)
            .send()
            .await
            .map(drop)
    }
}

/// For each batch: any order for a base, the last withdrawal, and the order that stands if that is
/// another. Without the withdrawal, an order that it ended would come back from a server that missed
/// it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Orders(Vec<Order>);

impl FromIterator<Order> for Orders {
    fn from_iter<T: IntoIterator<Item = Order>>(orders: T) -> Self {
        let mut orders = Vec::from_iter(orders);
        // Oldest first, so that a withdrawal ends all that came before it, and nothing after.
        orders.sort();
        let settle = |given: &[Order]| {
            let (bases, given) = given.split_at(given.partition_point(Order::is_for_base));
            let standing = given.iter().copied().reduce(Order::merged);
            let withdrawal = given.iter().copied().rfind(Order::is_withdrawal);
            [bases.last().copied(), withdrawal.filter(|_| withdrawal != standing), standing]
        };
        Self(orders.chunk_by(|a, b| a.batch == b.batch).flat_map(settle).flatten().collect())
    }
}

impl Orders {
    /// By batch, and then oldest first.
    pub fn all(&self) -> &[Order] {
        &self.0
    }

    pub fn of(&self, batch: BatchNumber) -> &[Order] {
        let rest = &self.0[self.0.partition_point(|order| order.batch < batch)..];
        &rest[..rest.partition_point(|order| order.batch == batch)]
    }

    /// The one that `unpin` would withdraw, or the withdrawal.
    pub fn standing(&self, batch: BatchNumber) -> Option<Order> {
        self.of(batch).last().copied().filter(|order| !order.is_for_base())
    }

    pub(crate) fn has_base(&self, batch: BatchNumber) -> bool {
        self.of(batch).iter().any(Order::is_for_base)
    }

    /// How long they keep the batch, or 0.
    pub(crate) fn until_ms(&self, batch: BatchNumber) -> u64 {
        self.of(batch).iter().map(|order| order.until_ms).max().unwrap_or(0)
    }

    /// The batches that they keep past `now_ms`, oldest first.
    pub(crate) fn kept_past(&self, now_ms: u64) -> Vec<BatchNumber> {
        let batches = self.0.chunk_by(|a, b| a.batch == b.batch).map(|given| given[0].batch);
        batches.filter(|&batch| self.until_ms(batch) > now_ms).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_order_of_the_exchanges_shortens_a_base_whenever_that_is_heard_of() {
        let batch = BatchNumber(7);
        let order = |revision, until_ms| Order { batch, revision, until_ms };
        let (base, given) = (Order::for_base(batch, 50), [order(1, 90), order(2, 0), order(3, 20)]);
        for place in 0..=given.len() {
            let add = |orders: Orders, next: &Order| orders.0.into_iter().chain([*next]).collect();
            let arrivals = given[..place].iter().chain([&base]).chain(&given[place..]);
            let orders = arrivals.fold(Orders::default(), add);
            assert_eq!((orders.until_ms(batch), orders.standing(batch)), (50, Some(given[2])));
            assert_eq!(orders.kept_past(0), [batch]);
        }
        assert_eq!(Orders::from_iter([base]).standing(batch), None);
    }
}
