//! Sending a request again while it waits for a lock.
//!
//! A MinIO of several servers lets go of a name's lock only after it has answered, and a request that
//! finds the lock taken sleeps for 100 to 500 ms. A tag locks its name twice, and about one in three so
//! meets itself. The same request, sent again, passes the one that sleeps.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::StoreError;

const MOST_REPEATS: u32 = 5;
/// By now the first has as a rule woken, and more copies would only keep each other from the lock.
const LAST_REPEAT_BY: Duration = Duration::from_millis(300);
const TIMES_KEPT: usize = 15;
const LEAST_GAP: Duration = Duration::from_millis(5);
/// Until one has been answered.
const FIRST_GAP: Duration = Duration::from_millis(100);

/// For one kind of request, which must be safe to repeat.
pub struct Repeats {
    /// The time between two copies, in medians of `times`.
    gap: f64,
    /// What the copies that were answered first took, oldest first.
    times: Mutex<VecDeque<Duration>>,
}

impl Repeats {
    pub fn every(gap: f64) -> Self {
        Self { gap, times: Mutex::default() }
    }

    /// Gives the first answer, even if that is a failure. It sends only one unless it `may_sleep`.
    pub async fn send<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        may_sleep: bool,
        request: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        if !may_sleep {
            return request().await;
        }
        let gap = self.gap();
        let request = &request;
        let repeats = (0..=MOST_REPEATS).take_while(|&repeat| gap * repeat <= LAST_REPEAT_BY);
        let copies = repeats.map(|repeat| {
            Box::pin(async move {
                if repeat > 0 {
                    sleep(gap * repeat).await;
                }
                let began = Instant::now();
                request().await.map(|answer| (answer, began.elapsed()))
            })
        });
        let (answer, took) = select_all(copies).await.0?;
        let mut times = self.times.lock();
        if times.len() == TIMES_KEPT {
            times.pop_front();
        }
        times.push_back(took);
        Ok(answer)
    }

    fn gap(&self) -> Duration {
        let mut times = Vec::from(self.times.lock().clone());
        times.sort_unstable();
        let median = times.get(times.len() / 2);
        median.map_or(FIRST_GAP, |median| median.mul_f64(self.gap).max(LEAST_GAP))
    }
}
