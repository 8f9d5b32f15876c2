//! The parts into which a batch's time is divided.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Until the leader had the close.
    Submit,
    /// Until the root was computed.
    Compute,
    /// Waiting for a majority of ledger nodes, or for a leader.
    Agree,
    /// Waiting for the anchor, and signing.
    Anchor,
    /// Until the deciding auditor had the delta.
    Relay,
    /// Until it had replayed that.
    Replay,
    /// Until its cosignature was back.
    Cosign,
}

impl Phase {
    pub const ALL: [Self; 7] = [
        Self::Submit,
        Self::Compute,
        Self::Agree,
        Self::Anchor,
        Self::Relay,
        Self::Replay,
        Self::Cosign,
    ];
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A stretch of the path that the batch waited for. They follow each other without a gap.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Step {
    pub phase: Phase,
    /// A node's name, `exchange` or `anchor`.
    pub machine: String,
    /// For people.
    pub what: String,
    pub start_ms: f64,
    pub ms: f64,
}
