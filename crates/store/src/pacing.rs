//! Keeps as many requests under way as the store answers promptly. Any more would only wait in its
//! queue, where they run out of time and hold up the anchor. See `journal/pacing.md`.

use std::future::pending;
use std::ops::Range;
use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::Gauge;
use rootbook_objects::{Creation, Objects, StoreError, StoreErrorKind, async_trait};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::Instant;

const FEWEST: usize = 2;
const MOST: usize = 512;
/// At 20 MB/s each, they fill a link.
const FEWEST_APART: f64 = 16.0;
/// A read of this much more is expected to take as long again.
const BYTES_PER_ROUND_TRIP: f64 = 2e6;
/// Half of what a bucket waits for.
const NEVER_PROMPT: Duration = Duration::from_secs(2);
/// A store that has been slower for this long may have moved, up to [`FAR`] away.
const MEMORY: Duration = Duration::from_secs(30);
const FAR: Duration = Duration::from_millis(100);
/// After this long with no answer, a serving node's window says nothing of the store.
const LULL: Duration = Duration::from_secs(2);
const TRIES: usize = 4;
/// A write of this much takes a bucket far longer for its bytes than for its distance.
const BULK_BYTES: usize = 2 << 20;

type Answer = Result<Option<Bytes>, StoreError>;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Somebody waits for the result.
    Brisk,
    /// As `Brisk`, for a keeper whose store no root waits for. Its small reads make its large ones seem
    /// late, so only failures bring it below [`FEWEST_APART`].
    Apart,
    /// For work that goes on all day beside the roots.
    Gentle,
    /// As `Brisk`, for a node whose callers may come back in a crowd when the store has changed.
    Serving,
    /// As `Gentle`, for large writes. They are held against each other, by their time for each byte.
    Bulk,
}

impl Pace {
    fn first_size(self) -> usize {
        match self {
            Self::Brisk | Self::Apart | Self::Serving => 32,
            Self::Gentle | Self::Bulk => FEWEST,
        }
    }
}

/// How many reads may be under way.
struct Window {
    pace: Pace,
    size: f64,
    shown_size: Gauge,
    /// The semaphore's, taken or not. Those over `size` go as their reads end.
    permits: usize,
    /// The time of the quickest answer, and when that came.
    quickest: Option<(Duration, Instant)>,
    /// The mean time of recent reads that had no queue of ours before them.
    usual: Option<Duration>,
    answers: u64,
    answered_at: Instant,
    /// Since the last answer.
    silence: Option<Silence>,
}

/// Reads that failed while no other was answered.
struct Silence {
    reads: usize,
    last: StoreError,
}

/// What one answered read shows of the store.
struct Sample {
    took: Duration,
    bytes: usize,
    /// Both count the read itself.
    under_way_at_start: usize,
    under_way_at_end: usize,
}

impl Window {
    /// The longest that a prompt answer takes. Each reader's queue is part of the others' usual time,
    /// so without the bound by the quickest they would outbid each other.
    fn prompt(&self, quickest: Duration) -> Duration {
        let ms = Duration::from_millis;
        let usual = self.usual.unwrap_or(quickest).min(2 * quickest + ms(40));
        NEVER_PROMPT.min(match self.pace {
            Pace::Brisk | Pace::Apart | Pace::Serving => usual + usual.min(FAR) + ms(40),
            Pace::Gentle | Pace::Bulk => usual * 5 / 4 + ms(5),
        })
    }

    fn quickest_after(&mut self, took: Duration, was_alone: bool) -> Duration {
        let quickest = match (self.quickest.filter(|(known, _)| *known < took), self.pace) {
            (None, _) => took,
            (Some((known, at)), Pace::Brisk | Pace::Apart | Pace::Serving)
                if was_alone && at.elapsed() > MEMORY =>
            {
                took.min(FAR).max(known)
            }
            (Some((known, _)), _) => return known,
        };
        self.quickest.insert((quickest, Instant::now())).0
    }

    fn silent_reads(&self) -> usize {
        self.silence.as_ref().map_or(0, |silence| silence.reads)
    }

    fn note_answer(&mut self) {
        self.answers += 1;
        self.answered_at = Instant::now();
        self.silence = None;
    }

    fn learn(&mut self, sample: &Sample) {
        let whole = sample.took.max(Duration::from_micros(100));
        let took = whole.div_f64(1.0 + sample.bytes as f64 / BYTES_PER_ROUND_TRIP);
        let was_alone = sample.under_way_at_start.max(sample.under_way_at_end) <= FEWEST;
        let is_bulk = matches!(self.pace, Pace::Bulk);
        let quickest = self.quickest_after(if is_bulk { took } else { whole }, was_alone);
        if was_alone {
            self.usual = Some(self.usual.map_or(took, |usual| (3 * usual + took) / 4));
        }

        // A window's worth of such answers multiplies the size by `room`, but at most by four.
        let room = self.prompt(quickest).div_duration_f64(took);
        // A store that serves one read at a time would have been just prompt with this many.
        let shown = sample.under_way_at_start as f64 * room;
        // One step for each answer is too slow for a store that has just turned slow.
        let has_turned = matches!(self.pace, Pace::Serving) && room < 0.5;
        let stepped = if has_turned { shown } else { self.size + room.min(4.0) - 1.0 };
        let size = stepped.clamp(shown.min(self.size), shown.max(self.size));
        let least = if matches!(self.pace, Pace::Apart) { FEWEST_APART } else { 0.0 };
        self.resize(size.max(least.min(self.size)));
    }

    fn resize(&mut self, size: f64) {
        self.size = size.clamp(FEWEST as f64, MOST as f64);
        self.shown_size.set(self.size.ceil());
    }
}

#[derive(Clone)]
pub struct Paced {
    pace: Pace,
    reads: Arc<Shared>,
    /// A store takes longer over these, so they have windows of their own.
    writes: Arc<Shared>,
    large_writes: Arc<Shared>,
}

struct Shared {
    objects: Arc<dyn Objects>,
    window: Mutex<Window>,
    permits: Semaphore,
}

impl Shared {
    fn new(objects: Arc<dyn Objects>, pace: Pace) -> Arc<Self> {
        let permits = pace.first_size();
        let window = Window {
            pace,
            size: permits as f64,
            shown_size: Gauge::default(),
            permits,
            quickest: None,
            usual: None,
            answers: 0,
            answered_at: Instant::now(),
            silence: None,
        };
        Arc::new(Self { objects, window: window.into(), permits: Semaphore::new(permits) })
    }

    fn under_way(&self, window: &Window) -> usize {
        window.permits - self.permits.available_permits()
    }

    fn give_back(&self, window: &mut Window, permit: SemaphorePermit<'_>) {
        permit.forget();
        window.permits -= 1;
        self.fit_permits(window);
    }

    fn begin_again_after_a_lull(&self) {
        let window = &mut *self.window.lock();
        if matches!(window.pace, Pace::Serving) && window.answered_at.elapsed() > LULL {
            window.size = window.size.min(window.pace.first_size() as f64);
            self.fit_permits(window);
        }
    }

    fn fit_permits(&self, window: &mut Window) {
        let wanted = window.size.ceil() as usize;
        if wanted > window.permits {
            self.permits.add_permits(wanted - window.permits);
            window.permits = wanted;
        } else {
            window.permits -= self.permits.forget_permits(window.permits - wanted);
        }
    }

    /// Nothing is sent once the caller has `left`. `bytes_of` gives `None` for an answer whose time says
    /// little of the store's queue.
    async fn ask<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        send: impl Fn(Arc<dyn Objects>) -> F,
        bytes_of: impl Fn(&T) -> Option<usize>,
        left: impl Future<Output = ()>,
    ) -> Result<T, StoreError> {
        self.begin_again_after_a_lull();
        let mut left = pin!(left);
        let mut tries = 0;
        loop {
            tries += 1;
            let silent_before = self.window.lock().silent_reads();
            let permit = tokio::select! {
                biased;
                () = &mut left => return Err(StoreError::unreachable("nobody waits for it")),
                permit = self.permits.acquire() => permit.expect("it is never closed"),
            };
            let (under_way_at_start, answers_at_start) = {
                let window = self.window.lock();
                // Otherwise a long queue would find out a few reads at a time that the store is away.
                if let Some(silence) = &window.silence
                    && silence.reads >= silent_before + FEWEST
                {
                    return Err(silence.last.clone());
                }
                (self.under_way(&window), window.answers)
            };
            let start = Instant::now();
            let answer = send(self.objects.clone()).await;

            let window = &mut *self.window.lock();
            let was_crowded_out = match &answer {
                Ok(found) => {
                    window.note_answer();
                    if let Some(bytes) = bytes_of(found) {
                        window.learn(&Sample {
                            took: start.elapsed(),
                            bytes,
                            under_way_at_start,
                            under_way_at_end: self.under_way(window),
                        });
                    }
                    false
                }
                Err(error) if error.kind == StoreErrorKind::Unreachable => {
                    let is_serving = window.answers > answers_at_start;
                    if is_serving {
                        window.resize(window.size - 1.0);
                    } else {
                        let reads = window.silent_reads() + 1;
                        window.silence = Some(Silence { reads, last: error.clone() });
                    }
                    is_serving && under_way_at_start > FEWEST
                }
                Err(_) => false,
            };
            self.give_back(window, permit);
            if !was_crowded_out || tries == TRIES {
                return answer;
            }
        }
    }
}

impl Paced {
    pub fn new(objects: Arc<dyn Objects>, pace: Pace) -> Self {
        let reads = Shared::new(objects.clone(), pace);
        let writes = Shared::new(objects.clone(), Pace::Gentle);
        Self { pace, reads, writes, large_writes: Shared::new(objects, Pace::Bulk) }
    }

    /// Has `gauge` follow the size of the window for reads.
    pub(crate) fn showing(self, gauge: Gauge) -> Self {
        self.reads.window.lock().shown_size = gauge;
        self
    }

    /// A read is a task of its own. Otherwise one whose caller is busy hashing would seem slow, and
    /// those of a stream that is not being polled could fill the window for ever. Once sent, it keeps
    /// its place even if its caller leaves, since it is still in the store's queue.
    async fn ask_apart<T: Send + 'static, F: Future<Output = Result<T, StoreError>> + Send>(
        &self,
        send: impl Fn(Arc<dyn Objects>) -> F + Send + 'static,
        bytes_of: fn(&T) -> Option<usize>,
    ) -> Result<T, StoreError> {
        let (mut caller, _waiting) = oneshot::channel::<()>();
        let reads = self.reads.clone();
        match tokio::spawn(async move { reads.ask(send, bytes_of, caller.closed()).await }).await {
            Ok(answer) => answer,
            Err(ended) if ended.is_panic() => resume_unwind(ended.into_panic()),
            Err(_) => Err(StoreError::unreachable("this process is stopping")),
        }
    }

    async fn fetch(&self, name: &str, range: Option<Range<u64>>) -> Answer {
        let asked = (name.to_owned(), range);
        let send = move |objects: Arc<dyn Objects>| {
            let (name, range) = asked.clone();
            async move {
                match range {
                    Some(range) => objects.read_range(&name, range).await,
                    None => objects.read(&name).await,
                }
            }
        };
        self.ask_apart(send, |found| Some(found.as_ref().map_or(0, Bytes::len))).await
    }
}

#[async_trait]
impl Objects for Paced {
    /// It stays on its caller's thread, since a bucket's client hashes the bytes.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let send = |_| self.writes.objects.create(name, bytes.clone());
        let writes = if bytes.len() < BULK_BYTES { &self.writes } else { &self.large_writes };
        match self.pace {
            Pace::Gentle | Pace::Bulk => writes.ask(send, |_| Some(bytes.len()), pending()).await,
            // An uploader or a command goes by its own count.
            Pace::Brisk | Pace::Apart | Pace::Serving => {
                self.writes.objects.create(name, bytes).await
            }
        }
    }

    async fn read(&self, name: &str) -> Answer {
        self.fetch(name, None).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Answer {
        self.fetch(name, Some(range)).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        let asked = (prefix.to_owned(), after.map(str::to_owned));
        let send = move |objects: Arc<dyn Objects>| {
            let (prefix, after) = asked.clone();
            async move { objects.list(&prefix, after.as_deref(), limit).await }
        };
        self.ask_apart(send, |_| None).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.writes.ask(|_| self.writes.objects.remove(name), |()| Some(0), pending()).await
    }
}
