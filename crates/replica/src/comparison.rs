//! Comparing a header from elsewhere with those that a follower has accepted.

use std::collections::BTreeMap;
use std::io;

use rootbook_feed::{FeedClient, FeedError, MAX_HEADERS};
use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, Evidence, Form, Keyring, SignedHeader, TrustError};

use crate::batch_info::require_same;
use crate::follower::read_with_spare;
use crate::restore::Sources;

/// The headers in a follower's [`ACCEPTED_FILE`](crate::ACCEPTED_FILE), which may be read while
/// it runs.
#[derive(Default)]
pub struct AcceptedHeaders {
    recent: Vec<SignedHeader>,
    by_batch: BTreeMap<BatchNumber, SignedHeader>,
}

#[derive(Debug, PartialEq)]
pub enum Comparison {
    /// Each header names the one before, so the two histories are one up to this batch.
    Same,
    Contradicted(Box<Evidence>),
    /// It is later than any header held.
    Ahead,
    /// The follower no longer holds that batch, or never did. See [`AcceptedHeaders::bridge`].
    NotHeld,
}

impl AcceptedHeaders {
    pub fn read(data: &dyn Disk) -> io::Result<Self> {
        let [recent, milestones] = read_with_spare(data)?
            .map(|ring| Vec::from_iter(ring.iter().map(|entry| entry.signed)));
        let all = milestones.iter().chain(&recent);
        Ok(Self { by_batch: all.map(|signed| (signed.header.batch, *signed)).collect(), recent })
    }

    /// The last hundred or so, oldest first.
    pub fn recent(&self) -> &[SignedHeader] {
        &self.recent
    }

    /// Adds the keys that the accepted headers name.
    pub fn add_keys_to(&self, keyring: &mut Keyring) {
        for SignedHeader { header, .. } in self.by_batch.values() {
            keyring.introduce(header.key_id, header.next_key);
        }
    }

    /// Needs nothing from the exchange.
    pub fn compare(
        &self,
        shown: &SignedHeader,
        keyring: &Keyring,
    ) -> Result<Comparison, TrustError> {
        let batch = keyring.check(shown)?.batch;
        Ok(match self.by_batch.range(batch..).next() {
            None => Comparison::Ahead,
            Some((&later, _)) if later > batch => Comparison::NotHeld,
            Some((_, ours)) => require_same(*ours, *shown)
                .map_or_else(Comparison::Contradicted, |()| Comparison::Same),
        })
    }

    /// As [`Self::bridge`], for a header of any age, and one that is ahead too.
    ///
    /// One answer of the feed links it to the nearest header held, if it can. Further away, the feed
    /// must only have that header too.
    pub async fn check_history(
        &self,
        shown: &SignedHeader,
        feed: &FeedClient,
    ) -> Result<(), FeedError> {
        let batch = shown.header.batch;
        let next = self.by_batch.range(batch..).next();
        let Some((&at, &ours)) = next.or(self.by_batch.last_key_value()) else { return Ok(()) };
        let shown = match at.0.abs_diff(batch.0) < MAX_HEADERS as u64 {
            true => *shown,
            false => feed.headers(at, 1).await?[0],
        };
        let (earlier, later) = if batch <= at { (shown, ours) } else { (ours, shown) };
        Sources::new(feed, None, Form::Blind).join(earlier, later).await
    }

    /// Links a trusted header to the next one held, through the feed's headers in between.
    ///
    /// The exchange can withhold those, but cannot make another history's header agree.
    pub async fn bridge(
        &self,
        shown: &SignedHeader,
        feed: &FeedClient,
    ) -> Result<Comparison, FeedError> {
        let Some((_, ours)) = self.by_batch.range(shown.header.batch..).next() else {
            return Ok(Comparison::Ahead);
        };
        match Sources::new(feed, None, Form::Blind).join(*shown, *ours).await {
            Ok(()) => Ok(Comparison::Same),
            Err(FeedError::Contradiction(evidence)) => {
                Ok(Comparison::Contradicted(evidence.into()))
            }
            Err(error) => Err(error),
        }
    }
}
