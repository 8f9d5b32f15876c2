//! Callers as witnesses to the ledger's history.
//!
//! The roll call covers a minority of old disks. If most are old, no node can tell, so clients and
//! followers present the newest signed header that they have seen. After each start a node has no
//! say in any seal, and shows followers nothing, until the [`canvass`] has vouched for its history.

mod canvass;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_host::{Disk, Lane};
use rootbook_protocol::{Encoded, SignedHeader};
use rootbook_wire::{Method, Refusal, Role};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

pub use self::canvass::{canvass, recall_mark};
use crate::halt::Halt;
use crate::node::Node;

/// Holds the header that halted the node. It stays halted for as long as the file is there.
pub const CONTRADICTION_FILE: &str = "contradiction";
/// Gives another ledger node [`Witnesses::shown_within`], since a witness may call only one of them.
pub const TESTIMONY_PATH: &str = "/v1/testimony";

/// What others have said of this node's history since it started.
pub struct Witnesses {
    started: Instant,
    /// The newest batch in the archive at the start.
    archived: Option<u64>,
    /// The newest signed header that each witness has shown, and when it last did.
    shown: Mutex<BTreeMap<String, (SignedHeader, Instant)>>,
    vouched: CancellationToken,
    doubt: Mutex<Option<String>>,
    /// Whether a relay or a proof server is known to have followed this ledger.
    is_relayed: AtomicBool,
}

impl Witnesses {
    pub fn new(archived: Option<u64>) -> Self {
        let (shown, vouched, doubt, is_relayed) = Default::default();
        Self { started: Instant::now(), archived, shown, vouched, doubt, is_relayed }
    }

    pub fn is_relayed(&self) -> bool {
        self.is_relayed.load(SeqCst)
    }

    pub fn have_vouched(&self) -> bool {
        self.vouched.is_cancelled()
    }

    pub async fn until_vouched(&self) {
        self.vouched.cancelled().await;
    }

    /// What the canvass is waiting for, if it is more than a moment.
    pub fn doubt(&self) -> Option<String> {
        self.doubt.lock().clone().filter(|_| !self.have_vouched())
    }

    pub fn shown_within(&self, period: Duration) -> Vec<SignedHeader> {
        let shown = self.shown.lock();
        shown.values().filter(|(_, time)| time.elapsed() <= period).map(|(seen, _)| *seen).collect()
    }

    /// Why a node that is not vouched for serves nobody.
    pub fn hindrance(&self) -> String {
        self.doubt()
            .unwrap_or_else(|| "the node is comparing its history with its followers'".into())
    }

    fn refusal(&self) -> Refusal {
        Refusal::unavailable(self.hindrance())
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

/// Keeps a witness's header for the canvass, this node's or a peer's.
pub fn take_down(node: &Node, witness: &str, seen: SignedHeader) {
    let is_own = node.view().is_some_and(|view| view.newest == seen);
    if is_own || node.keyring().check(&seen).is_ok() {
        let mut shown = node.witnesses.shown.lock();
        if shown.get(witness).is_none_or(|(kept, _)| kept.header.batch <= seen.header.batch) {
            shown.insert(witness.to_owned(), (seen, Instant::now()));
        }
    }
}

/// Waits a little for the canvass, which a node that takes over as leader has long finished.
pub async fn require_vouched(node: &Node) -> Result<(), Refusal> {
    let patience = Duration::from_millis(node.settings.canvass_ms);
    timeout(patience, node.witnesses.until_vouched()).await.map_err(|_| node.witnesses.refusal())
}

/// A follower that is empty or behind would learn an old disk's newest header, and then show it
/// back as if it had known it all along. A node at genesis is no exception: a stream that it opened
/// would go on with whatever it then copied from old disks.
pub fn require_nothing_to_teach(node: &Node) -> Result<(), Refusal> {
    node.witnesses.have_vouched().then_some(()).ok_or_else(|| node.witnesses.refusal())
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
