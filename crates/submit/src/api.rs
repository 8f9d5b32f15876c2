//! The HTTP headers and JSON bodies of the ledger's API, as `clients/README.md` gives them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rootbook_protocol::{BatchId, BatchNumber, Digest, PublicKey, Root, SignedHeader};
use serde::{Deserialize, Serialize};

use crate::frames::SubmitName;
use crate::{LastNote, Reason, Shortfall};

/// An HTTP header on a submit's answer: the ticket that will be issued once that request is decided,
/// until another is.
pub const NEXT_TICKET_HEADER: &str = "rootbook-next-ticket";
/// An HTTP header on a call for a ticket: a term. Any node holds the call until it takes batches in
/// that term or a later one, and refuses it after [`LONGEST_WAIT`].
pub const MIN_TERM_HEADER: &str = "rootbook-min-term";
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A submit that begins this soon after a fence may take itself for one that the fence has ended.
pub const LEAST_FENCE_MARGIN: Duration = Duration::from_millis(5);
/// An HTTP header with the newest signed header that the caller has seen, in hex.
pub const SEEN_HEADER: &str = "rootbook-seen";
/// An HTTP header on a submit: when the exchange closed the batch, in milliseconds since 1970.
pub const TIME_HEADER: &str = "rootbook-time";
/// An HTTP header on a submit: the digest of the rows of the batch that it must follow, in hex.
pub const AFTER_ROWS_HEADER: &str = "rootbook-after-rows";
/// An HTTP header on a submit that has no frames, with its [`Flows`](crate::Flows).
pub const FLOWS_HEADER: &str = "rootbook-flows";
/// An HTTP header on a submit, with its sender's [`RoundTrips`].
pub const ROUND_TRIPS_HEADER: &str = "rootbook-round-trips";
/// The exchange's wall time as it sends a batch, in milliseconds. Only traces use it.
pub const CLOCK_HEADER: &str = "rootbook-clock-ms";

/// From a submitter to ledger nodes. As text it is in microseconds: `ledger-1=300,ledger-2=12400`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoundTrips(pub BTreeMap<String, Duration>);

impl RoundTrips {
    pub fn parse(text: &str) -> Option<Self> {
        let entry = |entry: &str| {
            let (name, microseconds) = entry.trim().split_once('=')?;
            Some((name.to_owned(), Duration::from_micros(microseconds.parse().ok()?)))
        };
        text.split_terminator(',').map(entry).collect::<Option<_>>().map(Self)
    }
}

impl fmt::Display for RoundTrips {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries = self.0.iter().map(|(name, time)| format!("{name}={}", time.as_micros()));
        formatter.write_str(&Vec::from_iter(entries).join(","))
    }
}

/// Whether a close time is later than any difference between working clocks explains.
pub fn is_in_future(closed_ms: u64, now_ms: u64) -> bool {
    const MOST_AHEAD_MS: u64 = 5000;
    closed_ms.saturating_sub(now_ms) > MOST_AHEAD_MS
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TicketQuery {
    pub id: BatchId,
    /// The term in which the caller last saw this node lead. In any other, the node first checks
    /// with a majority that it still does.
    pub term: Option<u64>,
}

/// Places a submit among the `outcome` calls, so that a later call can end it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub ticket: u64,
    pub term: u64,
    pub max_rows: u32,
    /// Whether there are [limits](crate::BatchLimits) on a batch's net change.
    #[serde(default)]
    pub has_limits: bool,
    /// If the id is fenced: at least this long has passed since `outcome` last called it rejected.
    pub fenced_ms_ago: Option<u64>,
    /// No node that answers knows when that fence was raised, so it may be any older than it seems.
    #[serde(default)]
    pub fence_may_be_older: bool,
    /// That fence's place in the log, which names it.
    pub fence: Option<u64>,
    /// The median of the ledger nodes' clocks, in milliseconds since 1970, if most are known.
    pub now_ms: Option<u64>,
    /// The last saved id.
    pub last_id: Option<BatchId>,
    /// The newest batch in the leader's log, open or closed, unless it was dropped.
    pub held: Option<Held>,
    /// The submits that have a request at the leader whose close is not in the log yet, unless that
    /// has been silent for over 4 s.
    #[serde(default)]
    pub reading: Vec<SubmitName>,
}

/// What a writer that cuts its own batches must know of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub max_rows: u32,
    /// They hold a batch's net change, so a backlog must not be sent as one batch.
    pub has_limits: bool,
}

/// Where a writer goes on from. Both are of one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub last_id: BatchId,
    pub note: LastNote,
}

/// Rows that need not be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub submit: SubmitName,
    pub rows: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OutcomeQuery {
    pub id: BatchId,
    /// One taken for this attempt. If the id has been asked about since, this may be a late copy,
    /// which must end no later submit, and gets [`Answer::Retry`].
    pub ticket: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyChange {
    pub key: PublicKey,
}

/// Lets the batch with this id and these rows pass the limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    pub id: BatchId,
    /// Their [digest](crate::approval_digest). `None` withdraws every approval of the id.
    pub rows: Option<Digest>,
}

/// An approval or a withdrawal, as the store keeps it for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptApproval {
    pub id: BatchId,
    /// The rows' digest, hashed with the ledger's secret so that no account can be guessed from it.
    /// A withdrawal has none.
    pub mark: Option<Digest>,
    pub time_ms: u64,
    pub by: String,
    pub key: PublicKey,
}

/// Why the exchange sends no batch, for the leader's status. `None` takes it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopNotice {
    pub reason: Option<String>,
}

/// The leader's answer to one attempt or query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Answer {
    Saved {
        batch: BatchNumber,
        root: Root,
        header: Box<SignedHeader>,
    },
    Rejected {
        reason: Reason,
    },
    /// This attempt decided nothing: send it again with the same ticket.
    Retry,
}

/// The answer to a batch's close.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explained {
    #[serde(flatten)]
    pub answer: Answer,
    /// Only the attempt that was rejected has them, and no retry of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shortfalls: Vec<Shortfall>,
    /// Every limit that the batch breaks, the reason's first. A node that has restarted since knows none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub breaches: Vec<Reason>,
}

/// The most rows in a batch: at least what is asked for, and exactly what is answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MaxRows {
    pub max_rows: u32,
}
