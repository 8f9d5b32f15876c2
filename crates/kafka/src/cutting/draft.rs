//! The batch that is being made.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::event::{Event, EventId};
use super::held::Entry;
use super::merge::Record;
use super::places::Place;

#[derive(Default)]
pub(super) struct Draft {
    /// In the order in which their rows are sent.
    pub items: Vec<Item>,
    /// The checksum of the first item with each id.
    pub ids: HashMap<EventId, u32>,
    /// Of the items, whether or not they are in.
    pub rows: usize,
    /// The newest time of an item.
    pub reached_ms: Option<i64>,
    /// How many runs of repeats the note may have to list.
    pub repeat_runs: usize,
    /// The offset of each partition's last repeat.
    pub last_repeats: HashMap<usize, u64>,
    pub rejections: u32,
    /// How often each entry has been found overdrawn.
    overdrafts: HashMap<Entry, u32>,
}

pub(super) struct Item {
    pub place: Place,
    pub source: Source,
    pub fate: Fate,
}

pub(super) enum Source {
    Queue(Record),
    Holds(Event),
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Fate {
    In,
    /// No credit has come for it, and it is in only to see whether all that is held now fits together.
    OnTrial,
    Held(Entry),
    Repeat {
        has_other_rows: bool,
    },
    Skipped,
}

impl Item {
    pub fn event(&self) -> Option<&Event> {
        match &self.source {
            Source::Queue(record) => record.event.as_ref().ok(),
            Source::Holds(event) => Some(event),
        }
    }

    /// Its event, if that is sent.
    pub fn sent(&self) -> Option<&Event> {
        self.event().filter(|_| matches!(self.fate, Fate::In | Fate::OnTrial))
    }
}

impl Draft {
    pub fn push(&mut self, item: Item) {
        let Place { partition, offset } = item.place;
        if let Source::Queue(record) = &item.source {
            self.reached_ms = self.reached_ms.max(Some(record.time_ms));
        }
        if let Some(event) = item.event() {
            self.ids.entry(event.id).or_insert(event.checksum);
        }
        self.rows += item.sent().map_or(0, Event::row_count);
        if matches!(item.fate, Fate::Repeat { .. })
            && self.last_repeats.insert(partition, offset).is_none_or(|last| last + 1 < offset)
        {
            self.repeat_runs += 1;
        }
        self.items.push(item);
    }

    /// The offsets that it has taken from a partition's queue and not skipped, in order.
    pub fn unskipped(&self, partition: usize) -> impl Iterator<Item = u64> {
        let is_taken = move |item: &&Item| {
            item.place.partition == partition
                && matches!(item.source, Source::Queue(_))
                && item.fate != Fate::Skipped
        };
        self.items.iter().filter(is_taken).map(|item| item.place.offset)
    }

    /// The item that has a row of the last attempt, and that row's entry.
    pub fn find_row(&self, mut row: usize) -> Option<(usize, Entry)> {
        for (at, item) in self.items.iter().enumerate() {
            let Some(event) = item.sent() else { continue };
            match event.rows().nth(row) {
                Some(row) => return Some((at, (row.account.to_owned(), row.asset))),
                None => row -= event.row_count(),
            }
        }
        None
    }

    /// Holds back the largest debit of an overdrawn entry, or twice as many as the last time. The
    /// ledger does not say by how much it is short.
    pub fn hold_debits(&mut self, entry: Entry, named: usize) {
        let debit = |(at, item): (usize, &Item)| {
            let amount = item.sent()?.net_debit(&entry.0, entry.1);
            (amount > 0).then_some(Reverse((amount, at)))
        };
        let mut debits = Vec::from_iter(self.items.iter().enumerate().filter_map(debit));
        debits.sort_unstable();
        if debits.is_empty() {
            // Its sums are too large to compare.
            debits.push(Reverse((0, named)));
        }
        let times = self.overdrafts.entry(entry.clone()).or_default();
        for Reverse((_, at)) in debits.into_iter().take(2usize.saturating_pow(*times)) {
            self.items[at].fate = Fate::Held(entry.clone());
        }
        *times += 1;
    }
}
