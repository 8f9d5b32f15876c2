//! Everything that a recorder can write down.

use rootbook_workload::{Books, Slot};
use serde::{Deserialize, Serialize};

use super::submit::{Abandoned, Approval, Garbled, Hex, Limit, Question, Span, Submit, Time};
use crate::findings::Rule;
use crate::spec::{Hash, Position};

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Setup(Setup),
    /// The trust file, read again.
    Trust(String),
    Began(Time),
    Calm(Calm),
    /// The recorder begins to ask for everything afresh. The last look must show the cluster whole.
    Look(Time),
    /// The recorder has found the cluster whole, or has given up.
    Ended(Time),
    Members(Members),

    Submit(Submit),
    Question(Question),
    Garbled(Garbled),
    Abandoned(Abandoned),
    Limit(Limit),
    Approval(Approval),

    Header(SeenHeader),
    Cosignature(SeenCosignature),
    Sample(Sample),
    Attested(Attested),
    Status(Status),
    Poll(Poll),
    Roster(HeldRoster),
    Command(Command),
    Archive(Archive),
    Kept(Kept),
    Rebuilt(Rebuilt),

    // Only a recorder that causes the faults knows of these.
    Fault(Fault),
    Start(Start),
    Exit(Exit),
    /// Most ledger nodes have old, empty or damaged disks at once, so the ledger may wait or halt.
    DiskLoss(Time),
    /// The anchor has gone back, or was given up. With a loss of disks, that voids most promises.
    AnchorLoss(Time),
    Fork(Fork),
    FailedChore(FailedChore),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// Time 0, in milliseconds since 1970. The recorder's clock must be right.
    pub began_ms: u64,
    pub books: Books,
    #[serde(with = "hex")]
    pub secret: Hash,
    pub trust: String,
    /// How many of the newest roots must be provable.
    pub window: u64,
    /// The recorder sees each header as it is first sent, and shares one clock with the nodes.
    pub is_simulated: bool,
    /// At the end the recorder asks every feed server for every batch.
    pub reads_archives: bool,
    /// The nodes have room for pins, backups and the whole history, and the recorder asks for them.
    pub takes_copies: bool,
}

/// The load has stopped, and so have the faults.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Calm {
    pub at: Time,
    /// One more batch must be saved by this time.
    pub saved_by: Time,
    /// The run must have ended by this time.
    pub whole_by: Time,
}

/// Who is in the cluster. The last of these says who must recover.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Members {
    pub at: Time,
    /// Every node that has a port.
    pub nodes: Vec<String>,
    pub ledgers: Vec<String>,
    pub relays: Vec<String>,
    pub provers: Vec<String>,
    /// The text of the exchange's roster, if the recorder watches it spread.
    pub roster: Option<String>,
    /// The keys in the exchange's `ca.pem`, one of which signs each roster.
    pub authorities: Vec<Hash>,
}

impl Members {
    pub fn feed_servers(&self) -> impl Iterator<Item = &String> {
        self.ledgers.iter().chain(&self.relays)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SeenHeader {
    pub node: String,
    pub at: Time,
    pub signed: Hex,
}

/// One that crossed the network, and whose signature is right.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeenCosignature {
    pub at: Time,
    pub signed: Hex,
}

/// A published batch, with its asset list and both forms of one slice of its delta.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    pub batch: u64,
    pub slice: u8,
    pub published: Hex,
    pub assets: Hex,
    pub open: Hex,
    pub blind: Hex,
}

/// A proof server's attested header.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attested {
    pub prover: String,
    pub at: Time,
    pub batch: u64,
    pub json: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Status {
    pub span: Span,
    pub nodes: Vec<NodeStatus>,
}

/// As `rootbook status --json` prints it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub name: String,
    pub role: String,
    pub state: String,
    pub batch: Option<u64>,
    pub root: Option<String>,
    pub leader: bool,
    pub detail: Option<String>,
    pub stored: Option<u64>,
    pub stored_id: Option<u64>,
}

impl NodeStatus {
    /// A keeper holds no batch.
    pub fn is_ready_at(&self, batch: u64) -> bool {
        self.state == "ready" && (self.batch >= Some(batch) || self.role == "keeper")
    }

    /// It is ready, and if it is a ledger node, it has found the batch in the store.
    pub fn is_settled_at(&self, batch: u64) -> bool {
        self.is_ready_at(batch) && (self.role != "ledger" || self.stored >= Some(batch))
    }
}

/// What every ledger node of a roster said of itself, when all were asked at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Poll {
    pub span: Span,
    /// They were asked as by a proof server that had missed every change of members.
    pub is_of_first_roster: bool,
    pub nodes: Vec<PolledNode>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PolledNode {
    pub name: String,
    /// Its term, if it said that it led.
    pub leads_in: Option<u64>,
    /// Its term, if it said that it was `ready`.
    pub ready_in: Option<u64>,
    pub seal: Option<u64>,
}

/// The roster that a node passes on, when it changed.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeldRoster {
    pub node: String,
    pub span: Span,
    pub text: String,
}

/// One run of `rootbook --json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Command {
    pub purpose: Purpose,
    pub span: Span,
    pub exit: Option<i32>,
    pub output: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Prove(Slot),
    ProveAt(Slot, u64),
    /// Checks an early receipt with the trust file as it is at the end.
    VerifyReceipt(Slot),
    Drain {
        last_id: u64,
    },
    /// The batches after `after` up to `last_id` are sound and closed.
    Stream {
        after: u64,
        last_id: u64,
        /// The exit code that its input calls for, unless it is killed with its input still open.
        exit: Option<i32>,
    },
    Pin(u64),
    /// Pins for a day a batch that is already pinned for years.
    PinAgain(u64),
    Unpin(u64),
    /// Sets the retention, or only shows it.
    Retention {
        keep_ms: Option<u64>,
    },
    /// `pins --offline`.
    ListStore,
    /// `check --store`.
    CheckStore,
    Restore,
    RebuildAt {
        time_ms: u64,
    },
    Totals(u64),
    VerifyTotals(u64),
    Backup,
    VerifyBackup,
    Reconcile {
        id: u64,
        falsified: Slot,
    },
}

/// A feed server gave this many headers in a row from genesis on, when asked for all.
#[derive(Clone, Serialize, Deserialize)]
pub struct Archive {
    pub node: String,
    pub headers: u64,
}

/// What a feed server gave of one batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    pub node: String,
    pub batch: u64,
    pub span: Span,
    /// The HTTP status for a slice of the delta, unless it was silent.
    pub delta_status: Option<u16>,
    pub cosignatures_status: Option<u16>,
    pub cosignatures: Hex,
}

impl Kept {
    pub fn has_delta(&self) -> bool {
        self.delta_status == Some(200)
    }
}

/// A batch's entries were read back from the store.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rebuilt {
    pub batch: u64,
    pub span: Span,
    /// What [`root_of`](crate::root_of) makes of them, or why there were none.
    pub root: Result<Hex, String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    pub nodes: Vec<String>,
    pub span: Span,
}

impl Fault {
    pub fn damages(&self) -> bool {
        ["corrupt", "lose-files", "failing-disk"].iter().any(|kind| self.kind.starts_with(kind))
    }
}

/// A node's process is about to start.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub node: String,
    pub at: Time,
}

/// A node's process ended, and no fault ended it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Exit {
    pub node: String,
    pub at: Time,
    /// Missing after a signal.
    pub code: Option<i32>,
    pub log: String,
}

/// The simulator saw a second header for a batch, and ended the run there.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fork {
    pub at: Time,
    pub signed: Hex,
    /// Who still held the first header, and could have told the ledger.
    pub holder: Option<String>,
}

/// The simulator's operator followed the manual, and did not get what it promises.
#[derive(Clone, Serialize, Deserialize)]
pub struct FailedChore {
    pub rule: Rule,
    pub at: Time,
    pub detail: String,
}

/// One request for a proof.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub prover: String,
    pub slots: Vec<Slot>,
    pub batch: Option<u64>,
    pub catch_up: bool,
    pub span: Span,
    pub reply: Reply,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    /// The answer as it came. One that does not verify is always kept so.
    Raw(Vec<u8>),
    /// It was verified as it came, because at full rate the proofs would fill any disk.
    Verified(Position),
    /// The HTTP status, and the server's words.
    Refused(u16, String),
    Silence,
}

impl Reply {
    /// What an answer says of itself, which is yet to be verified.
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Raw(answer) => Position::of_answer(answer).ok(),
            Self::Verified(position) => Some(*position),
            Self::Refused(..) | Self::Silence => None,
        }
    }
}
