//! Callers as witnesses to the ledger's history.
//!
//! The roll call covers a minority of old disks. If most are old, no node can tell, so clients and
//! followers present the newest signed header that they have seen.

use std::io;

use rootbook_host::{Disk, Lane};
use rootbook_protocol::{Encoded, SignedHeader};
use rootbook_wire::Refusal;

use crate::halt::Halt;
use crate::node::Node;

/// Holds the header that halted the node. It stays halted for as long as the file is there.
const CONTRADICTION_FILE: &str = "contradiction";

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
    if is_known || !is_signed() {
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
