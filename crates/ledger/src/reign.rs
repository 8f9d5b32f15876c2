//! One term of this node as leader, and the way of a motion through it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rootbook_consensus::{LogId, Refused};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::node::Node;
use crate::record::{Motion, Seal};
use crate::tally::{KEPT_VERDICTS, Tally};
use crate::timings::Stage;
use crate::verdict::Verdict;

const SEAL_RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Reign {
    pub term: u64,
    node: Arc<Node>,
    pub over: CancellationToken,
    tally: Tally,
    /// One permit for each motion that may be under way.
    room: Arc<Semaphore>,
    /// Held from a motion's proposal until it has joined `unsealed`, so the two orders are one.
    ordering: tokio::sync::Mutex<()>,
    unsealed: watch::Sender<VecDeque<LogId>>,
}

/// A motion that may be in the leader's log.
pub struct Ordered {
    /// `None` if the term ended while the motion was being proposed.
    pub position: Option<LogId>,
    sealed: tokio::task::JoinHandle<Option<Verdict>>,
}

impl Ordered {
    /// `None` if the term ended first. The next leader may have committed the seal all the same.
    pub async fn verdict(self) -> Option<Verdict> {
        self.sealed.await.ok().flatten()
    }
}

/// Leads each term that this node wins.
pub async fn lead(node: &Arc<Node>) {
    let mut status = node.log.status();
    while let Ok(term) = status.wait_for(|status| status.leading).await.map(|status| status.term) {
        let reign = Arc::new(Reign::new(node.clone(), term));
        let _ends_with_the_term = reign.over.clone().drop_guard();
        let serve = async {
            // Until the term's first entry is committed, older seals may be yet to take effect.
            node.view_when(|view| view.settled.term >= term).await;
            tracing::info!(term, "leading");
            let _until_the_term_ends = node.throne.seat(reign.clone());
            reign.tally.collect(node, term).await
        };
        tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.leading || status.term != term) => {}
            () = serve => {}
        }
    }
}

impl Reign {
    /// The commit story.
    async fn commit(&self, motion: Motion, announce: Announce) -> Option<Verdict> {
        // Every node, this one too, starts on the motion as it reaches its log, ahead of the sync.
        let position = self.order(motion, announce).await?;
        let verdict = self.tally.agreed(position).await;
        self.node.timings.reach(position, Stage::Agreed);
        // A crash up to here leaves the motion unsealed, and the next leader's first entry voids it.
        self.seal(Seal { position, verdict }).await;
        // The seal's commit is publication. It comes later in the log than the motion, so a
        // majority then holds both durably. Each node signs on seeing it, or halts if it differs.
        let sealed = self.node.view_when(|view| view.sealed >= position).await.sealed;
        (sealed.term == self.term).then_some(verdict)
    }

    async fn order(&self, motion: Motion, announce: Announce) -> Option<LogId> {
        let _in_order = self.ordering.lock().await;
        let ordered = self.node.log.propose(self.term, motion.encode()).await;
        if let Ok(position) = ordered {
            self.unsealed.send_modify(|unsealed| unsealed.push_back(position));
        }
        let _caller_may_have_left = announce.send(ordered.clone());
        ordered.ok()
    }

    async fn seal(&self, seal: Seal) {
        let is_next = |unsealed: &VecDeque<LogId>| unsealed.front() == Some(&seal.position);
        drop(self.unsealed.subscribe().wait_for(is_next).await);
        // No later motion can be sealed without this one, so only the term's end gives it up.
        while self.node.log.propose(self.term, seal.encode()).await.is_err() {
            sleep(SEAL_RETRY_PAUSE).await;
        }
        self.unsealed.send_modify(|unsealed| _ = unsealed.pop_front());
    }

    fn new(node: Arc<Node>, term: u64) -> Self {
        Self {
            term,
            over: CancellationToken::new(),
            tally: Tally::new(&node),
            room: Arc::new(Semaphore::new(node.settings.max_unsealed.clamp(1, KEPT_VERDICTS / 2))),
            ordering: tokio::sync::Mutex::default(),
            unsealed: watch::Sender::default(),
            node,
        }
    }

    /// Waits until one more motion may be under way.
    pub async fn room(&self) -> OwnedSemaphorePermit {
        self.room.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Puts `motion` in the log. From there it goes on without the caller.
    pub async fn start(
        self: Arc<Self>,
        room: OwnedSemaphorePermit,
        motion: Motion,
    ) -> Result<Ordered, Refused> {
        let (announce, announced) = oneshot::channel();
        let sealed = tokio::spawn(async move {
            let _until_decided = room;
            self.over.run_until_cancelled(self.commit(motion, announce)).await.flatten()
        });
        let position = announced.await.ok().transpose()?;
        Ok(Ordered { position, sealed })
    }
}

type Announce = oneshot::Sender<Result<LogId, Refused>>;
