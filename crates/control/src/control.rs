//! The handle to which each job of this crate adds its methods.

use std::ops::Deref;
use std::path::Path;

use anyhow::Result;
use rootbook_admin::Cluster;

/// A [`Cluster`], with the commands that change its members, keys and policy.
#[derive(Clone, Debug)]
pub struct Control(Cluster);

impl Control {
    pub fn open(path: &Path) -> Result<Self> {
        Cluster::open(path).map(Self::from)
    }
}

impl From<Cluster> for Control {
    fn from(cluster: Cluster) -> Self {
        Self(cluster)
    }
}

impl Deref for Control {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}
