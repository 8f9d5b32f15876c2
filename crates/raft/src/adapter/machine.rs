//! The state machine that openraft sees, which holds nothing but the checkpoint.
//!
//! The real one reads [`Events`](crate::Events) at its own pace, so neither a slow batch nor a
//! restore that takes minutes can hold up replication or an election.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::alias::{SnapshotMetaOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};

use super::Types;
use super::convert::{self, RaftId, RaftSnapshot};
use crate::LogId;
use crate::log::{Log, Manifest};

pub struct Machine {
    log: Arc<Log>,
    applied: LogId,
    /// The newest checkpoint that is not ahead of `applied`, which openraft would not accept.
    manifest: Arc<Manifest>,
}

impl Machine {
    pub fn new(log: Arc<Log>, manifest: &Manifest) -> Self {
        Self { log, applied: manifest.checkpoint.applied, manifest: Arc::new(manifest.clone()) }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Arc<Manifest>;
    type SnapshotBuilder = Arc<Manifest>;

    async fn applied_state(&mut self) -> io::Result<(Option<RaftId>, StoredMembershipOf<Types>)> {
        Ok((Some(self.applied.into()), convert::stored_members(&self.manifest)))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied = entry.log_id.into();
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Arc<Manifest> {
        let newest = self.log.look(|state| state.manifest.clone());
        if let Some(newest) = newest.filter(|newest| newest.checkpoint.applied <= self.applied) {
            self.manifest = newest;
        }
        self.manifest.clone()
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        manifest: Arc<Manifest>,
    ) -> io::Result<()> {
        self.log.install(manifest.clone()).await?;
        self.applied = manifest.checkpoint.applied;
        self.manifest = manifest;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(Some(convert::snapshot(self.manifest.clone())))
    }
}

impl RaftSnapshotBuilder<Types> for Arc<Manifest> {
    type SnapshotData = Self;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        Ok(convert::snapshot(self.clone()))
    }
}
