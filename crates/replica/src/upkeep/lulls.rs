//! When a step of upkeep is least in a batch's way.
//!
//! However low its priority, a thread that has a core keeps it for a tick of the kernel's, and the
//! batch waits for the slice that it interrupted. Just after a batch, the next is furthest off.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

pub struct Lulls {
    period: Duration,
    published: watch::Receiver<Option<u64>>,
    last: Instant,
}

impl Lulls {
    pub fn new(period: Duration, published: watch::Receiver<Option<u64>>) -> Self {
        Self { period, published, last: Instant::now() }
    }

    /// Returns about one period after it last did, and just after a batch if one comes near then.
    pub async fn next(&mut self) {
        sleep_until(self.last + self.period * 3 / 4).await;
        self.published.mark_unchanged();
        // Over a period, or steps would keep landing just before batches that come every two.
        let _or_none_came =
            timeout_at(self.last + self.period * 9 / 8, self.published.changed()).await;
        self.last = Instant::now();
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
            let mut lulls = Lulls::new(millis(250), published);
            let first = Instant::now() + millis(phase);
            let _batches = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
                for batch in 0..20 {
                    sleep_until(first + millis(500 * batch)).await;
                    publish.send_replace(Some(batch));
                }
                std::future::pending::<()>().await;
            }));
            for step in 0..50 {
                let before = Instant::now();
                lulls.next().await;
                assert!(before.elapsed() <= millis(282));
                if (20..30).contains(&step) {
                    assert!(first.elapsed().as_millis() % 500 < 300, "phase {phase}");
                }
                sleep(millis(20)).await;
            }
        }
    }
}
