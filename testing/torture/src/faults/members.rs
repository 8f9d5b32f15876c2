//! Changes of members, with a kill in the middle.

use std::time::Duration;

use anyhow::Result;
use rootbook_control::Control;
use rootbook_rpc::Role;
use tokio::time::sleep;

use super::kinds::{Fault, free_address};

/// Long enough for the nodes that were killed to come back.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(60);

impl Fault<'_> {
    /// Keeps three to five ledger nodes. The next faults do not wait for a newcomer to catch up.
    pub(super) async fn change_members(&mut self) -> Result<Option<Vec<String>>> {
        let (stage, ledgers) = (self.stage, self.ledgers());
        let relays = stage.nodes(|role| role == Role::Relay);
        let (role, mut nodes, fewest) = match self.random.u8(..4) {
            0 if !relays.is_empty() => (Role::Relay, relays, 1),
            _ => (Role::Ledger, ledgers.clone(), 3),
        };
        let chosen = nodes.remove(if self.random.bool() { 0 } else { nodes.len() - 1 });
        let is_ready = |node: &&String| {
            stage
                .clients
                .survey
                .borrow()
                .nodes
                .iter()
                .any(|it| it.name == **node && it.state == "ready")
        };
        let is_full = nodes.len() == fewest + 1;
        let removes =
            nodes.iter().filter(is_ready).count() >= fewest && (is_full || self.random.bool());
        if is_full && !removes {
            return Ok(None);
        }
        let change = async |cluster: &Control| match (role, removes) {
            (Role::Ledger, true) => {
                cluster.remove_ledger(&chosen, REMOVAL_PATIENCE).await.map(drop)
            }
            (_, true) => cluster.remove_relay(&chosen, REMOVAL_PATIENCE).await.map(drop),
            (Role::Ledger, false) => cluster.add_ledger(&free_address(), &[]).await.map(drop),
            (_, false) => cluster.add_relay(&free_address()).await.map(drop),
        };
        let changing = async {
            stage.control().change(change).await?;
            if !removes { stage.follow_roster() } else { Ok(()) }
        };
        let struck = &ledgers[..[0, 1, 1, ledgers.len()][self.random.usize(..4)]];
        let killing = async {
            sleep(Duration::from_millis(self.random.u64(..600))).await;
            stage.kill(struck)?;
            self.revive_later(struck).await
        };
        tokio::try_join!(changing, killing)?;
        // Only now, or a node that has left would be revived.
        stage.follow_roster()?;
        Ok(Some(ledgers))
    }
}
