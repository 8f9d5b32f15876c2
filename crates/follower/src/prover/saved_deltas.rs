//! `data/last-batches/`: the latest batches, for a restore after this server has restarted.
//!
//! A start rebuilds the tree from the relays or the store, so what neither has would go with this
//! process. They are written at a stop, and once batches have ceased to come, which is how the loss of
//! the ledger looks from here. So a ledger under load pays nothing. The restore checks all that it gets.
//!
//! ```text
//! file = length, u32 ‖ header, table and assets ‖ for each slice held: its number, u32 ‖ length, u32 ‖ records
//! ```

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::{Disk, Host, Lane};
use rootbook_protocol::{BatchNumber, Encoded, OpenRecord, Reader, Record};
use rootbook_replica::Pinned;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

const FOLDER: &str = "last-batches";
const QUIET: Duration = Duration::from_secs(2);
const FINISHING: Duration = Duration::from_secs(5);
/// A full window at 100,000 changes a second takes a little less.
const MOST_BYTES: u64 = 320 << 20;
/// They leave the rest of a small disk to what a server cannot do without.
const LEAVE_FREE_BYTES: u64 = 1 << 30;

/// Its calls block, but for [`Self::keep`].
#[derive(Clone)]
pub struct SavedDeltas {
    data: Arc<dyn Disk>,
    tree: rootbook_replica::Reader,
    /// As many as a full window has.
    count: u64,
}

impl SavedDeltas {
    pub fn new(host: &Host, tree: rootbook_replica::Reader, retained_versions: usize) -> Self {
        Self { data: host.disk.clone(), tree, count: retained_versions as u64 - 1 }
    }

    pub async fn keep(&self, host: &Host, shutdown: &CancellationToken) {
        let save = async |lane| {
            let this = self.clone();
            if let Err(error) = host.workers.run(lane, move || this.save()).await {
                tracing::info!(%error, "cannot save the latest deltas");
            }
        };
        let mut batches = self.tree.subscribe();
        let when_quiet = async {
            loop {
                while let Ok(Ok(())) = timeout(QUIET, batches.changed()).await {}
                save(Lane::Background).await;
                if batches.changed().await.is_err() {
                    break;
                }
            }
        };
        shutdown.run_until_cancelled(when_quiet).await;
        let _or_the_oldest_are_left_out = timeout(FINISHING, save(Lane::Disk)).await;
    }

    pub fn batches(&self) -> io::Result<BTreeSet<BatchNumber>> {
        let Some(folder) = self.data.existing_folder(FOLDER)? else { return Ok(BTreeSet::new()) };
        let mut batches = listed(&*folder)?;
        batches.retain(|&batch| self.is_recent(batch));
        Ok(batches)
    }

    pub fn front(&self, batch: BatchNumber) -> Option<Vec<u8>> {
        sized(&mut Reader::new(&self.read(batch)?)).map(Vec::from)
    }

    pub fn changes(&self, batch: BatchNumber, slice: usize) -> Option<Vec<u8>> {
        let file = self.read(batch)?;
        let mut reader = Reader::new(&file);
        sized(&mut reader)?;
        loop {
            let number = reader.u32().ok()?;
            let records = sized(&mut reader)?;
            if number as usize == slice {
                return Some(records.into());
            }
        }
    }

    fn read(&self, batch: BatchNumber) -> Option<Vec<u8>> {
        self.data.existing_folder(FOLDER).ok()??.read(&batch.to_string()).ok()?
    }

    /// After a restart the tree may be older than the files, or there may be none.
    fn is_recent(&self, batch: BatchNumber) -> bool {
        self.tree.window().is_none_or(|held| held.end().saturating_since(batch) < self.count)
    }

    /// The newest first, since the store is the likelier to have a batch, the older it is.
    fn save(&self) -> io::Result<()> {
        let Some(window) = self.tree.window().filter(|it| it.start() < it.end()) else {
            return Ok(());
        };
        let folder = self.data.folder(FOLDER)?;
        let saved = listed(&*folder)?;
        let mut batches = saved.clone();
        batches.extend((*window.start() + 1).through(*window.end()));
        let mut bytes = 0;
        for batch in batches.into_iter().rev() {
            let name = batch.to_string();
            let is_wanted = bytes < MOST_BYTES && self.is_recent(batch);
            match (saved.contains(&batch), is_wanted) {
                (true, true) => bytes += folder.open(&name)?.size()?,
                (true, false) => folder.remove(&name)?,
                (false, true) if let Some(file) = self.encode(batch) => {
                    bytes += file.len() as u64;
                    if folder.free_bytes()? > LEAVE_FREE_BYTES + file.len() as u64 {
                        folder.replace(&name, &file)?;
                    }
                }
                (false, _) => {}
            }
        }
        Ok(())
    }

    /// `None` if the tree has moved on meanwhile, or is damaged.
    fn encode(&self, batch: BatchNumber) -> Option<Vec<u8>> {
        let pinned = self.tree.pin(batch).ok()?;
        let mut file = Vec::new();
        write_sized(&encode_front(&pinned), &mut file);
        for slice in 0..pinned.published().table.len() {
            if let Some(records) = self.tree.changes(batch, slice) {
                file.extend((slice as u32).to_be_bytes());
                write_sized(&encode_records(&records.ok()?), &mut file);
            }
        }
        Some(file)
    }
}

pub fn encode_front(pinned: &Pinned) -> Vec<u8> {
    let mut bytes = pinned.published().encode();
    pinned.assets().write(&mut bytes);
    bytes
}

pub fn encode_records(records: &[OpenRecord]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(records.len() * OpenRecord::BYTES);
    records.iter().for_each(|record| Record::write(record, &mut bytes));
    bytes
}

fn listed(folder: &dyn Disk) -> io::Result<BTreeSet<BatchNumber>> {
    Ok(folder.list()?.iter().filter_map(|name| name.parse().ok()).collect())
}

fn write_sized(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend((bytes.len() as u32).to_be_bytes());
    out.extend_from_slice(bytes);
}

fn sized<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    let length = reader.u32().ok()?;
    reader.take(length as usize).ok()
}
