//! The endless stream of checked batches, as its consumer sees it.

use std::sync::Arc;

use rootbook_protocol::{BatchNumber, Form, SignedHeader, SliceRange};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::merger::{Merger, Part, Passed, Slice};
use super::probe::StreamState;
use super::reading::Subscription;
use super::{FeedClient, FeedError, Sources, catch_up};
use crate::Batch;
use crate::frames::Extra;

/// Every batch after a given one, in order, whichever sources fail. Dropping it ends the stream.
pub struct Follower {
    parts: mpsc::UnboundedReceiver<Passed>,
    arriving: Option<Batch>,
    ended: Option<FeedError>,
    state: Arc<StreamState>,
    _task: AbortOnDropHandle<()>,
}

impl FeedClient {
    /// Follows on from a header that the caller has accepted. With no `range`, every slice.
    pub fn follow(&self, after: SignedHeader, form: Form, range: Option<SliceRange>) -> Follower {
        let extra = if self.1 == Sources::Upstream { Extra::Inserts } else { Extra::Warmth };
        self.subscribe(after, form, range.unwrap_or(after.header.slicing.all()), extra)
    }

    /// As [`Self::follow`], but any slice may come [short](Batch::short), for the caller to check.
    pub fn follow_short(&self, after: SignedHeader, form: Form, range: SliceRange) -> Follower {
        self.subscribe(after, form, range, Extra::ShortSlices)
    }

    fn subscribe(
        &self,
        after: SignedHeader,
        form: Form,
        range: SliceRange,
        extra: Extra,
    ) -> Follower {
        assert!(range.fits(after.header.slicing), "the ledger has no such slices");
        let (sender, parts) = mpsc::unbounded_channel();
        let merger = Merger::new(after, range, self.0.settings.check_bytes, sender);
        let subscription = Subscription { client: self.clone(), form, extra, merger };
        let state = Arc::new(StreamState::at(after.header.batch));
        let main = state.clone();
        let task = tokio::spawn(async move {
            let error = match subscription.client.remember(&after) {
                Ok(()) => tokio::select! {
                    biased;
                    error = catch_up::run(&subscription, &main) => error,
                    never = subscription.client.measure_sources() => match never {},
                },
                Err(evidence) => FeedError::Contradiction(evidence),
            };
            main.progress.lock().source = None;
            subscription.merger.end(error);
        });
        Follower { parts, arriving: None, ended: None, state, _task: AbortOnDropHandle::new(task) }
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
            let arriving = match part.map(|(part, _room)| part) {
                Ok(Part::Start(batch)) => self.arriving.insert(batch),
                Ok(Part::Slices(slices)) => {
                    let arriving = self.arriving.as_mut().expect("a start comes first");
                    for slice in slices {
                        if let Slice::Short(_) = slice {
                            arriving.short.insert(arriving.range.first() + arriving.slices.len());
                        }
                        let (Slice::Checked(bytes) | Slice::Short(bytes)) = slice;
                        arriving.slices.push(bytes);
                    }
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

    /// The newest batch that the source has told of.
    pub fn source_head(&self) -> BatchNumber {
        self.state.progress.lock().head
    }

    /// The source that is being read, if any answers.
    pub fn source(&self) -> Option<String> {
        self.state.supplier()
    }
}
