//! Going back to plain slices when short ones fail.
//!
//! A short slice is only its source's word. One that does not replay says nothing about the ledger,
//! nor even about the source: two entries may share the 64 bits that name one.

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_feed::{Batch, FeedError};
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, SignedHeader, SliceRange};

use super::Follower;
use crate::books::Kept;
use crate::replay::Mismatch;

/// By chance, one batch in a million fails at 300 million entries. Two this close are no chance.
const BATCHES_BETWEEN_FAILURES: u64 = 1000;
const SLICES_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct ShortSlices {
    are_wanted: bool,
    failed_at: Option<BatchNumber>,
}

impl ShortSlices {
    pub fn new(are_wanted: bool) -> Self {
        Self { are_wanted, failed_at: None }
    }

    pub fn are_wanted(&self) -> bool {
        self.are_wanted
    }

    fn note_failure(&mut self, batch: BatchNumber) {
        let earlier = self.failed_at.replace(batch);
        if earlier.is_some_and(|earlier| batch < earlier + BATCHES_BETWEEN_FAILURES) {
            tracing::warn!(
                batch,
                "short slices keep failing, so it asks for none until it restarts"
            );
            self.are_wanted = false;
        }
    }
}

impl<R: Kept> Follower<R> {
    pub(super) fn batches_after(
        &self,
        last: SignedHeader,
        range: SliceRange,
    ) -> rootbook_feed::Follower {
        if self.short_slices.are_wanted {
            self.feed.follow_short(last, R::FORM, range)
        } else {
            self.feed.follow(last, R::FORM, Some(range))
        }
    }

    /// Fetches the plain form of each short slice that has failed.
    pub(super) async fn replace_short_slices(
        &mut self,
        batch: &mut Batch,
        mismatches: &[(usize, Mismatch)],
    ) -> Result<(), FeedError> {
        reached!("follower: a short slice does not expand");
        self.short_slices.note_failure(batch.number());
        let failed = mismatches.iter().map(|(slice, _)| *slice);
        let failed = Vec::from_iter(failed.filter(|slice| batch.short.contains(slice)));
        let fetch = |slice| self.feed.slice(&batch.published, R::FORM, slice);
        let plain = stream::iter(failed.clone()).map(fetch).buffered(SLICES_AT_ONCE);
        for (slice, plain) in failed.into_iter().zip(plain.try_collect::<Vec<_>>().await?) {
            batch.slices[slice - batch.range.first()] = plain;
            batch.short.remove(&slice);
        }
        Ok(())
    }
}
