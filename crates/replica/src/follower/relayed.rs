//! Faults that an auditor's own replay does not show. Another auditor or a relay may have found one, and
//! another history may end long before the headers that the feed client remembers.

use std::time::Duration;

use rootbook_feed::FeedClient;
use rootbook_io::{Disk, Host, Lane};
use rootbook_protocol::{BatchNumber, Evidence, Finding, Keyring, SignedHeader};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Progress;

/// The relays are asked for evidence this often, and for their head if no batch came meanwhile.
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
        evidence = evidence(&host, &feed, &progress) => evidence,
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
async fn evidence(
    host: &Host,
    feed: &FeedClient,
    progress: &watch::Receiver<Progress>,
) -> Evidence {
    // The head when evidence first held. A fault may be dated later than the ledger will ever get.
    let mut horizon = None;
    loop {
        let last = progress.borrow().accepted;
        let founded = founded(host, feed, last, feed.contradictions().await).await;
        if founded.is_empty() {
            horizon = None;
        } else if horizon.is_none() {
            horizon = feed.head().await.ok().map(|head| head.batch());
        }
        let accepted = progress.borrow().accepted.map(|last| last.header.batch);
        let is_due = |finding: &Finding| {
            accepted.is_none_or(|last| {
                finding.batch <= Some(last + 1) || horizon.is_some_and(|head| last >= head)
            })
        };
        if let Some((_, evidence)) = founded.into_iter().find(|(finding, _)| is_due(finding)) {
            return evidence;
        }
        sleep(IDLE).await;
    }
}

/// Those of `shown` that an auditor whose newest header is `last` must halt on, whoever has shown them.
pub async fn founded(
    host: &Host,
    feed: &FeedClient,
    last: Option<SignedHeader>,
    shown: Vec<Evidence>,
) -> Vec<(Finding, Evidence)> {
    let mut founded = Vec::new();
    for evidence in shown {
        let keyring = feed.keyring();
        let is_void = match &evidence {
            // Whoever signed this auditor's last header, the ledger has not gone on from it.
            Evidence::BrokenLink(pair) if Some(pair[0]) == last => {
                keyring.is_stolen(pair[1].header.key_id)
            }
            _ => evidence.could_be_a_thiefs(&keyring),
        };
        if !is_void {
            let check = move || Some((evidence.check(&keyring).ok()?, evidence));
            founded.extend(host.workers.run(Lane::Background, check).await);
        }
    }
    founded
}
