//! Driving the store's folding and scrubbing, at low priority.

mod lulls;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_host::{Counter, Host, Lane, Workers};
use rootbook_protocol::AssetList;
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

    pub async fn run(self, fold_limit: Option<watch::Receiver<u64>>, shutdown: CancellationToken) {
        let forever = async {
            let mut lulls = Lulls::new(self.0.pause, self.0.reader.subscribe());
            loop {
                lulls.next().await;
                let limit = fold_limit.as_ref().map_or(u64::MAX, |limit| *limit.borrow());
                let (shared, mut crew) = (self.0.clone(), self.0.crew.clone().lock_owned().await);
                self.0.workers.run(Lane::Background, move || shared.step(&mut crew, limit)).await;
            }
        };
        shutdown.run_until_cancelled(forever).await;
    }
}

impl<R: Kept> Shared<R> {
    fn step(&self, crew: &mut Crew<R>, fold_limit: u64) {
        // Folding a damaged slice could turn a passing fault in memory into one on disk.
        let damaged = self.reader.damaged_slices();
        let mut slices = self.slices.lock().clone();
        slices.retain(|slice| !damaged.contains(&slice.slice()));

        if let Some(needed_mib) = slices.first().and_then(rootbook_store::Reader::needed_mib)
            && !std::mem::replace(&mut crew.has_asked_for_memory, true)
        {
            tracing::warn!(
                needed_mib,
                "a whole window of the largest batches would not fit in memory, so its oldest roots may be slow to prove"
            );
        }

        match crew.folder.step(&slices, fold_limit) {
            Ok(folded) => crew.is_disk_failing &= folded.segments == 0,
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
    }
}
