//! The search of the store for the batch that was in force at a time.

use std::sync::Arc;

use rootbook_protocol::{BatchNumber, Header, Moment, SignedHeader};
use rootbook_rpc::Refusal;
use rootbook_store::{Kept, last_where};

use super::Past;

/// Where a time falls in the chain.
pub enum Place {
    /// Before this batch closed or just as it did, and after the one before, which is kept.
    UpTo(Box<SignedHeader>),
    /// Never [`Moment::Settled`].
    Nowhere(Moment),
}

impl Past {
    /// `later` is an accepted header that closed at `time_ms` or after it.
    ///
    /// It takes one turn: seven years need ten rounds of small reads, which cost less than a cell.
    pub async fn place(
        self: &Arc<Self>,
        time_ms: u64,
        later: SignedHeader,
    ) -> Result<Place, Refusal> {
        if let Some(place) = self.known_place(self.policy.at_hand().as_ref(), time_ms) {
            return Ok(place);
        }
        self.in_turn(|past| async move {
            let kept = past.kept().await?;
            if let Some(place) = past.known_place(Some(&kept), time_ms) {
                return Ok(place);
            }
            let place = past.search(&kept, time_ms, later).await?;
            if let Place::UpTo(next) = &place {
                past.moments.put(time_ms, **next, 1);
            }
            Ok(place)
        })
        .await
    }

    fn known_place(&self, kept: Option<&Kept>, time_ms: u64) -> Option<Place> {
        let next = self.moments.get(time_ms)?;
        let batch = next.header.batch - 1;
        let is_kept = match kept {
            Some(kept) => kept.policy.run_of(batch).is_some(),
            None => self.served.pin(batch).is_some(),
        };
        is_kept.then(|| Place::UpTo(Box::new(next)))
    }

    async fn search(
        &self,
        kept: &Kept,
        time_ms: u64,
        later: SignedHeader,
    ) -> Result<Place, Refusal> {
        let is_before = |header: &Header| header.time_ms < time_ms;
        let first_kept = |from| self.first_kept(kept, from, later);
        let last = last_where(later.header.batch, first_kept, is_before).await?;
        let after = last.map_or(BatchNumber::GENESIS, |last| last.header.batch + 1);
        if let Some(last) = last
            && let Some(next) = self.successor(kept, &last.header, later).await?
            && !is_before(&next.header)
        {
            return Ok(Place::UpTo(Box::new(next)));
        }
        let next_kept = first_kept(after).await?.header;
        if last.is_none() && next_kept.batch > BatchNumber::GENESIS {
            // Headers outlast their batches.
            let oldest = kept.claimed_headers(BatchNumber::GENESIS).await;
            let oldest = oldest.map_err(|error| self.unreadable(error))?;
            let genesis =
                oldest.first().map(|it| it.header).filter(|it| it.batch == BatchNumber::GENESIS);
            if let Some(genesis) = genesis.filter(|genesis| !is_before(genesis)) {
                return Ok(Place::Nowhere(Moment::BeforeGenesis { genesis: genesis.into() }));
            }
        }
        Ok(Place::Nowhere(match next_kept.batch {
            BatchNumber::GENESIS => Moment::BeforeGenesis { genesis: next_kept.into() },
            _ if after < kept.policy.floor() => Moment::Expired { next_kept: next_kept.into() },
            _ => Moment::InGap { next_kept: next_kept.into() },
        }))
    }

    /// Unchecked, and no later than `later`, which the store may not have yet.
    async fn first_kept(
        &self,
        kept: &Kept,
        from: BatchNumber,
        later: SignedHeader,
    ) -> Result<SignedHeader, Refusal> {
        let (batch, _) = kept.policy.first_kept_from(from);
        if batch >= later.header.batch {
            return Ok(later);
        }
        match kept.claimed_published(batch).await {
            Ok(published) => Ok(published.signed),
            Err(error) => Err(self.explain(batch, error).await),
        }
    }

    /// `None` unless this server has accepted it, and can read it now.
    pub(super) async fn header_after(&self, kept: &Kept, last: &Header) -> Option<Header> {
        let newest = self.reader.newest()?.published().signed;
        let newest = Some(newest).filter(|newest| newest.header.batch > last.batch)?;
        Some(self.successor(kept, last, newest).await.ok()??.header)
    }

    /// A held batch outlasts the one after it, of which only the header is left.
    async fn successor(
        &self,
        kept: &Kept,
        last: &Header,
        later: SignedHeader,
    ) -> Result<Option<SignedHeader>, Refusal> {
        let batch = last.batch + 1;
        let next = if batch == later.header.batch {
            Some(later)
        } else if kept.policy.run_of(batch).is_some() {
            Some(self.header_in(kept, batch).await?)
        } else {
            let group = kept.claimed_headers(batch).await.map_err(|it| self.unreadable(it))?;
            group.into_iter().find(|signed| signed.header.batch == batch)
        };
        let follows = |next: &SignedHeader| {
            next.header.check_follows(last).is_ok() && self.feed.keyring().check(next).is_ok()
        };
        if !next.iter().all(follows) {
            return Err(self.unreadable(format!("the store's batch {batch} is of another chain")));
        }
        Ok(next)
    }
}
