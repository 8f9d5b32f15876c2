//! The ids of the events that saved batches have most recently passed.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use super::event::{Event, EventId};
use super::places::Place;

/// What it has follows from the topic and the last cut alone, so a new connector can build it again.
#[derive(Default)]
pub(super) struct Window {
    known: HashMap<EventId, Known>,
    /// For each partition, by offset.
    order: Vec<VecDeque<(u64, EventId)>>,
}

struct Known {
    checksum: u32,
    copies: u32,
}

impl Window {
    pub fn checksum_of(&self, id: EventId) -> Option<u32> {
        self.known.get(&id).map(|known| known.checksum)
    }

    pub fn remember(&mut self, place: Place, event: &Event) {
        if self.order.len() <= place.partition {
            self.order.resize_with(place.partition + 1, VecDeque::new);
        }
        self.order[place.partition].push_back((place.offset, event.id));
        let first = Known { checksum: event.checksum, copies: 0 };
        self.known.entry(event.id).or_insert(first).copies += 1;
    }

    pub fn forget_below(&mut self, place: Place) {
        let Some(order) = self.order.get_mut(place.partition) else { return };
        while let Some((_, id)) = order.pop_front_if(|(offset, _)| *offset < place.offset) {
            if let Entry::Occupied(mut known) = self.known.entry(id) {
                known.get_mut().copies -= 1;
                if known.get().copies == 0 {
                    known.remove();
                }
            }
        }
    }
}
