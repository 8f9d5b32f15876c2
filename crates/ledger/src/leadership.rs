//! Whether this node leads and is ready to take requests.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_client::submit::api::LONGEST_WAIT;
use rootbook_raft::Phase;
use rootbook_rpc::Refusal;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::leader::Leader;
use crate::machine::Inherited;
use crate::node::{Node, View};
use crate::sequencer::Sequencer;

/// Longer than the lead takes to go round every node, so that it comes to rest if all are full.
const BETWEEN_OFFERS: Duration = Duration::from_secs(20);
const HAND_OVER_WAIT: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Leadership {
    current: watch::Sender<Option<Arc<Leader>>>,
    last_offer: Mutex<Option<Instant>>,
    offered: Notify,
}

/// Ends the term when dropped, as it is when the node halts.
struct Watching<'a>(&'a Leadership);

impl Drop for Watching<'_> {
    fn drop(&mut self) {
        self.0.replace(None);
    }
}

impl Leadership {
    pub fn current(&self) -> Option<Arc<Leader>> {
        self.current.borrow().clone()
    }

    /// The leader and its view, or why this node is none.
    pub fn require(&self, node: &Node) -> Result<(Arc<Leader>, Arc<View>), Refusal> {
        if let Some(reason) = node.reports.want_of_upgrades() {
            return Err(Refusal::unavailable(reason));
        }
        self.current().zip(node.view()).ok_or_else(|| {
            let status = node.log.status().borrow().clone();
            let why = match (status.phase, status.leader) {
                (Phase::Joining { waiting_for }, _) => {
                    format!("joining, and waiting for {waiting_for}")
                }
                (Phase::DiskFull, _) => "its disk is full".into(),
                (_, Some(leader)) if !status.leading => format!("the leader is {leader}"),
                _ => "there is no leader yet".into(),
            };
            // A client that gives up reports the last refusal, which is seldom the leader's.
            Refusal::unavailable(match node.witnesses.doubt() {
                Some(doubt) => format!("{why}; {doubt}"),
                None => why,
            })
        })
    }

    /// Waits a while for this node to lead `min_term` or a later one. It gives the first term that
    /// the node had not won before the call.
    pub async fn await_term(
        &self,
        node: &Node,
        min_term: Option<u64>,
    ) -> Result<Option<u64>, Refusal> {
        let Some(min_term) = min_term else { return Ok(None) };
        let first_unwon = {
            let status = node.log.status();
            let status = status.borrow();
            status.term + u64::from(status.leading)
        };
        let mut current = self.current.subscribe();
        let leads = current.wait_for(|it| it.as_ref().is_some_and(|it| it.term >= min_term));
        match timeout(LONGEST_WAIT, leads).await {
            Ok(_) => Ok(Some(first_unwon)),
            Err(_) => Err(Refusal::unavailable("it does not lead such a term")),
        }
    }

    pub fn begin(&self, node: &Arc<Node>, term: u64, inherited: Inherited) {
        tracing::info!(term, "leading");
        self.replace(Some(Leader::new(node.clone(), term, inherited)));
    }

    /// Ends each term as soon as the log does, and drops abandoned batches meanwhile.
    pub async fn watch(&self, node: &Node) -> Infallible {
        let _until_the_node_stops = Watching(self);
        let (mut current, mut status) = (self.current.subscribe(), node.log.status());
        loop {
            drop(current.wait_for(Option::is_some).await);
            let Some(leader) = self.current() else { continue };
            let ended = status.wait_for(|status| !status.leading || status.term != leader.term);
            if timeout(TICK, ended).await.is_err() {
                leader.tidy(Sequencer::tick);
                leader.free_room();
            } else if self.current().is_some_and(|current| Arc::ptr_eq(&current, &leader)) {
                self.replace(None);
            }
        }
    }

    fn replace(&self, leader: Option<Arc<Leader>>) {
        self.current.send_replace(leader).inspect(|old| old.over.cancel());
    }

    /// Gives up the lead, so that one full disk does not stop the ledger. False if that was tried
    /// just now.
    pub async fn offer_to_others(&self) -> bool {
        {
            let mut last_offer = self.last_offer.lock();
            if last_offer.is_some_and(|last| last.elapsed() < BETWEEN_OFFERS) {
                return false;
            }
            *last_offer = Some(Instant::now());
        }
        self.offered.notify_one();
        if let Some(leader) = self.current() {
            let _may_still_lead = timeout(HAND_OVER_WAIT, leader.over.cancelled()).await;
        }
        true
    }

    /// Ends after [`Self::offer_to_others`].
    pub async fn offered(&self) {
        self.offered.notified().await;
    }
}
