//! Headers that the ledger signed, across its changes of key.

use std::collections::BTreeMap;

use rootbook_client::status::{furthest, status};
use rootbook_feed::{FeedError, MAX_HEADERS};
use rootbook_protocol::{BatchNumber, Encoded, Header, Keyring, SignedHeader, TrustError};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_store::{Document, HistoryError, last_where};

use crate::error::PastError;
use crate::past::{Past, Source};

fn unsound(cause: TrustError) -> PastError {
    PastError::Unavailable(format!("the store's header is not sound: {cause}"))
}

impl Past {
    /// The ledger's newest batch, or offline the last that the store has.
    pub async fn newest(&self) -> Result<Header, PastError> {
        match self.source {
            Source::StoreAlone { last } => Ok(self.header(last).await?.header),
            Source::Nodes { .. } => self.newest_of_ledger().await,
        }
    }

    /// The newest batch, on the word of most ledger nodes.
    pub(crate) async fn newest_of_ledger(&self) -> Result<Header, PastError> {
        let batch = match &self.source {
            Source::Nodes { transport, .. } => newest(transport, PATIENCE).await,
            Source::StoreAlone { last } => {
                let last = self.header(*last).await?.header.batch;
                return Err(PastError::BeyondHistory { last });
            }
        };
        let batch = batch.map_err(|unknown| {
            PastError::Unavailable(format!("{unknown}. An earlier one can be named with --batch"))
        })?;
        Ok(self.header(batch).await?.header)
    }

    /// The last batch of the first feed server that answers, or offline the last whose header can be
    /// read. Others may be further.
    pub async fn head(&self) -> Result<Header, PastError> {
        let feed = match &self.source {
            Source::Nodes { feed, .. } => feed,
            &Source::StoreAlone { last } => {
                return Ok(self.header(self.last_undamaged(last).await?.batch).await?.header);
            }
        };
        let head = feed.head().await.map_err(|error| PastError::of(BatchNumber::GENESIS, error))?;
        Ok(*head.header())
    }

    /// Unchecked. Damage to the newest objects must not hide the batches before them.
    async fn last_undamaged(&self, mut last: BatchNumber) -> Result<Header, PastError> {
        let kept = self.recently_kept().await?;
        let run = kept.policy.newest_run();
        loop {
            match kept.store.claimed_front(run, last).await {
                Err(HistoryError::Damaged { .. }) if last > run.base => last = last - 1,
                front => return Ok(*front?.header()),
            }
        }
    }

    /// The last batch that any node in reach holds. The ledger may be further.
    pub(crate) async fn furthest_held(&self) -> Result<Header, PastError> {
        if let Source::Nodes { transport, .. } = &self.source
            && let Some(batch) = furthest(&status(transport).await.nodes).and_then(|it| it.batch)
        {
            return Ok(self.header(batch).await?.header);
        }
        // A halted node has no position, but may still serve its headers.
        self.head().await
    }

    pub async fn header(&self, batch: BatchNumber) -> Result<SignedHeader, PastError> {
        match &self.source {
            Source::Nodes { feed, transport, .. } => match feed.headers(batch, 1).await {
                Err(FeedError::Gone) => {}
                // The sources in reach may lag. Only most ledger nodes can say where the ledger ends.
                Err(FeedError::NotYet) => {
                    let newest = newest(transport, PATIENCE).await.map_err(|unknown| {
                        PastError::Unavailable(format!(
                            "no node in reach has batch {batch}, and {unknown}"
                        ))
                    })?;
                    if newest < batch {
                        return Err(PastError::NotYet { batch });
                    }
                    let again = feed.headers(batch, 1).await;
                    return Ok(again.map_err(|error| PastError::of(batch, error))?[0]);
                }
                answer => return Ok(answer.map_err(|error| PastError::of(batch, error))?[0]),
            },
            &Source::StoreAlone { last } if last < batch => {
                return Err(PastError::BeyondHistory { last });
            }
            Source::StoreAlone { .. } => {}
        }
        let mut signed = self.first_stored_from(batch).await?;
        if signed.header.batch != batch {
            let (kept, run) = self.run_through(batch, batch).await?;
            signed = kept.store.claimed_front(run, batch).await?.published.signed;
        }
        let keyring = self.trust.borrow().keyring();
        if keyring.check(&signed).is_err() {
            self.keyring_at(&signed.header).await?.check(&signed).map_err(unsound)?;
        }
        Ok(signed)
    }

    /// With every key that has signed up to `header`.
    pub(crate) async fn keyring_at(&self, header: &Header) -> Result<Keyring, PastError> {
        let keyring = self.trust.borrow().keyring();
        keyring.after(&self.handovers(header).await?).map_err(unsound)
    }

    /// Unchecked. An auditor's own history has no header of a batch that it never kept.
    pub(crate) async fn first_stored_from(
        &self,
        batch: BatchNumber,
    ) -> Result<SignedHeader, PastError> {
        let kept = self.recently_kept().await?;
        let (next, run) = kept.policy.first_kept_from(batch);
        if next > batch
            && let Some(signed) = self.first_in_group(&kept, batch..next).await?
        {
            return Ok(signed);
        }
        Ok(kept.store.claimed_front(run, next).await?.published.signed)
    }

    /// The headers that changed the ledger's key, oldest first, at least as far as `header`.
    pub(crate) async fn handovers(&self, header: &Header) -> Result<Vec<SignedHeader>, PastError> {
        match &self.source {
            Source::Nodes { feed, .. } => {
                feed.handovers_to(header).await.map_err(|error| PastError::of(header.batch, error))
            }
            &Source::StoreAlone { last } => {
                self.stored_handovers.get_or_try_init(|| self.find_handovers(last)).await.cloned()
            }
        }
    }

    /// One search for each change of key.
    async fn find_handovers(&self, last: BatchNumber) -> Result<Vec<SignedHeader>, PastError> {
        let oldest = self.first_stored_from(BatchNumber::GENESIS).await?.header;
        let mut found = Vec::new();
        let mut later = self.last_undamaged(last).await?;
        while later.key_id != oldest.key_id {
            let is_earlier = |header: &Header| header.key_id != later.key_id;
            let last = last_where(later.batch, |from| self.first_stored_from(from), is_earlier);
            let Some(last) = last.await? else { break };
            found.push(last);
            later = last.header;
        }
        // Those from before an auditor's history, or from its gaps, are filed alone.
        if oldest.batch > BatchNumber::GENESIS || found.iter().any(|it| !it.header.hands_over()) {
            let store = self.recently_kept().await?.store;
            for bytes in store.documents(Document::Headers, None).await? {
                found.extend(SignedHeader::decode_joined(&bytes).unwrap_or_default());
            }
        }
        found.retain(|signed| signed.header.hands_over());
        let by_batch = BTreeMap::from_iter(found.into_iter().map(|it| (it.header.batch, it)));
        Ok(by_batch.into_values().collect())
    }

    /// From `first` to just before `end`. The caller checks that they lead there.
    pub(crate) async fn links(
        &self,
        first: BatchNumber,
        end: BatchNumber,
    ) -> Result<Vec<Header>, PastError> {
        let mut links = Vec::new();
        while let from = first + links.len() as u64
            && from < end
        {
            let mut run = match &self.source {
                Source::Nodes { feed, .. } => {
                    let run = feed.headers(from, MAX_HEADERS.min((end - from) as usize)).await;
                    run.map_err(|error| PastError::of(from, error))?
                }
                Source::StoreAlone { .. } => {
                    self.recently_kept().await?.claimed_headers(from).await?
                }
            };
            run.retain(|signed| (from..end).contains(&signed.header.batch));
            let in_a_row =
                run.iter().zip(0..).take_while(|(it, step)| it.header.batch == from + *step);
            let count = in_a_row.count();
            links.extend(run[..count].iter().map(|signed| signed.header));
            if count == 0 {
                links.push(self.header(from).await?.header);
            }
        }
        Ok(links)
    }
}
