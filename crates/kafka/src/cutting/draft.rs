//! The batch that is being made.

use std::collections::HashMap;

use super::cover::Openings;
use super::event::{Event, EventId};
use super::item::{Fate, Item, Source};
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
    pub openings: Openings,
}

impl Draft {
    pub fn push(&mut self, item: Item) {
        let Place { partition, offset } = item.place;
        if item.source == Source::Queue {
            self.reached_ms = self.reached_ms.max(Some(item.record.time_ms));
        }
        if let Ok(event) = &item.record.event {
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

    /// The offsets that it has taken from a partition's queue, in order.
    pub fn taken(&self, partition: usize) -> impl Iterator<Item = u64> {
        let is_taken =
            move |item: &&Item| item.place.partition == partition && item.source == Source::Queue;
        self.items.iter().filter(is_taken).map(|item| item.place.offset)
    }
}
