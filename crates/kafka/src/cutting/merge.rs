//! Puts the partitions' records into one order, as near as it can to that in which they were sent.
//!
//! Only speed depends on it. A cut in that order seldom has a debit without its credit, and each
//! that does costs a rejection.

use std::collections::VecDeque;
use std::time::Duration;

use rootbook_books::Columns;

use super::event::{Event, EventId};
use super::period::PERIOD;
use super::places::Place;
use super::trail::Trail;

/// How much later than a record one that was sent before it may reach another partition.
const SKEW: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub offset: u64,
    /// Of the event's id and its time, which tell nothing of any balance.
    pub checksum: u32,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub offset: u64,
    /// The producer's or the broker's, in milliseconds since 1970. Every connector reads the same.
    pub(super) stamped_ms: i64,
    /// The same, but never far ahead of our clock. In a queue it never falls.
    pub time_ms: i64,
    /// By the reader's stopwatch.
    pub arrived: Duration,
    /// Whether its partition was seen to end just before, so that it is about as old as its arrival.
    pub(super) was_seen_to_come: bool,
    /// Or what is wrong with it.
    pub event: Result<Event, String>,
    /// Its fingerprint's, with its id and without. Which events are refused depends on the release and
    /// on `--columns`, and 0.4.0 left out the id of one that it refused.
    pub(super) checksums: [u32; 2],
    /// Of its time and all of its bytes. No note has it.
    pub(super) contents_checksum: u32,
}

impl Record {
    /// `latest_ms` is the latest that it can have been sent. A time beyond that would starve its partition.
    pub fn new(
        offset: u64,
        time_ms: i64,
        latest_ms: i64,
        arrived: Duration,
        (value, columns): (&[u8], &Columns),
    ) -> Self {
        let event = Event::parse(value, columns);
        let checksum = |id: Option<EventId>| {
            let mut checksum = crc32fast::Hasher::new();
            checksum.update(&id.map_or([0; 16], |id| id.0));
            checksum.update(&time_ms.to_le_bytes());
            checksum
        };
        let id = event.as_ref().ok().map(|event| event.id);
        let mut contents = checksum(id);
        contents.update(value);
        let contents_checksum = contents.finalize();
        let checksums = [id.or_else(|| EventId::of(value)), None].map(|id| checksum(id).finalize());
        Self {
            offset,
            stamped_ms: time_ms,
            time_ms: time_ms.min(latest_ms),
            arrived,
            was_seen_to_come: false,
            event,
            checksums,
            contents_checksum,
        }
    }

    /// With the broker's time in place of its own. The checksums stay, since older notes have them.
    pub fn stamped(self, time_ms: i64, latest_ms: i64) -> Self {
        Self { stamped_ms: time_ms, time_ms: time_ms.min(latest_ms), ..self }
    }

    pub(super) fn fingerprint(&self) -> Fingerprint {
        Fingerprint { offset: self.offset, checksum: self.checksums[0] }
    }

    /// An event with no rows takes room too.
    fn weight(&self) -> usize {
        1 + self.event.as_ref().map_or(0, Event::row_count)
    }
}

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
    /// The later of that and the last record's arrival.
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

/// The oldest record, unless an older one may still come. Those up to `reached_ms` are overdue.
pub(super) fn next(queues: &[Queue], reached_ms: Option<i64>) -> Option<(Place, &Record)> {
    let fronts = queues.iter().enumerate().filter_map(|(at, queue)| Some((at, queue.front()?)));
    let (partition, record) = fronts.min_by_key(|(_, it)| (it.time_ms, it.arrived))?;
    let has_no_older =
        |queue: &Queue| queue.front().is_some() || queue.was_at_end >= Some(record.arrived + SKEW);
    let is_next = Some(record.time_ms) <= reached_ms || queues.iter().all(has_no_older);
    is_next.then_some((Place { partition, offset: record.offset }, record))
}
