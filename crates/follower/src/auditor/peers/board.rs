//! Where bulletins are read, and how often.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rootbook_objects::Objects;
use rootbook_rpc::Peer;
use tokio::time::timeout;

use super::bulletin::Bulletin;

/// Of publishing and of reading. So news takes two of these from one auditor to the next.
pub const EVERY: Duration = Duration::from_secs(3);
/// For one call to a peer or a bucket.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// Where a peer's bulletins are.
pub enum Board {
    Web(Peer),
    Bucket(Arc<dyn Objects>),
}

impl Board {
    /// Those that can be read, and why one cannot.
    pub(super) async fn read(&self) -> (Vec<Bulletin>, Option<String>) {
        let all = join_all(Bulletin::NAMES.map(|name| self.read_one(name))).await;
        let trouble = all.iter().find_map(|it| it.as_ref().err().cloned());
        (all.into_iter().flatten().collect(), trouble)
    }

    async fn read_one(&self, name: &'static str) -> Result<Bulletin, String> {
        let bytes =
            timeout(PATIENCE, self.fetch(name)).await.map_err(|_| "no answer in time")??;
        Bulletin::decode(&bytes).ok_or_else(|| format!("its {name} is no bulletin"))
    }

    async fn fetch(&self, name: &str) -> Result<Bytes, String> {
        match self {
            Self::Web(peer) => {
                let call = peer.get(&format!("/{name}")).timeout(PATIENCE);
                call.bytes(Bulletin::MAX_BYTES).await.map_err(|error| error.to_string())
            }
            Self::Bucket(bucket) => {
                let read = bucket.read_range(name, 0..Bulletin::MAX_BYTES as u64).await;
                read.map_err(|error| error.to_string())?.ok_or_else(|| format!("it has no {name}"))
            }
        }
    }
}
