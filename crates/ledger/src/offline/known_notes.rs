//! What logs and slots say of the batches' notes, which no delta cache has.

use rootbook_protocol::{BatchNumber, Header, HeaderHash};
use rootbook_submit::{LastNote, Note};

use crate::rules::slot::Slot;

#[derive(Clone, Default)]
pub struct KnownNotes {
    /// The last note as of a batch that was certainly published.
    published: Vec<(BatchNumber, LastNote)>,
    /// The same as of a seal, which a later leader may have voided.
    sealed: Vec<(HeaderHash, LastNote)>,
}

impl KnownNotes {
    pub fn in_slot(slot: &Slot) -> Self {
        let newest = slot.newest().map_or(BatchNumber::GENESIS, |saved| saved.batch);
        Self { published: vec![(newest, slot.last_note())], sealed: Vec::new() }
    }

    pub(super) fn add_published(&mut self, batch: BatchNumber, last: LastNote) {
        self.published.push((batch, last));
    }

    pub(super) fn add_sealed(&mut self, header: HeaderHash, last: LastNote) {
        self.sealed.push((header, last));
    }

    pub fn extend(&mut self, other: Self) {
        self.published.extend(other.published);
        self.sealed.extend(other.sealed);
    }

    /// The ledger's last note as of the batch with this header.
    pub fn last_at(&self, header: &Header) -> LastNote {
        let published = self.published.iter().filter(|(batch, _)| *batch == header.batch);
        let mut known = published.map(|(_, last)| last).chain(self.sealed_as(header));
        known.find(|last| **last != LastNote::Lost).cloned().unwrap_or(LastNote::Lost)
    }

    /// The batch's own.
    pub fn of(&self, header: &Header) -> Option<&Note> {
        let published = self.published.iter().map(|(_, last)| last);
        published.chain(self.sealed_as(header)).find_map(|last| match last {
            LastNote::Saved(it) if (it.batch, it.id) == (header.batch, header.id) => Some(&it.note),
            _ => None,
        })
    }

    fn sealed_as(&self, header: &Header) -> impl Iterator<Item = &LastNote> {
        let hash = header.hash();
        self.sealed.iter().filter(move |(sealed, _)| *sealed == hash).map(|(_, last)| last)
    }
}
