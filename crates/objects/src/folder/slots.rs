//! Slots in a folder, as records in segments.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::Disk;

use super::births::Births;
use super::record::Record;
use super::root::Folder;
use super::segment::{Bounds, Segment, damage};
use crate::error::StoreError;
use crate::search::Search;
use crate::slots::{Claim, Place, Slots, check_size};

/// Part of the stored format. Seven years at two slots a second are 4,400 segments.
const SEGMENT_SLOTS: u64 = 100_000;
/// More than are taken in the half minute for which Linux leaves a write in memory.
const UNSYNCED_SLOTS: u64 = 20_000;
/// More than are taken between two notes of the files' births.
const UNNOTED_SLOTS: u64 = 20_000;

/// The folder must be on a local file system: appends over NFS can overwrite each other.
pub struct FolderSlots {
    folder: Folder,
    segment_slots: u64,
    has_refilled: Arc<AtomicBool>,
    /// The slot of this handle's last record, unless that is known to have lost or failed.
    newest_appended: Arc<Mutex<Option<u64>>>,
}

impl FolderSlots {
    pub fn new(folder: Folder) -> Self {
        let (has_refilled, newest_appended) = Default::default();
        Self { folder, segment_slots: SEGMENT_SLOTS, has_refilled, newest_appended }
    }

    /// Lets a test reach the end of a segment.
    #[cfg(feature = "in-memory")]
    pub fn with_segments_of(folder: Folder, segment_slots: u64) -> Self {
        Self { segment_slots, ..Self::new(folder) }
    }

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(Segments<'_>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let slots_each = self.segment_slots;
        let has_refilled = self.has_refilled.clone();
        let job = move |root: Arc<dyn Disk>| {
            let segments = Segments { root: &*root, slots_each };
            if !has_refilled.swap(true, Relaxed) {
                let _no_answer_rests_on_them = segments.refill(UNSYNCED_SLOTS);
            }
            job(segments)
        };
        self.folder.run(job).await
    }

    /// With those of the newest slots only, since a tool may copy only the files that differ.
    async fn with_births<T: Default + Send + 'static>(
        &self,
        job: fn(&Births, &dyn Disk) -> io::Result<T>,
    ) -> Result<T, StoreError> {
        let Some(path) = self.folder.path() else { return Ok(T::default()) };
        self.run(move |segments| {
            let Some(last) = segments.last(0)? else { return Ok(T::default()) };
            let newest =
                [last.saturating_sub(UNNOTED_SLOTS), last].map(|it| segments.bounds_of(it));
            job(&Births::of(&path, &newest)?, segments.root)
        })
        .await
    }
}

struct Segments<'a> {
    root: &'a dyn Disk,
    slots_each: u64,
}

impl Segments<'_> {
    fn bounds_of(&self, slot: u64) -> Bounds {
        Bounds { first: slot - slot % self.slots_each, slots: self.slots_each }
    }

    fn segment_of(&self, slot: u64) -> io::Result<Option<Segment>> {
        let bounds = self.bounds_of(slot);
        let next = self.bounds_of(slot.saturating_add(self.slots_each));
        match Segment::open(self.root, bounds)? {
            // Both may have been made since the first look.
            None if Segment::open(self.root, next)?.is_some() => {
                Segment::open(self.root, bounds)?.map(Some).ok_or_else(|| damage(bounds, "is lost"))
            }
            found => Ok(found),
        }
    }

    fn read(&self, slot: u64) -> io::Result<Option<Bytes>> {
        let Some(segment) = self.segment_of(slot)? else { return Ok(None) };
        Ok(segment.winner(slot)?.map(|record| record.contents))
    }

    fn claim(&self, own: &Record, appended: impl FnOnce()) -> io::Result<Claim> {
        if own.slot > 0 && self.read(own.slot - 1)?.is_none() {
            return Ok(Claim::NoPredecessor);
        }
        let segment = match self.segment_of(own.slot)? {
            Some(segment) => segment,
            None => Segment::make(self.root, self.bounds_of(own.slot))?,
        };
        if let Some(winner) = segment.winner(own.slot)? {
            return Ok(Claim::Held(winner.contents));
        }
        let winner = segment.contend(own, appended)?;
        let is_own = winner.mark == own.mark && winner.contents == own.contents;
        Ok(if is_own { Claim::Won } else { Claim::Held(winner.contents) })
    }

    /// Gives each file what it lacks of the `newest` slots, and of every segment that has lost a file.
    fn refill(&self, newest: u64) -> io::Result<()> {
        let end = self.last(0)?.map_or(0, |last| last + 1);
        for first in (0..end).step_by(self.slots_each as usize) {
            let won = first..end.min(first + self.slots_each);
            let _the_others_may_be_sound = self.segment_of(first).and_then(|segment| {
                let Some(segment) = segment else { return Ok(()) };
                let has_lost = segment.shows_a_loss(&won, end)?;
                let start = if has_lost { first } else { end.saturating_sub(newest).max(first) };
                segment.refill(start..won.end)
            });
        }
        Ok(())
    }

    fn last(&self, hint: u64) -> io::Result<Option<u64>> {
        let mut search = Search::near(hint);
        while let Some(slot) = search.question() {
            search.learn(slot, self.read(slot)?.is_some());
        }
        Ok(search.last())
    }
}

#[async_trait]
impl Slots for FolderSlots {
    async fn claim(&self, slot: u64, bytes: Bytes) -> Result<Claim, StoreError> {
        check_size(&bytes)?;
        let record = Record { slot, mark: self.folder.random(), contents: bytes };
        let newest_appended = self.newest_appended.clone();
        self.run(move |segments| {
            let claim = segments.claim(&record, || *newest_appended.lock() = Some(slot));
            if !matches!(claim, Ok(Claim::Won)) {
                newest_appended.lock().take_if(|appended| *appended == slot);
            }
            claim
        })
        .await
    }

    /// A reader finds the slot in the index a whole sync before its claim ends.
    fn has_made_unsynced(&self, slot: u64) -> bool {
        *self.newest_appended.lock() == Some(slot)
    }

    async fn read(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        self.run(move |segments| segments.read(slot)).await
    }

    async fn last(&self, at_least: u64) -> Result<Option<u64>, StoreError> {
        self.run(move |segments| segments.last(at_least)).await
    }

    async fn place(&self) -> Result<Place, StoreError> {
        self.run(|_| Ok(Place::Folder)).await
    }

    async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        self.with_births(Births::are_of_copies).await
    }

    async fn note_servers(&self, newest: u64) -> Result<(), StoreError> {
        if self.folder.is_on_a_real_disk() && self.read(newest).await?.is_some() {
            self.with_births(Births::note).await?;
            self.run(|segments| segments.refill(0)).await?;
        }
        Ok(())
    }

    fn is_outside(&self) -> bool {
        false
    }
}
