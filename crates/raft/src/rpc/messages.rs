//! What voters say to each other. These are our own types, so that the bytes do not change with
//! the Raft library.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::log::Manifest;
use crate::{LogId, Members, Term, Work};

/// A request, posted to the route of that name.
pub trait Question: Serialize + DeserializeOwned {
    const ROUTE: &str;
    type Answer: Serialize + DeserializeOwned;
}

macro_rules! routes {
    ($($route:literal: $question:ty => $answer:ty,)*) => {$(
        impl Question for $question {
            const ROUTE: &str = $route;
            type Answer = $answer;
        }
    )*};
}

routes! {
    "heartbeat": Append => Appended,
    "vote": RequestVote => Ballot,
    "snapshot": Snapshot => Vote,
    "may-lead": MayLead => bool,
    "how-ready": HowReady => Readiness,
    "how-slow": HowSlow => Slowness,
    "how-far": HowFar => Option<Duration>,
    "hand-over": HandOver => (),
    "barrier": Barrier => LogId,
    "roll": AskLog => LogSummary,
    "vouch": Vouch => LogId,
    "fetch": Fetch => Piece,
}

/// The route that is upgraded to a stream of [`Append`]s, each answered in its turn.
pub const REPLICATE_ROUTE: &str = "replicate";

/// The route that is upgraded to a stream of pings, one byte each, and [`Report`]s.
pub const PING_ROUTE: &str = "ping";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Report {
    /// Otherwise it is sent because `status` has changed.
    pub answers_ping: bool,
    pub status: VoterStatus,
    pub cost: Cost,
}

/// A voter's part in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    pub term: Term,
    pub role: Role,
    pub may_lead: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It does not vote.
    #[default]
    Absent,
    /// It can give no vote until its disk holds its term.
    Saving,
    Leader,
    /// It hears a leader.
    Follower,
    Leaderless {
        last: Option<LogId>,
        /// Whether it has heard a leader of its term.
        was_led: bool,
    },
}

/// How slow a voter would be as leader.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cost {
    /// To a majority, if it hears one.
    pub round_trip: Option<Duration>,
    /// The medians over recent batches, if there were enough.
    pub work: Option<Work>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub term: Term,
    pub voter: u64,
    /// Whether a majority is known to have granted it.
    pub won: bool,
}

/// Its frame carries the entries.
#[derive(Serialize, Deserialize)]
pub struct Append {
    pub leader: Vote,
    pub previous: Option<LogId>,
    pub committed: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub enum Appended {
    Synced(Option<LogId>),
    Conflict { previous: LogId, hint: Option<Vec<LogId>> },
    Deposed(Vote),
}

#[derive(Serialize, Deserialize)]
pub struct RequestVote {
    pub candidate: Vote,
    pub last: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    pub granted: bool,
    pub vote: Vote,
    pub last: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub leader: Vote,
    pub manifest: Manifest,
}

#[derive(Serialize, Deserialize)]
pub struct MayLead;

#[derive(Serialize, Deserialize)]
pub struct HowReady;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    /// It has not got past its recovery, or it has no vote and no leader sends it the log.
    Outside,
    CatchingUp,
    /// Batches can count on it.
    Ready,
}

/// Answered only after a fresh sync: a disk that has had nothing to do may be slow and not know.
#[derive(Serialize, Deserialize)]
pub struct HowSlow;

/// How long a voter waits for its disk.
#[derive(Serialize, Deserialize)]
pub struct Slowness {
    /// The longest recent wait, ended or not.
    pub of_late: Duration,
    pub may_lead: bool,
}

/// Asks what a root would spend on its way to a majority and to the anchor, if that voter led. One
/// that does not know, or should not be given the lead for being near, answers `None`.
#[derive(Serialize, Deserialize)]
pub struct HowFar;

#[derive(Serialize, Deserialize)]
pub struct HandOver {
    pub leader: Vote,
    pub to: u64,
    pub last: Option<LogId>,
}

/// Asks the leader for a ReadIndex.
#[derive(Serialize, Deserialize)]
pub struct Barrier;

#[derive(Serialize, Deserialize)]
pub struct AskLog;

/// Covers entries that were not yet synced when asked, and is sent once they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogSummary {
    pub boot: u64,
    pub term: Term,
    /// As of `last`.
    pub members: Members,
    /// `None` on an empty disk.
    pub last: Option<LogId>,
    /// Where the log ended, if it is known to have lost entries.
    pub lost_up_to: Option<LogId>,
}

/// Asks the leader to commit a fresh entry, and to name it.
#[derive(Serialize, Deserialize)]
pub struct Vouch;

/// Asks for the entries after `after`, from a log that holds `floor`.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub floor: LogId,
    pub after: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub enum Piece {
    /// The frame carries them.
    Entries,
    /// They are purged. Start from here instead.
    Checkpoint(Manifest),
    /// This log has another entry in place of `after`, or none.
    Mismatch,
    FloorGone,
}
