//! Callers as witnesses to the ledger's history.
//!
//! The roll call covers a minority of old disks. If most are old, no node can tell, so clients and
//! followers present the newest signed header that they have seen, and each start asks the relays.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use rootbook_host::{Disk, Lane};
use rootbook_protocol::{Encoded, Published, SignedHeader};
use rootbook_wire::{Peer, Refusal, Role};
use tokio::time::{sleep, timeout};

use crate::halt::Halt;
use crate::node::Node;

/// Holds the header that halted the node. It stays halted for as long as the file is there.
const CONTRADICTION_FILE: &str = "contradiction";
/// Above a header with the longest slice table.
const MAX_HEAD_BYTES: usize = 64 << 10;

/// Hears the newest header that any relay holds. Followers speak up only now and then, so without
/// this the first batch after a start could be signed before any of them had.
pub async fn canvass(node: &Node) -> Infallible {
    // Relays that start together with the ledger are listening by the time it has a leader.
    drop(node.log.status().wait_for(|status| status.leader.is_some()).await);
    let patience = Duration::from_millis(node.settings.canvass_ms);
    let ask = async |relay: Peer| {
        let head = relay.get("/v1/head").timeout(patience).bytes(MAX_HEAD_BYTES).await.ok()?;
        let signed = Published::decode(&head).ok()?.signed;
        node.keyring().check(&signed).is_ok().then_some(signed)
    };
    let heads = join_all(node.transport.peers(Role::Relay).into_iter().map(ask)).await;
    if let Some(newest) = heads.into_iter().flatten().max_by_key(|signed| signed.header.batch) {
        while hear(node, newest).await.is_err() {
            sleep(Duration::from_millis(node.settings.consensus.heartbeat_ms)).await;
        }
    }
    node.canvassed.cancel();
    std::future::pending().await
}

/// Waits for [`canvass`], which a node that takes over as leader has long finished.
pub async fn until_canvassed(node: &Node) -> Result<(), Refusal> {
    let waited = timeout(node.settings.queue_wait(), node.canvassed.cancelled()).await;
    waited.map_err(|_| Refusal::unavailable("the node is comparing its history with the relays'"))
}

/// Halts the node if the ledger signed `seen` and has no such header. It fails if it cannot tell.
pub async fn hear(node: &Node, seen: SignedHeader) -> Result<(), Refusal> {
    let batch = seen.header.batch;
    let is_signed = || node.keyring().check(&seen).is_ok();
    let beyond_history = |newest: u64| batch > newest;
    let mut view = node.view().ok_or_else(|| Refusal::unavailable("the node is restoring"))?;
    if beyond_history(view.newest.header.batch) && is_signed() {
        // A header is signed only after its seal is committed, so an honest one is behind this.
        view = node.catch_up().await?;
    }
    let is_known = !beyond_history(view.newest.header.batch)
        && node.history.archive.header(batch).await.map_err(Refusal::unavailable)?.header
            == seen.header;
    // The history has gone past a retired key, so a header under it that differs is a thief's.
    let is_superseded = || {
        !beyond_history(view.newest.header.batch) && node.keyring().is_retired(seen.header.key_id)
    };
    if is_known || !is_signed() || is_superseded() {
        return Ok(());
    }
    let halt = Halt::Contradicted { batch };
    let disk = node.host.disk.clone();
    let kept =
        node.host.workers.run(Lane::Disk, move || disk.replace(CONTRADICTION_FILE, &seen.encode()));
    node.halt(&halt);
    if let Err(error) = kept.await {
        tracing::error!(%error, %seen, "cannot keep the header that halted this node");
    }
    Err(Refusal::unavailable(format!("the node has halted: {halt}")))
}

/// The halt that an earlier run left behind.
pub fn remembered(disk: &dyn Disk) -> io::Result<Option<Halt>> {
    let batch = |kept: Vec<u8>| SignedHeader::decode(&kept).map_or(0, |seen| seen.header.batch);
    Ok(disk.read(CONTRADICTION_FILE)?.map(|kept| Halt::Contradicted { batch: batch(kept) }))
}
