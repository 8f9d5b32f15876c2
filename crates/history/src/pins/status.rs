//! Whether a batch is still pinned. Deleting a pin and telling a user that there is none both rest
//! on this.
//!
//! An order counts once one proof server has it. So only all of them together can say that there is
//! none, and only for the time at which they were asked.

use std::collections::BTreeMap;

use rootbook_io::Knowledge;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;

use crate::catalog::Catalogs;
use crate::{Order, Orders};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinStatus {
    Pinned,
    /// A node that did not answer may have an order for it.
    Unknown,
    Unpinned,
}

/// `promised_ms` is the schedule's end for the batch, or 0. `orders` has what each server knew of it
/// at `asked_ms` or later, this one included.
fn decide(promised_ms: u64, orders: &[Knowledge<Order>], asked_ms: u64) -> PinStatus {
    let mut is_anyone_silent = false;
    let mut known = Vec::new();
    for order in orders {
        match order {
            Knowledge::Has(order) => known.push(*order),
            Knowledge::HasNone => {}
            Knowledge::Unknown => is_anyone_silent = true,
        }
    }
    if promised_ms > asked_ms || !Orders::from_iter(known).kept_past(asked_ms).is_empty() {
        PinStatus::Pinned
    } else if is_anyone_silent {
        PinStatus::Unknown
    } else {
        PinStatus::Unpinned
    }
}

/// The orders and promises that the others had when they were last asked.
pub struct Round {
    /// No later than the first question.
    asked_ms: u64,
    /// `None` for a node that was silent.
    orders: Vec<Option<Orders>>,
    /// The latest end that a proof server has promised for each batch, perhaps under other settings.
    promises: BTreeMap<BatchNumber, u64>,
}

impl Round {
    /// Each ledger node copies the proof servers' orders, and may alone have them if those have new or
    /// old disks. So one of them must answer.
    pub fn new(asked_ms: u64, catalogs: &Catalogs) -> Self {
        let heard =
            catalogs.iter().map(|(_, catalog)| Some(catalog.orders.iter().copied().collect()));
        let is_awaited = |role| role == Role::Prover || !catalogs.has_heard_a_ledger_node();
        let silent = catalogs.silent.iter().filter(|(_, role)| is_awaited(*role));
        let mut promises = BTreeMap::new();
        for pin in catalogs.of_provers().flat_map(|catalog| &catalog.pins) {
            let latest_ms = promises.entry(pin.batch).or_default();
            *latest_ms = pin.promised_ms.max(*latest_ms);
        }
        Self { asked_ms, orders: heard.chain(silent.map(|_| None)).collect(), promises }
    }

    /// For a node that does not know yet by what time pins end. It can call none unpinned.
    pub fn in_doubt(mut self) -> Self {
        self.orders.push(None);
        self
    }

    /// The batches that others have promised to keep past `now_ms`, and until when.
    pub fn promises(&self, now_ms: u64) -> impl Iterator<Item = (BatchNumber, u64)> {
        self.promises.iter().map(|(&batch, &ms)| (batch, ms)).filter(move |&(_, ms)| ms > now_ms)
    }

    pub fn orders(&self) -> impl Iterator<Item = Order> {
        self.orders.iter().flatten().flat_map(Orders::all).copied()
    }

    pub fn is_whole(&self) -> bool {
        self.orders.iter().all(Option::is_some)
    }

    pub fn status(&self, batch: BatchNumber, promised_ms: u64, own: &[Order]) -> PinStatus {
        let known = self.orders.iter().flatten().flat_map(|orders| orders.of(batch)).chain(own);
        let mut said = Vec::from_iter(known.copied().map(Knowledge::Has));
        said.extend((!self.is_whole()).then_some(Knowledge::Unknown));
        let promised_ms = self.promises.get(&batch).map_or(promised_ms, |&ms| ms.max(promised_ms));
        decide(promised_ms, &said, self.asked_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASKED_MS: u64 = 10;

    fn order(revision: u64, until_ms: u64) -> Knowledge<Order> {
        Knowledge::Has(Order { batch: BatchNumber(1), revision, until_ms })
    }

    /// All that three servers can say: nothing, none, and orders that are withdrawn, over or not.
    fn every_round() -> Vec<[Knowledge<Order>; 3]> {
        let mut answers = vec![Knowledge::Unknown, Knowledge::HasNone, order(0, Order::FOR_EVER)];
        for revision in 1..=3 {
            answers.extend([0, ASKED_MS, ASKED_MS + 1].map(|until_ms| order(revision, until_ms)));
        }
        let count = answers.len();
        let round = |at: usize| [1, count, count * count].map(|step| answers[at / step % count]);
        (0..count.pow(3)).map(round).collect()
    }

    #[test]
    fn silence_never_unpins_and_nor_does_the_order_of_the_answers() {
        for promised_ms in [0, ASKED_MS, ASKED_MS + 1] {
            for answers @ [first, second, third] in every_round() {
                let decide = |answers: [_; 3]| decide(promised_ms, &answers, ASKED_MS);
                assert_eq!(decide([second, third, first]), decide(answers), "{answers:?}");
                assert_ne!(decide([Knowledge::Unknown, second, third]), PinStatus::Unpinned);
                assert!(promised_ms <= ASKED_MS || decide(answers) == PinStatus::Pinned);
            }
        }
    }

    #[test]
    fn an_order_holds_until_its_time_or_a_later_withdrawal() {
        for answers in every_round() {
            let orders = Vec::from_iter(answers.iter().filter_map(|answer| match answer {
                Knowledge::Has(order) => Some(*order),
                Knowledge::HasNone | Knowledge::Unknown => None,
            }));
            // Any real order replaces the stand-in for a lost one.
            let ends = |later: &Order, order: &Order| {
                later.revision > order.revision && (later.until_ms == 0 || order.revision == 0)
            };
            let holds = |order: &Order| {
                order.until_ms > ASKED_MS && !orders.iter().any(|later| ends(later, order))
            };
            let expected = match (orders.iter().any(holds), answers.contains(&Knowledge::Unknown)) {
                (true, _) => PinStatus::Pinned,
                (false, true) => PinStatus::Unknown,
                (false, false) => PinStatus::Unpinned,
            };
            assert_eq!(decide(0, &answers, ASKED_MS), expected, "{answers:?}");
        }
    }
}
