//! Keeping the slices' caches current, and warming the segments behind a start from them.

use std::time::Duration;

use futures::{StreamExt, stream};
use rootbook_engine::{Compactor, Error, Saver};
use rootbook_io::Lane;
use rootbook_protocol::BatchNumber;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::schedule::Schedule;
use super::{Saving, Shared, Upkeep};
use crate::SEGMENTS_FOLDER;
use crate::handle::Handle;
use crate::totals::StoredRecord;

/// How long a stop or a halt waits for the caches.
const FINISHING: Duration = Duration::from_secs(5);
/// A node that has no slice after this long may be held up by a disk that filled while it was down.
const STUCK_AFTER: Duration = Duration::from_secs(10);
const WARMED_AT_ONCE: usize = 4;

#[derive(Clone, Copy)]
enum Occasion {
    Step,
    Stop,
}

impl<R: StoredRecord> Upkeep<R> {
    pub(super) async fn keep_caches(
        &self,
        compaction_limit: Option<watch::Receiver<BatchNumber>>,
        shutdown: &CancellationToken,
    ) {
        let saving = async {
            let mut schedule =
                Schedule::new(self.0.pause, self.0.reader.subscribe(), self.0.stagger);
            loop {
                schedule.next().await;
                let limit = compaction_limit.as_ref().map_or(BatchNumber::MAX, |it| *it.borrow());
                // In a flood of changes, compaction needs the disk and the cores more.
                let is_flooded = Compactor::is_behind(&self.0.sound_slices(), limit)
                    && !self.0.reader.compaction().is_failing();
                if !is_flooded {
                    self.save(Occasion::Step).await;
                }
            }
        };
        let warming = async {
            let began = Instant::now();
            loop {
                sleep(self.0.pause).await;
                if began.elapsed() > STUCK_AFTER && self.0.slices.lock().is_empty() {
                    self.make_room().await;
                }
                self.warm().await;
            }
        };
        shutdown.run_until_cancelled(futures::future::join(saving, warming)).await;
        let _or_the_next_start_is_slower = timeout(FINISHING, self.save(Occasion::Stop)).await;
    }

    /// For a tree that has given a wrong result: the next start hashes every record.
    pub async fn discard_caches(&self) {
        let slices =
            Vec::from_iter(self.0.slices.lock().iter().filter_map(Handle::records).cloned());
        if Saver::is_needed(&slices) {
            let discarding = async {
                self.maintain_only(Vec::new()).await;
                self.0.workers.run(Lane::Disk, move || Saver::discard(&slices)).await;
            };
            let _or_the_next_start_halts_too = timeout(FINISHING, discarding).await;
        }
    }

    async fn save(&self, occasion: Occasion) {
        if Saver::is_needed(&self.0.sound_slices()) {
            let shared = self.0.clone();
            let mut saving = self.0.saving.clone().lock_owned().await;
            let lane = match occasion {
                Occasion::Step => Lane::Background,
                Occasion::Stop => Lane::Disk,
            };
            self.0.workers.run(lane, move || shared.save(&mut saving, occasion)).await;
        }
    }

    async fn make_room(&self) {
        let data = self.0.disk.clone();
        let remove = move || {
            data.existing_folder(SEGMENTS_FOLDER)?.map_or(Ok(()), |it| Saver::make_room(&*it))
        };
        let _or_at_the_next_step = self.0.workers.run(Lane::Background, remove).await;
    }

    async fn warm(&self) {
        let slices = rootbook_engine::Reader::to_warm(&self.0.sound_slices());
        let segments = slices.len();
        let began = Instant::now();
        let warm = |slice: rootbook_engine::Reader<R>| {
            self.0.workers.run(Lane::Background, move || slice.warm())
        };
        stream::iter(slices).for_each_concurrent(WARMED_AT_ONCE, warm).await;
        if segments > 0 {
            let ms = began.elapsed().as_millis() as u64;
            tracing::info!(segments, ms, "read segments into the page cache");
        }
    }
}

impl<R: StoredRecord> Shared<R> {
    fn save(&self, saving: &mut Saving, occasion: Occasion) {
        let slices = self.sound_slices();
        let saved = match occasion {
            Occasion::Step => saving.saver.step(&slices),
            Occasion::Stop => saving.saver.finish(&slices),
        };
        match saved {
            Ok(saved) => saving.is_disk_failing &= saved.slices < slices.len(),
            Err((slice, Error::Io(error))) => {
                if !std::mem::replace(&mut saving.is_disk_failing, true) {
                    tracing::warn!(slice, %error, "cannot write a cache: the next start may be slow");
                }
            }
            Err((slice, error)) => self.reader.found_damage(slice, &error),
        }
    }
}
