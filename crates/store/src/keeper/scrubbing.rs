//! Verifying the store over and over, slowly, and mending it.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError};
use tokio::time::{Instant, sleep, sleep_until};

use super::bookmark::Bookmark;
use super::faulty::Faulty;
use super::{Keeper, MINUTE, SECOND};
use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::sharing::Haste;
use crate::store::HistoryStore;
use crate::verifying::{Chapter, Pass, Verified};

/// A bucket bills for requests, so each one counts for this much more.
const REQUEST_BYTES: usize = 128 << 10;

/// Reads at a bounded rate, which is a quarter as high for each rank.
struct Paced {
    objects: Arc<dyn Objects>,
    rank: Box<dyn Fn() -> u32 + Send + Sync>,
    bytes_per_s: u64,
    next: Mutex<Instant>,
}

pub(super) fn at_scrubs_pace(
    history: &History,
    bytes_per_s: u64,
    rank: impl Fn() -> u32 + Send + Sync + 'static,
) -> Arc<dyn Objects> {
    let objects = history.patient().objects().clone();
    let next = Mutex::new(Instant::now());
    Arc::new(Paced { objects, rank: Box::new(rank), bytes_per_s, next })
}

impl Paced {
    /// Gives the time when all that was charged before is paid for.
    fn charge(&self, bytes: usize) -> Instant {
        let bytes_per_s = (self.bytes_per_s >> (2 * (self.rank)().min(2))).max(1);
        let mut next = self.next.lock();
        let turn = Instant::now().max(*next);
        *next = turn + Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
        turn
    }

    async fn pace(
        &self,
        read: impl Future<Output = Result<Option<Bytes>, StoreError>>,
    ) -> Result<Option<Bytes>, StoreError> {
        sleep_until(self.charge(REQUEST_BYTES)).await;
        let found = read.await?;
        self.charge(found.as_ref().map_or(0, Bytes::len));
        Ok(found)
    }
}

#[async_trait]
impl Objects for Paced {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.objects.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.pace(self.objects.read(name)).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.pace(self.objects.read_range(name, range)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        sleep_until(self.charge(REQUEST_BYTES)).await;
        self.objects.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.objects.remove(name).await
    }
}

struct Scrub<'a> {
    keeper: &'a Keeper,
    paced: History,
    faulty: Faulty,
    bookmark: &'a Bookmark,
}

impl Scrub<'_> {
    /// Each chapter with its number and first step, from the bookmark and round to it again.
    fn plan(&self) -> Option<Vec<(usize, Chapter, usize)>> {
        let keeper = self.keeper;
        let chapters = keeper.history.last_known()?.chapters(keeper.owner.stored()?);
        let numbered = chapters.into_iter().filter(|it| *it != Chapter::Files).enumerate();
        let mut plan = Vec::from_iter(numbered.map(|(number, chapter)| (number, chapter, 0)));
        let first = self.bookmark.chapter.load(Relaxed) % plan.len();
        let step = self.bookmark.step.load(Relaxed);
        let begun = plan[first].1.clone();
        plan.rotate_left(first + usize::from(step > 0));
        if step > 0 && matches!(begun, Chapter::Deltas(_)) {
            plan.insert(0, (first, begun, step));
        }
        Some(plan)
    }

    async fn run(&mut self, pause: Duration) -> Infallible {
        let bookmark = self.bookmark;
        let mut rechecked = Instant::now();
        // A start has more pressing reads.
        sleep(pause.min(MINUTE)).await;
        loop {
            let Some(plan) = self.plan() else {
                sleep(SECOND).await;
                continue;
            };
            // First, so that those of an earlier release soon have traces.
            self.try_to_read(&Chapter::Files, &AtomicUsize::new(0), pause).await;
            for (number, chapter, step) in plan {
                // A pass may take a year, and the alert must end once an object has been put back.
                if rechecked.elapsed() >= pause {
                    for faulty in self.faulty.chapters() {
                        self.try_to_read(&faulty, &AtomicUsize::new(0), pause).await;
                    }
                    rechecked = Instant::now();
                }
                let has_steps = matches!(chapter, Chapter::Deltas(_));
                bookmark.chapter.store(number, Relaxed);
                bookmark.step.store(if has_steps { step } else { 1 }, Relaxed);
                self.try_to_read(&chapter, &bookmark.step, pause).await;
            }
            sleep(pause).await;
        }
    }

    async fn try_to_read(&mut self, chapter: &Chapter, step: &AtomicUsize, pause: Duration) {
        if let Err(failure) = Box::pin(self.read(chapter, step)).await {
            tracing::warn!("a part of the store was not scrubbed: {failure}");
            sleep(pause.min(MINUTE)).await;
        }
    }

    async fn read(&mut self, chapter: &Chapter, step: &AtomicUsize) -> Result<(), HistoryError> {
        let keeper = self.keeper;
        let mender = keeper.history.current().await?;
        // Before the pass reads its policy, so that this is never ahead of that.
        let seen = keeper.seen_in(&mender);
        let through = keeper.owner.stored_or_last(&mender).await?;
        let kept = self.paced.current().await?;
        let mut store = HistoryStore::clone(&kept.store);
        store.dealer = Some(keeper.dealer(|| Haste::Scrubbing));
        let pass = Pass {
            history: &self.paced,
            kept: &Kept { store: store.into(), ..kept },
            owner: &*keeper.owner,
            mender: Some(&mender),
            seen,
            step,
            found: Mutex::new(Verified { through, ..Verified::default() }),
        };
        let is_whole = step.load(Relaxed) == 0 || !matches!(chapter, Chapter::Deltas(_));
        let answer = pass.read(chapter).await;
        let Verified { mended, faults, .. } = pass.found.into_inner();
        for fault in &faults {
            tracing::error!("{} cannot be mended from the store: {}", fault.name, fault.error);
            keeper.owner.fetch_again(fault.name).await;
        }
        if (answer.is_ok() && is_whole) || !faults.is_empty() {
            self.faulty.note(&keeper.host, chapter, faults.len()).await;
        }
        keeper.mended.inc_by(mended);
        keeper.faults.set(self.faulty.count() as f64);
        answer
    }
}

impl Keeper {
    pub(super) async fn scrub(&self) -> Infallible {
        let bytes_per_s = self.settings.scrub_bytes_per_s;
        if bytes_per_s == 0 {
            return std::future::pending().await;
        }
        let owner = self.owner.clone();
        let paced = at_scrubs_pace(&self.history, bytes_per_s, move || owner.rank());
        let paced = History::new(paced, self.history.ledger());
        let bookmark = &Bookmark::read(&self.host).await;
        let faulty = Faulty::read(&self.host).await;
        self.faults.set(faulty.count() as f64);
        let mut scrub = Scrub { keeper: self, paced, faulty, bookmark };
        let pause = Duration::from_millis(self.settings.scrub_pause_ms).max(SECOND);
        let saving = bookmark.save_every(&self.host, pause.min(MINUTE));
        let (never, _): (Infallible, Infallible) = join(scrub.run(pause), saving).await;
        never
    }
}
