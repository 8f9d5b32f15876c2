//! Puts the partitions' records into one order, as near as it can to that in which they were sent.
//!
//! Only speed depends on it. A cut in that order seldom has a debit without its credit, and each
//! that does costs a rejection.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::period::PERIOD;
use super::places::Place;
use super::record::Record;
use super::trail::Trail;

/// How much later than a record one that was sent before it may reach another partition.
const SKEW: Duration = Duration::from_millis(20);

/// The records of one partition that no batch has taken.
#[derive(Default)]
pub(super) struct Queue {
    records: VecDeque<Record>,
    weight: usize,
    latest_ms: i64,
    /// Every record below this has been read.
    pub read_to: u64,
    /// When a fetch last began that reached the partition's end.
    pub was_at_end: Option<Duration>,
    /// The latest of that, the last record's arrival, and the last time that it was too full to ask for.
    pub was_heard: Option<Duration>,
    /// Whether a transaction that stays open hides later events.
    pub is_blocked: bool,
    pub trail: Trail,
}

impl Queue {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn front(&self) -> Option<&Record> {
        self.records.front()
    }

    /// Where the records that are taken end. Transactions leave offsets that no record has.
    pub fn taken_to(&self) -> u64 {
        self.front().map_or(self.read_to, |record| record.offset)
    }

    pub fn push(&mut self, mut record: Record) {
        record.time_ms = record.time_ms.max(self.latest_ms);
        self.latest_ms = record.time_ms;
        record.was_seen_to_come = self.was_at_end.is_some_and(|at| record.arrived <= at + PERIOD);
        self.was_heard = self.was_heard.max(Some(record.arrived));
        self.weight += record.weight();
        self.records.push_back(record);
    }

    pub fn put_back(&mut self, record: Record) {
        self.weight += record.weight();
        self.records.push_front(record);
    }

    pub fn pop_below(&mut self, end: u64) -> Option<Record> {
        let record = self.records.pop_front_if(|record| record.offset < end)?;
        self.weight -= record.weight();
        Some(record)
    }
}

/// The oldest record of a partition that is not `paused`, unless an older one may still come. Those up to `reached_ms` are overdue.
pub(super) fn next<'a>(
    queues: &'a [Queue],
    paused: &BTreeSet<usize>,
    reached_ms: Option<i64>,
) -> Option<(Place, &'a Record)> {
    let fronts = queues.iter().enumerate().filter(|(at, _)| !paused.contains(at));
    let fronts = fronts.filter_map(|(at, queue)| Some((at, queue.front()?)));
    let (partition, record) = fronts.min_by_key(|(_, it)| (it.time_ms, it.arrived))?;
    let has_no_older =
        |queue: &Queue| queue.front().is_some() || queue.was_at_end >= Some(record.arrived + SKEW);
    let is_next = Some(record.time_ms) <= reached_ms || queues.iter().all(has_no_older);
    is_next.then_some((Place { partition, offset: record.offset }, record))
}
