//! The ids of the events that saved batches have most recently passed.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::event::{Event, EventId};
use super::places::Place;

/// What it has follows from the topic and the last cut, so a new connector can build it again. Only the
/// ids of events that have expired must be kept for that.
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

/// All that is remembered of an event.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeptId {
    pub(super) offset: u64,
    id: [u8; 16],
    checksum: u32,
}

impl Window {
    /// By offset.
    pub fn ids(&self, partition: usize) -> impl Iterator<Item = KeptId> {
        let kept = |&(offset, id): &(u64, EventId)| KeptId {
            offset,
            id: id.0,
            checksum: self.known[&id].checksum,
        };
        self.order.get(partition).into_iter().flatten().map(kept)
    }

    pub fn checksum_of(&self, id: EventId) -> Option<u32> {
        self.known.get(&id).map(|known| known.checksum)
    }

    pub fn remember(&mut self, place: Place, event: &Event) {
        let kept = KeptId { offset: place.offset, id: event.id.0, checksum: event.checksum };
        self.recall(place.partition, kept);
    }

    pub fn recall(&mut self, partition: usize, KeptId { offset, id, checksum }: KeptId) {
        if self.order.len() <= partition {
            self.order.resize_with(partition + 1, VecDeque::new);
        }
        self.order[partition].push_back((offset, EventId(id)));
        self.known.entry(EventId(id)).or_insert(Known { checksum, copies: 0 }).copies += 1;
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
