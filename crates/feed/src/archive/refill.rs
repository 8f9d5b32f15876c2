//! Fetching missing deltas through the feed, for an owner to whom the backfill's routes are closed.

use std::ops::Range;
use std::time::Duration;

use rootbook_protocol::{BatchNumber, Form};
use tokio::time::sleep;

use super::Archive;
use crate::{FeedClient, FeedError};

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// How the copying of one gap ended.
enum Ended {
    Filled,
    /// The archive would not keep this batch, nor any older.
    Unwanted,
    Gone(BatchNumber),
}

impl Archive {
    /// The runs of batches from `first` on whose deltas are missing or damaged, newest first.
    pub async fn gaps_from(&self, first: BatchNumber) -> Vec<Range<BatchNumber>> {
        let (mut gaps, mut next) = (Vec::new(), first);
        for run in self.delta_ranges().await {
            gaps.extend((next < run.start).then_some(next..run.start));
            next = next.max(run.end);
        }
        gaps.reverse();
        gaps
    }

    /// Fetches as much of `gaps` as the archive would keep. Gives the newest batch that it would
    /// keep and `peers` no longer have.
    pub async fn refill(
        &self,
        peers: &FeedClient,
        gaps: Vec<Range<BatchNumber>>,
    ) -> Result<Option<BatchNumber>, Failure> {
        let mut newest_gone = None;
        for gap in gaps {
            match self.refill_gap(peers, gap).await? {
                Ended::Filled => {}
                Ended::Unwanted => break,
                Ended::Gone(batch) => newest_gone = newest_gone.or(Some(batch)),
            }
        }
        Ok(newest_gone)
    }

    async fn refill_gap(
        &self,
        peers: &FeedClient,
        gap: Range<BatchNumber>,
    ) -> Result<Ended, Failure> {
        let rate = self.settings().backfill_bytes_per_s.max(1) as f64;
        for number in BatchNumber::each(gap).rev() {
            // It is linked to the head, and `fill` takes no delta under another.
            let signed = self.header(number).await?;
            if !self.would_keep(&signed, None).await? {
                return Ok(Ended::Unwanted);
            }
            let batch = match peers.batch(number, Form::Open, None).await {
                Err(FeedError::Gone) => return Ok(Ended::Gone(number)),
                fetched => fetched?,
            };
            let bytes = batch.bytes();
            if !self.would_keep(&signed, Some(bytes)).await? {
                return Ok(Ended::Unwanted);
            }
            self.fill(batch).await?;
            sleep(Duration::from_secs_f64(bytes as f64 / rate)).await;
        }
        Ok(Ended::Filled)
    }
}
