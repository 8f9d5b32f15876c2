//! Notes of the last stored batch, for a node that restarts while it cannot ask the store.
//!
//! Nothing is dropped on their word.

use rootbook_io::{Host, Lane};
use rootbook_protocol::BatchNumber;

/// Exact, but only there while the store is in trouble. The queue is measured from it.
pub const QUEUED_AFTER: &str = "queued-after";
/// Written now and then. No delta up to it is copied from peers.
pub const STORED_EARLIER: &str = "stored-earlier";

pub struct QueueNote<'a> {
    host: &'a Host,
    file: &'static str,
    noted: Option<BatchNumber>,
}

impl<'a> QueueNote<'a> {
    pub async fn read(host: &'a Host, file: &'static str) -> Self {
        let disk = host.disk.clone();
        let read =
            move || Some(BatchNumber::from_be_bytes(disk.read(file).ok()??.try_into().ok()?));
        Self { host, file, noted: host.workers.run(Lane::Disk, read).await }
    }

    pub fn batch(&self) -> Option<BatchNumber> {
        self.noted
    }

    /// After a failure, the next call tries again.
    pub async fn set(&mut self, batch: Option<BatchNumber>) {
        let (disk, file) = (self.host.disk.clone(), self.file);
        let write = move || match batch {
            Some(batch) => disk.replace(file, &batch.to_be_bytes()),
            None => disk.remove(file),
        };
        if batch != self.noted && self.host.workers.run(Lane::Disk, write).await.is_ok() {
            self.noted = batch;
        }
    }
}
