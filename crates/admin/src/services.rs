//! How many nodes of each role it takes to give roots, proofs and cosignatures.

use anyhow::{Result, bail, ensure};
use rootbook_protocol::{Slicing, Trust};
use rootbook_rpc::{Member, Role, Roster};
use serde::Serialize;

use crate::Cluster;
use crate::requirements::set_requirement;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    Roots,
    Proofs,
    Cosignatures,
}

impl Service {
    /// What stops for want of that role.
    pub fn of(role: Role) -> Self {
        match role {
            Role::Ledger | Role::Worker | Role::Keeper | Role::Exchange => Self::Roots,
            Role::Prover => Self::Proofs,
            Role::Relay | Role::OpenAuditor | Role::BlindAuditor => Self::Cosignatures,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Roots => "roots",
            Self::Proofs => "proofs",
            Self::Cosignatures => "cosignatures",
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    Brief,
    /// Of one node. The others are then all there are.
    ForGood,
}

pub struct Demands {
    /// Of ledger nodes. That many also let one rejoin: both others of three, or three of five.
    pub majority: usize,
    trust: Trust,
    pub slicing: Slicing,
}

impl Demands {
    pub fn of(cluster: &Cluster, roster: &Roster, absence: Absence) -> Result<Self> {
        let gone = usize::from(absence == Absence::ForGood);
        let majority = roster.with_role(Role::Ledger).count().saturating_sub(gone) / 2 + 1;
        Ok(Self { majority, trust: cluster.trust()?, slicing: cluster.slicing()? })
    }

    /// Fails unless `others`, which are of the same kind as `role`, can do its job by themselves.
    pub fn require_enough(&self, role: Role, others: &[&Member]) -> Result<()> {
        let Self { majority, ref trust, slicing } = *self;
        match role {
            Role::Ledger => {
                ensure!(others.len() >= majority, "roots need {majority} other ledger nodes");
            }
            // The ledger nodes do its work.
            Role::Keeper => {}
            Role::Relay => ensure!(!others.is_empty(), "auditors need another relay"),
            Role::Prover => {
                if let Some(gap) = slicing.gap(others.iter().map(|member| member.slices())) {
                    bail!("no other proof server is ready for slices {gap}");
                }
            }
            Role::OpenAuditor | Role::BlindAuditor => ensure!(
                can_cosign(trust.clone(), others, slicing)?,
                "the other auditors that are ready do not meet the trust file, so new receipts \
                 would wait"
            ),
            Role::Worker | Role::Exchange => bail!("nothing stands in for the role {role}"),
        }
        Ok(())
    }
}

/// Whether these auditors alone meet the trust file.
pub(crate) fn can_cosign(mut trust: Trust, running: &[&Member], slicing: Slicing) -> Result<bool> {
    trust.auditors.retain(|auditor| running.iter().any(|one| one.key == auditor.key.0));
    let roster = Roster::new(running.iter().copied().cloned().collect())?;
    Ok(set_requirement(&mut trust, None, &roster, slicing).is_ok())
}

/// A ledger node that lacks one worker gives no results, just as if it had stopped.
pub fn with_heads_for_workers<'a>(roster: &'a Roster, nodes: &[&Member]) -> Vec<&'a Member> {
    let names = Vec::from_iter(nodes.iter().map(|node| node.head().unwrap_or(&node.name)));
    roster.members().iter().filter(|member| names.contains(&member.name.as_str())).collect()
}
