//! Commands as a scenario gives them: once, on the members that it names, and with no retry.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use rootbook_control::Revoking;
use rootbook_recovery::{RestoredAs, Restoring};
use rootbook_rpc::Role;

use super::shell::Operator;
use crate::notebook::Remedies;
use crate::process::Process;

impl Operator<'_> {
    pub async fn restore(&mut self, remedies: Remedies) -> Result<u64> {
        self.world.read_ledger_disks();
        let restoring = self.restoring(&remedies)?;
        // Or it would wait out a time-out for each of them at every turn.
        let mut stopped = self.nodes(Role::Ledger);
        stopped.extend(self.nodes(Role::Worker));
        stopped.retain(|node| node.life.lock().is_held);
        self.world.observer.lock().vacant.extend(stopped.iter().map(|node| node.name.clone()));
        let restored = self.cluster.restore(restoring).await;
        self.world.observer.lock().vacant.clear();
        let restored = restored?;
        self.note_restored(&restored, remedies);
        Ok(restored.at.batch.0)
    }

    pub async fn restore_on_survivors(&mut self) -> Result<RestoredAs> {
        self.world.read_ledger_disks();
        let usual = self.restoring(&Remedies::default())?;
        let plain = Restoring { backup: None, absent: BTreeSet::new(), ..usual };
        let restored = self.cluster.restore(plain).await?;
        if restored.way == RestoredAs::NewLog {
            self.note_restored(&restored, Remedies::default());
        }
        Ok(restored.way)
    }

    pub async fn dismiss(&self, names: BTreeSet<String>) -> Result<()> {
        let dismissed = self.cluster.dismiss(&names).await?;
        self.world.observer.lock().cosigners.retain(|name, _| !dismissed.contains(name));
        Ok(())
    }

    /// Starts it too, and gives its name.
    pub async fn add(&mut self, kind: &str) -> Result<String> {
        let name = self.free_name(kind).context("the simulator has no room for another node")?;
        match kind {
            "ledger" => self.add_feed_server_as(Role::Ledger, &name).await?,
            "relay" => self.add_feed_server_as(Role::Relay, &name).await?,
            "prover" => self.add_prover().await?,
            "auditor" => self.enrol_auditor().await?,
            _ => bail!("no `{kind}` can be added"),
        }
        self.run_newcomer(self.cluster.roster()?.named(&name).context("it got another name")?)?;
        Ok(name)
    }

    /// Stops it for good too.
    pub async fn remove(&self, node: &Process) -> Result<()> {
        let name = node.name.clone();
        match node.role {
            Role::Ledger | Role::Relay => _ = self.remove_feed_server(node.role, &name).await?,
            Role::Prover => self.cluster.remove_prover(&name).await?,
            Role::OpenAuditor | Role::BlindAuditor => {
                self.cluster.revoke(&Revoking { name, ..Revoking::default() }).await?;
            }
            Role::Worker | Role::Keeper | Role::Exchange => bail!("{name} cannot be removed"),
        }
        self.world.read_ledger_disks();
        self.retire(node).await;
        Ok(())
    }
}
