//! A ledger node as the owner of a keeper, and as the operator's way to the store's policy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rootbook_archive::{Command, Document, History, Keeper, Name, Owner};
use rootbook_feed::FeedServer;
use rootbook_objects::async_trait;
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{Refusal, Response, StatusCode, reply};
use tokio::time::timeout;

use super::uploader;
use crate::node::Node;

const STORING_PATIENCE: Duration = Duration::from_secs(2);

type Failure = Box<dyn std::error::Error + Send + Sync>;

struct Tender {
    node: Arc<Node>,
    feed: FeedServer,
    history: History,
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
            _ => return,
        };
        match written {
            Ok(()) => tracing::warn!("{name} has been written again from a cache"),
            Err(failure) => tracing::warn!("cannot write {name} again: {failure}"),
        }
    }

    fn rank(&self) -> u32 {
        self.node.turn() as u32
    }
}

pub async fn run(node: Arc<Node>, feed: FeedServer, history: History) -> Infallible {
    let owner = Arc::new(Tender { node: node.clone(), feed, history: history.clone() });
    Keeper::new(&node.host, history, owner, node.settings.keeper).run().await
}

/// Answers with the policy that has taken `command`, whose sender has `seen` that edition.
pub async fn obey(
    node: &Node,
    history: &History,
    (seen, command): (u64, Command),
) -> Result<Response, Refusal> {
    match command {
        Command::Keep { .. } | Command::Release(_) => {}
        Command::Hold { batch, .. } => {
            let mut stored = node.stored.watch();
            let storing = stored.wait_for(|&stored| stored >= Some(batch));
            if timeout(STORING_PATIENCE, storing).await.is_err() {
                return Err(Refusal::unavailable(format!("batch {batch} is not in the store yet")));
            }
        }
        _ => return Err(Refusal::forbidden("only a keep, a hold or a release can be asked for")),
    }
    match history.change_since(seen, &command).await.map_err(Refusal::unavailable)? {
        Ok(kept) => {
            tracing::info!(?command, "the store's policy has taken an operator's command");
            Ok(reply::json(&*kept.policy))
        }
        Err(gone @ rootbook_archive::Refusal::Gone(_)) => Err(Refusal::gone(gone)),
        Err(refusal) => Err(Refusal::new(StatusCode::CONFLICT, refusal)),
    }
}

pub async fn note_backup(history: &History) -> Result<Response, Refusal> {
    let _never_refused = history.change(&Command::BackedUp).await.map_err(Refusal::unavailable)?;
    Ok(reply::empty())
}
