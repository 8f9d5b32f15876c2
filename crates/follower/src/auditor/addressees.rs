//! Which feed servers an auditor posts its cosignatures to: a few, however many there are.
//!
//! One is the server that feeds it, which is near and has a way to the ledger. The others are the first
//! in the roster that take them. So the first two hear from every auditor, and can tell when a batch
//! is cosigned. Proof servers copy from all, and the store gets them from any.

use std::collections::BTreeSet;

use rootbook_feed::calls::COSIGNATURE_COPIES;
use tokio::sync::watch;

use crate::auditor::outbox::Outbox;

/// The feed servers that did not take their last post. They are tried still, but count for nothing.
pub type Failing = watch::Sender<BTreeSet<String>>;

impl Outbox {
    pub fn is_addressee(&self, server: &str, failing: &Failing) -> bool {
        let roster = self.transport.roster();
        let supplier = self.feed.supplier();
        let mut servers = Vec::from_iter(roster.feed_servers().map(|it| it.name.as_str()));
        servers.sort_by_key(|&name| Some(name) != supplier.as_deref());
        let failing = failing.borrow();
        let ahead = servers.into_iter().take_while(|&name| name != server);
        ahead.filter(|&name| !failing.contains(name)).count() < COSIGNATURE_COPIES
    }
}
