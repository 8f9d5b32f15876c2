//! One object for each batch, which is its front and then its signed open slices. And one for the
//! fronts of each small span, which outlives them.
//!
//! The batch's note may follow its slices, as `N`, the note and a CRC-32 of both. No header binds it,
//! and a writer that lacks it leaves it out.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use rootbook_objects::Creation;
use rootbook_protocol::{
    BatchNumber, Encoded, Header, Published, Reader, SignedHeader, SliceRange,
};

use crate::checksum;
use crate::error::{HistoryError, require};
use crate::front::{Front, digests};
use crate::history::Kept;
use crate::names::{COPIES, Name};
use crate::spans::{Level, Span};
use crate::store::{HistoryStore, Put, Stored};

const NOTE: u8 = b'N';
/// More than any note takes.
const MOST_TRAILER_BYTES: u64 = 64 << 10;

/// The note in what follows a batch's slices.
fn note_in(trailer: &[u8]) -> Result<Option<&[u8]>, &'static str> {
    match trailer.split_last_chunk() {
        _ if trailer.is_empty() => Ok(None),
        Some((covered @ [NOTE, note @ ..], sum))
            if crc32fast::hash(covered).to_be_bytes() == *sum =>
        {
            Ok(Some(note))
        }
        _ => Err("its note is damaged"),
    }
}

/// `count` fronts from that of `first` on, which start at the `place`th of the object.
async fn read_fronts(
    stored: Stored<'_>,
    front_bytes: u64,
    place: u64,
    first: BatchNumber,
    count: u64,
) -> Result<Vec<Front>, HistoryError> {
    let bytes = stored.range(place * front_bytes..(place + count) * front_bytes).await?;
    let fronts = Front::decode_joined(&bytes).map_err(|error| stored.damaged(error))?;
    if !fronts.iter().map(|front| front.header().batch).eq(first.through(first + (count - 1))) {
        return Err(stored.damaged("it holds other batches"));
    }
    Ok(fronts)
}

/// From a batch's own object, each checked against `front`.
pub(crate) async fn read_slices(
    stored: Stored<'_>,
    front: &Front,
    slices: Range<usize>,
) -> Result<Vec<Bytes>, HistoryError> {
    read_slices_and_more(stored, front, slices, 0).await.map(|(slices, _)| slices)
}

/// The same, with up to `more` of the bytes after them.
async fn read_slices_and_more(
    stored: Stored<'_>,
    front: &Front,
    slices: Range<usize>,
    more: u64,
) -> Result<(Vec<Bytes>, Bytes), HistoryError> {
    let front_bytes = Front::bytes(front.header().slicing);
    let offset = |slice| {
        front_bytes + (0..slice).map(|before| front.slice_bytes(before) as u64).sum::<u64>()
    };
    let mut rest = stored.range(offset(slices.start)..offset(slices.end) + more).await?;
    let cut = |slice| rest.split_to(front.slice_bytes(slice).min(rest.len()));
    let found = Vec::from_iter(slices.clone().map(cut));
    for (slice, digest) in slices.zip(digests(&found)) {
        if digest != front.published.table[slice].open {
            return Err(stored.damaged(format!("slice {slice} fails its digest")));
        }
    }
    Ok((found, rest))
}

/// All that a batch's own object holds.
pub(crate) struct Whole {
    pub front: Front,
    pub slices: Vec<Bytes>,
    pub note: Option<Bytes>,
}

/// A batch's own object. Making or checking one hashes the whole delta, so a caller that must not
/// block does that apart from the store's calls.
pub struct BatchObject {
    header: Header,
    bytes: Bytes,
    /// How many of them come before any note.
    delta_bytes: usize,
}

impl BatchObject {
    pub fn new(
        published: &Published,
        slices: &[Bytes],
        note: Option<&[u8]>,
    ) -> Result<Self, HistoryError> {
        let mut bytes = Front::of_delta(published, slices)?.encode();
        bytes.reserve(slices.iter().map(Bytes::len).sum());
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
        let delta_bytes = bytes.len();
        if let Some(note) = note {
            bytes.push(NOTE);
            bytes.extend_from_slice(note);
            checksum::close(&mut bytes, delta_bytes);
        }
        Ok(Self { header: *published.header(), bytes: bytes.into(), delta_bytes })
    }

    /// Whether `found` is the object of the batch that has this header.
    pub fn is_sound(found: &Bytes, signed: &SignedHeader) -> bool {
        let mut reader = Reader::new(found);
        let Ok(front) = Front::read(&mut reader) else { return false };
        let mut rest = found.slice_ref(reader.rest());
        let cut = |slice| rest.split_to(front.slice_bytes(slice).min(rest.len()));
        let slices = Vec::from_iter((0..front.slices.len()).map(cut));
        note_in(&rest).is_ok()
            && front.published.signed == *signed
            && Front::of_delta(&front.published, &slices).is_ok_and(|it| it == front)
    }
}

impl Kept {
    /// The header in a batch's front, or `None` if its delta is not kept. The caller must decide
    /// whether to trust it.
    pub async fn claimed_header(
        &self,
        batch: BatchNumber,
    ) -> Result<Option<SignedHeader>, HistoryError> {
        let span = self.policy.run_of(batch).and_then(|run| run.span_of(Level::Small, batch));
        let Some(span) = span else { return Ok(None) };
        Ok(Some(self.store.claimed_fronts(span, batch, batch).await?[0].published.signed))
    }
}

impl HistoryStore {
    /// Returns once a sound copy is durable. Its asset list is [stored apart](Self::put_assets).
    pub async fn put_batch(
        &self,
        published: &Published,
        slices: &[Bytes],
        note: Option<&[u8]>,
    ) -> Result<(), HistoryError> {
        self.put_batch_object(BatchObject::new(published, slices, note)?, |_| true).await.map(drop)
    }

    /// The same. Another header under its name is mere damage unless it `is_genuine`.
    pub async fn put_batch_object(
        &self,
        BatchObject { header, bytes, delta_bytes }: BatchObject,
        is_genuine: impl Fn(&SignedHeader) -> bool,
    ) -> Result<Creation, HistoryError> {
        require(header.ledger == self.ledger && header.slicing == self.slicing, || {
            "this store's ledger".into()
        })?;
        let is_forged = AtomicBool::new(false);
        let delta = bytes.slice(..delta_bytes);
        let judge = |found: &[u8]| match Front::read(&mut Reader::new(found)) {
            Ok(front) if front.header().batch == header.batch => match front.expect(&header) {
                Err(_) if !is_genuine(&front.published.signed) => {
                    is_forged.store(true, Relaxed);
                    Ok(false)
                }
                Err(other) => Err(other),
                Ok(()) => Ok(found.strip_prefix(&*delta).is_some_and(|rest| note_in(rest).is_ok())),
            },
            Ok(_) | Err(_) => Ok(false),
        };
        let name = Name::Batch(header.batch);
        let Put { copy: sound, creation } = self.put_unless(name, bytes, judge).await?;
        // Readers pass over other damage, but those that have no header yet cannot tell a forgery.
        if is_forged.into_inner() {
            for copy in 0..sound {
                let _a_lock_may_refuse = self.objects.remove(&name.of_copy(copy)).await;
            }
        }
        Ok(creation)
    }

    /// What durably has the name of a batch's first copy, for [`BatchObject::is_sound`].
    pub async fn unchecked_batch(&self, batch: BatchNumber) -> Result<Option<Bytes>, HistoryError> {
        Ok(self.unpaced.read(&Name::Batch(batch).of_copy(0)).await?)
    }

    /// Some slices of a batch that still has its own object. [`Self::deltas`] has older ones too.
    pub async fn batch(
        &self,
        header: &Header,
        range: SliceRange,
    ) -> Result<(Front, Vec<Bytes>), HistoryError> {
        require(range.fits(self.slicing), || format!("the key range {range}"))?;
        let (front, slices) =
            self.claimed_batch(header.batch, range.first()..range.last() + 1).await?;
        front.expect(header)?;
        Ok((front, slices))
    }

    /// The slices match the front, but the caller must still decide whether to trust its header.
    pub async fn claimed_batch(
        &self,
        batch: BatchNumber,
        slices: Range<usize>,
    ) -> Result<(Front, Vec<Bytes>), HistoryError> {
        assert!(slices.end <= self.slicing.count());
        let front_bytes = Front::bytes(self.slicing);
        let slices = &slices;
        self.get(Name::Batch(batch), 0, |stored| async move {
            let front = read_fronts(stored, front_bytes, 0, batch, 1).await?.remove(0);
            if slices.is_empty() || batch == BatchNumber::GENESIS {
                return Ok((front, Vec::new()));
            }
            let found = read_slices(stored, &front, slices.clone()).await?;
            Ok((front, found))
        })
        .await
    }

    /// Reads every byte of a batch's own object.
    pub(crate) async fn check_batch(&self, header: &Header) -> Result<(), HistoryError> {
        self.get(Name::Batch(header.batch), 0, |stored| self.read_whole(stored, header.batch))
            .await?
            .front
            .expect(header)
    }

    /// [`Self::claimed_batch`] for all slices, with the batch's note. That is left out if it is damaged
    /// in every copy, which must not cost the batch.
    pub(crate) async fn claimed_with_note(
        &self,
        batch: BatchNumber,
    ) -> Result<Whole, HistoryError> {
        match self.get(Name::Batch(batch), 0, |stored| self.read_whole(stored, batch)).await {
            Err(damage @ HistoryError::Damaged { .. }) => {
                let (front, slices) = self.claimed_batch(batch, 0..self.slicing.count()).await?;
                tracing::warn!("batch {batch} is taken without its note, since {damage}");
                Ok(Whole { front, slices, note: None })
            }
            read => read,
        }
    }

    /// From any sound copy that has one. The first may be from a writer that lacked it.
    pub async fn note_of(&self, header: &Header) -> Result<Option<Bytes>, HistoryError> {
        for copy in 0..COPIES {
            match self.read_whole(self.copy_of(Name::Batch(header.batch), copy), header.batch).await
            {
                Ok(Whole { front, note: Some(note), .. }) if front.header() == header => {
                    return Ok(Some(note));
                }
                Err(failure) if !failure.calls_for_another_copy() => return Err(failure),
                Ok(_) | Err(_) => {}
            }
        }
        Ok(None)
    }

    async fn read_whole(
        &self,
        stored: Stored<'_>,
        batch: BatchNumber,
    ) -> Result<Whole, HistoryError> {
        let front = read_fronts(stored, Front::bytes(self.slicing), 0, batch, 1).await?.remove(0);
        if batch == BatchNumber::GENESIS {
            return Ok(Whole { front, slices: Vec::new(), note: None });
        }
        let all = 0..self.slicing.count();
        let (slices, rest) = read_slices_and_more(stored, &front, all, MOST_TRAILER_BYTES).await?;
        let note = note_in(&rest).map_err(|problem| stored.damaged(problem))?;
        Ok(Whole { front, slices, note: note.map(Bytes::copy_from_slice) })
    }

    /// Those from `first` to `last` in a small span's object. Nothing ties them to a header yet.
    pub(crate) async fn packed_fronts(
        &self,
        span: Span,
        first: BatchNumber,
        last: BatchNumber,
    ) -> Result<Vec<Front>, HistoryError> {
        let front_bytes = Front::bytes(self.slicing);
        let read =
            |stored| read_fronts(stored, front_bytes, first - span.first, first, last - first + 1);
        self.get(Name::Fronts(span.first), 0, read).await
    }

    /// The same, from the batches' own objects if the span's will not do.
    pub(crate) async fn claimed_fronts(
        &self,
        span: Span,
        first: BatchNumber,
        last: BatchNumber,
    ) -> Result<Vec<Front>, HistoryError> {
        let failure = match self.packed_fronts(span, first, last).await {
            Err(failure) if failure.calls_for_another_copy() => failure,
            answer => return answer,
        };
        let batches =
            try_join_all(first.through(last).map(|batch| self.claimed_batch(batch, 0..0)));
        let batches = batches.await.map_err(|next| failure.then(next))?;
        Ok(batches.into_iter().map(|(front, _)| front).collect())
    }
}
