//! The verdicts that the voters have reached, and whether a majority shares one.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::{join, join_all};
use rootbook_consensus::LogId;
use rootbook_wire::Peer;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::record::LogIdFields;
use crate::verdict::Verdict;

pub const VERDICTS_PATH: &str = "/v1/verdicts";
/// At least twice as many as a leader may have unsealed.
pub const KEPT_VERDICTS: usize = 64;
/// How long a node holds a leader's question open when it has nothing new.
const LONG_POLL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// One node's verdict on one motion. A log id fixes all that precedes it, so it holds in any term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    #[serde(with = "LogIdFields")]
    pub position: LogId,
    pub verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
pub struct ReportsQuery {
    #[serde(with = "LogIdFields")]
    after: LogId,
}

/// One node's newest reports, in the order in which it made them.
#[derive(Clone, Debug, Default)]
pub struct Reports(VecDeque<Report>);

impl Reports {
    pub fn push(&mut self, report: Report) {
        if self.0.len() == KEPT_VERDICTS {
            self.0.pop_front();
        }
        self.0.push_back(report);
    }

    fn on(&self, position: LogId) -> Option<Verdict> {
        self.0.iter().rfind(|report| report.position == position).map(|report| report.verdict)
    }

    fn after(&self, position: LogId) -> impl Iterator<Item = Report> {
        self.0.iter().copied().filter(move |report| report.position > position)
    }
}

/// Answers a leader as soon as there is something to tell. Its question is there before the
/// verdict is, so a verdict costs half a round trip.
///
/// A node whose history may be an old one tells nothing, so that nothing is sealed on its word.
pub async fn own_reports(node: &Node, ReportsQuery { after }: ReportsQuery) -> Vec<Report> {
    let mut reports = node.reports.subscribe();
    let news = async {
        node.witnesses.until_vouched().await;
        reports.wait_for(|reports| reports.after(after).next().is_some()).await
    };
    match timeout(LONG_POLL, news).await {
        Ok(Ok(reports)) => reports.after(after).collect(),
        _ => Vec::new(),
    }
}

/// A leader's view of every voter's reports. Its own are last.
pub struct Tally {
    peers: Vec<Peer>,
    by_voter: watch::Sender<Vec<Reports>>,
}

impl Tally {
    pub fn new(node: &Node) -> Self {
        let peers: Vec<_> =
            node.log.peers().iter().map(|name| node.transport.peer(name).dedicated()).collect();
        Self { by_voter: watch::Sender::new(vec![Reports::default(); peers.len() + 1]), peers }
    }

    /// Waits until more than half of the voters report one verdict on the motion.
    pub async fn agreed(&self, position: LogId) -> Verdict {
        let mut by_voter = self.by_voter.subscribe();
        loop {
            let votes: Vec<_> =
                by_voter.borrow_and_update().iter().map(|one| one.on(position)).collect();
            if let Some(verdict) = majority(&votes) {
                return verdict;
            }
            if votes.iter().flatten().count() > votes.len() / 2 {
                tracing::warn!(%position, "the verdicts so far differ, so more are awaited");
            }
            by_voter.changed().await.expect("the tally holds the sender");
        }
    }

    /// Gathers the reports on `term`'s motions, for ever.
    pub async fn collect(&self, node: &Node, term: u64) {
        let from_peer = |(voter, peer): (usize, &Peer)| {
            let peer = peer.clone();
            self.follow(node, voter, term, move |query| {
                let call = peer.post_json(VERDICTS_PATH, &query).timeout(2 * LONG_POLL);
                async move {
                    let reports = call.json().await;
                    if reports.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                    reports.unwrap_or_default()
                }
            })
        };
        let peers: Vec<_> = self.peers.iter().enumerate().map(from_peer).collect();
        let own = self.follow(node, self.peers.len(), term, |query| own_reports(node, query));
        join(own, join_all(peers)).await;
    }

    async fn follow<F>(&self, node: &Node, voter: usize, term: u64, ask: impl Fn(ReportsQuery) -> F)
    where
        F: Future<Output = Vec<Report>>,
    {
        let start = LogId { term, index: 0 };
        let mut after = start;
        loop {
            let reports = ask(ReportsQuery { after }).await;
            // In a lull, ask again about all that is unsealed: a repair can change a verdict.
            let sealed = || node.view().map_or(start, |view| view.sealed.max(start));
            after = reports.iter().map(|report| report.position).max().unwrap_or_else(sealed);
            for report in reports {
                self.by_voter.send_modify(|by_voter| by_voter[voter].push(report));
            }
        }
    }
}

/// The verdict of more than half of `votes`, which has a place for every voter.
fn majority(votes: &[Option<Verdict>]) -> Option<Verdict> {
    let shared_by = |verdict| votes.iter().filter(|&&vote| vote == Some(verdict)).count();
    votes.iter().flatten().copied().find(|&verdict| shared_by(verdict) > votes.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_majority_is_of_all_voters_not_of_those_heard() {
        let [a, b] = [1, 2].map(|batch| Some(Verdict::AlreadySaved { batch }));
        assert_eq!(majority(&[a]), a);
        assert_eq!(majority(&[a, b, None]), None);
        assert_eq!(majority(&[a, b, b]), b);
        assert_eq!(majority(&[a, a, b, None, None]), None);
        assert_eq!(majority(&[a, a, b, b, a]), a);
    }
}
