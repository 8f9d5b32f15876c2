//! Callers as witnesses to the ledger's history.
//!
//! The roll call covers a minority of old disks. If most are old, no node can tell, so clients and
//! followers present the newest signed header that they have seen, and each start asks the relays.
//! After a stop of the whole ledger, nothing is signed until one of them has spoken.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use rootbook_feed::hub::newest_seen;
use rootbook_host::{Disk, Lane};
use rootbook_protocol::{Encoded, SignedHeader};
use rootbook_wire::{CallError, Method, Peer, Refusal, Role, State, StatusCode};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::halt::Halt;
use crate::node::Node;
use crate::status::{STATUS_PATH, Status};

/// Holds the header that halted the node. It stays halted for as long as the file is there.
pub const CONTRADICTION_FILE: &str = "contradiction";
/// Empty. It is there once a relay has been seen to hold some of this history.
const RELAYED_FILE: &str = "relayed";
/// A node that nobody has vouched for asks again this often in each `canvass_ms`.
const ROUNDS_PER_CANVASS: u32 = 4;

/// What others have said of this node's history since it started.
#[derive(Default)]
pub struct Witnesses {
    /// Fires once the relays have been asked for their newest header, and none contradicts ours.
    canvassed: CancellationToken,
    has_agreement: AtomicBool,
    /// Whether [`RELAYED_FILE`] is there.
    is_relayed: AtomicBool,
    /// The relays that answer do not know this node's key, as after a restore elsewhere.
    is_shut_out: AtomicBool,
}

impl Witnesses {
    /// `agrees` if somebody who outlasted this node's stop holds nothing that it lacks.
    pub fn note_agreement(&self, agrees: bool) {
        self.has_agreement.fetch_or(agrees, SeqCst);
    }

    pub fn is_relayed(&self) -> bool {
        self.is_relayed.load(SeqCst)
    }

    pub fn have_vouched(&self) -> bool {
        self.canvassed.is_cancelled() && self.doubt().is_none()
    }

    /// Why the node may sign nothing, once it has asked the relays.
    pub fn doubt(&self) -> Option<String> {
        let doubt = if self.is_shut_out.load(SeqCst) {
            "the relays do not know its key, so the ledger may have been restored elsewhere"
        } else if self.canvassed.is_cancelled() && !self.has_agreement.load(SeqCst) {
            "every ledger node has restarted, so it takes no batch until a relay, a proof server or the exchange shows a header"
        } else {
            return None;
        };
        Some(doubt.into())
    }
}

/// Whether a call's header says what the caller knew before this node started. Another ledger node,
/// or a command that reads the feed, may only be showing what it has just read from an old disk.
pub fn is_witness(role: Role, method: &Method) -> bool {
    match role {
        Role::Ledger => false,
        Role::Exchange => method == Method::POST,
        _ => true,
    }
}

/// Hears the newest header that any relay holds. Followers speak up only now and then, so without
/// this the first batch after a start could be signed before any of them had.
///
/// Silent relays hold up nothing if a peer has stayed up, since the roll call has heard that peer.
pub async fn canvass(node: &Node) -> Infallible {
    let (witnesses, patience) = (&node.witnesses, Duration::from_millis(node.settings.canvass_ms));
    let disk = node.host.disk.clone();
    let mark = node.host.workers.run(Lane::Disk, move || disk.read(RELAYED_FILE)).await;
    witnesses.is_relayed.store(!matches!(mark, Ok(None)), SeqCst);
    // Relays that start together with the ledger are listening by the time it has a leader.
    drop(node.log.status().wait_for(|status| status.leader.is_some()).await);
    // An old or empty disk may have forgotten what its peers remember.
    let was_followed =
        witnesses.is_relayed() || any_peer(node, patience, |peer| peer.relayed).await;
    // If nobody is known to have followed this ledger, there is nobody to wait for.
    witnesses.note_agreement(!was_followed || node.newest_seal() == Some(0));
    while !(witnesses.have_vouched() && witnesses.is_relayed()) {
        let relays = node.transport.peers(Role::Relay);
        let answers = join_all(relays.iter().map(|relay| newest_seen(relay, patience))).await;
        let is_refusal = |error: &CallError| error.status() == Some(StatusCode::FORBIDDEN);
        let is_shut_out = !witnesses.have_vouched()
            && answers.iter().all(Result::is_err)
            && answers.iter().any(|answer| answer.as_ref().is_err_and(is_refusal));
        let heads = answers.into_iter().flatten().flatten();
        let heads = heads.filter(|signed| node.keyring().check(signed).is_ok());
        let newest = heads.max_by_key(|signed| signed.header.batch);
        if let Some(newest) = newest {
            while hear(node, newest).await.is_err() {
                sleep(Duration::from_millis(node.settings.consensus.heartbeat_ms)).await;
            }
        }
        witnesses.note_agreement(newest.is_some() || relays.is_empty());
        witnesses.is_shut_out.store(is_shut_out, SeqCst);
        witnesses.canvassed.cancel();

        if newest.is_some() && !witnesses.is_relayed() {
            let disk = node.host.disk.clone();
            let mark = node.host.workers.run(Lane::Disk, move || disk.replace(RELAYED_FILE, &[]));
            witnesses.is_relayed.store(mark.await.is_ok(), SeqCst);
        }
        let vouches = |peer: Status| peer.witnessed && peer.node.state != State::Halted;
        if !witnesses.have_vouched() && any_peer(node, patience, vouches).await {
            witnesses.note_agreement(true);
            witnesses.is_shut_out.store(false, SeqCst);
        }
        sleep((patience / ROUNDS_PER_CANVASS).max(Duration::from_millis(1))).await;
    }
    std::future::pending().await
}

async fn any_peer(node: &Node, patience: Duration, holds: fn(Status) -> bool) -> bool {
    let ask = |peer: &Peer| peer.get(STATUS_PATH).timeout(patience).json::<Status>();
    let answers: FuturesUnordered<_> = node.transport.peers(Role::Ledger).iter().map(ask).collect();
    answers.any(|answer| ready(answer.is_ok_and(holds))).await
}

/// Waits for [`canvass`], which a node that takes over as leader has long finished.
pub async fn until_canvassed(node: &Node) -> Result<(), Refusal> {
    let waited = timeout(node.settings.queue_wait(), node.witnesses.canvassed.cancelled()).await;
    waited.map_err(|_| Refusal::unavailable("the node is comparing its history with the relays'"))
}

/// Halts the node if the ledger signed `seen` and has no such header. It fails if it cannot tell,
/// and otherwise says whether `seen` is in its history.
pub async fn hear(node: &Node, seen: SignedHeader) -> Result<bool, Refusal> {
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
        return Ok(is_known);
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
