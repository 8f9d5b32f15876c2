//! The answer to `GET /v1/status`.

use std::fmt;

use rootbook_protocol::{BatchId, BatchNumber};
use serde::{Deserialize, Serialize};

use crate::{Part, Refusal, Response, Role, reply};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// Restoring or catching up, and not yet voting or answering.
    Joining,
    Ready,
    /// Running, but behind the ledger or out of touch with it.
    Stale,
    /// Stopped on a contradiction, until an operator acts.
    Halted,
    /// Not answering. No node says this of itself.
    Down,
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Joining => "joining",
            Self::Ready => "ready",
            Self::Stale => "stale",
            Self::Halted => "halted",
            Self::Down => "down",
        })
    }
}

/// What keeps a node that is level from standing in for another of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lack {
    /// A ledger node votes, and cannot sign.
    SigningKey,
    /// A proof server's trust file lacks one, so it drops those cosignatures.
    Auditor,
    /// One that a later release knows.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub state: State,
    /// The newest published batch that the node holds.
    pub batch: Option<BatchNumber>,
    /// That batch's root, in hex.
    pub root: Option<String>,
    /// The exchange's id for that batch.
    pub id: Option<BatchId>,
    /// The time in that batch's header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<u64>,
    /// From a ledger node: the store has every batch up to this one, as it has seen for itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored: Option<BatchNumber>,
    /// The exchange's id for that batch. A submitter keeps every later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_id: Option<BatchId>,
    /// From a server with a tree: the rows in a batch that its memory is shared out for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub largest_batch: Option<u64>,
    /// From a relay: the feed server that it reads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    pub leader: bool,
    /// Why the node is in its state, for people.
    pub detail: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lacks: Option<Lack>,
    /// From a ledger node, for people: the first id after the last saved one that it has rejected.
    /// A leader gives the exchange's own reason for stopping instead, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejected: Option<String>,
    /// Its release and commit. Releases before 0.4.0 do not say, and nor need another program.
    #[serde(default)]
    pub version: Option<String>,
    /// From the roster of whoever asks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
}

impl NodeStatus {
    /// The name that its cosignatures count under.
    pub fn auditor_name(&self) -> &str {
        self.part.as_ref().and_then(|part| part.of.as_deref()).unwrap_or(&self.name)
    }

    /// The answer to `/readyz`. A stale proof server is ready, or else a ledger outage would take
    /// them all out of their load balancer.
    pub fn readiness(&self) -> Result<Response, Refusal> {
        match (self.state, self.role, &self.detail) {
            (State::Ready, ..) | (State::Stale, Role::Prover, _) => {
                Ok(reply::typed("text/plain", "ready\n"))
            }
            (state, _, Some(detail)) => Err(Refusal::unavailable(format!("{state}: {detail}"))),
            (state, _, None) => Err(Refusal::unavailable(state)),
        }
    }

    /// A node of this build that holds no batch.
    pub fn new(name: impl Into<String>, role: Role, state: State) -> Self {
        let name = name.into();
        Self {
            name,
            role,
            state,
            batch: None,
            root: None,
            id: None,
            time_ms: None,
            stored: None,
            stored_id: None,
            largest_batch: None,
            source: None,
            leader: false,
            detail: None,
            lacks: None,
            rejected: None,
            version: Some(crate::version().into()),
            part: None,
        }
    }
}
