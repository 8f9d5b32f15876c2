//! The handle to which each job of this crate adds its methods.

use std::ops::Deref;
use std::path::Path;

use anyhow::Result;
use rootbook_admin::Cluster;
use rootbook_control::Control;
use rootbook_migrate::Migration;

/// A cluster under [`Control`], with the commands that back it up and bring it back.
#[derive(Clone, Debug)]
pub struct Recovery(Control);

impl Recovery {
    pub fn open(path: &Path) -> Result<Self> {
        Cluster::open(path).map(Self::from)
    }

    /// A store that has lost history is filled as an upgrade fills a new one.
    pub(crate) fn migration(&self) -> Migration {
        Cluster::clone(self).into()
    }
}

impl From<Cluster> for Recovery {
    fn from(cluster: Cluster) -> Self {
        Self(cluster.into())
    }
}

impl Deref for Recovery {
    type Target = Control;

    fn deref(&self) -> &Control {
        &self.0
    }
}
