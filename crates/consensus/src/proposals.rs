//! Puts a leader's commands in its log, in the order in which they were proposed.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::log::Kind;
use crate::node::Node;
use crate::raft::{Data, Vote};
use crate::{Command, LogId, Refused};

/// Dropping it unused tells the proposer that this node does not lead.
type Outcome = oneshot::Sender<Result<LogId, Refused>>;

pub struct Proposal {
    pub term: u64,
    pub command: Command,
    pub outcome: Outcome,
}

/// Rides with a command through Raft, so the proposer hears the truth even if the node is stopping.
pub struct Receipt {
    outcome: Arc<Mutex<Option<Outcome>>>,
    /// Dropped when Raft has logged or refused the command.
    _settled: oneshot::Sender<()>,
}

impl Receipt {
    pub fn logged(self, id: LogId) {
        if let Some(outcome) = self.outcome.lock().take() {
            let _proposer_may_be_gone = outcome.send(Ok(id));
        }
    }
}

pub async fn propose_all(node: &Node, mut proposals: mpsc::UnboundedReceiver<Proposal>) {
    while let Some(proposal) = proposals.recv().await {
        match admit(node, &proposal.command).await {
            Ok(()) => propose(node, proposal).await,
            Err(refused) => drop(proposal.outcome.send(Err(refused))),
        }
    }
}

async fn admit(node: &Node, Command { head, body, flagged }: &Command) -> Result<(), Refused> {
    if head.len() > Command::MAX_HEAD_BYTES || body.len() > Command::MAX_BODY_BYTES {
        return Err(Refused::TooLarge);
    }
    if *flagged || body.is_empty() {
        return Ok(());
    }
    // Followers can commit without the leader's disk, so nothing else bounds its backlog.
    let window = node.settings.window_bytes;
    node.log
        .until(|it| (it.unsynced_bytes() <= window || it.failure.is_some()).then_some(()))
        .await;
    let _waiting = node.pace.waiting_for("a count of its free bytes");
    if node.log.has_room(body.len() as u64).await { Ok(()) } else { Err(Refused::DiskFull) }
}

/// openraft also refuses until a new leader has heard from a majority. Passing that on would
/// let a later command overtake this one, so it is tried again for as long as the term is ours.
async fn propose(node: &Node, Proposal { term, command, outcome }: Proposal) {
    let Ok(raft) = node.raft() else { return };
    let leading = Vote::new_committed(term, *raft.node_id());
    let kind = if command.flagged { Kind::Flagged } else { Kind::Command };
    let outcome = Arc::new(Mutex::new(Some(outcome)));
    loop {
        let (_settled, settled) = oneshot::channel();
        let receipt = Some(Receipt { outcome: outcome.clone(), _settled });
        let data = Data::Whole { kind, command: command.clone(), receipt };
        if raft.write(data).with_leader(term).await.is_err() {
            return;
        }
        let _dropped = settled.await;
        if outcome.lock().is_none() {
            return;
        }
        if raft.with_raft_state(move |state| *state.vote_ref() == leading).await != Ok(true) {
            return;
        }
        sleep(node.settings.heartbeat() / 4).await;
    }
}
