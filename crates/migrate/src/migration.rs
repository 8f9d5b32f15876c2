//! The handle to which each job of this crate adds its methods.

use std::ops::Deref;
use std::path::Path;

use anyhow::Result;
use rootbook_admin::Cluster;

/// A [`Cluster`], with the commands that fill its store from its nodes' disks.
#[derive(Clone, Debug)]
pub struct Migration(Cluster);

impl Migration {
    pub fn open(path: &Path) -> Result<Self> {
        Cluster::open(path).map(Self::from)
    }
}

impl From<Cluster> for Migration {
    fn from(cluster: Cluster) -> Self {
        Self(cluster)
    }
}

impl Deref for Migration {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}
