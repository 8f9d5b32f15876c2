//! Finding the cosignatures that vouch for a past batch.
//!
//! Feed servers stream those of the last few minutes, and proof servers have them for each pinned
//! batch. Any other batch is tied by the chain of headers to the next of those.

use std::collections::BTreeSet;
use std::time::Duration;

use rootbook_feed::{ClientSettings, CosignatureStore, CosignatureStoreSettings, MAX_HEADERS};
use rootbook_protocol::{Attested, BatchNumber, Cosignature, Header, SignedHeader};
use tokio::time::timeout;

use crate::past::cosignatures_at;
use crate::{Front, Past, PastError};

/// Two days of batches, which make a statement of about 200 MiB.
const MOST_LINKS: u64 = 350_000;
const COSIGNING_PATIENCE: Duration = Duration::from_secs(5);

impl Past {
    /// A header with the sound cosignatures that any feed server keeps of it. They may be too few.
    pub async fn attested(&self, batch: BatchNumber) -> Result<Attested, PastError> {
        let header = self.header(batch).await?;
        let mut cosignatures = Vec::<Cosignature>::new();
        for one in cosignatures_at(&self.transport, batch).await {
            if !cosignatures.contains(&one) && one.is_about(&header.header) && one.is_signed() {
                cosignatures.push(one);
            }
        }
        let handovers = self.feed.handovers().await.map_err(|error| PastError::of(batch, error))?;
        Ok(Attested { header, handovers, cosignatures })
    }

    /// A header that enough auditors cosigned after replaying `batch`, an open one among them, and
    /// the headers from `batch` up to it.
    pub async fn vouched(&self, batch: BatchNumber) -> Result<(Vec<Header>, Attested), PastError> {
        let (trust, newest) = (self.trust.borrow().clone(), self.furthest_held().await?.batch);
        let catalogs = self.catalogs().await;
        let is_recent =
            |at: BatchNumber| at + CosignatureStoreSettings::default().keep_batches as u64 > newest;
        let pins = catalogs.iter().flat_map(|(_, catalog)| &catalog.pins).map(|pin| pin.batch);
        let anchors: BTreeSet<_> =
            pins.chain([newest]).chain(is_recent(batch).then_some(batch)).collect();

        let mut first_shortfall = None;
        for &anchor in anchors.range(batch..=batch.saturating_add(MOST_LINKS)) {
            let signed = self.header(anchor).await?;
            let vouchers = |held: &[Cosignature]| trust.count_vouchers(batch, &signed.header, held);
            let mut cosignatures = Vec::new();
            for (server, _) in catalogs.iter().filter(|(_, it)| it.pin(anchor).is_some()) {
                if vouchers(&cosignatures).is_err()
                    && let Ok(front) = Front::fetch(server, anchor).await
                {
                    cosignatures = front.cosignatures;
                    cosignatures.retain(|one| one.is_about(&signed.header) && one.is_signed());
                }
            }
            if vouchers(&cosignatures).is_err() && is_recent(anchor) {
                cosignatures = self
                    .cosignatures_at_feed_servers(&signed, |held| vouchers(held).is_ok())
                    .await?;
            }
            match vouchers(&cosignatures) {
                Ok(_) => {
                    let explain = |error| PastError::of(anchor, error);
                    let handovers = self.feed.handovers().await.map_err(explain)?;
                    let attested = Attested { header: signed, handovers, cosignatures };
                    return Ok((self.headers(batch, anchor).await?, attested));
                }
                Err(shortfall) => _ = first_shortfall.get_or_insert(format!("it has {shortfall}")),
            }
        }
        let far = || format!("no cosigned batch is within {MOST_LINKS} of it");
        Err(PastError::NotVouched { batch, cause: first_shortfall.unwrap_or_else(far) })
    }

    /// As soon as they are `enough`, or else those that came in time.
    async fn cosignatures_at_feed_servers(
        &self,
        signed: &SignedHeader,
        enough: impl FnMut(&[Cosignature]) -> bool,
    ) -> Result<Vec<Cosignature>, PastError> {
        let (host, header) = (Self::diskless(self.workers.clone()), signed.header);
        let cosignature_store =
            CosignatureStore::open(&host, self.trust.clone(), CosignatureStoreSettings::default())
                .await?;
        let follow = cosignature_store.follow_feed_servers(
            &self.transport,
            ClientSettings::default(),
            move || header.batch,
        );
        tokio::select! {
            biased;
            found = timeout(COSIGNING_PATIENCE, cosignature_store.wait_for(&header, enough)) => {
                Ok(found.unwrap_or_else(|_| cosignature_store.cosignatures(&header)))
            }
            never = follow => match never {},
        }
    }

    async fn headers(
        &self,
        first: BatchNumber,
        end: BatchNumber,
    ) -> Result<Vec<Header>, PastError> {
        let mut headers = Vec::new();
        while let from = first + headers.len() as u64
            && from < end
        {
            let run = self.feed.headers(from, MAX_HEADERS.min((end - from) as usize)).await;
            headers.extend(
                run.map_err(|error| PastError::of(from, error))?.iter().map(|it| it.header),
            );
        }
        Ok(headers)
    }
}
