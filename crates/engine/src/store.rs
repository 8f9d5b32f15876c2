//! The folder of segments, from which slices are opened.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rootbook_hash::{Hashable, Lanes};
use rootbook_io::Disk;
use rootbook_protocol::{SliceRange, Slicing};

use crate::budget::{Budget, Load};
use crate::leaves::Keeping;
use crate::overlay::Overlay;
use crate::prefix::Prefix;
use crate::segment::{Piece, file_name};
use crate::{Error, Settings};

/// Cheap to make and to clone.
#[derive(Clone)]
pub struct Store {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) slicing: Slicing,
    /// How many slices share the memory.
    pub(crate) slices_held: u64,
    pub(crate) first_slice: usize,
    pub(crate) settings: Settings,
    pub(crate) keeping: Option<Arc<Keeping>>,
    pub(crate) lanes: Lanes,
    pub(crate) overlay_bytes: Arc<AtomicU64>,
    /// In changes, as the owner has last [fitted](crate::Backlog::fit) it.
    pub(crate) longest_cycle: Arc<AtomicU64>,
}

impl Store {
    /// A store in a folder of its own, for a node that holds the slices `held`.
    pub fn new(
        disk: Arc<dyn Disk>,
        slicing: Slicing,
        held: SliceRange,
        settings: Settings,
    ) -> Self {
        let slices_held = held.slices().count() as u64;
        Self {
            disk,
            slicing,
            slices_held,
            first_slice: held.first(),
            settings,
            keeping: None,
            lanes: Lanes::fastest(),
            overlay_bytes: Arc::default(),
            longest_cycle: Arc::new(u64::MAX.into()),
        }
    }

    /// The name of a slice's segment in the store's folder.
    pub fn file_name(slice: usize) -> String {
        file_name(slice)
    }

    /// The same store on another hashing back end.
    pub fn with_lanes(self, lanes: Lanes) -> Self {
        Self { lanes, ..self }
    }

    /// A slice's segment, with only its framing read so far. It tells the batch at which
    /// [`Self::open`] would land, and reads records without building a tree.
    pub fn piece<R: Hashable>(&self, slice: usize) -> Result<Piece<R>, Error> {
        let file = self.disk.open(&file_name(slice)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NoSegment { slice },
            _ => Error::Io(error),
        })?;
        Piece::open(file, self.slicing, slice)
    }

    /// A slice at batch 0, which earlier releases kept under a second name until they had pinned it.
    pub fn genesis<R: Hashable>(&self, slice: usize) -> Result<Option<Piece<R>>, Error> {
        match self.disk.open(&genesis_name(slice)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => Piece::open(file?, self.slicing, slice).map(Some),
        }
    }

    /// The memory for changes that are not yet compacted, in all the slices opened from it and its
    /// clones.
    pub fn overlay_bytes(&self) -> u64 {
        self.overlay_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn changes_in_a_cycle(&self, budget: Budget) -> u64 {
        budget.changes_in_a_cycle.min(self.longest_cycle.load(Ordering::Relaxed))
    }

    pub(crate) fn prefix(&self, slice: usize) -> Prefix {
        Prefix::of_slice(self.slicing, slice)
    }

    /// The budget for a slice of `count` entries, if it may keep a tree of so many `levels`. The slack
    /// keeps a slice that hovers at one size from going back and forth.
    pub(crate) fn budget_with_levels<R: Hashable>(
        &self,
        count: u64,
        levels: u32,
    ) -> Option<Budget> {
        let near = [count, count / 8 * 7, count / 2 * 3].map(|it| self.budget::<R>(it));
        let budget = near.into_iter().find(|budget| budget.levels == levels)?;
        Some(Budget { entries: count, ..budget })
    }

    /// The budget for a slice of `count` entries, taking the others to be as large.
    pub(crate) fn budget<R: Hashable>(&self, count: u64) -> Budget {
        let (memory_mib, slices) = self.left_for_records::<R>(count);
        let share = |batch: u64| (batch * slices).div_ceil(self.slicing.count() as u64);
        let largest_batch = self.settings.largest_batch.min(u32::MAX.into());
        let load = Load {
            slices,
            entries: count * slices,
            record_bytes: R::BYTES as u64,
            change_bytes: Overlay::<R>::CHANGE_BYTES as u64,
            usual_batch: share(largest_batch.min(self.settings.usual_batch)),
            largest_batch: share(largest_batch),
        };
        Budget::new(&Settings { memory_mib, ..self.settings.clone() }, load)
    }
}

fn genesis_name(slice: usize) -> String {
    format!("{}.genesis", file_name(slice))
}
