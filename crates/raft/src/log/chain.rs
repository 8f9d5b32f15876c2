//! The log's entries as memory knows them: every id and head, and the newest bodies.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;

use super::file::LogFile;
use super::record::{HEADER_BYTES, Kind, Logged};
use crate::adapter::convert;
use crate::{LogId, Members};

#[derive(Clone)]
pub struct Place {
    pub file: Arc<LogFile>,
    pub offset: u64,
}

#[derive(Clone)]
pub struct Slot {
    pub id: LogId,
    pub kind: Kind,
    pub head: Bytes,
    pub body_bytes: u64,
    /// Dropped only once the entry has a place.
    pub body: Option<Bytes>,
    /// Set once the entry is synced.
    pub place: Option<Place>,
    /// The size of all slots before it, counted from any earlier one. The chain sets it.
    pub(super) bytes_before: u64,
}

impl Slot {
    pub fn size(&self) -> u64 {
        (HEADER_BYTES + self.head.len()) as u64 + self.body_bytes
    }

    pub fn with_body(&self, body: Bytes) -> Logged {
        Logged { id: self.id, kind: self.kind, head: self.head.clone(), body }
    }

    pub fn cached(&self) -> Option<Logged> {
        let body = self.body.clone().or_else(|| (self.body_bytes == 0).then(Bytes::new))?;
        Some(self.with_body(body))
    }

    fn cached_bytes(&self) -> u64 {
        self.body.as_ref().map_or(0, |_| self.body_bytes)
    }
}

impl From<Logged> for Slot {
    fn from(Logged { id, kind, head, body }: Logged) -> Self {
        let body_bytes = body.len() as u64;
        Self { id, kind, head, body_bytes, body: Some(body), place: None, bytes_before: 0 }
    }
}

#[derive(Default)]
pub struct Chain {
    /// The entry before the first slot.
    base: Option<LogId>,
    slots: VecDeque<Slot>,
    /// What the slots that list the members say, by index.
    changes: Vec<(u64, Members)>,
    cached_bytes: u64,
    /// No slot before this index has a cached body.
    cached_from: u64,
}

impl Chain {
    pub fn after(base: LogId) -> Self {
        Self { base: Some(base), ..Self::default() }
    }

    pub fn base(&self) -> Option<LogId> {
        self.base
    }

    pub fn last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.id).or(self.base)
    }

    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots(index..index.saturating_add(1)).next()
    }

    /// Those of `indexes` that are here.
    pub fn slots(&self, indexes: Range<u64>) -> impl DoubleEndedIterator<Item = &Slot> {
        self.slots
            .range(self.position(indexes.start)..self.position(indexes.end.max(indexes.start)))
    }

    /// How many of `indexes` are here, and their size, without a walk.
    pub fn measure(&self, indexes: Range<u64>) -> (u64, u64) {
        let mut slots = self.slots(indexes);
        let Some(first) = slots.next() else { return (0, 0) };
        let last = slots.next_back().unwrap_or(first);
        (last.id.index - first.id.index + 1, last.bytes_before + last.size() - first.bytes_before)
    }

    pub fn id_at(&self, index: u64) -> Option<LogId> {
        self.slot(index).map(|slot| slot.id).or(self.base.filter(|base| base.index == index))
    }

    /// The last list of members among `indexes`.
    pub fn members(&self, indexes: RangeInclusive<u64>) -> Option<&Members> {
        self.changes.iter().rfind(|(index, _)| indexes.contains(index)).map(|(_, members)| members)
    }

    /// The change of members before the last. It is committed, or no leader would have made the next.
    pub fn settled_change(&self) -> Option<LogId> {
        self.id_at(self.changes.iter().nth_back(1)?.0)
    }

    /// By Raft's log matching rule, holding an entry means agreeing on all before it.
    pub fn holds(&self, id: LogId) -> bool {
        self.id_at(id.index) == Some(id)
    }

    /// Appends, in place of any entry at or after the slot's index.
    pub fn push(&mut self, mut slot: Slot) {
        self.remove(self.position(slot.id.index)..self.slots.len());
        self.cached_from = self.cached_from.min(slot.id.index);
        let follows = self.last().is_none_or(|last| last.index + 1 == slot.id.index);
        assert!(follows, "entry {} would leave a hole in the log", slot.id);
        if slot.kind == Kind::Membership {
            self.changes.push((slot.id.index, convert::members(&convert::decode(&slot.head))));
        }
        self.cached_bytes += slot.cached_bytes();
        slot.bytes_before = self.slots.back().map_or(0, |last| last.bytes_before + last.size());
        self.slots.push_back(slot);
    }

    pub fn purge(&mut self, through: LogId) {
        if self.base.is_none_or(|base| base.index < through.index) {
            self.remove(0..self.position(through.index + 1));
            self.base = Some(through);
        }
    }

    /// Makes the chain one that includes a committed entry, by starting afresh if it must.
    pub fn include(&mut self, committed: LogId) {
        if !self.holds(committed) {
            *self = Self::after(committed);
        }
    }

    /// Notes that an entry is synced, unless it was truncated meanwhile.
    pub fn place(&mut self, id: LogId, place: Place) {
        let position = self.position(id.index);
        if let Some(slot) = self.slots.get_mut(position).filter(|slot| slot.id == id) {
            slot.place = Some(place);
        }
    }

    /// Forgets the oldest synced bodies until the rest fit in `budget`.
    pub fn evict(&mut self, budget: u64) {
        let start = self.position(self.cached_from);
        for slot in self.slots.range_mut(start..) {
            if self.cached_bytes <= budget || slot.place.is_none() {
                break;
            }
            self.cached_bytes -= slot.cached_bytes();
            self.cached_from = slot.id.index + 1;
            slot.body = None;
        }
    }

    /// How many slots come before `index`.
    fn position(&self, index: u64) -> usize {
        let first = self.slots.front().map_or(0, |slot| slot.id.index);
        index.saturating_sub(first).min(self.slots.len() as u64) as usize
    }

    fn remove(&mut self, positions: Range<usize>) {
        self.cached_bytes -=
            self.slots.drain(positions).map(|slot| slot.cached_bytes()).sum::<u64>();
        let kept = self.slots.front().zip(self.slots.back());
        let kept = kept.map_or(0..0, |(first, last)| first.id.index..last.id.index + 1);
        self.changes.retain(|(index, _)| kept.contains(index));
    }
}
