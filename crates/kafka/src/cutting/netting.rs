//! Keeps a batch's other events from making up for those that break a limit.
//!
//! The ledger sees only a batch's net change. Producers' clocks cannot show which events came together,
//! so any run of a batch's events may have been a batch of its own. One that breaks a limit is made one.

use std::collections::BTreeMap;

use rootbook_client::submit::{AssetLimits, BatchLimits};
use rootbook_exchange::{Amount, Asset, Flow, Sign};
use rootbook_protocol::Total;

use super::event::Event;
use super::item::{Item, Source};
use super::period::{PERIOD, PERIOD_MS};

/// Stands for a total before the batch, which the connector does not know. No batch takes it below zero.
const START: Total = Total { high: 1 << 64, low: 0 };

/// What to keep of a batch.
pub(super) enum Keep {
    /// This item breaks a limit by itself, so an approval of it must pass no other.
    Apart(usize),
    First(usize),
    /// Of these partitions only, the items before an index.
    Partitions(BTreeMap<usize, usize>),
}

/// `None` unless the items would pass the limits only by netting, or under another event's approval.
pub(super) fn find(items: &[Item], limits: &BatchLimits) -> Option<Keep> {
    if limits.is_empty() {
        return None;
    }
    let mut walks = BTreeMap::new();
    let mut by_partition = BTreeMap::<Asset, BTreeMap<usize, Walk>>::new();
    let mut steps = Vec::new();
    let has_several = items.iter().filter_map(Item::sent).nth(1).is_some();
    for (at, item) in items.iter().enumerate() {
        let Some(event) = item.sent() else { continue };
        find_steps(event, &mut steps);
        if has_several && steps.iter().any(|(asset, step)| step.breaks(*asset, limits)) {
            return Some(Keep::Apart(at));
        }
        for (asset, step) in steps.iter().filter(|(_, step)| step.moves()) {
            let Some(limits) = limits.of(asset) else { continue };
            let new = Walk::new(limits);
            walks.entry(*asset).or_insert(new).take(at, item, step);
            if item.source == Source::Queue {
                let own = by_partition.entry(*asset).or_default().entry(item.place.partition);
                own.or_insert(new).take(at, item, step);
            }
        }
    }
    // First, since an approval for another asset would pass these too.
    let hidden = walks.values().filter(|walk| !walk.is_rejected()).filter_map(|walk| walk.breach);
    if let Some(run) = hidden.min_by_key(|run| run.last) {
        let is_first = items[..run.first].iter().all(|item| item.sent().is_none());
        return Some(Keep::First(if is_first { run.last + 1 } else { run.first }));
    }
    if walks.values().any(|walk| walk.is_rejected()) || came_together(items) {
        return None;
    }
    if let Some(keep) = by_partition.values().find_map(spread_breach) {
        return Some(keep);
    }
    // Only the ledger can tell whether a peak is over `most_owed`, and to ask costs a commit.
    let peaks = walks.values().filter(|walk| walk.may_hide_a_peak());
    let has_false_times = items.iter().any(has_false_time);
    let doubted = peaks.filter(|walk| has_false_times || walk.falls_at_the_peaks_time);
    doubted.map(|walk| walk.highest.after).min().map(Keep::First)
}

/// Only clocks order one partition's events among another's, so their largest swings may have coincided.
fn spread_breach(walks: &BTreeMap<usize, Walk>) -> Option<Keep> {
    let limits = walks.values().next()?.limits;
    let breach = |most: Option<Amount>, swing: fn(&Walk) -> Option<(Total, Run)>| {
        let swings = walks.iter().filter_map(|(partition, walk)| Some((*partition, swing(walk)?)));
        let sum = swings.clone().fold(Total::default(), |sum, (_, (size, _))| sum.plus(size));
        (sum > most?.into()).then(|| Vec::from_iter(swings.map(|(at, (_, run))| (at, run))))
    };
    let runs = breach(limits.most_in, |walk| walk.largest_rise)
        .or_else(|| breach(limits.most_out, |walk| walk.largest_fall))?;
    // What comes before them is saved first.
    let are_first = runs.iter().all(|(_, run)| run.first == 0);
    let end = |run: Run| if are_first { run.last + 1 } else { run.first };
    Some(Keep::Partitions(runs.into_iter().map(|(at, run)| (at, end(run))).collect()))
}

fn has_false_time(item: &Item) -> bool {
    item.record.stamped_ms.abs_diff(item.record.time_ms) >= PERIOD_MS.unsigned_abs()
}

/// By our own stopwatch.
fn came_together(items: &[Item]) -> bool {
    let records = items.iter().filter(|item| item.source == Source::Queue).map(|it| &it.record);
    let first = records.clone().map(|record| record.arrived).min().unwrap_or_default();
    records.into_iter().all(|it| it.was_seen_to_come && it.arrived <= first + 2 * PERIOD)
}

/// What one event does to an asset's total, and what it says that it does. Both wrap below zero.
#[derive(Default)]
struct Step {
    change: Total,
    flow: Total,
}

impl Step {
    fn moves(&self) -> bool {
        self.change != Total::default() || self.flow != Total::default()
    }

    /// Whatever the total was before.
    fn breaks(&self, asset: Asset, limits: &BatchLimits) -> bool {
        let Some(limits) = limits.of(&asset) else { return true };
        let after = START.plus(self.change);
        limits.balanced && self.change != self.flow
            || is_too_far(limits, START, after)
            || limits.most_owed.is_some_and(|most| after > START.plus(most.into()))
    }
}

fn is_too_far(limits: &AssetLimits, from: Total, to: Total) -> bool {
    let (most, distance) = match to < from {
        true => (limits.most_out, from.minus(to)),
        false => (limits.most_in, to.minus(from)),
    };
    most.is_some_and(|most| distance > most.into())
}

fn find_steps(event: &Event, steps: &mut Vec<(Asset, Step)>) {
    steps.clear();
    let changes = event.rows().map(|row| (row.asset, Flow::new(row.sign, Amount(row.amount))));
    let flows = event.flows.iter().flat_map(|flows| flows.iter());
    let changes =
        changes.map(|(asset, by)| (asset, Step { change: signed(by), ..Step::default() }));
    let flows = flows.map(|(asset, by)| (asset, Step { flow: signed(by), ..Step::default() }));
    steps.extend(changes.chain(flows));
    steps.sort_unstable_by_key(|(asset, _)| *asset);
    steps.dedup_by(|(asset, step), (kept_asset, kept)| {
        if asset == kept_asset {
            *kept = Step { change: kept.change.plus(step.change), flow: kept.flow.plus(step.flow) };
        }
        asset == kept_asset
    });
}

fn signed(flow: Flow) -> Total {
    match flow.sign() {
        Sign::Plus => flow.amount().into(),
        Sign::Minus => Total::default().minus(flow.amount().into()),
    }
}

/// The indices of items that follow each other.
#[derive(Clone, Copy)]
struct Run {
    first: usize,
    last: usize,
}

#[derive(Clone, Copy)]
struct Point {
    total: Total,
    /// How many items lead to it.
    after: usize,
    /// Of the last of those.
    stamped_ms: i64,
}

/// One asset's total, from event to event.
#[derive(Clone, Copy)]
struct Walk<'a> {
    limits: &'a AssetLimits,
    total: Total,
    lowest: Point,
    highest: Point,
    falls_at_the_peaks_time: bool,
    largest_rise: Option<(Total, Run)>,
    largest_fall: Option<(Total, Run)>,
    /// Of the runs that break a limit, the one that ends first.
    breach: Option<Run>,
}

impl<'a> Walk<'a> {
    fn new(limits: &'a AssetLimits) -> Self {
        let start = Point { total: START, after: 0, stamped_ms: 0 };
        Self {
            limits,
            total: START,
            lowest: start,
            highest: start,
            falls_at_the_peaks_time: false,
            largest_rise: None,
            largest_fall: None,
            breach: None,
        }
    }

    fn take(&mut self, at: usize, item: &Item, step: &Step) {
        let before = self.total;
        self.total = before.plus(step.change);
        let here = Point { total: self.total, after: at + 1, stamped_ms: item.record.stamped_ms };
        if self.total <= self.lowest.total {
            self.lowest = here;
        }
        if self.total >= self.highest.total {
            self.highest = here;
            self.falls_at_the_peaks_time = false;
        }
        self.falls_at_the_peaks_time |=
            self.total < before && here.stamped_ms == self.highest.stamped_ms;
        for (largest, size, from) in [
            (&mut self.largest_rise, self.total.minus(self.lowest.total), self.lowest),
            (&mut self.largest_fall, self.highest.total.minus(self.total), self.highest),
        ] {
            if size > largest.map_or(Total::default(), |(size, _)| size) {
                *largest = Some((size, Run { first: from.after, last: at }));
            }
        }
        let mut extremes = [self.lowest, self.highest].into_iter();
        let first = extremes.find(|point| is_too_far(self.limits, point.total, self.total));
        self.breach = self.breach.or(first.map(|point| Run { first: point.after, last: at }));
    }

    /// Whether the whole batch breaks a limit, and so hides nothing.
    fn is_rejected(&self) -> bool {
        is_too_far(self.limits, START, self.total)
    }

    fn may_hide_a_peak(&self) -> bool {
        self.limits.most_owed.is_some() && self.highest.total > self.total.max(START)
    }
}
