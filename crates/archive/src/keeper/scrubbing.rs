//! Verifying the store over and over, slowly, and mending it.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Keeper, MINUTE, SECOND};
use crate::error::HistoryError;
use crate::history::History;
use crate::owner::Owner;
use crate::verifying::{Chapter, Pass, Verified};

/// A bucket bills for requests, so each one counts for this much more.
const REQUEST_BYTES: usize = 128 << 10;

/// Reads at a bounded rate, which is a quarter as high for each rank.
struct Paced {
    objects: Arc<dyn Objects>,
    owner: Arc<dyn Owner>,
    bytes_per_s: u64,
    next: Mutex<Instant>,
}

impl Paced {
    /// Gives the time when all that was charged before is paid for.
    fn charge(&self, bytes: usize) -> Instant {
        let bytes_per_s = (self.bytes_per_s >> (2 * self.owner.rank().min(2))).max(1);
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
    /// With how many faults each had.
    faulty: Vec<(Chapter, usize)>,
    /// Where the first pass begins each large span, which may take longer than the process lasts.
    start: usize,
}

impl Scrub<'_> {
    /// It starts anywhere, so that passes which restarts cut short still come to cover everything.
    fn plan(&self) -> Option<Vec<Chapter>> {
        let keeper = self.keeper;
        let mut chapters = keeper.history.last_known()?.chapters(keeper.owner.stored()?);
        // The files stay first, so that those of an earlier release soon have traces.
        let rest = &mut chapters[1..];
        let start = keeper.host.entropy.next_u64() % rest.len() as u64;
        rest.rotate_left(start as usize);
        Some(chapters)
    }

    async fn read(&mut self, chapter: &Chapter) -> Result<(), HistoryError> {
        let keeper = self.keeper;
        let mender = keeper.history.current().await?;
        // Before the pass reads its policy, so that this is never ahead of that.
        let seen = keeper.seen_in(&mender);
        let through = keeper.owner.stored_or_last(&mender).await?;
        let pass = Pass {
            history: &self.paced,
            kept: &self.paced.current().await?,
            owner: &*keeper.owner,
            mender: Some(&mender),
            seen,
            start: self.start,
            found: Mutex::new(Verified { through, ..Verified::default() }),
        };
        let answer = pass.read(chapter).await;
        let Verified { mended, faults, .. } = pass.found.into_inner();
        for fault in &faults {
            tracing::error!("{} cannot be mended from the store: {}", fault.name, fault.error);
            keeper.owner.fetch_again(fault.name).await;
        }
        if answer.is_ok() || !faults.is_empty() {
            self.faulty.retain(|(other, _)| other != chapter);
            self.faulty.extend((!faults.is_empty()).then(|| (chapter.clone(), faults.len())));
        }
        keeper.mended.inc_by(mended);
        keeper.faults.set(self.faulty.iter().map(|(_, count)| count).sum::<usize>() as f64);
        answer
    }
}

impl Keeper {
    pub(super) async fn scrub(&self) -> Infallible {
        let bytes_per_s = self.settings.scrub_bytes_per_s;
        if bytes_per_s == 0 {
            return std::future::pending().await;
        }
        let objects = self.history.patient().objects().clone();
        let next = Mutex::new(Instant::now());
        let paced = Arc::new(Paced { objects, owner: self.owner.clone(), bytes_per_s, next });
        let paced = History::new(paced, self.history.ledger());
        let start = self.host.entropy.next_u64() as usize;
        let mut scrub = Scrub { keeper: self, paced, faulty: Vec::new(), start };
        let pause = Duration::from_millis(self.settings.scrub_pause_ms).max(SECOND);
        let mut rechecked = Instant::now();
        // A start has more pressing reads.
        sleep(pause.min(MINUTE)).await;
        loop {
            let Some(chapters) = scrub.plan() else {
                sleep(SECOND).await;
                continue;
            };
            for chapter in chapters {
                // A pass may take a year, and the alert must end once an object has been put back.
                let is_due = rechecked.elapsed() >= pause;
                let faulty = scrub.faulty.iter().filter(|_| is_due).map(|(it, _)| it.clone());
                let reads: Vec<_> = faulty.chain([chapter]).collect();
                for chapter in reads {
                    if let Err(failure) = scrub.read(&chapter).await {
                        tracing::warn!("a part of the store was not scrubbed: {failure}");
                        sleep(pause.min(MINUTE)).await;
                    }
                }
                if is_due {
                    rechecked = Instant::now();
                }
            }
            scrub.start = 0;
            sleep(pause).await;
        }
    }
}
