//! The longest and the shortest of some recent times.

use std::time::Duration;

use tokio::time::Instant;

/// A time counts for between one and two periods after it was noted.
#[derive(Clone)]
pub struct RecentMax {
    period: Duration,
    period_began: Instant,
    /// Of this period, and of the one before.
    longest: [Duration; 2],
}

impl RecentMax {
    pub fn new(period: Duration) -> Self {
        Self { period, period_began: Instant::now(), longest: Default::default() }
    }

    pub fn note(&mut self, time: Duration) {
        if self.period_began.elapsed() >= self.period {
            self.longest = [Duration::ZERO, self.still_counts(0)];
            self.period_began = Instant::now();
        }
        self.longest[0] = self.longest[0].max(time);
    }

    pub fn get(&self) -> Duration {
        self.still_counts(0).max(self.still_counts(1))
    }

    fn still_counts(&self, periods_ago: u32) -> Duration {
        let counts = self.period_began.elapsed() < self.period * (2 - periods_ago);
        if counts { self.longest[periods_ago as usize] } else { Duration::ZERO }
    }
}

/// Likewise. It keeps how far each time is below the greatest.
pub struct RecentMin {
    below_the_greatest: RecentMax,
    noted: u32,
}

impl RecentMin {
    /// A stall may lengthen the first few.
    const ENOUGH: u32 = 4;

    pub fn new(period: Duration) -> Self {
        Self { below_the_greatest: RecentMax::new(period), noted: 0 }
    }

    pub fn note(&mut self, time: Duration) {
        self.below_the_greatest.note(Duration::MAX - time);
        self.noted = self.noted.saturating_add(1);
    }

    /// `None` until there are enough times to act on.
    pub fn get(&self) -> Option<Duration> {
        let below = self.below_the_greatest.get();
        (self.noted >= Self::ENOUGH && !below.is_zero()).then(|| Duration::MAX - below)
    }
}
