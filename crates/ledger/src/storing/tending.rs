//! A ledger node as the owner of a keeper, and as the operator's way to the store's policy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use rootbook_feed::FeedServer;
use rootbook_objects::async_trait;
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{Refusal, Response, StatusCode, reply};
use rootbook_store::{
    Command, Document, History, HistoryError, Keeper, Kept, Layer, Made, Name, Owner, Share,
};
use tokio::time::{sleep, timeout};

use super::keeper_node::KeeperNodes;
use super::{orders, promises, snapshot, uploader};
use crate::node::Node;

const STORING_PATIENCE: Duration = Duration::from_secs(2);
/// The keeper gets one. At 32 GiB, a million changes a second need about half of that.
const PARTS_OF_MEMORY: u64 = 10;
const LOOK: Duration = Duration::from_millis(500);

type Failure = Box<dyn std::error::Error + Send + Sync>;

struct Tender {
    node: Arc<Node>,
    feed: FeedServer,
    history: History,
    keeper_nodes: KeeperNodes,
}

impl Tender {
    async fn write_headers_again(&self, first: BatchNumber) -> Result<(), Failure> {
        let count = Name::HEADER_BATCHES as usize;
        let headers = self.node.history.archive.headers(first, count).await?;
        if headers.len() < count {
            return Err("this node lacks some of those headers too".into());
        }
        Ok(self.history.current().await?.store.put_headers(&headers).await?)
    }

    async fn write_assets_again(&self, count: u32) -> Result<(), Failure> {
        let list = self.node.history.archive.assets().and_then(|newest| newest.prefix(count));
        let list = list.ok_or("this node lacks that list too")?;
        Ok(self.history.current().await?.store.put_asset_list(count, &list).await?)
    }

    /// Does not wait for the keeper, so that a forgotten pin is back, and a new one noted, at once.
    async fn uphold_each_edition(&self) -> Infallible {
        let mut upheld: Option<Kept> = None;
        loop {
            sleep(LOOK).await;
            let Some(known) = self.history.last_known() else { continue };
            let is_same =
                |it: &Kept| it.is_of_one_chain_with(&known) && it.edition == known.edition;
            if !upheld.as_ref().is_some_and(is_same) {
                upheld = self.policy_in(&self.history).await.ok();
            }
        }
    }
}

#[async_trait]
impl Owner for Tender {
    fn stored(&self) -> Option<BatchNumber> {
        self.node.stored.batch()
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        self.node.history.header(signed.header.batch).await.header == signed.header
    }

    async fn fetch_again(&self, name: Name) {
        let written = match name {
            Name::Batch(batch) => {
                uploader::write_again(&self.node, &self.history, batch).await.map_err(Failure::from)
            }
            Name::Headers(first) => self.write_headers_again(first).await,
            Name::Document(Document::Cosignatures, first, _) => {
                return self.feed.collect_again(first).await;
            }
            Name::Assets(count) => self.write_assets_again(count).await,
            Name::Manifest(Layer::Snapshot(_, batch))
            | Name::Part(Layer::Snapshot(_, batch), _) => {
                let written = snapshot::make_up_for(&self.node, &self.feed, &self.history, batch);
                if let Err(failure) = written.await {
                    tracing::warn!("cannot write a snapshot to make up for {name}: {failure}");
                }
                return;
            }
            // These are made from the objects above, or from their own second copies.
            Name::Manifest(_) | Name::Part(..) | Name::Fronts(_) | Name::Trace(_) => return,
            // No ledger node keeps these, or another task writes them again.
            Name::Cells(_) | Name::Policy(_) | Name::Document(..) => return,
        };
        match written {
            Ok(()) => tracing::warn!("{name} has been written again from a cache"),
            Err(failure) => tracing::warn!("cannot write {name} again: {failure}"),
        }
    }

    async fn policy_in(&self, history: &History) -> Result<Kept, HistoryError> {
        history.upheld(&self.node.host).await
    }

    async fn gather_promises(&self) -> Result<(), HistoryError> {
        promises::gather(&self.node, &self.history).await
    }

    fn entries(&self) -> u64 {
        let head = self.node.history.archive.head();
        head.map_or(0, |head| head.table.iter().map(|slice| slice.subtree.count).sum())
    }

    fn memory_bytes(&self) -> u64 {
        (self.node.settings.replica.store.memory_mib << 20) / PARTS_OF_MEMORY
    }

    fn keeper_nodes(&self) -> Vec<String> {
        self.keeper_nodes.worth_asking()
    }

    async fn ask_keeper_node(&self, name: &str, share: &Share) -> Result<Made, String> {
        self.keeper_nodes.ask(name, share).await
    }

    fn rank(&self) -> u32 {
        self.node.turn() as u32
    }
}

pub async fn run(node: Arc<Node>, feed: FeedServer, history: History) -> Infallible {
    let keeper_nodes = KeeperNodes::new(node.transport.clone());
    let owner =
        Arc::new(Tender { node: node.clone(), feed, history: history.clone(), keeper_nodes });
    let hearing = promises::hear_all(&node, &owner.history);
    tokio::select! {
        biased;
        never = Keeper::new(&node.host, history, owner.clone(), node.settings.keeper).run() => never,
        (never, ()) = join(owner.uphold_each_edition(), hearing) => never,
    }
}

/// Answers with the policy that has taken `command`, whose sender has `seen` that edition.
pub async fn obey(
    node: &Node,
    history: &History,
    (seen, command): (u64, Command),
) -> Result<Response, Refusal> {
    match command {
        Command::Keep { .. } | Command::Release(_) => {}
        Command::Serve(_) | Command::StopServing(_) => {}
        Command::Hold { batch, .. } => {
            let mut stored = node.stored.watch();
            let storing = stored.wait_for(|&stored| stored >= Some(batch));
            if timeout(STORING_PATIENCE, storing).await.is_err() {
                return Err(Refusal::unavailable(format!("batch {batch} is not in the store yet")));
            }
        }
        _ => return Err(Refusal::forbidden("only a keep, a hold or a release can be asked for")),
    }
    let _spending = history.spending();
    let before = history.upheld(&node.host).await.map_err(Refusal::unavailable)?;
    orders::require_ordered(node, &command, &before.policy)?;
    match history.change_since(seen, &command).await.map_err(Refusal::unavailable)? {
        Ok(kept) => {
            history.promise(&node.host, &kept).await.map_err(Refusal::unavailable)?;
            tracing::info!(?command, "the store's policy has taken an operator's command");
            promises::spread(node, history, &command, kept.edition).await?;
            Ok(reply::json(&*kept.policy))
        }
        Err(gone @ rootbook_store::Refusal::Gone(_)) => Err(Refusal::gone(gone)),
        Err(refusal) => Err(Refusal::new(StatusCode::CONFLICT, refusal)),
    }
}

pub async fn note_backup(history: &History) -> Result<Response, Refusal> {
    let _never_refused = history.change(&Command::BackedUp).await.map_err(Refusal::unavailable)?;
    Ok(reply::empty())
}
