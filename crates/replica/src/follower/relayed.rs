//! Faults that look like an idle ledger. A relay that has halted cannot always pass on the faulty batch
//! itself, and another history may end long before the headers that the feed client remembers.

use std::time::Duration;

use rootbook_feed::FeedClient;
use rootbook_io::{Disk, Host, Lane};
use rootbook_protocol::{BatchNumber, Evidence, Keyring, SignedHeader};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Progress;

/// The relays are asked after each such time in which no batch was accepted.
const IDLE: Duration = Duration::from_secs(2);

/// Reads from an auditor's disk the header that it accepted for a batch, if it still has it. Blocks.
pub type KeptHeader = fn(&dyn Disk, BatchNumber, &Keyring) -> Option<SignedHeader>;

pub async fn fault(
    host: Host,
    feed: FeedClient,
    progress: watch::Receiver<Progress>,
    kept: KeptHeader,
) -> Evidence {
    tokio::select! {
        biased;
        evidence = evidence(&feed, &progress) => evidence,
        fork = old_fork(&host, &feed, &progress, kept) => fork,
    }
}

/// Waits until the feed ends at a header that differs from the one that was accepted.
async fn old_fork(
    host: &Host,
    feed: &FeedClient,
    progress: &watch::Receiver<Progress>,
    kept: KeptHeader,
) -> Evidence {
    loop {
        let last = idle_at(progress).await;
        let shown = match feed.head().await {
            Ok(head) if head.batch() < last.header.batch => head.signed,
            _ => continue,
        };
        let (disk, keyring) = (host.disk.clone(), feed.keyring());
        let read = move || kept(&*disk, shown.header.batch, &keyring);
        if let Some(own) = host.workers.run(Lane::Background, read).await
            && own.header != shown.header
        {
            let fork = Evidence::Fork(Box::new([own, shown]));
            if !feed.is_a_thiefs(&fork) {
                return fork;
            }
        }
    }
}

/// Waits for a time in which no batch is accepted, and gives the last that was.
async fn idle_at(progress: &watch::Receiver<Progress>) -> SignedHeader {
    loop {
        let accepted = progress.borrow().accepted;
        sleep(IDLE).await;
        if let Some(last) = accepted.filter(|_| progress.borrow().accepted == accepted) {
            return last;
        }
    }
}

/// Waits for evidence that holds, and that leaves no sound batch before it to be cosigned.
async fn evidence(feed: &FeedClient, progress: &watch::Receiver<Progress>) -> Evidence {
    loop {
        let last = idle_at(progress).await;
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
