//! Driving the store's folding and scrubbing, at low priority unless folding is behind.

mod lulls;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Counter, Host, Lane, Workers};
use rootbook_protocol::{AssetList, BatchNumber};
use rootbook_store::{Error, Folder, Scrubber};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::lulls::Lulls;
use crate::books::Kept;
use crate::{Reader, Settings};

#[derive(Clone)]
pub struct Upkeep<R>(Arc<Shared<R>>);

struct Shared<R> {
    workers: Arc<dyn Workers>,
    reader: Reader<R>,
    pause: Duration,
    records_to_scrub: usize,
    scrubs: Counter,
    /// Follows the writer and not the readers' view, so that a long replay is folded as it goes.
    slices: Mutex<Vec<rootbook_store::Reader<R>>>,
    /// The longest list yet, which reads every slice.
    assets: Mutex<Arc<AssetList>>,
    /// Held through each step.
    crew: Arc<tokio::sync::Mutex<Crew<R>>>,
}

struct Crew<R> {
    folder: Folder<R>,
    scrubber: Scrubber,
    is_disk_failing: bool,
    has_asked_for_memory: bool,
}

impl<R: Kept> Upkeep<R> {
    pub fn new(host: &Host, reader: Reader<R>, settings: &Settings) -> Self {
        let pause_ms = settings.upkeep_ms.max(1);
        let records = settings.scrub_records_per_s.saturating_mul(pause_ms).div_ceil(1000);
        let crew = Crew {
            folder: Folder::default(),
            scrubber: Scrubber::default(),
            is_disk_failing: false,
            has_asked_for_memory: false,
        };
        Self(Arc::new(Shared {
            workers: host.workers.clone(),
            scrubs: host.metrics.counter("tree_scrubs", "Finished passes over the whole tree"),
            reader,
            pause: settings.upkeep_pause(),
            records_to_scrub: records as usize,
            slices: Mutex::default(),
            assets: Mutex::default(),
            crew: Arc::new(crew.into()),
        }))
    }

    /// Once this returns, no step touches any other slice, so its segment may be replaced.
    pub async fn tend_only(&self, slices: Vec<rootbook_store::Reader<R>>) {
        let was_tending = !std::mem::replace(&mut *self.0.slices.lock(), slices).is_empty();
        if was_tending {
            drop(self.0.crew.lock().await);
        }
    }

    /// Called before any slice publishes a batch that names them.
    pub fn learn_assets(&self, assets: &Arc<AssetList>) {
        let mut known = self.0.assets.lock();
        if assets.count() > known.count() {
            *known = assets.clone();
        }
    }

    pub async fn run(
        self,
        fold_limit: Option<watch::Receiver<BatchNumber>>,
        shutdown: CancellationToken,
    ) {
        let forever = async {
            let mut lulls = Lulls::new(self.0.pause, self.0.reader.subscribe());
            let mut is_catching_up = false;
            loop {
                if !is_catching_up {
                    lulls.next().await;
                }
                let limit = fold_limit.as_ref().map_or(BatchNumber::MAX, |limit| *limit.borrow());
                let (shared, mut crew) = (self.0.clone(), self.0.crew.clone().lock_owned().await);
                // At low priority, folding gets next to nothing of cores that batches keep busy.
                let is_behind = Folder::is_behind(&shared.sound_slices(), limit);
                let lane = if is_behind { Lane::Compute } else { Lane::Background };
                let step = move || shared.step(&mut crew, limit, is_behind);
                is_catching_up = self.0.workers.run(lane, step).await && is_behind;
            }
        };
        shutdown.run_until_cancelled(forever).await;
    }
}

impl<R: Kept> Shared<R> {
    /// Folding a damaged slice could turn a passing fault in memory into one on disk.
    fn sound_slices(&self) -> Vec<rootbook_store::Reader<R>> {
        let damaged = self.reader.damaged_slices();
        let mut slices = self.slices.lock().clone();
        slices.retain(|slice| !damaged.contains(&slice.slice()));
        slices
    }

    /// Returns whether it finished a segment.
    fn step(&self, crew: &mut Crew<R>, fold_limit: BatchNumber, is_behind: bool) -> bool {
        let slices = self.sound_slices();
        if let Some(needed_mib) = slices.first().and_then(rootbook_store::Reader::needed_mib)
            && !std::mem::replace(&mut crew.has_asked_for_memory, true)
        {
            tracing::warn!(
                needed_mib,
                "a whole window of the largest batches would not fit in memory, so its oldest roots may be slow to prove"
            );
        }

        let folded = match is_behind {
            true => crew.folder.catch_up(&slices, fold_limit, &*self.workers),
            false => crew.folder.step(&slices, fold_limit),
        };
        let has_folded = folded.as_ref().is_ok_and(|folded| folded.segments > 0);
        match folded {
            Ok(_) => crew.is_disk_failing &= !has_folded,
            Err((slice, Error::Io(error))) => {
                if !std::mem::replace(&mut crew.is_disk_failing, true) {
                    tracing::warn!(slice, %error, "cannot fold: changes pile up in memory");
                }
            }
            Err((slice, error)) => self.reader.found_damage(slice, &error),
        }

        let assets = self.assets.lock().clone();
        match crew.scrubber.step(&slices, &assets, self.records_to_scrub) {
            Ok(()) => {}
            // A batch with a new asset was published in the middle of the step.
            Err((_, Error::UnknownAsset { .. })) if assets.count() < self.assets.lock().count() => {
            }
            Err((slice, error)) => self.reader.found_damage(slice, &error),
        }
        self.scrubs.inc_by(crew.scrubber.rounds() - self.scrubs.get());
        has_folded
    }
}
