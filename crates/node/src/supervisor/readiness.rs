//! Whether a cluster can do its job yet.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rootbook_admin::Cluster;
use rootbook_client::prove::ProofServer;
use rootbook_client::status::status;
use rootbook_protocol::{BatchNumber, Slicing, Trust};
use rootbook_rpc::{Member, NodeStatus, Role, State, Transport};

pub enum Readiness {
    /// It cannot, for this reason.
    Waiting(String),
    /// Batches can be submitted and proofs get cosigned, but some node is not there yet.
    Working {
        batch: BatchNumber,
    },
    Complete {
        batch: BatchNumber,
    },
}

pub struct ReadinessCheck {
    transport: Transport,
    servers: Vec<(String, ProofServer)>,
    trust: Trust,
    slicing: Slicing,
}

impl ReadinessCheck {
    pub fn new(cluster: &Cluster) -> Result<Self> {
        let (transport, servers) = (cluster.transport()?, cluster.proof_servers()?);
        Ok(Self { transport, servers, trust: cluster.trust()?, slicing: cluster.slicing()? })
    }

    /// `awaited` are the nodes that ought to be running.
    pub async fn look(&self, awaited: &[String]) -> Readiness {
        let status = status(&self.transport).await;
        let batch = match leaders_batch(&status.nodes) {
            Ok(batch) => batch,
            Err(reason) => return Readiness::Waiting(reason),
        };
        let faults = self.servers.iter().map(|(name, server)| async move {
            self.proves(server, batch).await.err().map(|fault| (name, fault))
        });
        let faults: Vec<_> = join_all(faults).await.into_iter().flatten().collect();
        let roster = self.transport.roster();
        let sound = roster
            .with_role(Role::Prover)
            .filter(|one| faults.iter().all(|(name, _)| **name != one.name));
        if let Some((name, fault)) = faults.first()
            && self.slicing.gap(sound.map(Member::slices)).is_some()
        {
            return Readiness::Waiting(format!("{name} cannot prove batch {batch}: {fault}"));
        }
        let mut nodes = status.nodes.iter().filter(|node| awaited.contains(&node.name));
        let is_complete = nodes.all(|node| matches!(node.state, State::Ready | State::Halted))
            && !faults.iter().any(|(name, _)| awaited.contains(name));
        if is_complete { Readiness::Complete { batch } } else { Readiness::Working { batch } }
    }

    async fn proves(&self, server: &ProofServer, batch: BatchNumber) -> Result<()> {
        server.ready().await?;
        // Under load the newest root is never cosigned yet, so this one gets a moment.
        let wanted = self.trust.require.iter().map(|one| one.at_least).max().unwrap_or(0);
        self.trust.check(&server.root(Some(batch), wanted, Duration::from_millis(500)).await?)?;
        Ok(())
    }
}

/// Or why no batch would be taken.
fn leaders_batch(nodes: &[NodeStatus]) -> Result<BatchNumber, String> {
    match nodes.iter().find(|node| node.leader) {
        Some(NodeStatus {
            name, state: State::Joining | State::Stale, detail: Some(why), ..
        }) => Err(format!("{name} leads but takes no batch yet: {why}")),
        leader => leader.and_then(|it| it.batch).ok_or_else(|| "no ledger node leads".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_cannot_use_the_anchor_is_waited_for() {
        let leader = NodeStatus {
            leader: true,
            batch: Some(BatchNumber(3)),
            detail: Some("the anchor lacks slot 4".into()),
            ..NodeStatus::new("ledger-1", Role::Ledger, State::Stale)
        };
        assert!(leaders_batch(&[leader]).unwrap_err().ends_with("the anchor lacks slot 4"));
    }
}
