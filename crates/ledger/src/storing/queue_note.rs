//! `data/queued-after`: the last stored batch, while the store is in trouble.
//!
//! A node that restarts meanwhile cannot ask the store how long its queue is. Only that measure goes
//! by this note, and nothing is dropped on its word.

use rootbook_io::{Host, Lane};
use rootbook_protocol::BatchNumber;

const FILE: &str = "queued-after";

pub struct QueueNote<'a> {
    host: &'a Host,
    noted: Option<BatchNumber>,
}

impl<'a> QueueNote<'a> {
    pub async fn read(host: &'a Host) -> Self {
        let disk = host.disk.clone();
        let read =
            move || Some(BatchNumber::from_be_bytes(disk.read(FILE).ok()??.try_into().ok()?));
        Self { host, noted: host.workers.run(Lane::Disk, read).await }
    }

    pub fn batch(&self) -> Option<BatchNumber> {
        self.noted
    }

    /// After a failure, the next call tries again.
    pub async fn set(&mut self, batch: Option<BatchNumber>) {
        let disk = self.host.disk.clone();
        let write = move || match batch {
            Some(batch) => disk.replace(FILE, &batch.to_be_bytes()),
            None => disk.remove(FILE),
        };
        if batch != self.noted && self.host.workers.run(Lane::Disk, write).await.is_ok() {
            self.noted = batch;
        }
    }
}
