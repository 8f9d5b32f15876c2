//! Followers and the exchange as witnesses to the ledger's history.
//!
//! The roll call covers a minority of old disks. If most are old, no node can tell, so others show
//! the newest signed header that they hold. After each start a node has no say in any seal, and
//! shows followers nothing, until the [`rollback_check`] has gathered their answers and the
//! [`rule`] awaits nobody. A header that it lacks is a [`contradiction`], and halts every ledger
//! node.

mod contradiction;
mod hearings;
mod memory;
mod rollback_check;
mod routes;
mod rule;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Knowledge::{self, Has, HasNone, Unknown};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{Caller, Method, Refusal, Role};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::contradiction::{Signature, signature};
pub use self::contradiction::{hear_exchange, spread};
use self::hearings::{Hearings, Shown};
pub use self::memory::{Memory, mark};
pub use self::rollback_check::rollback_check;
pub use self::routes::{DISMISS_PATH, ROUTE_PREFIX, handle};
pub use self::rule::{Answers, Awaited, Reach, Rule, Why};
pub use self::survey::Survey;
use crate::halt::Halt;
use crate::node::Node;

/// A node that nobody has vouched for asks again this often in each `canvass_ms`.
const ROUNDS_PER_ROLLBACK_CHECK: u32 = 4;

/// What others have said of this node's history since it started.
pub struct Witnesses {
    started: Instant,
    /// The newest batch in the archive at the start.
    archived: Option<BatchNumber>,
    /// The newest header that each witness has shown, and when it last did. None is a known
    /// forgery.
    shown: Mutex<BTreeMap<String, (SignedHeader, Instant)>>,
    hearings: Hearings,
    /// As the disk has it.
    reach: Mutex<Reach>,
    contradiction: Mutex<Knowledge<SignedHeader>>,
    /// As of the last round of the rollback check.
    awaited: Mutex<Awaited>,
    dismissed: Mutex<BTreeSet<String>>,
    vouched: CancellationToken,
}

impl Witnesses {
    pub fn new(memory: Memory, archived: Option<BatchNumber>, absent_voters: &[String]) -> Self {
        Self {
            started: Instant::now(),
            archived,
            shown: Mutex::default(),
            hearings: Hearings::default(),
            reach: Mutex::new(memory.reach),
            contradiction: Mutex::new(memory.contradiction),
            awaited: Mutex::default(),
            dismissed: Mutex::new(absent_voters.iter().cloned().collect()),
            vouched: CancellationToken::new(),
        }
    }

    /// The halt that an earlier run left behind.
    pub fn remembered_halt(&self) -> Option<Halt> {
        match self.contradiction() {
            Has(seen) => Some(Halt::Contradicted { batch: seen.header.batch }),
            Unknown => Some(Halt::UnreadableContradiction),
            HasNone => None,
        }
    }

    fn contradiction(&self) -> Knowledge<SignedHeader> {
        *self.contradiction.lock()
    }

    pub fn reach(&self) -> Reach {
        *self.reach.lock()
    }

    pub fn have_vouched(&self) -> bool {
        self.vouched.is_cancelled()
    }

    pub async fn until_vouched(&self) {
        self.vouched.cancelled().await;
    }

    pub fn awaited(&self) -> Awaited {
        if self.have_vouched() { Awaited::default() } else { self.awaited.lock().clone() }
    }

    /// What the rollback check is waiting for, if it is more than a moment.
    pub fn doubt(&self) -> Option<String> {
        let awaited = self.awaited();
        (!awaited.is_nobody()).then(|| format!(
            "most ledger nodes have restarted, so it waits for witnesses, or for `rootbook dismiss`: {awaited}"
        ))
    }

    /// Why a node that is not vouched for serves nobody.
    pub fn hindrance(&self) -> String {
        self.doubt()
            .unwrap_or_else(|| "the node is comparing its history with its followers'".into())
    }

    /// Only those who are awaited now, so that the operator's word is about what they were told.
    fn dismiss(&self, names: &BTreeSet<String>) -> Vec<String> {
        let awaited = self.awaited().0.into_keys().filter(|name| names.contains(name));
        let awaited = Vec::from_iter(awaited);
        if !awaited.is_empty() {
            tracing::warn!(names = awaited.join(","), "the operator has dismissed these witnesses");
            self.dismissed.lock().extend(awaited.iter().cloned());
        }
        awaited
    }

    fn shown_within(&self, period: Duration) -> Vec<(String, SignedHeader)> {
        let shown = self.shown.lock();
        let recent = shown.iter().filter(|(_, (_, time))| time.elapsed() <= period);
        recent.map(|(name, (seen, _))| (name.clone(), *seen)).collect()
    }

    fn refusal(&self) -> Refusal {
        Refusal::unavailable(self.hindrance())
    }
}

/// Whether a call's header says what the caller knew before this node started. Another ledger node,
/// or a command that reads the feed, may only be showing what it has just read from an old disk.
pub fn is_witness(role: Role, method: &Method) -> bool {
    match role {
        Role::Exchange => method == Method::POST,
        _ => matches!(role, Role::Relay | Role::Prover) || role.is_auditor(),
    }
}

/// Halts the node, as soon as it can tell, if the ledger signed `seen` and has no such header.
pub fn note(node: &Node, caller: &Caller, method: &Method, seen: SignedHeader) {
    let is_witness = is_witness(caller.role, method);
    if is_witness {
        take_down(node, &caller.name, seen);
    }
    if !node.is_at(&seen) {
        let was_told = is_witness && caller.role == Role::Exchange;
        node.witnesses.hearings.add(&caller.name, Shown { seen, was_told });
    }
}

/// Keeps a witness's header for the rollback check, this node's or a peer's.
fn take_down(node: &Node, witness: &str, seen: SignedHeader) {
    if node.is_at(&seen) || signature(node, &seen) != Signature::Forged {
        let mut shown = node.witnesses.shown.lock();
        if shown.get(witness).is_none_or(|(kept, _)| kept.header.batch <= seen.header.batch) {
            shown.insert(witness.to_owned(), (seen, Instant::now()));
        }
    }
}

/// Waits a little for the rollback check, which a node that takes over as leader has long finished.
pub async fn require_vouched(node: &Node) -> Result<(), Refusal> {
    let vouched = timeout(patience(node), node.witnesses.until_vouched());
    vouched.await.map_err(|_| node.witnesses.refusal())
}

/// A follower that is empty or behind would learn an old disk's newest header, and then show it
/// back as if it had known it all along. A node at genesis is no exception: a stream that it opened
/// would go on with whatever it then copied from old disks.
pub fn require_nothing_to_teach(node: &Node) -> Result<(), Refusal> {
    node.witnesses.have_vouched().then_some(()).ok_or_else(|| node.witnesses.refusal())
}

fn patience(node: &Node) -> Duration {
    Duration::from_millis(node.settings.canvass_ms)
}

async fn pause(node: &Node) {
    sleep((patience(node) / ROUNDS_PER_ROLLBACK_CHECK).max(Duration::from_millis(1))).await;
}
