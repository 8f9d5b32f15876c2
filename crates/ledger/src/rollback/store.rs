//! The store as a witness. It lags, so it may object to a history, and never vouches for one.

use std::time::Duration;

use futures::future::try_join_all;
use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, SignedHeader, Slicing};
use rootbook_rpc::Refusal;
use rootbook_store::{History, HistoryError, Layer, Level, Life, Name};
use tokio::time::{Instant, sleep, timeout};

use super::contradiction::{Finding, examine};
use super::rule::{SILENT_WITNESS_WAIT, Why};
use crate::node::Node;

/// In each folder, so that a damaged or forged object hides no other.
const NAMES_HEARD: usize = 4;
const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct StoreWitness<'a> {
    history: &'a History,
    first_asked: Option<Instant>,
    has_agreed: bool,
}

impl<'a> StoreWitness<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, first_asked: None, has_agreed: false }
    }

    /// Halts the node on a contradiction. It also fails if it cannot tell yet.
    pub async fn objection(&mut self, node: &Node) -> Result<Option<Why>, Refusal> {
        if self.has_agreed {
            return Ok(None);
        }
        let newest = node.newest_seal().ok_or_else(|| Refusal::unavailable("not voting"))?;
        let first_asked = *self.first_asked.get_or_insert_with(Instant::now);
        let names = match timeout(SILENT_WITNESS_WAIT, self.names_after(newest)).await {
            Ok(Ok(names)) => names,
            _ if first_asked.elapsed() >= SILENT_WITNESS_WAIT => return Ok(Some(Why::Silent)),
            _ => return Err(Refusal::unavailable("the store has yet to answer")),
        };
        let mut objection = None;
        for name in names {
            reached!("rollback check: the store may have a later batch");
            let view = node.view().ok_or_else(|| Refusal::unavailable("the node is restoring"))?;
            let is_uncheckable = match self.header(name, newest, view.newest.header.slicing).await {
                Ok(seen) => examine(node, seen).await? == Finding::Uncheckable,
                Err(HistoryError::OtherLedger) => false,
                Err(HistoryError::Unknown(_)) => true,
                // Nothing gets such a name before that batch is signed.
                Err(_) => name.batch() > node.newest_seal(),
            };
            objection = objection.or(is_uncheckable.then_some(Why::Uncheckable));
        }
        self.has_agreed = objection.is_none();
        Ok(objection)
    }

    /// One that was silent at the start may yet halt the node before the next batch comes.
    pub async fn until_it_agrees(&mut self, node: &Node) {
        while !matches!(self.objection(node).await, Ok(None)) {
            sleep(ASK_EVERY).await;
        }
    }

    /// Some of the objects that may have a later batch. It takes one round trip, and sees past holes.
    async fn names_after(&self, newest: BatchNumber) -> Result<Vec<Name>, HistoryError> {
        let list = async |last: Name| {
            let after = last.to_string();
            let listed = self.history.objects().list(last.folder(), Some(&after), NAMES_HEARD);
            let names = listed.await?.into_iter().filter_map(|text| Name::parse(&text));
            Ok::<_, HistoryError>(Vec::from_iter(names.filter(|it| it.batch() > last.batch())))
        };
        let lasts = [
            Name::Batch(newest),
            Name::Fronts(newest.round_down(Level::Small.batches())),
            Name::Part(Layer::Snapshot(Life::Lasting, newest), 999_999),
        ];
        Ok(try_join_all(lasts.map(list)).await?.concat())
    }

    /// The first that `name` claims after `newest`.
    async fn header(
        &self,
        name: Name,
        newest: BatchNumber,
        slicing: Slicing,
    ) -> Result<SignedHeader, HistoryError> {
        // That needs no policy, which may be what was lost with the anchor.
        if let Name::Batch(batch) = name
            && let Ok((front, _)) = self.history.unfounded(slicing).claimed_batch(batch, 0..0).await
        {
            return Ok(front.published.signed);
        }
        let batch = name.batch().unwrap_or(newest).max(newest + 1);
        Ok(self.history.current().await?.claimed_published(batch).await?.signed)
    }
}
