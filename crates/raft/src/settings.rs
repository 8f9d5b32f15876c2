//! Every size and period of the replicated log.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const ELECTION_MIN_MS: u64 = 120;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often followers ping their leader.
    pub heartbeat_ms: u64,
    /// The shortest silence that counts as the leader's loss. Distance and noise lengthen it.
    pub election_min_ms: u64,
    /// A leader that is back within this long was only stalled. If it was deposed meanwhile, twice
    /// that silence is put up with from then on.
    pub election_max_ms: u64,
    /// How long a peer may make no progress on a call before its connection is dropped.
    pub stall_ms: u64,
    /// A leader that has waited this long for its disk hands over, if the others' are quicker.
    pub slow_disk_ms: u64,
    /// The size at which a log file is closed and the next begun.
    pub file_bytes: u64,
    /// How much of the newest entries is also kept in memory.
    pub cache_bytes: u64,
    /// The most that one message carries, unless a single entry is larger.
    pub message_bytes: u64,
    /// The most that is sent to one follower and not yet synced by it.
    pub window_bytes: u64,
    /// A follower takes no entries while more than this is committed and waits for its state machine,
    /// or a quarter of its free disk. A leader keeps as much for a slow follower, past what it would purge.
    pub backlog_bytes: u64,
    /// Likewise, in entries.
    pub backlog_entries: u64,
    /// Without effect. Files written for 0.3.0 may set it.
    #[serde(skip_serializing)]
    pub ahead_bytes: u64,
    /// With less free disk than this, a leader refuses commands that have a body and no flag.
    pub reserve_bytes: u64,
    /// The operator's override, for one start: these voters are gone, so finish recovery
    /// without them. It is never read from a file, where it could be forgotten.
    #[serde(skip)]
    pub absent_voters: Vec<String>,
    /// An HTTP header that recovery sends when it polls or copies. It shows a peer what was committed
    /// before this start, to [hold its log against](crate::Consensus::handle_checking_copies).
    #[serde(skip)]
    pub proof_of_commit: Option<(&'static str, String)>,
    /// For a state machine that keeps facts beside the log, which an empty disk has lost too. Such a
    /// disk then copies a peer's log only once that is [allowed](crate::Consensus::allow_refill_from).
    #[serde(skip)]
    pub awaits_leave_to_refill: bool,
    /// How long commands that have a body and no flag may wait to share a sync, unless
    /// [one is asked for](crate::Consensus::sync_now). None is acknowledged before it.
    #[serde(skip)]
    pub body_sync_delay: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat_ms: 20,
            election_min_ms: ELECTION_MIN_MS,
            election_max_ms: 320,
            stall_ms: 3000,
            slow_disk_ms: 1000,
            file_bytes: 32 << 20,
            cache_bytes: 64 << 20,
            message_bytes: 4 << 20,
            window_bytes: 32 << 20,
            backlog_bytes: 256 << 20,
            backlog_entries: 100_000,
            ahead_bytes: 0,
            reserve_bytes: 256 << 20,
            absent_voters: Vec::new(),
            proof_of_commit: None,
            awaits_leave_to_refill: false,
            body_sync_delay: Duration::ZERO,
        }
    }
}

impl Settings {
    pub(crate) fn heartbeat(&self) -> Duration {
        Duration::from_millis(self.heartbeat_ms)
    }

    pub(crate) fn least_silence(&self) -> Duration {
        Duration::from_millis(self.election_min_ms).max(2 * self.heartbeat())
    }

    /// A node that is set to wait longer than usual also does so after a closed connection, so that
    /// the others lead if they can.
    pub(crate) fn reluctance(&self) -> Duration {
        Duration::from_millis(self.election_min_ms.saturating_sub(ELECTION_MIN_MS))
    }

    pub(crate) fn election(&self) -> Duration {
        Duration::from_millis(self.election_max_ms)
    }

    pub(crate) fn slow_disk(&self) -> Duration {
        Duration::from_millis(self.slow_disk_ms)
    }

    pub(crate) fn stall(&self) -> Duration {
        Duration::from_millis(self.stall_ms)
    }
}
