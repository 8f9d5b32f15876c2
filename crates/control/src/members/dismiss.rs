//! The operator's word that a ledger which has restarted need not wait for some of its witnesses.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use rootbook_client::status::{ClusterStatus, furthest, status};
use rootbook_rpc::{NodeStatus, Peer, Role, Route, State};

use crate::Control;

const PATIENCE: Duration = Duration::from_secs(3);

impl Control {
    /// Gives those of `names` that some ledger node was waiting for, and fails if there are none.
    /// It holds until that node's next start.
    pub async fn dismiss(&self, names: &BTreeSet<String>) -> Result<BTreeSet<String>> {
        let ledgers = self.admin_transport()?.peers(Role::Ledger);
        require_nobody_ahead(status(&self.transport()?).await, names)?;
        let tell = |ledger: &Peer| {
            ledger.post_json(Route::Dismiss.path(), names).timeout(PATIENCE).json::<Vec<String>>()
        };
        let (mut dismissed, mut silent) = (BTreeSet::new(), String::new());
        for (ledger, answer) in ledgers.iter().zip(join_all(ledgers.iter().map(tell)).await) {
            match answer {
                Ok(awaited) => dismissed.extend(awaited),
                Err(error) => silent += &format!(". {} did not answer: {error}", ledger.name()),
            }
        }
        ensure!(
            !dismissed.is_empty(),
            "no ledger node says that it waits for any of those{silent}"
        );
        Ok(dismissed)
    }
}

/// Ledger nodes ask only those in their own roster, which may be as old as their disks.
fn require_nobody_ahead(mut found: ClusterStatus, dismissed: &BTreeSet<String>) -> Result<()> {
    let is_ready = |node: &NodeStatus| node.role == Role::Ledger && node.state == State::Ready;
    found.nodes.retain(|node| !dismissed.contains(&node.name));
    if let Some(NodeStatus { name, batch: Some(later), .. }) = furthest(&found.nodes)
        && let Some(own) = found.batch.filter(|own| own < later)
        && !found.nodes.iter().any(is_ready)
    {
        bail!(
            "{name} holds batch {later}, and the ledger nodes only batch {own}. Unless they are \
             still catching up, their disks are old: restore the ledger"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::BatchNumber;

    use super::*;

    #[test]
    fn nobody_is_dismissed_while_another_member_is_ahead_of_the_ledger() {
        let node = |name, role, batch| NodeStatus {
            batch: Some(BatchNumber(batch)),
            ..NodeStatus::new(name, role, State::Joining)
        };
        let check = |relays_batch, dismissed: &str| {
            let nodes = vec![node("l", Role::Ledger, 3), node("r", Role::Relay, relays_batch)];
            let found = ClusterStatus { batch: Some(BatchNumber(3)), nodes, ..Default::default() };
            require_nobody_ahead(found, &[dismissed.to_owned()].into())
        };
        assert!(check(6, "gone").unwrap_err().to_string().starts_with("r holds batch 6"));
        check(3, "gone").unwrap();
        check(6, "r").unwrap();
    }
}
