//! The one way to a batch that the cache lacks, for a reader and for a repair alike.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, ready, select};
use rootbook_protocol::{BatchNumber, Form};
use tokio::time::timeout;

use super::{DeltaCache, Unstored, Wanted};
use crate::{Batch, FeedClient, FeedError};

/// The store is asked first, which spares the ledger nodes' links. After this they are asked too.
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, thiserror::Error)]
#[error("{store}, and {peers}")]
pub(crate) struct Unfetched {
    pub(crate) store: Unstored,
    pub(crate) peers: FeedError,
}

impl DeltaCache {
    /// From the store, or from the caches of `peers`, which alone have a batch until it is stored.
    /// It has every slice unless only its front is `wanted`.
    pub(crate) async fn fetch(
        &self,
        batch: BatchNumber,
        wanted: Wanted,
        peers: Option<&FeedClient>,
    ) -> Result<Batch, Unfetched> {
        let mut of_store = pin!(self.fetch_stored(batch, wanted, peers));
        let of_store = match timeout(HEAD_START, &mut of_store).await {
            Ok(answer) => Either::Left(ready(answer)),
            Err(_late) => Either::Right(of_store),
        };
        match select(of_store, pin!(self.fetch_cached(batch, wanted, peers))).await {
            Either::Left((Ok(found), _)) | Either::Right((Ok(found), _)) => Ok(found),
            Either::Left((Err(store @ Unstored::Unpacking), _)) => {
                Err(Unfetched { store, peers: FeedError::NotYet })
            }
            Either::Left((Err(store), of_peers)) => {
                of_peers.await.map_err(|peers| Unfetched { store, peers })
            }
            Either::Right((Err(peers @ FeedError::Contradiction(_)), _)) => {
                Err(Unfetched { store: Unstored::Silent, peers })
            }
            Either::Right((Err(peers), of_store)) => {
                of_store.await.map_err(|store| Unfetched { store, peers })
            }
        }
    }

    async fn fetch_stored(
        &self,
        batch: BatchNumber,
        wanted: Wanted,
        peers: Option<&FeedClient>,
    ) -> Result<Batch, Unstored> {
        let store = self.0.store.as_ref().ok_or(Unstored::Gone)?;
        // A new feed server has the oldest headers last.
        let trusted = async {
            match self.header(batch).await {
                Ok(signed) => Some(signed),
                Err(_) => peers?.headers(batch, 1).await.ok()?.pop(),
            }
        };
        store.batch(batch, wanted, trusted, self.assets().unwrap_or_default()).await
    }

    async fn fetch_cached(
        &self,
        batch: BatchNumber,
        wanted: Wanted,
        peers: Option<&FeedClient>,
    ) -> Result<Batch, FeedError> {
        let peers = peers.ok_or(FeedError::Gone)?;
        let _turn = self.0.peer_turns.acquire().await;
        match wanted {
            Wanted::Front => {
                Ok(Batch::whole(peers.published(batch).await?, Arc::default(), Vec::new()))
            }
            Wanted::Range(_) | Wanted::Whole => peers.batch(batch, Form::Open, None).await,
        }
    }
}
