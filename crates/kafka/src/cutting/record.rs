//! A committed record of a topic, with its event and its times.

use std::time::Duration;

use rootbook_books::Columns;

use super::event::{Event, EventId};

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
    pub(super) fn weight(&self) -> usize {
        1 + self.event.as_ref().map_or(0, Event::row_count)
    }
}
