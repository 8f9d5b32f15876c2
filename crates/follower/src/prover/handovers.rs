//! The headers that changed the ledger's key, which users with an older trust file need.

use std::time::Duration;

use rootbook_feed::FeedClient;
use rootbook_io::Retry;
use rootbook_protocol::{Header, SignedHeader};
use rootbook_replica::Reader;
use tokio::sync::watch;
use tokio::time::Instant;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A source cannot give the list if the oldest headers are lost.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Handovers(watch::Sender<Option<Chain>>);

/// Every change of key before `reaches`.
struct Chain {
    reaches: Header,
    handovers: Vec<SignedHeader>,
}

impl Chain {
    fn leads_to(&self, header: &Header) -> bool {
        header.batch <= self.reaches.batch || header.key_id == self.reaches.key_id
    }
}

impl Handovers {
    /// Waits until the changes up to `header` are known. Later ones are given too, since a user's
    /// certificate may be under a newer key than the batch that they ask about.
    pub async fn leading_to(&self, header: &Header) -> Vec<SignedHeader> {
        let mut chain = self.0.subscribe();
        let is_enough = |chain: &Option<Chain>| chain.iter().any(|chain| chain.leads_to(header));
        let chain = chain.wait_for(is_enough).await.expect("the sender is ours");
        chain.as_ref().map_or(Vec::new(), |chain| chain.handovers.clone())
    }

    /// Fetches them at the start, and again whenever the newest header is under another key.
    pub async fn keep_current(&self, reader: &Reader, feed: &FeedClient) {
        let mut batches = reader.subscribe();
        let mut retry = Retry::doubling(RETRY_PAUSE, 10 * RETRY_PAUSE);
        let mut failing_since = None;
        loop {
            let newest = reader.newest().map(|pinned| pinned.published().signed);
            let is_new = |signed: &SignedHeader| {
                failing_since.is_some()
                    || !self.0.borrow().iter().any(|chain| chain.leads_to(&signed.header))
            };
            if let Some(signed) = newest.filter(is_new) {
                let header = signed.header;
                let Ok(mut handovers) = feed.handovers_to(&header).await else {
                    // A member's trust file keeps its earlier keys, so no user's can have another.
                    if failing_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE
                        && feed.keyring().knows_only(header.key_id)
                        && self.0.borrow().is_none()
                    {
                        self.0.send_replace(Some(Chain { reaches: header, handovers: Vec::new() }));
                    }
                    retry.pause().await;
                    continue;
                };
                failing_since = None;
                retry.reset();
                // A later one may be the very batch that this server halts on.
                handovers.retain(|it| it.header.batch < header.batch || it.header == header);
                self.0.send_replace(Some(Chain { reaches: header, handovers }));
            }
            if batches.changed().await.is_err() {
                return;
            }
        }
    }
}
