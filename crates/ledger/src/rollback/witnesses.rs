//! The rollback check's state: what witnesses have shown, and whether that vouches for this node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Knowledge::{self, Has, HasNone, Unknown};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_raft::Term;
use rootbook_rpc::Refusal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::marks::Memory;
use super::rule::{Awaited, Reach, Why};
use crate::Settings;
use crate::halt::Halt;

/// A node that nobody has vouched for asks again this often in each `canvass_ms`.
const ROUNDS_PER_ROLLBACK_CHECK: u32 = 4;

/// A first call takes three round trips, so a short `canvass_ms` must not cut off those far away.
const LEAST_CALL_PATIENCE: Duration = Duration::from_secs(2);

/// The boot ids of ledger nodes, by name.
pub type Boots = BTreeMap<String, u64>;

/// What others have said of this node's history since it started.
pub struct Witnesses {
    /// How long witnesses that cannot be called get to speak up.
    pub(super) patience: Duration,
    pub(super) started: Instant,
    /// The newest batch in the archive at the start.
    pub(super) archived: Option<BatchNumber>,
    /// The newest header that each witness has shown, and when it last did. None is a known
    /// forgery.
    pub(super) shown: Mutex<BTreeMap<String, (SignedHeader, Instant)>>,
    pub(super) unexamined: Unexamined,
    /// As the disk has it.
    pub(super) reach: Mutex<Reach>,
    /// Likewise.
    pub(super) former: Mutex<BTreeSet<String>>,
    pub(super) contradiction: Mutex<Knowledge<SignedHeader>>,
    /// As of the last round of the rollback check.
    pub(super) awaited: Mutex<Awaited>,
    /// Each with what the operator was told of it.
    dismissed: Mutex<BTreeMap<String, Why>>,
    /// The ledger nodes that had answered when this one passed.
    pub(super) passed_with: Mutex<Boots>,
    pub(super) doubted: Mutex<Option<Term>>,
    pub(super) vouched: CancellationToken,
}

impl Witnesses {
    pub fn new(memory: Memory, archived: Option<BatchNumber>, settings: &Settings) -> Self {
        let absent = settings.consensus.absent_voters.iter();
        Self {
            started: Instant::now(),
            archived,
            patience: Duration::from_millis(settings.canvass_ms),
            shown: Mutex::default(),
            unexamined: Unexamined::default(),
            reach: Mutex::new(memory.reach),
            former: Mutex::new(memory.former_witnesses),
            contradiction: Mutex::new(memory.contradiction),
            awaited: Mutex::default(),
            dismissed: Mutex::new(absent.map(|name| (name.clone(), Why::Silent)).collect()),
            passed_with: Mutex::default(),
            doubted: Mutex::default(),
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

    pub(super) fn contradiction(&self) -> Knowledge<SignedHeader> {
        *self.contradiction.lock()
    }

    pub fn reach(&self) -> Reach {
        *self.reach.lock()
    }

    pub fn have_vouched(&self) -> bool {
        self.vouched.is_cancelled()
    }

    /// The newest term that some node had reached before most others restarted, perhaps on old disks.
    /// They may have gone on without it and forgotten, so no command of that term is to be sealed.
    /// It is settled once this node is vouched for.
    pub fn doubted_term(&self) -> Option<Term> {
        *self.doubted.lock()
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
    pub fn why_waiting(&self) -> String {
        self.doubt()
            .unwrap_or_else(|| "the node is comparing its history with its followers'".into())
    }

    /// Only those who are awaited now, so that the operator's word is about what they were told.
    pub(super) fn dismiss(&self, names: &BTreeSet<String>) -> Vec<String> {
        let mut awaited = self.awaited().0;
        awaited.retain(|name, _| names.contains(name));
        let names = Vec::from_iter(awaited.keys().cloned());
        if !names.is_empty() {
            tracing::warn!(names = names.join(","), "the operator has dismissed these witnesses");
            self.dismissed.lock().extend(awaited);
        }
        names
    }

    /// The operator's word on one that had nothing to say does not outweigh its later objection.
    pub(super) fn dismissed_despite(&self, objections: &BTreeMap<String, Why>) -> BTreeSet<String> {
        let mut dismissed = self.dismissed.lock().clone();
        dismissed.retain(|name, why| {
            why.is_objection() || !objections.get(name).is_some_and(|now| now.is_objection())
        });
        dismissed.into_keys().collect()
    }

    pub(super) fn shown_within(&self, period: Duration) -> Vec<(String, SignedHeader)> {
        let shown = self.shown.lock();
        let recent = shown.iter().filter(|(_, (_, time))| time.elapsed() <= period);
        recent.map(|(name, (seen, _))| (name.clone(), *seen)).collect()
    }

    /// Waits a little for the check, which a node that takes over as leader has long finished.
    pub async fn wait_until_vouched(&self) -> Result<(), Refusal> {
        let _checked_below = timeout(self.patience, self.until_vouched()).await;
        self.require_vouched()
    }

    /// Until then followers get nothing. One that is empty or behind would learn an old disk's newest
    /// header, and show it back as if it had known it all along. A node at genesis is no exception: a
    /// stream that it opened would go on with whatever it then copied from old disks.
    pub fn require_vouched(&self) -> Result<(), Refusal> {
        self.have_vouched().then_some(()).ok_or_else(|| Refusal::unavailable(self.why_waiting()))
    }

    pub(super) fn call_patience(&self) -> Duration {
        self.patience.max(LEAST_CALL_PATIENCE)
    }

    pub(super) async fn pause(&self) {
        sleep((self.patience / ROUNDS_PER_ROLLBACK_CHECK).max(Duration::from_millis(1))).await;
    }
}

/// The newest header of each caller that is still to be examined.
#[derive(Default)]
pub struct Unexamined(pub(super) watch::Sender<BTreeMap<String, Shown>>);

#[derive(Clone, Copy, PartialEq)]
pub struct Shown {
    pub seen: SignedHeader,
    /// The exchange was answered with it, so it needs no signature that this node can check.
    pub was_told: bool,
}

impl Unexamined {
    pub fn add(&self, caller: &str, shown: Shown) {
        self.0.send_modify(|waiting| {
            let kept = waiting.entry(caller.to_owned()).or_insert(shown);
            let rank = |one: &Shown| (one.seen.header.batch, one.was_told);
            if rank(kept) <= rank(&shown) {
                *kept = shown;
            }
        });
    }
}
