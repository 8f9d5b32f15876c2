//! Reading and writing the anchor's slots. Whatever is not provably this anchor is an error, and
//! never an empty slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use rootbook_objects::{Claim, Patient, Place, Slots, StoreError, StoreErrorKind};
use rootbook_protocol::{BatchNumber, Digest, LedgerId, sha256};
use rootbook_raft::Term;
use rootbook_submit::SavedNote;

use crate::rules::slot::{AnchorId, Content, FOUNDING_SLOT, Past, SavedBatch, Slot, Unreadable};
use crate::rules::survivors::Survivors;

/// How many slots are read at once.
const READ_AHEAD: u64 = 16;
/// Editions count milliseconds, and terms rise more slowly than this even with a marker each second. So
/// every earlier log ranks below a restored one, even if the anchor is new and knows of none.
const TERMS_A_MILLISECOND: u64 = 1 << 11;

#[derive(Clone, Debug, thiserror::Error)]
pub enum AnchorError {
    #[error("the anchor cannot be used: {0}")]
    Store(#[from] StoreError),
    #[error("the anchor lacks slot {0}, so it has been emptied or put back")]
    Missing(u64),
    #[error(
        "the anchor lacks batch {0}, which a follower or the store holds, so it has been put back"
    )]
    LacksBatch(BatchNumber),
    #[error("slot {0} of the anchor is damaged")]
    Damaged(u64),
    #[error("slot {0} of the anchor was written by a later version")]
    LaterVersion(u64),
    #[error("the store holds the anchor of another ledger, {0}")]
    OtherLedger(LedgerId),
    #[error("the store holds another anchor than the one that this ledger was given")]
    OtherAnchor,
    #[error(
        "the store holds a copy of the anchor, which may lack what the original has since taken"
    )]
    Copy,
    #[error(
        "this anchor was closed, and the next may hold later batches. Run `rootbook anchor found`, which leads to that one"
    )]
    Closed,
}

impl AnchorError {
    pub fn is_damage(&self) -> bool {
        matches!(
            self,
            Self::Damaged(_) | Self::Store(StoreError { kind: StoreErrorKind::Damaged, .. })
        )
    }

    /// Whether the place holds what is left of this very anchor.
    pub fn is_harm(&self) -> bool {
        self.is_damage() || matches!(self, Self::Missing(_) | Self::LacksBatch(_))
    }

    /// With the way on, if the anchor may be beyond mending.
    pub fn with_advice(&self) -> String {
        let flags = match self {
            // A shortened anchor looks sound to anybody who never knew that slot.
            Self::Missing(slot) => format!("--lost --lacks {slot}"),
            _ if self.is_damage() || matches!(self, Self::Copy) => "--lost".to_owned(),
            _ => return self.to_string(),
        };
        format!(
            "{self}. If that cannot be mended, stop the ledger nodes and run `rootbook anchor found {flags}`"
        )
    }
}

#[derive(Clone)]
pub struct Anchor {
    slots: Arc<dyn Slots>,
    ledger: LedgerId,
    id: AnchorId,
    /// As the store last gave it: whole, and then without what it may have gained since the founding.
    place: Arc<Mutex<Option<[Digest; 2]>>>,
}

impl Anchor {
    /// Asks the store nothing.
    pub fn open(slots: Arc<dyn Slots>, ledger: LedgerId, id: AnchorId) -> Self {
        Self { slots, ledger, id, place: Arc::default() }
    }

    /// Safe to repeat: if this ledger has an anchor of that generation there, it gives that one, with
    /// the nonce that it has.
    pub async fn found(
        slots: Arc<dyn Slots>,
        ledger: LedgerId,
        id: AnchorId,
        past: Past<'_>,
    ) -> Result<Self, AnchorError> {
        let reserved = claim(&*slots, Slot::founding(ledger, id, past)).await?;
        if reserved.ledger != ledger {
            return Err(AnchorError::OtherLedger(reserved.ledger));
        } else if reserved.anchor.generation != id.generation {
            return Err(AnchorError::OtherAnchor);
        }
        let anchor = Self::open(slots, ledger, reserved.anchor);
        let [place, _] = anchor.find_place().await?;
        anchor.claim(reserved.placed(place)).await?;
        // A new folder may have yet to be copied to the ledger's machine.
        if anchor.is_outside() {
            let _the_leader_does_it_too = anchor.slots.note_servers(FOUNDING_SLOT).await;
            anchor.slots.lack_in_note().inspect(|lack| tracing::warn!("{lack}"));
        }
        Ok(anchor)
    }

    /// The same anchor, through a store that is [waited for](Patient).
    #[must_use]
    pub fn patient(self) -> Self {
        Self { slots: Arc::new(Patient(self.slots)), ..self }
    }

    pub fn id(&self) -> AnchorId {
        self.id
    }

    /// Whether it is taken not to go back with the ledger's machines, as a folder may.
    pub fn is_outside(&self) -> bool {
        self.slots.is_outside()
    }

    /// Whether it is a folder whose files are copies of those that the ledger last used.
    pub async fn is_a_copied_folder(&self) -> Result<bool, AnchorError> {
        Ok(!self.is_outside() && self.slots.was_rebuilt().await?)
    }

    pub(crate) fn slots(&self) -> &dyn Slots {
        &*self.slots
    }

    /// The last slot. The caller knows that the slot `known` was once taken.
    pub async fn last(&self, known: u64) -> Result<Slot, AnchorError> {
        let known = known.max(FOUNDING_SLOT);
        let last = self.slots.last(known).await?.filter(|last| *last >= known);
        let last = last.ok_or(AnchorError::Missing(known))?;
        self.find_place().await?;
        self.require(last).await
    }

    /// [`Self::last`], for a caller who knows of no recent slot, and so could take a run of lost ones
    /// for the end.
    pub async fn last_past_gaps(&self, known: u64) -> Result<Slot, AnchorError> {
        let last = self.past_gaps(self.last(known).await?).await?;
        Ok(if self.knows_all(&last).await? { last } else { last.doubted() })
    }

    pub(super) async fn past_gaps(&self, mut last: Slot) -> Result<Slot, AnchorError> {
        while let Some(later) = self.slots.listed_past_gap(last.number + 1).await? {
            last = self.last(later).await?;
        }
        Ok(last)
    }

    /// In one request, and so it shows nothing of whether the anchor is sound.
    pub(super) async fn glance_at(&self, number: u64) -> Result<Option<Slot>, AnchorError> {
        let Some(bytes) = self.slots.glance_at(number).await? else { return Ok(None) };
        let slot = decode(number, &bytes)?;
        self.check(&slot).await.map(|()| Some(slot))
    }

    /// Whether nothing was released after the results of `last`, which is the last slot.
    pub(super) async fn knows_all(&self, last: &Slot) -> Result<bool, AnchorError> {
        Ok(last.knows_all && !(self.is_outside() && self.slots.was_rebuilt().await?))
    }

    /// The anchored batches after `batch`, up to the end of `last`, oldest first. Of those before
    /// the founding it knows at most the newest, and those that were [carried](Slot::carried).
    pub async fn saved_after(
        &self,
        batch: BatchNumber,
        last: &Slot,
    ) -> Result<Vec<SavedBatch>, AnchorError> {
        let mut saved = BTreeMap::new();
        self.walk_back(batch, last, |slot| {
            let known = slot.saved().chain(slot.carried.iter().copied());
            let founded_at = slot.newest().filter(|_| slot.number == 0);
            saved.extend(known.chain(founded_at).map(|it| (it.batch, it)));
        })
        .await?;
        Ok(saved.split_off(&(batch + 1)).into_values().collect())
    }

    /// The notes of those batches, oldest first.
    pub async fn notes_after(
        &self,
        batch: BatchNumber,
        last: &Slot,
    ) -> Result<Vec<SavedNote>, AnchorError> {
        let mut notes = BTreeMap::new();
        self.walk_back(batch, last, |slot| {
            let known = slot.notes().chain(slot.carried_notes.iter().cloned());
            notes.extend(known.map(|it| (it.batch, it)));
        })
        .await?;
        Ok(notes.split_off(&(batch + 1)).into_values().collect())
    }

    /// Visits `last` and the slots before it, until it has passed every batch after `batch`.
    async fn walk_back(
        &self,
        batch: BatchNumber,
        last: &Slot,
        mut visit: impl FnMut(&Slot),
    ) -> Result<(), AnchorError> {
        let mut slots = vec![last.clone()];
        while let Some(oldest) = slots.last() {
            slots.iter().for_each(&mut visit);
            if oldest.newest().is_none_or(|newest| newest.batch <= batch) {
                break;
            }
            if oldest.number == FOUNDING_SLOT {
                let first = self.slots.read(0).await?.ok_or(AnchorError::Missing(0))?;
                visit(&decode(0, &first)?);
            }
            let earlier = (FOUNDING_SLOT..oldest.number).rev().take(READ_AHEAD as usize);
            slots = try_join_all(earlier.map(|number| self.require(number))).await?;
        }
        Ok(())
    }

    /// Takes the next slot, so that the old ledger can release nothing more. `edition` is the
    /// number of the roster that shuts that ledger out, and `known` a slot past any gap.
    pub async fn mark_restore(&self, known: u64, edition: u64) -> Result<Slot, AnchorError> {
        let term = Term(edition.saturating_mul(TERMS_A_MILLISECOND).min(u64::MAX / 2));
        self.mark(known, |last| last.next_restore(term)).await
    }

    /// Ends every term and removes nobody, so a later slot with results shows that a majority runs.
    pub async fn call_for_leader(&self, known: u64, heard: Term) -> Result<Slot, AnchorError> {
        self.mark(known, |last| last.next_call(heard)).await
    }

    /// Takes the next slot, so that no ledger node but the `survivors` can release anything more.
    pub async fn mark_succession(
        &self,
        known: u64,
        survivors: &Survivors,
    ) -> Result<Slot, AnchorError> {
        self.mark(known, |last| last.next_succession(survivors)).await
    }

    /// Takes the next slot, so that nothing more is released through this anchor. The ledger goes on
    /// with one that is founded on the marker.
    pub async fn close(&self, known: u64) -> Result<Slot, AnchorError> {
        let is_whole = self.is_outside() && !self.slots.was_rebuilt().await?;
        let marker = |last: &Slot| match is_whole {
            true => last.next_closing(),
            false => last.next_closing().doubted(),
        };
        self.append(known, marker).await
    }

    /// Closes an anchor that has lost slots, since it would look whole to machines that go back to
    /// before those. One that ends in damage looks whole to nobody.
    pub async fn close_short(&self) -> Result<(), AnchorError> {
        let mut known = Some(FOUNDING_SLOT);
        while let Some(slot) = known {
            known = match self.append(slot, Slot::next_short_closing).await {
                Ok(marker) => self.slots.listed_past_gap(marker.number + 1).await?,
                Err(error) if error.is_harm() => None,
                Err(error) => return Err(error),
            };
        }
        Ok(())
    }

    /// Fails if this handle could not write a slot. It takes none.
    pub async fn try_writing(&self) -> Result<(), StoreError> {
        self.slots.try_writing().await
    }

    async fn mark(&self, known: u64, next: impl Fn(&Slot) -> Slot) -> Result<Slot, AnchorError> {
        let last = self.append(known, next).await?;
        if last.content == Content::Closing { Err(AnchorError::Closed) } else { Ok(last) }
    }

    /// Moves up for as long as a running ledger wins the race. Nothing follows a closing marker, so it
    /// gives that one if it meets it.
    async fn append(&self, known: u64, next: impl Fn(&Slot) -> Slot) -> Result<Slot, AnchorError> {
        let mut last = self.last(known).await?;
        while last.content != Content::Closing {
            let own = next(&last);
            last = self.claim(own.clone()).await?;
            if last == own {
                break;
            }
        }
        Ok(last)
    }

    /// Gives what that slot now holds, which may be another writer's.
    pub(crate) async fn claim(&self, slot: Slot) -> Result<Slot, AnchorError> {
        // Before the write, which a copy would take.
        self.check(&slot).await?;
        let held = claim(&*self.slots, slot).await?;
        self.check(&held).await.map(|()| held)
    }

    /// The slot `known`, which must be there, and some of those that follow it without a gap.
    pub(crate) async fn read_from(&self, known: u64) -> Result<Vec<Slot>, AnchorError> {
        let (first, second) = try_join(self.require_here(known), self.read(known + 1)).await?;
        let Some(second) = second else { return Ok(vec![first]) };
        // As a rule that was the last, and reads of the next names would hold up their writes.
        let Some(third) = self.read(known + 2).await? else { return Ok(vec![first, second]) };
        let later = try_join_all((known + 3..known + READ_AHEAD).map(|it| self.read(it))).await?;
        let later = later.into_iter().map_while(|slot| slot);
        Ok([first, second, third].into_iter().chain(later).collect())
    }

    /// A copy may have taken the anchor's name since the last time.
    pub(super) async fn require_here(&self, number: u64) -> Result<Slot, AnchorError> {
        let slot = self.require(number).await?;
        self.find_place().await?;
        self.check(&slot).await.map(|()| slot)
    }

    pub(super) async fn require(&self, number: u64) -> Result<Slot, AnchorError> {
        self.read(number).await?.ok_or(AnchorError::Missing(number))
    }

    async fn read(&self, number: u64) -> Result<Option<Slot>, AnchorError> {
        let Some(bytes) = self.slots.read(number).await? else { return Ok(None) };
        let slot = decode(number, &bytes)?;
        self.check(&slot).await.map(|()| Some(slot))
    }

    async fn check(&self, slot: &Slot) -> Result<(), AnchorError> {
        if slot.ledger != self.ledger {
            return Err(AnchorError::OtherLedger(slot.ledger));
        } else if slot.anchor != self.id {
            return Err(AnchorError::OtherAnchor);
        }
        let is_known_here = self.place.lock().is_some_and(|place| place.contains(&slot.place));
        if is_known_here || self.find_place().await?.contains(&slot.place) {
            return Ok(());
        }
        Err(AnchorError::Copy)
    }

    async fn find_place(&self) -> Result<[Digest; 2], AnchorError> {
        let place = match self.slots.place().await? {
            // Moving a cluster's folder must do no harm, and nothing tells that from copying it.
            Place::Folder => [Digest::ZERO; 2],
            Place::Outside(name) => [&*name, name.lines().next().unwrap_or_default()]
                .map(|it| Digest(sha256(&[it.as_bytes()]))),
        };
        *self.place.lock() = Some(place);
        Ok(place)
    }
}

async fn claim(slots: &dyn Slots, slot: Slot) -> Result<Slot, AnchorError> {
    match slots.claim(slot.number, slot.encode()).await? {
        Claim::Won => Ok(slot),
        Claim::Held(bytes) => decode(slot.number, &bytes),
        Claim::NoPredecessor => Err(AnchorError::Missing(slot.number - 1)),
    }
}

fn decode(number: u64, bytes: &[u8]) -> Result<Slot, AnchorError> {
    match Slot::decode(bytes) {
        Ok(slot) if slot.number == number => Ok(slot),
        Ok(_) | Err(Unreadable::Damaged) => Err(AnchorError::Damaged(number)),
        Err(Unreadable::LaterVersion) => Err(AnchorError::LaterVersion(number)),
    }
}
