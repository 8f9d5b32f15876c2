//! The segments of batch 0, held until that batch is safely pinned. It has no earlier pin to be made
//! from, and folding does not wait.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::{OpenRecord, Record, Slicing};
use rootbook_replica::{genesis_segments, release_genesis};

use super::settings::SLICES_LEFT_FREE;
use crate::rebuild::Stored;

pub struct Genesis {
    host: Host,
    segments: Mutex<Vec<Arc<dyn Stored>>>,
    /// Until the files have been released.
    slicing: Mutex<Option<Slicing>>,
}

impl Genesis {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), segments: Mutex::default(), slicing: Mutex::default() }
    }

    /// Holds the `live` store's, and those that a ledger node [kept](rootbook_replica::keep_genesis).
    pub async fn hold(&self, slicing: Slicing, mut live: Vec<Arc<dyn Stored>>) {
        let data = self.host.disk.clone();
        let found = self.host.workers.run(Lane::Disk, move || genesis_segments(&*data, slicing));
        for segment in found.await.unwrap_or_else(|error| vec![Err(error.into())]) {
            match segment {
                Ok(kept) if live.iter().any(|one| one.slice() == kept.slice()) => {}
                Ok(kept) => {
                    reached!("pins: a segment of genesis outlived its folding and a restart");
                    live.push(Arc::new(kept));
                }
                Err(error) => tracing::warn!(%error, "cannot read a kept segment of batch 0"),
            }
        }
        (*self.segments.lock(), *self.slicing.lock()) = (live, Some(slicing));
    }

    pub fn segments(&self) -> Vec<Arc<dyn Stored>> {
        self.segments.lock().clone()
    }

    /// Whether they take room that the live tree needs, or the `reserved_bytes` that new batches do.
    /// Those that are still `live` segments take none of their own.
    pub async fn is_in_the_way(&self, live: usize, reserved_bytes: u64) -> bool {
        let held = self.segments();
        let Some(most) = held.iter().map(|it| it.count()).max().filter(|_| held.len() > live)
        else {
            return false;
        };
        let needed =
            reserved_bytes.saturating_add(SLICES_LEFT_FREE * most * OpenRecord::BYTES as u64);
        let data = self.host.disk.clone();
        let free = self.host.workers.run(Lane::Disk, move || data.free_bytes()).await;
        free.is_ok_and(|free| free < needed)
    }

    /// After a failure, the next call tries again.
    pub async fn release(&self) {
        let Some(slicing) = *self.slicing.lock() else { return };
        let (data, segments) = (self.host.disk.clone(), std::mem::take(&mut *self.segments.lock()));
        let release = move || {
            drop(segments);
            release_genesis(&*data, slicing)
        };
        match self.host.workers.run(Lane::Disk, release).await {
            Ok(()) => *self.slicing.lock() = None,
            Err(error) => tracing::debug!(%error, "cannot remove the segments of batch 0 yet"),
        }
    }
}
