//! The anchor's numbered slots.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::StoreError;
use crate::linked::Link;

pub const MAX_SLOT_BYTES: usize = 32 << 20;

#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    Won,
    /// The slot was taken already, and holds these bytes. They may equal the caller's.
    Held(Bytes),
    /// The slot before is certainly absent, as in an anchor that was emptied or shortened. Should
    /// the lost slots be put back, the claim may turn out to have landed.
    NoPredecessor,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// It can go back in time, or be copied, with the machine that it is on.
    Folder,
    /// The text is the same for every node, and differs for a copy of the anchor. A second line may
    /// have appeared since the anchor was founded, as when a bucket begins to keep versions.
    Outside(String),
}

/// What one handle has seen of a slot, which spares another a read before it claims the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting(pub(crate) Link);

/// Slots are numbered from 0 with no gaps, written once and never deleted. Calls are linearizable,
/// and whatever one returns is durable, whoever wrote it.
///
/// A claim whose future is dropped may still land.
#[async_trait]
pub trait Slots: Send + Sync {
    async fn claim(&self, slot: u64, bytes: Bytes) -> Result<Claim, StoreError>;

    /// Whether this handle's claim has made the slot, and then had to wait for a sync. Another may see
    /// the slot count before that claim ends. This says nothing of what the slot holds now.
    fn has_made_unsynced(&self, _slot: u64) -> bool {
        false
    }

    /// Whether a claim that meets a read of its slot loses far more time than that read takes.
    fn locks_names(&self) -> bool {
        false
    }

    /// `None` if the slot is free.
    async fn read(&self, slot: u64) -> Result<Option<Bytes>, StoreError>;

    /// [`Self::read`] in one request, which may give a stray or what is not yet durable, or take a lost slot for a free one.
    async fn glance_at(&self, slot: u64) -> Result<Option<Bytes>, StoreError> {
        self.read(slot).await
    }

    /// The highest slot that is taken. `at_least` is only a hint: the cost grows with the logarithm
    /// of its distance from the answer, which may be below it.
    async fn last(&self, at_least: u64) -> Result<Option<u64>, StoreError>;

    /// A later slot than `gap`, from a listing that lacks that one. [`Self::last`] takes a run of lost
    /// objects for the end. A listing may lag, so `None` proves nothing.
    async fn listed_past_gap(&self, _gap: u64) -> Result<Option<u64>, StoreError> {
        Ok(None)
    }

    /// An anchor outside has no identity, and fails with `Damaged`, while it lacks slot 0.
    async fn place(&self) -> Result<Place, StoreError>;

    fn is_outside(&self) -> bool;

    /// Fails if this handle's keys may not write. It takes no slot.
    async fn try_writing(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether the service was made again since its servers were [noted](Self::note_servers), from few of
    /// them or from a copy. It may then lack its last slots. An etcd that cannot show otherwise counts too.
    async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Notes which servers keep the slots now, provided that they have the slot `newest`.
    async fn note_servers(&self, _newest: u64) -> Result<(), StoreError> {
        Ok(())
    }

    /// What the service would not let this handle do beside its claims, and what that risks. Each refusal
    /// is given once.
    fn refused_upkeep(&self) -> Option<StoreError> {
        None
    }

    /// What is at risk, if the last [note](Self::note_servers) had to leave something out.
    fn lack_in_note(&self) -> Option<&'static str> {
        None
    }

    fn newest_sighting(&self) -> Option<Sighting> {
        None
    }

    /// It must come from a handle to the same anchor.
    fn take_sighting(&self, _sighting: Sighting) {}
}

pub fn check_size(bytes: &[u8]) -> Result<(), StoreError> {
    if bytes.len() <= MAX_SLOT_BYTES {
        return Ok(());
    }
    let message = format!("a slot holds {MAX_SLOT_BYTES} bytes at most, not {}", bytes.len());
    Err(StoreError::misconfigured(message))
}
