//! Timing steps of upkeep so that they delay batches least.
//!
//! However low its priority, a thread that has a core keeps it for a tick of the kernel's, and the
//! batch waits for the slice that it interrupted. Its writes also hold up a batch's reads.
//! Soon after a batch, the next is furthest off. But the first moments belong to those who pass the
//! root on and sync it, and nodes that all began then would make a majority busy at once.

use std::time::Duration;

use rootbook_protocol::BatchNumber;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

const HOLD: Duration = Duration::from_millis(40);

pub struct Schedule {
    period: Duration,
    published: watch::Receiver<Option<BatchNumber>>,
    last: Instant,
    /// When the last batch came that a step followed. Only those steps hold off the next, since one
    /// that found no batch had no compaction to do.
    last_after_batch: Instant,
    /// That step's batch.
    followed: Option<BatchNumber>,
    /// Differs between nodes, and is stirred for each step.
    stagger: u64,
}

impl Schedule {
    pub fn new(
        period: Duration,
        published: watch::Receiver<Option<BatchNumber>>,
        stagger: u64,
    ) -> Self {
        let now = Instant::now();
        Self { period, published, last: now, last_after_batch: now, followed: None, stagger }
    }

    /// Returns soon after each batch, unless they come faster than the period, and about once a
    /// period without them.
    pub async fn next(&mut self) {
        let rested = self.last_after_batch + self.period * 3 / 4;
        if Instant::now() < rested {
            sleep_until(rested).await;
            self.published.mark_unchanged();
        }
        // Over a period, or steps would keep landing just before batches that come every two.
        let batch = timeout_at(self.last + self.period * 9 / 8, self.published.changed()).await;
        self.last = Instant::now();
        if batch.is_ok() {
            sleep_until(self.start_after_batch()).await;
        }
    }

    /// Within the first half of the time that batches now take to come.
    fn start_after_batch(&mut self) -> Instant {
        let now = Instant::now();
        let newest = *self.published.borrow();
        let before = std::mem::replace(&mut self.followed, newest);
        let batches =
            newest.zip(before).map_or(1, |(newest, before)| newest.saturating_since(before));
        let elapsed = now - std::mem::replace(&mut self.last_after_batch, now);
        let interval = elapsed.div_f64(batches.max(1) as f64).min(2 * self.period);
        self.stagger = self.stagger.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
        now + HOLD.min(interval / 4) + interval / 5 * (self.stagger >> 56) as u32 / 256
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steps_fall_in_with_batches_from_any_phase_and_go_on_without_them() {
        let millis = Duration::from_millis;
        for phase in (0..500).step_by(25) {
            let (publish, published) = watch::channel(None);
            let mut schedule = Schedule::new(millis(250), published, phase);
            let first = Instant::now() + millis(phase);
            let _batches = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
                for batch in 0..20 {
                    sleep_until(first + millis(500 * batch)).await;
                    publish.send_replace(Some(BatchNumber(batch)));
                }
                std::future::pending::<()>().await;
            }));
            for step in 0..50 {
                let before = Instant::now();
                schedule.next().await;
                let held_after_batch = if before < first + millis(10_000) { 140 } else { 0 };
                assert!(before.elapsed() <= millis(282 + held_after_batch));
                if (20..30).contains(&step) {
                    assert!(first.elapsed().as_millis() % 500 < 300, "phase {phase}");
                }
                sleep(millis(20)).await;
            }
        }
    }

    /// A step that found no batch once made the next deaf for a while. Batches that were replayed
    /// from disk often ended just then, so their compaction slid into the next batch's reads.
    #[tokio::test(start_paused = true)]
    async fn every_batch_is_followed_by_a_step_however_uneven_they_are() {
        let (publish, published) = watch::channel(None);
        let (mut schedule, start) =
            (Schedule::new(Duration::from_millis(250), published, 1), Instant::now());
        let ends = Vec::from_iter((1..=200).map(|batch| 500 * batch + batch * batch * 37 % 101));
        let batches = async {
            for (&end, batch) in ends.iter().zip(1..) {
                sleep_until(start + Duration::from_millis(end)).await;
                publish.send_replace(Some(BatchNumber(batch)));
            }
        };
        let mut steps = Vec::new();
        let stepping = async {
            while steps.last() < ends.last() {
                schedule.next().await;
                steps.push(start.elapsed().as_millis() as u64);
            }
        };
        tokio::join!(batches, stepping);
        let delay = |&end| steps[steps.partition_point(|&step| step < end)] - end;
        let late = Vec::from_iter(ends.iter().map(delay).filter(|it| !(40..=140).contains(it)));
        assert!(late.is_empty(), "{} of 200 waited: {late:?}", late.len());
        let early = ends.iter().map(delay).filter(|&delay| delay < 90).count();
        assert!((70..130).contains(&early), "{early} of 200 began in the first half");
        assert!(steps.len().abs_diff(400) <= 40, "{} steps in 400 periods", steps.len());
    }
}
