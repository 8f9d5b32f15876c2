//! openraft's own tests of a log store, run on ours.

use std::io;

use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use rootbook_io::{Host, MemoryDisk};

use super::Types;
use super::convert::RaftId;
use super::storage::Storage;
use crate::Settings;
use crate::log::Log;

type Meta = SnapshotMetaOf<Types>;

/// The suite needs a state machine that takes its own snapshots, which ours never does.
#[derive(Default)]
struct PlainMachine {
    applied: Meta,
    snapshot: Option<Meta>,
}

struct Builder(Meta);

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(openraft::Snapshot { meta: self.0.clone(), snapshot: () })
    }
}

impl RaftStateMachine<Types> for PlainMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<RaftId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            if let EntryPayload::Membership(voters) = entry.payload {
                self.applied.last_membership =
                    StoredMembershipOf::<Types>::new(Some(entry.log_id), voters);
            }
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.snapshot = Some(self.applied.clone());
        Builder(self.applied.clone())
    }

    async fn install_snapshot(&mut self, meta: &Meta, (): ()) -> io::Result<()> {
        *self = Self { applied: meta.clone(), snapshot: Some(meta.clone()) };
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(self.snapshot.clone().map(|meta| openraft::Snapshot { meta, snapshot: () }))
    }
}

struct Stores;

impl StoreBuilder<Types, Storage, PlainMachine> for Stores {
    async fn build(&self) -> Result<((), Storage, PlainMachine), StorageError<Types>> {
        let settings = Settings { file_bytes: 512, cache_bytes: 0, ..Settings::default() };
        let log = Log::open(&Host::inline(MemoryDisk::new()), &settings).await.unwrap();
        Ok(((), Storage::new(log, None), PlainMachine::default()))
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_passes_openrafts_suite() {
    Suite::test_all(Stores).await.unwrap();
}
