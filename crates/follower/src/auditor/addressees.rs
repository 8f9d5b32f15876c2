//! Which feed servers an auditor posts its cosignatures to: a few, however many there are.
//!
//! One is the server that feeds it, which is near and has a way to the ledger. The others are the first
//! in the roster that take them. So the first two hear from every auditor, and can tell when a batch
//! is cosigned. Proof servers copy from all, and the store gets them from any. A server whose reader has
//! lost too many others asks for them as well.

use std::collections::BTreeSet;

use rootbook_feed::calls::COSIGNATURE_COPIES;

use crate::auditor::outbox::Outbox;

/// What the feed servers last answered.
#[derive(Default)]
pub struct Answers {
    /// Those that did not take their last post. They are tried still, but count for nothing.
    pub failing: BTreeSet<String>,
    /// Those that want every auditor's cosignatures.
    pub asking: BTreeSet<String>,
}

/// Says whether that changed the set.
pub fn include_if(set: &mut BTreeSet<String>, server: &str, is_in: bool) -> bool {
    if is_in { set.insert(server.into()) } else { set.remove(server) }
}

impl Outbox {
    pub fn is_addressee(&self, server: &str, Answers { failing, asking }: &Answers) -> bool {
        let roster = self.transport.roster();
        let supplier = self.feed.supplier();
        let mut servers = Vec::from_iter(roster.feed_servers().map(|it| it.name.as_str()));
        servers.sort_by_key(|&name| Some(name) != supplier.as_deref());
        let ahead = servers.into_iter().take_while(|&name| name != server);
        asking.contains(server)
            || ahead.filter(|&name| !failing.contains(name)).count() < COSIGNATURE_COPIES
    }
}
