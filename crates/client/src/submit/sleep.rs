//! The time that the monotonic clock has missed, since it stands still while its machine is suspended.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Clock;
use tokio::time::Instant;

pub(super) struct SleepWatch {
    clock: Arc<dyn Clock>,
    state: Mutex<State>,
}

struct State {
    /// Both clocks, the monotonic one read first.
    last: (Instant, u64),
    /// All that the wall clock has gained, and when it was last found to have gained.
    slept: Duration,
    noticed: Option<Instant>,
}

impl SleepWatch {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        let last = (Instant::now(), clock.unix_ms());
        Self { clock, state: Mutex::new(State { last, slept: Duration::ZERO, noticed: None }) }
    }

    /// The most that the monotonic clock may have missed since `began`. A wall clock that was set
    /// forward counts too, which errs on the safe side.
    pub fn slept_since(&self, began: Instant) -> Duration {
        let mut state = self.state.lock();
        let now = (Instant::now(), self.clock.unix_ms());
        let (then, then_ms) = std::mem::replace(&mut state.last, now);
        // Neither rounding nor a delay between two readings may pass for sleep.
        let by_wall = Duration::from_millis(now.1.saturating_sub(then_ms).saturating_sub(1));
        let gained = by_wall.saturating_sub(then.elapsed());
        if !gained.is_zero() {
            (state.slept, state.noticed) =
                (state.slept.saturating_add(gained), Some(Instant::now()));
        }
        if state.noticed >= Some(began) { state.slept } else { Duration::ZERO }
    }

    /// An instant that no earlier sleep is counted against.
    pub fn now(&self) -> Instant {
        self.slept_since(Instant::now());
        Instant::now()
    }
}
