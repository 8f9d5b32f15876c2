//! A batch in memory, whose slices may still be arriving.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rootbook_host::{Lane, Workers};
use rootbook_lanes::Lanes;
use rootbook_protocol::{AssetList, Blinder, Form, OpenRecord, Published};
use rootbook_protocol::{decode_slice, encode_slice};
use tokio::sync::SetOnce;

use super::ReadError;
use crate::Batch;
use crate::batch::slice_count;

pub(crate) struct Held {
    pub(crate) published: Arc<Published>,
    pub(crate) assets: Arc<AssetList>,
    slices: Vec<Forms>,
    workers: Arc<dyn Workers>,
}

#[derive(Default)]
struct Forms {
    open: SetOnce<Bytes>,
    /// Derived once, for whoever asks first. The job runs whether or not that reader goes on
    /// polling, so a stuck one holds up nobody.
    blind: OnceLock<Shared<BoxFuture<'static, Option<Bytes>>>>,
}

impl Held {
    /// Holds the slices that `batch` has. The others may follow through [`Self::fill`].
    pub(super) fn new(batch: &Batch, workers: Arc<dyn Workers>) -> Arc<Self> {
        let slices = (0..slice_count(batch.header())).map(|_| Forms::default()).collect();
        let (published, assets) = (batch.published.clone(), batch.assets.clone());
        let held = Self { published, assets, slices, workers };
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
        let derived = forms.blind.get_or_init(|| {
            let (open, assets) = (open.clone(), self.assets.clone());
            self.workers.run(Lane::Compute, move || blind(&open, &assets)).boxed().shared()
        });
        derived.clone().await.ok_or(ReadError::NoSuchSlice { batch, slice })
    }
}

/// `None` if the slice is malformed.
fn blind(open: &[u8], assets: &AssetList) -> Option<Bytes> {
    let (head, records) = decode_slice::<OpenRecord>(open).ok()?;
    let blinded = Lanes::fastest().blind(&Vec::from_iter(records), assets).ok()?;
    Some(encode_slice(head.batch, head.slice, Blinder::ZERO, blinded.into_iter()).into())
}
