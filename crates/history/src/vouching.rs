//! Finding the cosignatures that vouch for a past batch.
//!
//! Feed servers keep them as long as the batch's delta, and proof servers have them for each pinned
//! batch. For a statement, a batch with too few is tied by the chain of headers to a later one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rootbook_feed::calls::cosignatures_of;
use rootbook_feed::{ClientSettings, CosignatureStore, CosignatureStoreSettings, MAX_HEADERS};
use rootbook_protocol::{Attested, BatchNumber, Cosignature, Header, SignedHeader};
use rootbook_protocol::{Trust, TrustError};
use rootbook_rpc::Role;
use tokio::time::timeout;

use crate::catalog::Catalogs;
use crate::{Front, Past, PastError};

/// Two days of batches, which make a statement of about 200 MiB.
const MOST_LINKS: u64 = 350_000;
const COSIGNING_PATIENCE: Duration = Duration::from_secs(5);

/// The sound cosignatures of one header that have been found.
struct Gathered {
    header: Header,
    cosignatures: Vec<Cosignature>,
    /// The nodes that may have more.
    silent: BTreeSet<String>,
}

impl Gathered {
    fn add(&mut self, offered: Vec<Cosignature>) {
        for one in offered {
            if !self.cosignatures.contains(&one) && one.is_about(&self.header) && one.is_signed() {
                self.cosignatures.push(one);
            }
        }
    }

    /// A shortfall is no verdict while somebody has not answered.
    fn qualify(&self, shortfall: TrustError) -> String {
        if self.silent.is_empty() {
            return format!("it has {shortfall}");
        }
        let names = Vec::from_iter(self.silent.iter().map(String::as_str)).join(", ");
        format!("the nodes that answered have {shortfall}, and there is no answer from {names}")
    }
}

impl Past {
    /// A header with the cosignatures that `trust` demands of a receipt.
    pub async fn attested(&self, batch: BatchNumber, trust: &Trust) -> Result<Attested, PastError> {
        let header = self.header(batch).await?;
        let cosigners = |held: &[Cosignature]| trust.count_cosigners(&header.header, held);
        let found = self.gather(header.header, None, |held| cosigners(held).is_ok()).await;
        if let Err(shortfall) = cosigners(&found.cosignatures) {
            let verdict = match found.silent.is_empty() {
                true => "has no receipt that the trust file accepts",
                false => "cannot be given a receipt now",
            };
            let cause = found.qualify(shortfall);
            return Err(PastError::Unavailable(format!("batch {batch} {verdict}: {cause}")));
        }
        let handovers = self.feed.handovers().await.map_err(|error| PastError::of(batch, error))?;
        Ok(Attested { header, handovers, cosignatures: found.cosignatures })
    }

    /// A header that enough auditors cosigned after replaying `batch`, an open one among them, and
    /// the headers from `batch` up to it.
    pub async fn vouched(&self, batch: BatchNumber) -> Result<(Vec<Header>, Attested), PastError> {
        let (trust, newest) = (self.trust.borrow().clone(), self.furthest_held().await?.batch);
        let catalogs = self.catalogs().await;
        let is_recent =
            |at: BatchNumber| at + CosignatureStoreSettings::default().keep_batches as u64 > newest;
        let pins = catalogs.iter().flat_map(|(_, catalog)| &catalog.pins).map(|pin| pin.batch);
        let anchors: BTreeSet<_> = pins.chain([newest, batch]).collect();

        let mut first_shortfall = None;
        for &anchor in anchors.range(batch..=batch.saturating_add(MOST_LINKS)) {
            let signed = self.header(anchor).await?;
            let vouchers = |held: &[Cosignature]| trust.count_vouchers(batch, &signed.header, held);
            let is_enough = |held: &[Cosignature]| vouchers(held).is_ok();
            let mut found = self.gather(signed.header, Some(&catalogs), is_enough).await;
            if !is_enough(&found.cosignatures) && is_recent(anchor) && self.last_kept.is_none() {
                found.add(self.cosignatures_at_feed_servers(&signed, is_enough).await?);
            }
            match vouchers(&found.cosignatures) {
                Ok(_) => {
                    let explain = |error| PastError::of(anchor, error);
                    let handovers = self.feed.handovers().await.map_err(explain)?;
                    let cosignatures = found.cosignatures;
                    let attested = Attested { header: signed, handovers, cosignatures };
                    return Ok((self.headers(batch, anchor).await?, attested));
                }
                Err(shortfall) => _ = first_shortfall.get_or_insert(found.qualify(shortfall)),
            }
        }
        let cause = first_shortfall.expect("the batch itself was tried");
        Err(PastError::NotVouched { batch, cause })
    }

    /// Asks the relays, then the ledger nodes, then whoever has the batch pinned, until they are
    /// `enough`.
    async fn gather(
        &self,
        header: Header,
        catalogs: Option<&Catalogs>,
        enough: impl Fn(&[Cosignature]) -> bool,
    ) -> Gathered {
        let (batch, silent) = (header.batch, BTreeSet::new());
        let mut found = Gathered { header, cosignatures: Vec::new(), silent };
        for servers in [Role::Relay, Role::Ledger].map(|role| self.transport.peers(role)) {
            let answers = join_all(servers.iter().map(|it| cosignatures_of(it, batch))).await;
            for (server, answer) in servers.iter().zip(answers) {
                match answer {
                    Ok(offered) => found.add(offered),
                    Err(_) => _ = found.silent.insert(server.name().to_owned()),
                }
            }
            if !servers.is_empty() && enough(&found.cosignatures) {
                return found;
            }
        }
        let catalogs = match catalogs {
            Some(catalogs) => catalogs,
            None => &self.catalogs().await,
        };
        found.silent.extend(catalogs.silent.iter().map(|(name, _)| name.clone()));
        for (server, _) in catalogs.iter().filter(|(_, it)| it.pin(batch).is_some()) {
            if enough(&found.cosignatures) {
                break;
            }
            match Front::fetch(server, batch).await {
                Ok(front) => found.add(front.cosignatures),
                Err(_) => _ = found.silent.insert(server.name().to_owned()),
            }
        }
        found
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
