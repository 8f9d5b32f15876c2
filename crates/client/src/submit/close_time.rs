//! When a batch closed, and whether this machine's clock may be believed about that.

use std::time::SystemTime;

use rootbook_io::Clock;

use super::api::is_in_future;
use super::batch::unix_ms;

/// A clock that gains this much on the steady one has been corrected.
const LEAST_STEP_MS: u64 = 500;
/// The steady clock may run slow by one part in this many, which is the most that NTP makes up for.
const MOST_DRIFT: u64 = 2000;

/// In milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseTime {
    /// The exchange's own word, which stands whatever the clocks say.
    Stated(u64),
    /// Read from this machine's clock, so the batch is not sent while that is a [`SlowClock`].
    Observed(u64),
    /// The same, with [`Clock::steady_ms`] of that instant. If the clock has been set or slewed forward
    /// since, the time moves forward as far.
    Marked { unix_ms: u64, steady_ms: u64 },
}

impl CloseTime {
    pub fn stated(time: SystemTime) -> Self {
        Self::Stated(unix_ms(time))
    }

    pub fn now(clock: &dyn Clock) -> Self {
        // In this order, a pause between the two never passes for a correction.
        let (steady_ms, unix_ms) = (clock.steady_ms(), clock.unix_ms());
        steady_ms.map_or(Self::Observed(unix_ms), |steady_ms| Self::Marked { unix_ms, steady_ms })
    }

    /// Another reading of the same clock, which was not corrected between the two.
    pub fn moved_to(self, other_ms: u64) -> Self {
        match self {
            Self::Marked { unix_ms, steady_ms }
                if let Some(steady_ms) =
                    steady_ms.saturating_add(other_ms).checked_sub(unix_ms) =>
            {
                Self::Marked { unix_ms: other_ms, steady_ms }
            }
            _ => Self::Observed(other_ms),
        }
    }

    pub fn is_stated(self) -> bool {
        matches!(self, Self::Stated(_))
    }

    pub fn unix_ms(self) -> u64 {
        let (Self::Stated(unix_ms) | Self::Observed(unix_ms) | Self::Marked { unix_ms, .. }) = self;
        unix_ms
    }

    /// What it would have been by the clock that gave `right`, if that is plainly later.
    pub fn corrected_ms(self, right: Self) -> u64 {
        let (Self::Marked { unix_ms, steady_ms: then_ms }, Self::Marked { steady_ms, .. }) =
            (self, right)
        else {
            return self.unix_ms();
        };
        let by_right_ms = right.unix_ms().saturating_add(then_ms).saturating_sub(steady_ms);
        let slack_ms = LEAST_STEP_MS + steady_ms.abs_diff(then_ms) / MOST_DRIFT;
        if by_right_ms.saturating_sub(unix_ms) > slack_ms { by_right_ms } else { unix_ms }
    }
}

/// Either side may be the wrong one, so nothing is dated by the ledger's clock: a time that is too
/// late could never be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this machine's clock is {} s behind the ledger's; \
     set whichever is wrong, or state when the batch closed",
    behind_ms / 1000
)]
pub struct SlowClock {
    pub behind_ms: u64,
}

impl SlowClock {
    /// `own_ms` is read after `ledger_ms` has arrived, so no delay can pass for a slow clock.
    pub(super) fn between(ledger_ms: u64, own_ms: u64) -> Option<Self> {
        is_in_future(ledger_ms, own_ms).then(|| Self { behind_ms: ledger_ms - own_ms })
    }
}

/// What the comparisons with the ledger's clock have shown of this machine's.
#[derive(Default)]
pub(super) struct ClockRecord {
    slow_clock: Option<SlowClock>,
    /// When the clocks last agreed, by the earlier of the two.
    agreed: Option<CloseTime>,
}

impl ClockRecord {
    pub fn compare(&mut self, ledger_ms: u64, clock: &dyn Clock) {
        let own_ms = clock.unix_ms();
        self.slow_clock = SlowClock::between(ledger_ms, own_ms);
        if self.slow_clock.is_none() {
            let unix_ms = own_ms.min(ledger_ms);
            self.agreed =
                clock.steady_ms().map(|steady_ms| CloseTime::Marked { unix_ms, steady_ms });
        }
    }

    pub fn slow_clock(&self) -> Option<SlowClock> {
        self.slow_clock
    }

    pub fn agreed(&self) -> Option<CloseTime> {
        self.agreed
    }

    /// The time to send. One that was read while the clock was slow moves forward as the clock did.
    pub fn date(&self, time: CloseTime) -> u64 {
        self.agreed.map_or(time.unix_ms(), |right| time.corrected_ms(right))
    }
}
