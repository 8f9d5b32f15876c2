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
        loop {
            let batch = self.next_so_far().await?;
            if batch.has_arrived() {
                return Ok(batch);
            }
        }
    }

    /// As [`Self::next`], but gives the batch each time that more of it has been checked, until
    /// it [has arrived](Batch::has_arrived).
    pub async fn next_so_far(&mut self) -> Result<Batch, FeedError> {
        if let Some(error) = &self.ended {
            return Err(error.clone());
        }
        let mut part = self.parts.recv().await.expect("the task ends only after it sends an error");
        loop {
            let arriving = match part {
                Ok(Part::Start(batch)) => self.arriving.insert(batch),
                Ok(Part::Slices(slices)) => {
                    let arriving = self.arriving.as_mut().expect("a start comes first");
                    arriving.slices.extend(slices);
                    arriving
                }
                // What came before the error is shown first, since a relay must pass it on.
                Err(error) => {
                    self.ended = Some(error.clone());
                    return self.arriving.take().ok_or(error);
                }
            };
            if arriving.has_arrived() {
                return Ok(self.arriving.take().expect("it was there a moment ago"));
            }
            match self.parts.try_recv() {
                Ok(waiting) => part = waiting,
                Err(_) => return Ok(arriving.clone()),
            }
        }
    }

    /// The source that is being read, if any answers.
    pub fn source(&self) -> Option<String> {
        self.progress.lock().source.as_ref().map(|source| source.name().into())
    }
}
