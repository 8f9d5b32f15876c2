//! Whether a cluster can do its job yet.

use anyhow::Result;

use crate::Cluster;

pub enum Readiness {
    /// It cannot, for this reason.
    Waiting(String),
    /// Batches can be submitted and proofs get cosigned, but some node is not there yet.
    Working {
        batch: u64,
    },
    Complete {
        batch: u64,
    },
}

pub async fn readiness(cluster: &Cluster, nodes: &[String]) -> Result<Readiness> {
    todo!()
}
