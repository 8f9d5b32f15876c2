//! A batch held in memory, whose slices may still be arriving, with the forms derived from them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rootbook_hash::Lanes;
use rootbook_io::{Lane, Workers};
use rootbook_protocol::{AssetList, BlindRecord, Blinder, Form, OpenRecord, Published};
use rootbook_protocol::{decode_slice, encode_slice};
use tokio::sync::SetOnce;

use super::ReadError;
use crate::batch::slice_count;
use crate::{Batch, Inserts, shorten};

pub(crate) struct Held {
    pub(crate) published: Arc<Published>,
    pub(crate) assets: Arc<AssetList>,
    /// For every slice, or for none.
    pub(crate) inserts: Vec<Inserts>,
    slices: Vec<Forms>,
    /// [`Self::memory_bytes`], of the slices that it began with.
    pub(crate) memory_bytes: u64,
    workers: Arc<dyn Workers>,
    /// Where the other forms are derived.
    lane: Lane,
}

#[derive(Default)]
struct Forms {
    open: SetOnce<Bytes>,
    blind: Derived,
    short_open: Derived,
    short_blind: Derived,
}

/// Derived once, for whoever asks first. The job runs whether or not that reader goes on polling,
/// so a stuck one holds up nobody.
type Derived = OnceLock<Shared<BoxFuture<'static, Option<Bytes>>>>;

impl Held {
    /// Holds the slices that `batch` has. The others may follow through [`Self::fill`].
    pub(super) fn new(batch: &Batch, workers: Arc<dyn Workers>, lane: Lane) -> Arc<Self> {
        let slices = (0..slice_count(batch.header())).map(|_| Forms::default()).collect();
        let (published, assets) = (batch.published.clone(), batch.assets.clone());
        let held = Self {
            published,
            assets,
            inserts: batch.inserts.clone(),
            slices,
            memory_bytes: Self::memory_bytes(batch),
            workers,
            lane,
        };
        held.fill(batch);
        Arc::new(held)
    }

    /// Roughly the memory that holding `batch` takes, in the open form. For a small batch, its
    /// bytes are the lesser part.
    pub(super) fn memory_bytes(batch: &Batch) -> u64 {
        let slices = slice_count(batch.header()) * size_of::<Forms>();
        batch.bytes() + (size_of::<Self>() + slices + AssetList::UNSHARED_BYTES) as u64
    }

    pub(super) fn fill(&self, batch: &Batch) {
        for (forms, bytes) in self.slices.iter().skip(batch.range.first()).zip(&batch.slices) {
            let _already_here = forms.open.set(bytes.clone());
        }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.slices.iter().all(|forms| forms.open.initialized())
    }

    /// Waits for the slice if it is still arriving.
    pub(crate) async fn slice(&self, form: Form, slice: usize) -> Result<Bytes, ReadError> {
        let batch = self.published.batch();
        let forms = self.slices.get(slice).ok_or(ReadError::NoSuchSlice { batch, slice })?;
        let open = forms.open.wait().await;
        if form == Form::Open {
            return Ok(open.clone());
        }
        let (open, assets) = (open.clone(), self.assets.clone());
        let derived = self.derive(&forms.blind, move || blind(&open, &assets));
        derived.await.ok_or(ReadError::NoSuchSlice { batch, slice })
    }

    /// The slice's short form, if there is one to be had.
    pub(crate) async fn short_slice(&self, form: Form, slice: usize) -> Option<Bytes> {
        let (forms, inserts) = (self.slices.get(slice)?, self.inserts.get(slice)?.clone());
        let (open, assets) = (forms.open.wait().await.clone(), self.assets.clone());
        match form {
            Form::Open => {
                self.derive(&forms.short_open, move || shorten::<OpenRecord>(&open, &inserts)).await
            }
            Form::Blind => {
                let job = move || shorten::<BlindRecord>(&blind(&open, &assets)?, &inserts);
                self.derive(&forms.short_blind, job).await
            }
        }
    }

    async fn derive(
        &self,
        place: &Derived,
        job: impl FnOnce() -> Option<Vec<u8>> + Send + 'static,
    ) -> Option<Bytes> {
        let start = || self.workers.run(self.lane, || job().map(Bytes::from)).boxed().shared();
        place.get_or_init(start).clone().await
    }
}

/// `None` if the slice is malformed.
fn blind(open: &[u8], assets: &AssetList) -> Option<Vec<u8>> {
    let (head, records) = decode_slice::<OpenRecord>(open).ok()?;
    let blinded = Lanes::fastest().blind(&Vec::from_iter(records), assets).ok()?;
    Some(encode_slice(head.batch, head.slice, Blinder::ZERO, blinded.into_iter()))
}
