//! Asking for short slices, and going back to plain ones when those fail.
//!
//! No signed digest covers a short slice. One that does not replay says nothing about the ledger,
//! nor even about its source: two entries may share the 64 bits that name one.

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_feed::{Batch, FeedClient, FeedError};
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, Form, SignedHeader, SliceRange};

use crate::replay::Mismatch;

/// By chance, one batch in a million fails at 300 million entries. Two this close are no chance.
const BATCHES_BETWEEN_FAILURES: u64 = 1000;
const SLICES_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct ShortSlices {
    are_wanted: bool,
    /// Whether every slice has the whole paths that expand them.
    are_usable: bool,
    failed_at: Option<BatchNumber>,
}

impl ShortSlices {
    pub fn new(are_wanted: bool) -> Self {
        Self { are_wanted, are_usable: true, failed_at: None }
    }

    pub fn set_usable(&mut self, are_usable: bool) {
        self.are_usable = are_usable;
    }

    pub fn are_wanted(&self) -> bool {
        self.are_wanted && self.are_usable
    }

    fn note_failure(&mut self, batch: BatchNumber) {
        let earlier = self.failed_at.replace(batch);
        if earlier.is_some_and(|earlier| batch < earlier + BATCHES_BETWEEN_FAILURES) {
            tracing::warn!(
                batch = batch.0,
                "short slices keep failing, so it asks for none until it restarts"
            );
            self.are_wanted = false;
        }
    }

    /// The batches after `last`.
    pub fn follow(
        &self,
        feed: &FeedClient,
        last: SignedHeader,
        form: Form,
        range: SliceRange,
    ) -> rootbook_feed::Follower {
        if self.are_wanted() {
            feed.follow_short(last, form, range)
        } else {
            feed.follow(last, form, Some(range))
        }
    }

    /// Fetches the plain form of each short slice that has failed.
    pub async fn replace(
        &mut self,
        feed: &FeedClient,
        form: Form,
        batch: &mut Batch,
        mismatches: &[(usize, Mismatch)],
    ) -> Result<(), FeedError> {
        reached!("follower: a short slice does not expand");
        self.note_failure(batch.number());
        let failed = mismatches.iter().map(|(slice, _)| *slice);
        let failed = Vec::from_iter(failed.filter(|slice| batch.short.contains(slice)));
        let fetch = |slice| feed.slice(&batch.published, form, slice);
        let plain = stream::iter(failed.clone()).map(fetch).buffered(SLICES_AT_ONCE);
        for (slice, plain) in failed.into_iter().zip(plain.try_collect::<Vec<_>>().await?) {
            batch.slices[slice - batch.range.first()] = plain;
            batch.short.remove(&slice);
        }
        Ok(())
    }
}
