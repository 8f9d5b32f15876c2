//! The time by which old history is deleted.
//!
//! The time in headers leaps ahead when a backlog is drained, after a back-dated genesis, and when
//! every clock jumps. Retention that followed it would delete what nobody has had time to fetch. So
//! this clock runs no faster than the node's monotonic clock, and takes up a leap only once the node has
//! run for a whole retention period since.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Disk, Host, Lane, Workers, reached};
use tokio::time::Instant;

/// A restart loses this much progress at most, which only keeps history longer.
const SAVE_EVERY: Duration = Duration::from_secs(60);

/// No lock is held across an await, so a caller that is no longer polled holds up nobody.
pub struct RetentionClock {
    disk: Arc<dyn Disk>,
    workers: Arc<dyn Workers>,
    file: &'static str,
    period_ms: u64,
    /// Where a new clock starts, if not at its first reading.
    first_ms: Option<u64>,
    running: Arc<Mutex<Option<Running>>>,
    /// Held by the job that is writing the file.
    saving: Arc<Mutex<()>>,
}

#[derive(Clone, Copy)]
struct Running {
    times: Times,
    moved: Instant,
    saved: Option<Instant>,
}

/// Each time is the lowest reading of some span, carried forward by the monotonic clock.
#[derive(Clone, Copy)]
struct Times {
    /// Of this period and the one before.
    now_ms: u64,
    /// Of this period alone.
    next_ms: u64,
    into_period_ms: u64,
}

impl Times {
    fn at(unix_ms: u64) -> Self {
        Self { now_ms: unix_ms, next_ms: unix_ms, into_period_ms: 0 }
    }

    fn encode(self) -> String {
        format!("{} {} {}\n", self.now_ms, self.next_ms, self.into_period_ms)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut numbers = str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split(' ');
        let mut next = || numbers.next()?.parse().ok();
        Some(Self { now_ms: next()?, next_ms: next()?, into_period_ms: next()? })
    }

    fn after(self, elapsed_ms: u64, reading_ms: u64, period_ms: u64) -> Self {
        let carry = |unix_ms: u64| unix_ms.saturating_add(elapsed_ms).min(reading_ms);
        let (now_ms, next_ms) = (carry(self.now_ms), carry(self.next_ms));
        match self.into_period_ms.saturating_add(elapsed_ms) {
            into_period_ms if into_period_ms < period_ms => {
                Self { now_ms, next_ms, into_period_ms }
            }
            _ => Self { now_ms: next_ms, ..Self::at(reading_ms) },
        }
    }
}

impl RetentionClock {
    /// It is kept in `file` of the node's data folder.
    pub fn new(host: &Host, file: &'static str, period_ms: u64) -> Self {
        let (disk, workers) = (host.disk.clone(), host.workers.clone());
        let (running, saving) = Default::default();
        Self { disk, workers, file, period_ms, first_ms: None, running, saving }
    }

    /// Has it start at `first_ms` if it [is new](Self::is_new).
    pub(crate) fn starting_at(self, first_ms: u64) -> Self {
        Self { first_ms: Some(first_ms), ..self }
    }

    /// Never later than `reading_ms`. After an error the time is not known, and nothing may expire.
    pub async fn now_ms(&self, reading_ms: u64) -> io::Result<u64> {
        if self.running.lock().is_none() {
            let times = self.load(reading_ms).await?;
            self.running.lock().get_or_insert(Running {
                times,
                moved: Instant::now(),
                saved: None,
            });
        }
        let (now_ms, is_due) = {
            let mut running = self.running.lock();
            let Running { times, moved, saved } = running.as_mut().expect("it is loaded");
            let elapsed_ms = moved.elapsed().as_millis() as u64;
            *times = times.after(elapsed_ms, reading_ms, self.period_ms);
            *moved += Duration::from_millis(elapsed_ms);
            let is_due = saved.is_none_or(|saved| saved.elapsed() >= SAVE_EVERY);
            if is_due {
                *saved = Some(Instant::now());
            }
            (times.now_ms, is_due)
        };
        if is_due {
            self.save().await;
        }
        Ok(now_ms)
    }

    /// Whether it has yet to be read for the first time on this disk.
    pub async fn is_new(&self) -> io::Result<bool> {
        Ok(self.saved().await?.is_none())
    }

    /// For a new clock that takes its time from another node's. It is set at once, and the future
    /// waits for the disk.
    pub fn set(&self, now_ms: u64) -> impl Future<Output = ()> + Send + use<> {
        let (times, now) = (Times::at(now_ms), Instant::now());
        *self.running.lock() = Some(Running { times, moved: now, saved: Some(now) });
        self.save()
    }

    async fn saved(&self) -> io::Result<Option<Vec<u8>>> {
        let (disk, file) = (self.disk.clone(), self.file);
        self.workers.run(Lane::Disk, move || disk.read(file)).await
    }

    async fn load(&self, reading_ms: u64) -> io::Result<Times> {
        let file = self.file;
        let Some(saved) = self.saved().await? else {
            return Ok(Times::at(self.first_ms.unwrap_or(reading_ms)));
        };
        // From 1970, it holds everything for a period or two, and is then right again.
        Ok(Times::decode(&saved).unwrap_or_else(|| {
            reached!("retention: its clock's file is damaged");
            tracing::warn!(file, "it is damaged, so nothing expires by age for a retention period");
            Times::at(0)
        }))
    }

    /// A full disk must not stop the deleting that would empty it.
    fn save(&self) -> impl Future<Output = ()> + Send + use<> {
        let (disk, file) = (self.disk.clone(), self.file);
        let (running, saving) = (self.running.clone(), self.saving.clone());
        self.workers.run(Lane::Disk, move || {
            // Jobs run in any order, so each writes what the clock says when its turn comes.
            let _turn = saving.lock();
            let times = running.lock().expect("only a running clock is saved").times;
            if let Err(error) = disk.replace(file, times.encode().as_bytes()) {
                tracing::debug!(file, %error, "cannot save the retention's clock yet");
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use rootbook_io::MemoryDisk;

    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const PERIOD_MS: u64 = 10 * HOUR_MS;

    #[tokio::test(start_paused = true)]
    async fn a_leap_counts_after_one_or_two_periods_of_running_through_any_restarts() {
        const LEAP_MS: u64 = 9999 * HOUR_MS;
        for leap_hour in 1..=20 {
            let host = Host::inline(MemoryDisk::new());
            let mut clock = RetentionClock::new(&host, "clock", PERIOD_MS);
            for hour in 0..50 {
                let steady_ms = hour * HOUR_MS;
                let reading_ms = steady_ms + if hour < leap_hour { 0 } else { LEAP_MS };
                let now_ms = clock.now_ms(reading_ms).await.unwrap();
                match hour.saturating_sub(leap_hour) {
                    ..10 => assert_eq!(now_ms, steady_ms),
                    10..20 => assert!([steady_ms, reading_ms].contains(&now_ms)),
                    20.. => assert_eq!(now_ms, reading_ms),
                }
                clock = RetentionClock::new(&host, "clock", PERIOD_MS);
                assert_eq!(clock.now_ms(reading_ms).await.unwrap(), now_ms);
                tokio::time::advance(Duration::from_millis(HOUR_MS)).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_damaged_file_lets_nothing_expire() {
        let host = Host::inline(MemoryDisk::new());
        host.disk.replace("clock", b"18000 18").unwrap();
        assert_eq!(
            RetentionClock::new(&host, "clock", PERIOD_MS).now_ms(PERIOD_MS).await.unwrap(),
            0
        );
    }
}
