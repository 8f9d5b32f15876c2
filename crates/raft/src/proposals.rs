//! Puts a leader's commands in its log, in the order in which they were proposed.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::adapter::{Data, Outcome, Receipt, Vote};
use crate::log::Kind;
use crate::node::Node;
use crate::{Command, Refused, Term};

pub struct Proposal {
    pub term: Term,
    pub command: Command,
    pub outcome: Outcome,
}

/// Commands that are waiting go in together, and so share one message and one sync.
pub async fn propose_all(node: &Node, mut proposals: mpsc::UnboundedReceiver<Proposal>) {
    let (mut group, mut room) = (Group::default(), Room::default());
    while let Some(proposal) = group.write_before(node, proposals.recv()).await {
        match group.write_before(node, admit(node, &proposal.command, &mut room)).await {
            Ok(()) => group.add(node, proposal).await,
            Err(refused) => drop(proposal.outcome.send(Err(refused))),
        }
    }
}

async fn admit(node: &Node, command: &Command, room: &mut Room) -> Result<(), Refused> {
    let Command { head, body, flagged } = command;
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
    room.take(node, body.len() as u64).await
}

/// Free disk that was counted just now. Counting takes another thread, and longer than all else
/// that a leader does for a command, so while commands keep coming it is done ahead of them.
#[derive(Default)]
struct Room {
    bytes: u64,
    counted: Option<Instant>,
    recount: Option<(Instant, BoxFuture<'static, u64>)>,
}

impl Room {
    /// Whatever fills the disk meanwhile comes out of the reserve.
    const LASTS: Duration = Duration::from_millis(100);

    async fn take(&mut self, node: &Node, bytes: u64) -> Result<(), Refused> {
        if let Some((began, recount)) = &mut self.recount
            && let Some(bytes) = recount.now_or_never()
        {
            *self = Self { bytes, counted: Some(*began), recount: None };
        }
        let age = self.counted.map_or(Duration::MAX, |counted| counted.elapsed());
        if self.bytes < bytes || age >= Self::LASTS {
            let _waiting = node.disk_waits.waiting_for("a count of its free bytes");
            let bytes = node.log.room().await;
            *self = Self { bytes, counted: Some(Instant::now()), recount: None };
        } else if age >= Self::LASTS / 2 {
            self.recount.get_or_insert_with(|| (Instant::now(), node.log.room().boxed()));
        }
        self.bytes = self.bytes.checked_sub(bytes).ok_or(Refused::DiskFull)?;
        Ok(())
    }
}

/// Admitted commands of one term.
#[derive(Default)]
struct Group {
    term: Term,
    bytes: u64,
    commands: Vec<(Command, Arc<Mutex<Option<Outcome>>>)>,
}

impl Group {
    /// Writes the commands first if `future` would make them wait.
    async fn write_before<T>(&mut self, node: &Node, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        if let Some(ready) = future.as_mut().now_or_never() {
            return ready;
        }
        mem::take(self).write(node).await;
        future.await
    }

    async fn add(&mut self, node: &Node, Proposal { term, command, outcome }: Proposal) {
        if term != self.term || self.bytes >= node.settings.message_bytes {
            mem::take(self).write(node).await;
        }
        self.term = term;
        self.bytes += (command.head.len() + command.body.len()) as u64;
        self.commands.push((command, Arc::new(Mutex::new(Some(outcome)))));
    }

    /// openraft takes all or none. It also refuses until a new leader has heard from a majority.
    /// Passing that on would let a later command overtake these, so they are tried again for as
    /// long as the term is ours.
    async fn write(self, node: &Node) {
        let Self { term, commands, .. } = self;
        let (Some((_, first)), Ok(raft)) = (commands.first(), node.raft()) else { return };
        let leading = Vote::new_committed(term.0, *raft.node_id());
        loop {
            let (unsettled, mut settled) = mpsc::channel(1);
            let writes = commands.iter().map(move |(command, outcome)| {
                let kind = if command.flagged { Kind::Flagged } else { Kind::Command };
                let receipt = Receipt { outcome: outcome.clone(), _unsettled: unsettled.clone() };
                (Data::Whole { kind, command: command.clone(), receipt: Some(receipt) }, None)
            });
            if raft.write_many(Vec::from_iter(writes)).with_leader(term.0).await.is_err() {
                return;
            }
            settled.recv().await;
            if first.lock().is_none() {
                return;
            }
            if raft.with_raft_state(move |state| *state.vote_ref() == leading).await != Ok(true) {
                return;
            }
            sleep(node.settings.heartbeat() / 4).await;
        }
    }
}
