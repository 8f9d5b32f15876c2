//! How often a bucket's readers and writers may ask, once it has told them to slow down.
//!
//! A service that limits requests refuses the anchor's write as readily as a read. So all others stand
//! still after each such refusal, which lets the write's next try through, and go on at half their rate.
//! Every process does the same, with no word between them. See `journal/pacing.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// It outlasts the first two retries of a write.
const STANDSTILL: Duration = Duration::from_millis(60);
/// Requests a second.
const LOWEST_RATE: f64 = 8.0;
/// The rate that was halved is reached again after this long, and goes on doubling.
const DOUBLING: Duration = Duration::from_secs(4);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// Refusals within this time of a cut are of the same crowd.
const ONE_CUT_IN: Duration = Duration::from_millis(250);
/// A timer cannot keep gaps of under a millisecond, so late turns are made up for.
const CATCHING_UP: Duration = Duration::from_millis(5);

pub struct Budget {
    state: Mutex<State>,
    /// Turns are given in order.
    queue: tokio::sync::Mutex<()>,
    /// Only its first is in `queue`, so that no crowd of readers keeps a batch from being stored.
    readers: tokio::sync::Mutex<()>,
}

struct State {
    /// To how many requests a second, and when.
    cut: Option<(f64, Instant)>,
    next_turn: Instant,
    /// Turns, each of which fades away over about a second.
    recent: f64,
    recent_at: Instant,
    /// Since the last cut. A service that refuses everything is away, and shows nothing of its limit.
    has_answered: bool,
}

impl State {
    fn limit(&self) -> Option<f64> {
        let (rate, at) = self.cut.filter(|(_, at)| at.elapsed() < FORGOTTEN_AFTER)?;
        Some(rate * at.elapsed().div_duration_f64(DOUBLING).exp2())
    }

    fn recent_rate(&self) -> f64 {
        self.recent * (-self.recent_at.elapsed().as_secs_f64()).exp()
    }

    /// Or else says when to try again.
    fn take_turn(&mut self) -> Result<(), Instant> {
        let now = Instant::now();
        if now < self.next_turn {
            return Err(self.next_turn);
        }
        if let Some(limit) = self.limit() {
            let late = (now - self.next_turn).min(CATCHING_UP);
            self.next_turn = now + Duration::from_secs_f64(1.0 / limit) - late;
        }
        self.recent = self.recent_rate() + 1.0;
        self.recent_at = now;
        Ok(())
    }
}

impl Budget {
    pub fn new() -> Self {
        let now = Instant::now();
        let state =
            State { cut: None, next_turn: now, recent: 0.0, recent_at: now, has_answered: false };
        Self {
            state: Mutex::new(state),
            queue: tokio::sync::Mutex::default(),
            readers: tokio::sync::Mutex::default(),
        }
    }

    /// Whether a read may be sent, after a wait of at most `patience`.
    pub async fn may_read_within(&self, patience: Duration) -> bool {
        let turn = async {
            let _first = self.readers.lock().await;
            self.turn().await;
        };
        timeout(patience, turn).await.is_ok()
    }

    pub async fn may_write_within(&self, patience: Duration) -> bool {
        timeout(patience, self.turn()).await.is_ok()
    }

    async fn turn(&self) {
        let _first = self.queue.lock().await;
        loop {
            let Err(due) = self.state.lock().take_turn() else { return };
            sleep_until(due).await;
        }
    }

    pub fn note_answer(&self) {
        self.state.lock().has_answered = true;
    }

    pub fn note_refusal(&self) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.next_turn = state.next_turn.max(now + STANDSTILL);
        if state.has_answered && state.cut.is_none_or(|(_, at)| now >= at + ONE_CUT_IN) {
            let rate = state.recent_rate().min(state.limit().unwrap_or(f64::INFINITY));
            state.cut = Some((LOWEST_RATE.max(rate / 2.0), now));
            state.has_answered = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// It allows so many requests a second, with a burst of one second's.
    struct Quota {
        rate: f64,
        tokens: Cell<f64>,
        at: Cell<Instant>,
        answered: Cell<u32>,
        refused: Cell<u32>,
    }

    impl Quota {
        fn of(rate: f64) -> Self {
            let at = Cell::new(Instant::now());
            Self { rate, tokens: Cell::new(rate), at, answered: 0.into(), refused: 0.into() }
        }

        fn admits(&self) -> bool {
            let gained = self.at.replace(Instant::now()).elapsed().as_secs_f64() * self.rate;
            let tokens = self.rate.min(self.tokens.get() + gained);
            let admits = tokens >= 1.0;
            self.tokens.set(tokens - f64::from(admits));
            (if admits { &self.answered } else { &self.refused }).update(|count| count + 1);
            admits
        }

        async fn read_for_ever(&self, budget: &Budget) {
            loop {
                if budget.may_read_within(SECOND).await {
                    let admits = self.admits();
                    sleep(Duration::from_millis(2)).await;
                    if admits { budget.note_answer() } else { budget.note_refusal() }
                }
            }
        }

        async fn crowd(&self, budgets: &[Budget], time: Duration) {
            let readers = budgets.iter().flat_map(|it| (0..8).map(|_| self.read_for_ever(it)));
            timeout(time, join_all(readers)).await.unwrap_err();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn greedy_processes_use_most_of_a_quota_and_are_seldom_refused() {
        for (processes, rate) in [(1, 200.0), (10, 200.0), (3, 5000.0)] {
            let quota = Quota::of(rate);
            let budgets = Vec::from_iter((0..processes).map(|_| Budget::new()));
            quota.crowd(&budgets, 5 * SECOND).await;
            quota.answered.set(0);
            quota.refused.set(0);
            quota.crowd(&budgets, 20 * SECOND).await;
            let (answered, refused) = (quota.answered.get(), quota.refused.get());
            assert!(f64::from(answered) > 15.0 * rate, "{processes}: {answered}");
            assert!(refused < answered / 20, "{processes}: {refused} of {answered}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_stands_still_after_a_refusal_and_then_passes_the_waiting_reads() {
        let budget = Budget::new();
        budget.note_answer();
        budget.note_refusal();
        let start = Instant::now();
        let reads = join_all((0..100).map(|_| budget.may_read_within(100 * SECOND)));
        let write = async {
            assert!(budget.may_write_within(100 * SECOND).await);
            start.elapsed()
        };
        let (_, waited) = tokio::join!(reads, write);
        assert!(STANDSTILL <= waited && waited < SECOND / 4, "{waited:?}");
        assert!(start.elapsed() > 4 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_halves_the_rate_only_once() {
        let budgets = [Budget::new()];
        Quota::of(1e6).crowd(&budgets, 3 * SECOND).await;
        Quota::of(0.0).crowd(&budgets, 3 * SECOND).await;
        let back = Quota::of(1e6);
        back.crowd(&budgets, SECOND).await;
        assert!(back.answered.get() > 1000);
    }
}
