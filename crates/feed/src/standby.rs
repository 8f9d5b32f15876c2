//! What a feed server that is ready may still lack to stand in for another, as `can-stop` asks.

use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_io::{Host, Lane};
use rootbook_rpc::{CallError, Peer, Refusal, Response, Route, reply};
use rootbook_store::CosignedRun;
use serde::{Deserialize, Serialize};

use crate::FeedServer;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// Close to two minutes of the full load.
const LEAST_FREE_BYTES: u64 = 512 << 20;
const LEAST_FREE_FILES: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    /// Whether its disk can take more batches. While the ledger is idle, no write would show that.
    pub has_room: bool,
    /// From a ledger node: the other ledger nodes that do not answer it.
    pub unheard: Vec<String>,
    /// From a ledger node: why it cannot write to the anchor, if it cannot.
    pub anchor_trouble: Option<String>,
    /// The cosignatures that it keeps until it has seen them in the store.
    pub unstored: Vec<CosignedRun>,
}

impl Standby {
    pub async fn of(server: &Peer) -> Result<Self, CallError> {
        server.get(Route::Standby.path()).timeout(2 * PEER_TIMEOUT).json().await
    }

    pub async fn answer(
        host: &Host,
        server: &FeedServer,
        peers: Vec<Peer>,
        anchor_trouble: impl Future<Output = Option<String>>,
    ) -> Result<Response, Refusal> {
        let if_unheard = |peer: Peer| async move {
            let answer = peer.get(Route::Status.path()).timeout(PEER_TIMEOUT).send().await;
            answer.is_err().then(|| peer.name().to_owned())
        };
        let (unheard, anchor_trouble) =
            join(join_all(peers.into_iter().map(if_unheard)), anchor_trouble).await;
        let unheard = unheard.into_iter().flatten().collect();
        let disk = host.disk.clone();
        let measure = move || {
            std::io::Result::Ok(
                disk.free_bytes()? >= LEAST_FREE_BYTES && disk.free_files()? >= LEAST_FREE_FILES,
            )
        };
        let has_room = host.workers.run(Lane::Disk, measure).await.map_err(Refusal::unavailable)?;
        let unstored = server.unstored_cosignatures().await;
        Ok(reply::json(&Self { has_room, unheard, anchor_trouble, unstored }))
    }
}
