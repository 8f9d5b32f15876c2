//! A limit on the rate of work, which lets a burst through.

use std::num::NonZero;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const BURST: Duration = Duration::from_secs(5);

pub struct Allowance {
    per_s: NonZero<u32>,
    /// When the work so far would have ended, at that rate.
    paid_at: Mutex<Instant>,
}

impl Allowance {
    pub fn new(per_s: NonZero<u32>) -> Self {
        Self { per_s, paid_at: Mutex::new(Instant::now()) }
    }

    /// Returns once more work may begin.
    pub async fn until_free(&self) {
        let owed = self.paid_at.lock().duration_since(Instant::now());
        if owed > BURST {
            sleep(owed - BURST).await;
        }
    }

    /// Spends one, if that needs no wait.
    pub fn try_spend(&self) -> bool {
        let is_free = self.paid_at.lock().duration_since(Instant::now()) < BURST;
        self.spend(is_free.into());
        is_free
    }

    pub fn spend(&self, amount: u64) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at) + Duration::from_secs(amount) / self.per_s.get();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_goes_at_once_and_the_rest_at_the_rate_however_long_it_was_idle() {
        let allowance = Allowance::new(NonZero::new(100).unwrap());
        assert_eq!((0..1000).filter(|_| allowance.try_spend()).count(), 500);
        for _ in 0..2 {
            sleep(Duration::from_secs(1000)).await;
            let began = Instant::now();
            for step in 0..20u64 {
                allowance.until_free().await;
                assert_eq!(began.elapsed().as_secs(), step.saturating_sub(5));
                allowance.spend(100);
            }
        }
    }
}
