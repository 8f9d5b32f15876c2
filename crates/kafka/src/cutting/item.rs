//! A record in the batch that is being made, and what becomes of it.

use super::event::Event;
use super::held::Entry;
use super::places::Place;
use super::record::Record;
use super::skips::Skip;

pub(super) struct Item {
    pub place: Place,
    pub record: Record,
    pub source: Source,
    pub fate: Fate,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Source {
    Queue,
    /// With the entry that it still waits for, if it is in only to see whether all now fits together.
    Holds(Option<Entry>),
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Fate {
    In,
    /// With the entry that it waits for, or none if the next batch should try it.
    Held(Option<Entry>),
    Repeat {
        has_other_rows: bool,
    },
    Skipped,
}

impl Item {
    /// Its event, if that is sent.
    pub fn sent(&self) -> Option<&Event> {
        self.record.event.as_ref().ok().filter(|_| self.fate == Fate::In)
    }

    pub fn skip(&self) -> Skip {
        Skip::of_event(self.place.partition, &self.record)
    }
}
