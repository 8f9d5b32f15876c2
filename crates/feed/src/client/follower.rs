//! The endless stream of checked batches, as its consumer sees it.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::{Form, SignedHeader, SliceRange};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::probe::Progress;
use super::reading::{Part, Reading};
use super::{FeedClient, FeedError};
use crate::Batch;

/// Parts fetched ahead of the consumer: about three batches of 50,000 changes.
const READ_AHEAD_PARTS: usize = 32;

/// Every batch after a given one, in order, whichever sources fail. Dropping it ends the stream.
pub struct Follower {
    parts: mpsc::Receiver<Result<Part, FeedError>>,
    arriving: Option<Batch>,
    ended: Option<FeedError>,
    progress: Arc<Mutex<Progress>>,
    _task: AbortOnDropHandle<()>,
}

impl FeedClient {
    /// Follows on from a header that the caller has accepted. With no `range`, every slice.
    pub fn follow(&self, after: SignedHeader, form: Form, range: Option<SliceRange>) -> Follower {
        let range = range.unwrap_or(after.header.slicing.all());
        assert!(range.fits(after.header.slicing), "the ledger has no such slices");
        let (sender, parts) = mpsc::channel(READ_AHEAD_PARTS);
        let reading = Reading::new(self.clone(), after, form, range, sender);
        let progress = reading.progress();
        let _task = AbortOnDropHandle::new(tokio::spawn(reading.run()));
        Follower { parts, arriving: None, ended: None, progress, _task }
    }
}

impl Follower {
    /// The next batch: signed, linked to the one before, and with the digests that it names.
    /// Whether its delta makes its root is for the caller to find out.
    ///
    /// Rides out every failure of the sources. The only errors are [`FeedError::Gone`] and
    /// [`FeedError::Contradiction`], and both are final. Safe to cancel.
    pub async fn next(&mut self) -> Result<Batch, FeedError> {
        self.next_watching(|_| {}).await
    }

    /// Also shows the batch to `on_growth` whenever more of it has been checked.
    pub(crate) async fn next_watching(
        &mut self,
        mut on_growth: impl FnMut(&Batch),
    ) -> Result<Batch, FeedError> {
        loop {
            if let Some(error) = &self.ended {
                return Err(error.clone());
            }
            match self.parts.recv().await.expect("the task ends only after it sends an error") {
                Ok(Part::Start(batch)) => self.arriving = Some(batch),
                Ok(Part::Slices(slices)) => {
                    self.arriving.as_mut().expect("a start comes first").slices.extend(slices);
                }
                Err(error) => self.ended = Some(error),
            }
            let is_whole = |batch: &mut Batch| batch.slices.len() == batch.range.slices().count();
            if let Some(batch) = self.arriving.take_if(is_whole) {
                return Ok(batch);
            }
            self.arriving.iter().for_each(&mut on_growth);
        }
    }

    /// The source that is being read, if any answers.
    pub fn source(&self) -> Option<String> {
        self.progress.lock().source.as_ref().map(|source| source.name().into())
    }
}
