//! What only the process that fills a store can know of it.

use async_trait::async_trait;
use rootbook_protocol::{BatchNumber, Header, SignedHeader};

use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::{Layer, Life, Name};
use crate::sharing::{Made, Share};
use crate::spans::{Level, Run};

#[async_trait]
pub trait Owner: Send + Sync {
    /// The store has every kept batch up to this one. `None` while that is not known.
    fn stored(&self) -> Option<BatchNumber>;

    /// Whether a header from the store is of the true chain. It may be of any age.
    async fn trusts(&self, signed: &SignedHeader) -> bool;

    /// A keeper cannot mend `name` from the store. An owner with another source may write it again.
    async fn fetch_again(&self, _name: Name) {}

    /// The edition that a keeper's next one may follow. An owner that knows of commands which the
    /// store has forgotten gives those again first.
    async fn policy_in(&self, history: &History) -> Result<Kept, HistoryError> {
        history.current().await
    }

    /// Has the store's other owners give their forgotten commands again. No batch expires without this.
    async fn gather_promises(&self) -> Result<(), HistoryError> {
        Ok(())
    }

    /// How many the ledger now has, for the size of the store's reserve.
    fn entries(&self) -> u64 {
        0
    }

    /// For all that its keeper makes at once.
    fn memory_bytes(&self) -> u64 {
        768 << 20
    }

    /// Those that are worth asking now.
    fn keeper_nodes(&self) -> Vec<String> {
        Vec::new()
    }

    /// Ends soon after the node falls silent, however long its share takes.
    async fn ask_keeper_node(&self, name: &str, _share: &Share) -> Result<Made, String> {
        Err(format!("{name} is not a keeper node"))
    }

    /// The keeper of rank 0 works at once. Each higher rank waits longer for the others.
    fn rank(&self) -> u32 {
        0
    }
}

/// For a command, which knows only whom to trust.
#[async_trait]
impl<F: Fn(&SignedHeader) -> bool + Send + Sync> Owner for F {
    fn stored(&self) -> Option<BatchNumber> {
        None
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        self(signed)
    }
}

impl dyn Owner + '_ {
    pub(crate) async fn accept(&self, signed: &SignedHeader) -> Result<Header, HistoryError> {
        let is_trusted = self.trusts(signed).await;
        is_trusted.then_some(signed.header).ok_or(HistoryError::OtherHeader(Box::new(*signed)))
    }

    /// `headers` are in order, and chained wherever they leave no gap.
    pub(crate) async fn accept_all(&self, headers: &[SignedHeader]) -> Result<(), HistoryError> {
        let chains = headers.chunk_by(|one, next| next.header.batch == one.header.batch + 1);
        let ends: Vec<_> = chains.filter_map(<[_]>::last).collect();
        for end in ends {
            self.accept(end).await?;
        }
        Ok(())
    }

    /// The store's header for a batch of `run`, if it is trusted.
    pub(crate) async fn header(
        &self,
        kept: &Kept,
        run: Run,
        batch: BatchNumber,
    ) -> Result<Header, HistoryError> {
        let front = if let Some(span) = run.span_of(Level::Small, batch) {
            kept.store.claimed_fronts(span, batch, batch).await?.remove(0)
        } else {
            let layer = Layer::Snapshot(Life::Lasting, batch);
            let front = kept.store.manifest(layer).await?.top.map(|top| top.front);
            let other = HistoryError::damaged(Name::Manifest(layer), "it is another layer's");
            front.filter(|front| front.header().batch == batch).ok_or(other)?
        };
        self.accept(&front.published.signed).await
    }

    pub(crate) async fn stored_or_last(&self, kept: &Kept) -> Result<BatchNumber, HistoryError> {
        match self.stored() {
            Some(stored) => Ok(stored),
            None => kept.last_batch().await,
        }
    }
}
