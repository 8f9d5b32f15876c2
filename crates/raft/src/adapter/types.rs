//! The types that openraft is instantiated with. It counts terms in a bare `u64`.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;

use openraft::impls::leader_id_std::LeaderId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::runtime;
use crate::log::Kind;
use crate::{Command, LogId, MemberState, Refused};

openraft::declare_raft_types!(
    pub Types:
        D = Data,
        R = (),
        Node = NodeInfo,
        // One leader a term, as in the Raft paper, so a term and an index name an entry.
        LeaderId = LeaderId<u64, u64>,
        AsyncRuntime = runtime::Runtime,
);

pub type Metrics = openraft::RaftMetrics<Types>;
pub type Vote = openraft::Vote<LeaderId<u64, u64>>;

/// What openraft keeps about a node. With whether it votes, that gives its [`MemberState`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    is_leaving: bool,
    is_removed: bool,
}

impl NodeInfo {
    pub fn new(name: &str, state: MemberState) -> Self {
        let is_leaving = matches!(state, MemberState::Leaving | MemberState::Retired);
        Self { name: name.into(), is_leaving, is_removed: state == MemberState::Removed }
    }

    pub fn state(&self, votes: bool) -> MemberState {
        match (votes, self.is_leaving) {
            (true, false) => MemberState::Voter,
            (true, true) => MemberState::Leaving,
            _ if self.is_removed => MemberState::Removed,
            (false, true) => MemberState::Retired,
            (false, false) => MemberState::Learner,
        }
    }
}

/// What openraft carries in an entry.
pub enum Data {
    Whole {
        kind: Kind,
        command: Command,
        receipt: Option<Receipt>,
    },
    /// Left on disk, because openraft wants no more than the entry's id.
    Unread,
}

impl fmt::Debug for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Whole { kind, command, .. } => write!(f, "{kind:?} {command:?}"),
            Self::Unread => f.write_str("Unread"),
        }
    }
}

impl fmt::Display for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// Dropping it unused tells the proposer that this node does not lead.
pub type Outcome = oneshot::Sender<Result<LogId, Refused>>;

/// Rides with a command through Raft, so the proposer hears the truth even if the node is stopping.
pub struct Receipt {
    pub outcome: Arc<Mutex<Option<Outcome>>>,
    /// Dropped when Raft has logged or refused the command.
    pub _unsettled: mpsc::Sender<Infallible>,
}

impl Receipt {
    pub fn logged(self, id: LogId) {
        if let Some(outcome) = self.outcome.lock().take() {
            let _proposer_may_be_gone = outcome.send(Ok(id));
        }
    }
}
