//! Keeps the ids that the connector remembers in files, since the topic may drop their events.
//!
//! A new connector reads its window from the topic, and from these only what has expired there. So they
//! may lag by less than the retention, and are written slowly, with a file for each partition.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rootbook_client::folder::files::{Readers, replace};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::cutting::{KeptId, TopicId};
use crate::shared::Shared;

/// Then come Postcard of the topic's id and the ids, and a CRC-32 of all before it.
const MAGIC: &[u8; 4] = b"RBI1";
const BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// What a file costs a disk, however small it is.
const LEAST_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct KeptIds {
    pub folder: PathBuf,
    pub topic: TopicId,
}

impl KeptIds {
    pub fn read(&self, partition: usize) -> Vec<KeptId> {
        let file = self.file(partition);
        let read = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Vec::new(),
            read => read.map_err(Into::into).and_then(|it| decode(&it).context("it is damaged")),
        };
        match read {
            Ok((topic, ids)) if topic == self.topic => ids,
            Ok(_of_a_topic_that_is_gone) => Vec::new(),
            Err(error) => {
                warn!(
                    "a repeat of an event that has expired will not be known: {}: {error}",
                    file.display()
                );
                Vec::new()
            }
        }
    }

    /// Writes each partition's ids in turn, as its cut moves on.
    pub async fn keep(&self, shared: &Shared) -> Infallible {
        let (mut written, mut has_warned) = (HashMap::new(), false);
        loop {
            let partitions = shared.cutter.lock().last_cut().partitions.len();
            for partition in 0..partitions {
                let (state, ids) = {
                    let cutter = shared.cutter.lock();
                    let cut = &cutter.last_cut().partitions[partition];
                    let state = (cut.to, cut.held.clone());
                    let is_new = cut.to > 0 && written.get(&partition) != Some(&state);
                    (state, is_new.then(|| cutter.ids(partition)).flatten())
                };
                let Some(ids) = ids else { continue };
                let size = LEAST_BYTES + size_of_val(&ids[..]);
                let this = self.clone();
                match spawn_blocking(move || this.write(partition, &ids)).await {
                    Ok(Ok(())) => drop(written.insert(partition, state)),
                    Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                        warn!("a new start may not know the repeat of an expired event: {error:#}");
                    }
                    _ => {}
                }
                sleep(Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND)).await;
            }
            shared.has_moved.notified().await;
        }
    }

    fn write(&self, partition: usize, ids: &[KeptId]) -> Result<()> {
        let mut bytes = postcard::to_extend(&(self.topic, ids), MAGIC.to_vec())?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        replace(&self.file(partition), bytes, Readers::Owner)
    }

    fn file(&self, partition: usize) -> PathBuf {
        self.folder.join(format!("kafka-ids-{partition}"))
    }
}

fn decode(bytes: &[u8]) -> Option<(TopicId, Vec<KeptId>)> {
    let (bytes, checksum) = bytes.split_last_chunk()?;
    let is_whole = crc32fast::hash(bytes).to_le_bytes() == *checksum;
    postcard::from_bytes(bytes.strip_prefix(MAGIC).filter(|_| is_whole)?).ok()
}
