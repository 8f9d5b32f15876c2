//! Who could have prevented a second header for one batch.
//!
//! While the anchor or most ledger disks are sound there is no excuse. After that there is one:
//! nobody who holds the first header could have told the ledger. This goes by what disks hold and
//! what crossed the network, and asks the product nothing.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rootbook_protocol::{Encoded, SignedHeader};
use rootbook_rpc::Role;

use crate::clock::now;
use crate::observer::{Loss, Observer, WARNING};
use crate::process::{CLUSTER, Process};
use crate::world::World;

/// Processes that are due together start within this.
const SAME_START: Duration = Duration::from_millis(10);

/// To be called as soon as `second` has been sent. Gives who held the first, and had to be heard.
pub fn holder(world: &World, second: &SignedHeader) -> Option<String> {
    let (nodes, observer, batch) = (world.nodes(), world.observer.lock(), second.header.batch);
    let signed_at = observer.headers[&batch.0].1;
    let loss = observer.losses.iter().find(|loss| loss.at >= signed_at).or(observer.losses.last());
    let fork = Fork { observer: &observer, batch: batch.0, loss: loss? };
    let node = nodes.iter().find(|node| fork.had_to_be_heard(node, &nodes));
    Some(match node {
        Some(node) if observer.contradicted.contains_key(&node.name) => {
            format!("{}, halted,", node.name)
        }
        Some(node) => node.name.clone(),
        None if fork.exchange_knew(second.header.id.0) => "the exchange".into(),
        None if fork.has_receipts(&nodes) => "enough auditors".into(),
        None => return None,
    })
}

struct Fork<'a> {
    observer: &'a Observer,
    batch: u64,
    loss: &'a Loss,
}

impl Fork<'_> {
    fn had_to_be_heard(&self, node: &Process, nodes: &[Arc<Process>]) -> bool {
        let calm_since = self.calm_since(node);
        let was_in_reach = calm_since <= (self.loss.restarted_at + SAME_START).min(now());
        let shown = self.observer.shown.get(&node.name).is_some_and(|&shown| shown >= self.batch);
        let stores = |wanted: &dyn Fn(&str) -> bool| self.is_stored(node, wanted);
        match node.role {
            _ if calm_since == Duration::MAX => false,
            Role::Ledger if self.came_after_the_check(node, nodes) => false,
            Role::Ledger => {
                let halted_at = self.observer.contradicted.get(&node.name);
                let could_warn = halted_at.is_some_and(|&at| calm_since.max(at) + WARNING <= now());
                stores(&|path| could_warn || !path.starts_with("contradiction"))
            }
            // It keeps no headers, and nobody asks it.
            Role::Worker | Role::Keeper => false,
            Role::Relay => stores(&|_| true),
            Role::Prover => shown && (was_in_reach || stores(&|_| true)),
            _ => was_in_reach && shown && self.was_followed(),
        }
    }

    fn calm_since(&self, node: &Process) -> Duration {
        self.observer.disturbed.get(&node.name).copied().unwrap_or_default()
    }

    /// Whether a ledger node has had no time to speak from its present disk, and nobody had to wait for
    /// that: it passed the rollback check on another disk, and most ledger nodes have run on since.
    fn came_after_the_check(&self, node: &Process, nodes: &[Arc<Process>]) -> bool {
        let Some(&came) = self.observer.replaced_when_ready.get(&node.name) else { return false };
        let ledgers = Vec::from_iter(nodes.iter().filter(|it| it.role == Role::Ledger));
        let running_on = ledgers.iter().filter(|it| self.calm_since(it) < came).count();
        2 * running_on > ledgers.len() && now() < self.calm_since(node) + WARNING
    }

    /// Whether the first header, or one that follows it, is in any of those files of its disk.
    fn is_stored(&self, node: &Process, wanted: &dyn Fn(&str) -> bool) -> bool {
        let files = node.disk(|disk| disk.image().0);
        self.observer.headers.range(self.batch..).any(|(_, (signed, _))| {
            let bytes = signed.encode();
            let holds = |contents: &[u8]| memchr::memmem::find(contents, &bytes).is_some();
            files.iter().any(|(path, contents)| wanted(path) && holds(contents))
        })
    }

    /// An old disk may hold a request from before the exchange knew.
    fn exchange_knew(&self, id: u64) -> bool {
        let mut submits = self.observer.submits.iter().filter(|submit| submit.id == id).peekable();
        submits.peek().is_some() && submits.all(|submit| submit.knew >= self.batch)
    }

    /// Whether a user's receipt could rest on auditors that have not been put back themselves.
    fn has_receipts(&self, nodes: &[Arc<Process>]) -> bool {
        let cluster = rootbook_admin::Cluster::open(Path::new(CLUSTER));
        let Ok((roster, trust)) = cluster.and_then(|it| Ok((it.roster()?, it.trust()?))) else {
            return false;
        };
        let was_audited = self.observer.losses.iter().all(|loss| loss.was_audited);
        let mut auditors = BTreeMap::new();
        for member in nodes.iter().filter_map(|node| roster.named(&node.name)) {
            let has_cosigned = self.observer.cosigners.get(&member.name) >= Some(&self.batch);
            let passes_for_new = !was_audited && self.observer.wiped.contains(&member.name);
            *auditors.entry(member.auditor_name()).or_insert(true) &=
                has_cosigned && !passes_for_new;
        }
        let cosigners = auditors.values().filter(|has_cosigned| **has_cosigned).count();
        self.was_followed() && trust.require.iter().all(|needed| cosigners >= needed.at_least)
    }

    /// A ledger that has never had a follower waits for no auditor.
    fn was_followed(&self) -> bool {
        self.observer.losses.iter().all(|loss| loss.was_followed)
    }
}
