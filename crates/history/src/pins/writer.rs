//! Keeping the slices of every pin on disk and sound: writing what is missing, and scrubbing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use rootbook_io::Disk;
use rootbook_protocol::BatchNumber;
use tokio::time::{Instant, sleep, timeout};

use super::settings::{pause, time_for};
use super::slice_file::Check;
use super::{Keeper, Pin, folder};
use crate::rebuild::Stored;
use crate::{PastError, Rebuild};

const MOST_DOUBLINGS: u32 = 6;

impl Keeper {
    /// One pin at a time, the newest first: only for that one are the live segments still of use.
    pub(super) async fn write(&self) {
        // For each pin that failed, how often, and when to try again.
        let mut failed = BTreeMap::<BatchNumber, (u32, Instant)>::new();
        let retry = pause(self.settings.sync_ms);
        loop {
            failed.retain(|&batch, _| self.pins.get(batch).is_some());
            let is_due = |pin: &Arc<Pin>| {
                failed.get(&pin.batch()).is_none_or(|(_, again)| *again <= Instant::now())
                    && !pin.missing(self.range).is_empty()
            };
            let Some(pin) = self.pins.all().into_iter().rfind(is_due) else {
                let _ = timeout(retry, self.pins.0.alarms.to_write.notified()).await;
                continue;
            };
            let (batch, written) = (pin.batch(), self.write_pin(&pin).await);
            let _swept_at_the_next_start = self.pins.in_background(folder::remove_drafts).await;
            pin.state().is_lost =
                matches!(written, Err(PastError::NoBase { .. } | PastError::Gone { .. }));
            let trouble = written.err().map(|error| error.to_string());
            if self.pins.get(batch).is_none() {
                self.needs_sweep.store(true, Relaxed);
            } else if let Some(trouble) = &trouble {
                let times =
                    failed.get(&batch).map_or(0, |(times, _)| times + 1).min(MOST_DOUBLINGS);
                failed.insert(batch, (times, Instant::now() + retry * (1 << times)));
                tracing::warn!(
                    batch = batch.0,
                    trouble,
                    "cannot write a pinned batch; will try again"
                );
            } else {
                failed.remove(&batch);
                tracing::info!(batch = batch.0, "pinned");
            }
            pin.state().trouble = trouble;
        }
    }

    async fn write_pin(&self, pin: &Arc<Pin>) -> Result<(), PastError> {
        let unread = pin.state().unread.clone();
        for slice in unread {
            match self.scrub_file(pin.file(slice).name()).await {
                Ok(()) => pin.found_sound(slice),
                Err(error) => pin.failed_to_read(slice, &error),
            }
        }
        // Taken, so that a pin which cannot be written does not keep replaced segments on the disk.
        let mut stored = std::mem::take(&mut pin.state().segments);
        let slices = pin.missing(self.range);
        if slices.is_empty() {
            return Ok(());
        }
        self.require_room(pin, &slices).await?;
        if stored.is_empty() {
            stored = self.segments(pin.batch());
        }
        stored.extend(self.genesis.segments());
        for earlier in self.pins.all().iter().filter(|other| other.batch() < pin.batch()) {
            let held = slices.iter().filter(|&&slice| earlier.holds(slice));
            stored.extend(held.map(|&slice| Arc::new(earlier.file(slice)) as Arc<dyn Stored>));
        }
        let catalogs = self.past.catalogs().await;
        let has_copy = |&slice: &usize| {
            stored.iter().any(|it| (it.batch(), it.slice()) == (pin.batch(), slice))
                || catalogs.iter().any(|(_, catalog)| catalog.holds(pin.batch(), slice))
        };
        let mut copies = Vec::from_iter(slices.iter().copied().filter(has_copy));
        let are_all_copies = copies.len() == slices.len();
        let rebuild = Rebuild::new(self.past.clone(), pin.front(), catalogs, stored)
            .paced(self.settings.write_bytes_per_s);
        if let Err(error) = self.write_slices(pin, &rebuild, slices).await {
            // A slice that is lost must not leave the others with one copy for good.
            copies.retain(|&slice| !are_all_copies && !pin.holds(slice));
            let _tried_again_later = self.write_slices(pin, &rebuild, copies).await;
            return Err(error);
        }
        if pin.missing(self.range).is_empty() {
            let (batch, range) = (pin.batch(), self.range.unwrap_or(pin.header().slicing.all()));
            let mark = move |disk: &dyn Disk| folder::mark_whole(disk, batch, range);
            let _only_a_check_reads_it = self.pins.in_background(mark).await;
        }
        Ok(())
    }

    /// Stops at the first that fails.
    async fn write_slices(
        &self,
        pin: &Arc<Pin>,
        rebuild: &Rebuild,
        slices: Vec<usize>,
    ) -> Result<(), PastError> {
        let drafted = pin.clone();
        let mut drafts = rebuild
            .slices(slices, move |slice| drafted.file(slice).draft(drafted.assets().clone()));
        while self.pins.get(pin.batch()).is_some()
            && let Some((slice, draft)) = drafts.try_next().await?
        {
            let signed = pin.published().table[slice].subtree;
            self.pins.in_background(move |_| draft.install(signed)).await?;
            pin.found_sound(slice);
        }
        Ok(())
    }

    pub(super) async fn scrub(&self) {
        loop {
            for pin in self.pins.all() {
                let written = pin.state().written.clone();
                for slice in written {
                    if let Err(error) = self.scrub_file(pin.file(slice).name()).await
                        && self.pins.get(pin.batch()).is_some()
                    {
                        pin.failed_to_read(slice, &error);
                    }
                }
            }
            let _ = timeout(pause(self.settings.scrub_pause_ms), self.to_scrub.notified()).await;
        }
    }

    async fn scrub_file(&self, name: String) -> io::Result<()> {
        let mut check = Some(self.pins.in_background(move |disk| Check::start(disk, &name)).await?);
        while let Some(unfinished) = check {
            sleep(time_for(unfinished.step_bytes(), self.settings.scrub_bytes_per_s)).await;
            check = self.pins.in_background(|_| unfinished.step()).await?;
        }
        Ok(())
    }
}
