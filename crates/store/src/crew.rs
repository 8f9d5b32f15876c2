//! The threads and memory that one job on a layer may use.

use std::sync::Arc;

use futures::future::Either;
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_io::{Counter, Gauge, Lane, Workers, drive};

use crate::error::HistoryError;

/// One is hashed while another is on its way.
const AT_ONCE_IN_PLACE: usize = 2;
/// More would only wait for the store's window.
const MOST_AT_ONCE: u64 = 16;

#[derive(Clone)]
pub(crate) struct Crew {
    pub workers: Arc<dyn Workers>,
    /// It is passed only if one piece of work takes more.
    pub memory_bytes: u64,
    pub meters: Meters,
    pub is_behind: Arc<dyn Fn() -> bool + Send + Sync>,
}

/// Those of one chore.
#[derive(Clone)]
pub(crate) struct Meters {
    pub held_bytes: Gauge,
    pub read_window: Gauge,
    pub parts: Counter,
}

struct Held(Gauge, f64);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.dec_by(self.1);
    }
}

impl Crew {
    async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.meters.held_bytes.inc_by(bytes as f64);
        let _held = Held(self.meters.held_bytes.clone(), bytes as f64);
        let lane = if (self.is_behind)() { Lane::OverduePacking } else { Lane::Packing };
        drive(self.workers.clone(), lane, work).await
    }
}

/// How many works, each of which holds about `bytes_each`, are done side by side.
pub(crate) fn at_once(crew: Option<&Crew>, bytes_each: u64) -> usize {
    let fitting = |crew: &Crew| (crew.memory_bytes / bytes_each.max(1)).clamp(1, MOST_AT_ONCE);
    crew.map_or(AT_ONCE_IN_PLACE, |crew| fitting(crew) as usize)
}

/// Does all of `works`, each of which holds about `bytes_each`, and gives their results in order. With
/// no crew, they run on the caller's task.
pub(crate) async fn side_by_side<T, F>(
    crew: Option<&Crew>,
    bytes_each: u64,
    works: impl Iterator<Item = F> + Send,
) -> Result<Vec<T>, HistoryError>
where
    T: Send + 'static,
    F: Future<Output = Result<T, HistoryError>> + Send + 'static,
{
    let at_once = at_once(crew, bytes_each);
    let start = |(place, work): (usize, F)| {
        let work = async move { Ok::<_, HistoryError>((place, work.await?)) };
        match crew {
            Some(crew) => Either::Left(crew.run(bytes_each, work)),
            None => Either::Right(work),
        }
    };
    let running = stream::iter(works.enumerate()).map(start).buffer_unordered(at_once);
    let mut results: Vec<_> = running.try_collect().await?;
    results.sort_unstable_by_key(|&(place, _)| place);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
