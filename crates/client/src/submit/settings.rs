//! How long a submitter waits, and for what.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::api::LEAST_FENCE_MARGIN;

/// How many submits of a pipeline use the network at once: twice what a ledger works on. Each takes
/// connections, which the oldest must not have to compete for.
pub(super) const DEPTH: usize = 8;

/// How long `outcome` waits between a rejection and returning.
pub(super) const FENCE_MARGIN: RangeInclusive<Duration> =
    LEAST_FENCE_MARGIN..=Duration::from_millis(250);

/// The pause before a full ledger is tried again. It refuses at once, and each attempt may move its lead.
pub const FULL_DISK_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct SubmitterSettings {
    /// How long after a batch's close, or a call's start, the answer is `Outcome::Unknown`.
    pub patience: Duration,
    /// The longest that a row of an open batch waits for others to travel with.
    pub linger: Duration,
    /// How long a leader may be silent, besides a few round trips, before every node is asked
    /// whether it still leads.
    pub suspicion: Duration,
    pub retry_pause: Duration,
    /// How long a call for a ticket may go unanswered before another is made. As often, the leader
    /// is asked what has become of a closed batch's first request.
    pub ticket_timeout: Duration,
    /// How long a leader that has read a whole request may take to answer it.
    pub attempt_timeout: Duration,
    /// Treat a full ledger as an outage, and never answer `Reason::DiskFull`, so that no batch fails for
    /// it. It is off by default, since a caller that waits should hear the cause at once. Turn it on where
    /// batches are queued and nobody waits, as in the spool. See `journal/spool.md`.
    pub waits_for_room: bool,
    /// Treat a clock that is behind the ledger's as an outage, where `Outcome::Unknown` would come at once.
    /// It is off, and to be turned on, as `waits_for_room` is. See `journal/correcting-close-times.md`.
    pub waits_for_clocks: bool,
}

impl Default for SubmitterSettings {
    fn default() -> Self {
        Self {
            patience: Duration::from_secs(30),
            linger: Duration::from_millis(2),
            suspicion: Duration::from_millis(150),
            retry_pause: Duration::from_millis(15),
            ticket_timeout: Duration::from_secs(2),
            attempt_timeout: Duration::from_secs(20),
            waits_for_room: false,
            waits_for_clocks: false,
        }
    }
}
