//! Reading the archive: from memory if it is there, and otherwise from disk, checked.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_io::{Disk, Lane};
use rootbook_protocol::{
    AssetList, BatchId, BatchNumber, Form, LedgerId, Published, SignedHeader, SliceRange,
};

use super::header_file::{self, Slot};
use super::{DeltaCache, Held, ReadError, Wanted, batch_file};
use crate::batch::slice_count;
use crate::{Batch, MAX_HEADERS};

impl DeltaCache {
    /// Fails if this is another ledger's, such as a trial's. Nothing else on its disk would show that.
    pub fn require_ledger(&self, ledger: LedgerId) -> io::Result<()> {
        match self.head() {
            Some(head) if head.header().ledger != ledger => Err(io::Error::other(
                "its data folder belongs to another ledger: give it its own, or an empty one",
            )),
            _ => Ok(()),
        }
    }

    pub async fn published(&self, batch: BatchNumber) -> Result<Arc<Published>, ReadError> {
        Ok(self.held(batch, Wanted::Front).await?.published.clone())
    }

    pub async fn slice(
        &self,
        batch: BatchNumber,
        form: Form,
        slice: usize,
    ) -> Result<Bytes, ReadError> {
        let range = u8::try_from(slice).ok().and_then(|slice| SliceRange::new(slice, slice).ok());
        let range = range.ok_or(ReadError::NoSuchSlice { batch, slice })?;
        self.held(batch, Wanted::Range(range)).await?.slice(form, slice).await
    }

    /// With no `range`, every slice.
    pub async fn batch(
        &self,
        batch: BatchNumber,
        form: Form,
        range: Option<SliceRange>,
    ) -> Result<Batch, ReadError> {
        let held = self.held(batch, range.map_or(Wanted::Whole, Wanted::Range)).await?;
        let (published, header) = (held.published.clone(), held.published.header());
        let range = range.unwrap_or(header.slicing.all());
        let slices = range.slices().take(slice_count(header)).map(|slice| held.slice(form, slice));
        let assets = if form == Form::Open { held.assets.clone() } else { Arc::default() };
        Ok(Batch::new(published, assets, form, range, try_join_all(slices).await?))
    }

    /// The head's list, which reads every older record.
    pub fn assets(&self) -> Option<Arc<AssetList>> {
        self.0.state.lock().head.as_ref().map(|head| head.assets.clone())
    }

    /// The batch, with at least the `wanted` slices.
    pub(crate) async fn held(
        &self,
        batch: BatchNumber,
        wanted: Wanted,
    ) -> Result<Arc<Held>, ReadError> {
        {
            let mut state = self.0.state.lock();
            if let Some(held) = state.held.get(&batch) {
                return Ok(held.clone());
            } else if state.newest() < Some(batch) {
                return Err(ReadError::NotYet(batch));
            }
            let is_needed = state.floor.is_some_and(|floor| floor <= batch);
            if is_needed && !state.stored.contains_key(&batch) && state.suspects.insert(batch) {
                self.0.to_repair.notify_one();
            }
        }
        let read = self.read_file(Lane::Disk, batch, wanted).await?;
        let inserts = self.0.state.lock().inserts.of(batch);
        Ok(Held::new(&Batch { inserts, ..read }, self.0.workers.clone(), Lane::Compute))
    }

    /// For a reader of the past, who must not take the threads that new batches need.
    pub(crate) fn hold_fetched(&self, batch: &Batch) -> Arc<Held> {
        Held::new(batch, self.0.workers.clone(), Lane::History)
    }

    /// Queues the header for repair. It counts as damage if any of `slots`, which were read with it,
    /// is damaged, and otherwise as a gap.
    pub(super) fn found_absent_header(&self, batch: BatchNumber, slots: &[Slot]) {
        if self.0.state.lock().absent_headers.insert(batch)
            && let Some(Slot::Damaged(damage) | Slot::Unread(damage)) =
                slots.iter().find(|slot| matches!(slot, Slot::Damaged(_) | Slot::Unread(_)))
        {
            tracing::warn!(%damage, "found damage in the archive");
            self.0.meters.damaged.inc();
        }
        self.0.to_repair.notify_one();
    }

    /// Has a damaged file repaired or dropped.
    pub(super) async fn read_file(
        &self,
        lane: Lane,
        batch: BatchNumber,
        wanted: Wanted,
    ) -> Result<Batch, ReadError> {
        let is_stored = || self.0.state.lock().stored.contains_key(&batch);
        if !is_stored() {
            return Err(ReadError::Gone(batch));
        }
        let filed = self.0.state.lock().filed_assets.clone();
        match self.read_in(lane, move |disk| batch_file::read(disk, batch, wanted, &filed)).await {
            Ok(read) => Ok(read),
            Err(_) if !is_stored() => Err(ReadError::Gone(batch)),
            Err(batch_file::Failed { damage, is_unread }) => {
                let mut state = self.0.state.lock();
                if state.suspects.insert(batch) {
                    tracing::warn!(%damage, "found damage in the archive");
                    self.0.meters.damaged.inc();
                    self.0.to_repair.notify_one();
                    self.0.to_write.notify_one();
                }
                if is_unread {
                    state.unread.note(batch);
                    if state.unread.is_awaited(&batch) {
                        return Err(ReadError::Unreadable(damage));
                    }
                }
                Err(damage.into())
            }
        }
    }

    pub async fn header(&self, batch: BatchNumber) -> Result<SignedHeader, ReadError> {
        {
            let state = self.0.state.lock();
            let head = state.head.as_ref().filter(|head| head.number() >= batch);
            let head = head.ok_or(ReadError::NotYet(batch))?;
            if head.number() == batch {
                return Ok(head.published.signed);
            } else if let Some(held) = state.held.get(&batch) {
                return Ok(held.published.signed);
            }
        }
        Ok(self.headers(batch, 1).await?[0])
    }

    /// At least one header and at most [`MAX_HEADERS`]. They stop early at the head, and before
    /// any that is missing.
    pub async fn headers(
        &self,
        from: BatchNumber,
        count: usize,
    ) -> Result<Vec<SignedHeader>, ReadError> {
        self.run_of_headers(from, count, false).await
    }

    /// If it `may_skip`, the run begins with the first of those `count` headers that is here.
    pub(crate) async fn run_of_headers(
        &self,
        from: BatchNumber,
        count: usize,
        may_skip: bool,
    ) -> Result<Vec<SignedHeader>, ReadError> {
        let newest = self.0.state.lock().newest().filter(|&newest| newest >= from);
        let end = newest.ok_or(ReadError::NotYet(from))? + 1;
        let end = end.min(from + count.clamp(1, MAX_HEADERS) as u64);
        let slots = self.slots(Lane::Disk, from..end).await;
        if let Some(absent) = slots.iter().position(|slot| slot.header().is_none()) {
            self.found_absent_header(from + absent as u64, &slots);
        }
        let first = slots.iter().position(|slot| !may_skip || slot.header().is_some());
        // It cannot say that it has none of them while any is unread.
        let unread = || slots.iter().position(|slot| matches!(slot, Slot::Unread(_)));
        let first = first.or_else(unread).unwrap_or(0);
        let run = Vec::from_iter(slots[first..].iter().map_while(Slot::header).copied());
        match &slots[first] {
            Slot::Filled(_) => Ok(run),
            Slot::Empty => Err(ReadError::Gone(from)),
            Slot::Damaged(damage) => Err(damage.clone().into()),
            Slot::Unread(damage) => Err(ReadError::Unreadable(damage.clone())),
        }
    }

    /// The header that has the exchange's `id`. `None` is certain as far as the head: if a header
    /// that would settle it is missing, that is an error.
    pub async fn header_by_id(&self, id: BatchId) -> Result<Option<SignedHeader>, ReadError> {
        let head = self.head().ok_or(ReadError::NotYet(BatchNumber::GENESIS))?;
        let mut high = head.signed;
        // Ids rise by at least one a batch, which bounds the search from below. Where they never
        // skip, the first guess is right.
        let mut low = head.batch().saturating_sub(head.header().id.0.saturating_sub(id.0));
        let mut guess = low;
        while high.header.id > id && low < high.header.batch {
            let signed = self.header(guess).await?;
            if signed.header.id < id {
                low = guess + 1;
            } else {
                high = signed;
            }
            guess = low.midpoint(high.header.batch);
        }
        Ok((high.header.id == id).then_some(high))
    }

    /// The headers that changed the ledger's key, oldest first.
    ///
    /// Soon after a start the scrub has not yet come across them all, so wherever two known headers
    /// are under different keys, the change between them is found by bisection.
    pub async fn handovers(&self) -> Result<Vec<SignedHeader>, ReadError> {
        let head = self.head().ok_or(ReadError::NotYet(BatchNumber::GENESIS))?;
        let mut known = self.0.state.lock().handovers.clone();
        known.insert(head.batch(), head.signed);

        let mut handovers = Vec::new();
        let (mut first, mut key) =
            (BatchNumber::GENESIS, self.header(BatchNumber::GENESIS).await?.header.key_id);
        while let Some(mut last) = known.range(first..).next().map(|(_, signed)| *signed) {
            if last.header.key_id != key {
                let mut changed = last.header.batch;
                while first + 1 < changed {
                    let middle = first.midpoint(changed);
                    let is_same = self.header(middle).await?.header.key_id == key;
                    (first, changed) = if is_same { (middle, changed) } else { (first, middle) };
                }
                last = self.header(first).await?;
                self.0.state.lock().note_handovers([&last]);
            }
            handovers.extend(last.header.hands_over().then_some(last));
            (first, key) = (last.header.batch + 1, last.header.next_key.id());
        }
        Ok(handovers)
    }

    async fn read_in<T: Send + 'static>(
        &self,
        lane: Lane,
        read: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> T {
        if lane != Lane::Disk {
            return self.on_disk(lane, read).await;
        }
        let disk = self.0.disk.clone();
        self.0.cold_reads.run(move || read(&*disk)).await
    }

    pub(super) async fn slots(&self, lane: Lane, batches: Range<BatchNumber>) -> Vec<Slot> {
        // Taken first: a header leaves this queue only once the file has it.
        let in_memory: Vec<_> = {
            let state = self.0.state.lock();
            let both = [&state.unreadable_headers, &state.unwritten_headers].into_iter();
            both.flat_map(|it| it.range(batches.clone())).map(|(_, signed)| *signed).collect()
        };
        let first = batches.start;
        let read = move |disk: &dyn Disk| header_file::read(disk, batches);
        let mut slots = self.read_in(lane, read).await;
        for signed in in_memory {
            slots[(signed.header.batch - first) as usize] = Slot::Filled(signed);
        }
        slots
    }
}
