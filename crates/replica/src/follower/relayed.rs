//! Evidence on which a relay has halted. Such a relay cannot always pass on the faulty batch itself,
//! and looks like an idle ledger.

use std::time::Duration;

use rootbook_feed::FeedClient;
use rootbook_protocol::Evidence;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Progress;

/// The relays are asked after each such time in which no batch was accepted.
const IDLE: Duration = Duration::from_secs(2);

/// Waits for evidence that holds, and that leaves no sound batch before it to be cosigned.
pub async fn evidence(feed: FeedClient, progress: watch::Receiver<Progress>) -> Evidence {
    loop {
        let accepted = progress.borrow().accepted;
        sleep(IDLE).await;
        let Some(last) = accepted.filter(|_| progress.borrow().accepted == accepted) else {
            continue;
        };
        let is_due = |evidence: &Evidence| {
            let finding = evidence.check(&feed.keyring());
            finding.is_ok_and(|found| found.batch <= Some(last.header.batch + 1))
                && !feed.is_a_thiefs(evidence)
        };
        if let Some(evidence) = feed.contradictions().await.into_iter().find(is_due) {
            return evidence;
        }
    }
}
