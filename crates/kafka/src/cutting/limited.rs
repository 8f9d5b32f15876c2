//! Which events of a batch that breaks a limit must wait for an approval.
//!
//! An approval names exact rows under one id. So the batch is narrowed to what any connector would
//! cut next, and what a person can judge: one event, or those of one period that are too much together.

use rootbook_exchange::{Amount, Asset, Reason, Sign};
use rootbook_protocol::Total;

use super::event::Event;
use super::item::{Item, Source};
use super::period::PERIOD_MS;

/// The first item that takes a total over `most_owed`, which only a rejection tells. Any that breaks
/// another limit by itself has been set apart before.
pub(super) fn culprit(items: &[Item], reason: Reason) -> Option<usize> {
    let Reason::TooMuchOwed { asset, amount, most } = reason else { return None };
    let mut events = items.iter().enumerate().filter_map(|(at, item)| Some((at, item.sent()?)));
    let all = events.clone().map(|(_, event)| sums(event, asset));
    let mut owed = all.fold(amount, |owed, it| owed.plus(it.debits).minus(it.credits));
    let found = events.find(|(_, event)| {
        let Sums { credits, debits } = sums(event, asset);
        owed = owed.plus(credits).minus(debits);
        credits > debits && owed > most.into()
    });
    found.map(|(at, _)| at)
}

/// How many items lie within a period of the first. That follows from the topic alone, while what a
/// batch has taken depends on its connector's past.
pub(super) fn first_period(items: &[Item]) -> usize {
    let end_ms = items.first().map_or(0, |first| first.record.stamped_ms.saturating_add(PERIOD_MS));
    let is_later = |item: &Item| item.source == Source::Queue && item.record.stamped_ms >= end_ms;
    items.iter().skip(1).position(is_later).map_or(items.len(), |at| at + 1)
}

struct Sums {
    credits: Total,
    debits: Total,
}

fn sums(event: &Event, asset: Asset) -> Sums {
    let sum = |sign| {
        let rows = event.rows().filter(|row| row.asset == asset && row.sign == sign);
        rows.fold(Total::default(), |sum, row| sum.plus(Amount(row.amount).into()))
    };
    Sums { credits: sum(Sign::Plus), debits: sum(Sign::Minus) }
}
