//! The history shares a disk with the tree, and cosigning stops if the tree cannot be compacted. So the
//! history finds that disk full early. The ledger's store has its batches for later.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use rootbook_feed::LEAVE_FREE_BYTES;
use rootbook_io::{Disk, Lane};
use rootbook_objects::{Creation, Folder, Objects, Room, StoreError, StoreErrorKind, async_trait};
use rootbook_replica::SEGMENTS_FOLDER;
use rootbook_store::Name;

use crate::auditor::outbox::Outbox;

pub struct LeavingRoom {
    pub folder: Folder,
    pub auditor: Outbox,
}

/// What is free, less a margin, and room for one slice's next segment and cache. Slices are of one size.
fn spare_bytes(data: &dyn Disk) -> io::Result<u64> {
    let segment = data.folder(SEGMENTS_FOLDER).and_then(|it| it.open("slice-000.segment")?.size());
    Ok(data.free_bytes()?.saturating_sub(LEAVE_FREE_BYTES + 2 * segment.unwrap_or(0)))
}

#[async_trait]
impl Objects for LeavingRoom {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let length = bytes.len() as u64;
        let is_short = matches!(self.room().await, Ok(Room::Free { bytes, .. }) if bytes <= length);
        // Only a new edition can let old batches go.
        if is_short && !matches!(Name::parse(name), Some(Name::Policy(_))) {
            let problem = "what is left of the disk is kept for the tree";
            return Err(StoreError::new(StoreErrorKind::Full, problem));
        }
        self.folder.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.folder.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.folder.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.folder.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.folder.remove(name).await
    }

    async fn room(&self) -> Result<Room, StoreError> {
        let disk = self.auditor.host.disk.clone();
        let spare = self.auditor.host.workers.run(Lane::History, move || spare_bytes(&*disk)).await;
        let bytes = spare.map_err(|error| StoreError::unreachable(error.to_string()))?;
        Ok(Room::Free { bytes, held_back: 0 })
    }
}
