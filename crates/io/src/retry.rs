//! The pauses between tries at something that may fail.
//!
//! Time is `tokio::time` and there is no jitter, so a simulation replays every retry exactly.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A schedule of pauses, with an optional deadline.
///
/// ```
/// # use std::time::Duration;
/// # use rootbook_io::Retry;
/// # async fn example(ask: impl Fn() -> std::io::Result<u64>) -> std::io::Result<u64> {
/// let mut retry = Retry::every(Duration::from_millis(50)).within(Duration::from_secs(5));
/// loop {
///     match ask() {
///         Err(_) if retry.again().await => {}
///         outcome => return outcome,
///     }
/// }
/// # }
/// ```
#[derive(Clone, Debug)]
pub struct Retry {
    first: Duration,
    next: Duration,
    longest: Duration,
    deadline: Option<Instant>,
}

impl Retry {
    pub fn every(pause: Duration) -> Self {
        Self::doubling(pause, pause)
    }

    /// Each pause is twice the last, and none is over `longest`.
    pub fn doubling(first: Duration, longest: Duration) -> Self {
        let first = first.min(longest);
        Self { first, next: first, longest, deadline: None }
    }

    /// Gives up after the first try that fails at `deadline` or later. No try is cut short.
    pub fn until(self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// Like [`Self::until`], with a deadline that is `patience` from now.
    pub fn within(self, patience: Duration) -> Self {
        Self { deadline: Instant::now().checked_add(patience), ..self }
    }

    /// Starts from the shortest pause again, as after a success. The deadline stays.
    pub fn reset(&mut self) {
        self.next = self.first;
    }

    /// Takes the next pause, for a caller that waits for other things meanwhile.
    pub fn next_pause(&mut self) -> Duration {
        let pause = self.next;
        self.next = pause.saturating_mul(2).min(self.longest);
        pause
    }

    /// Waits out the next pause, whatever the deadline.
    pub async fn pause(&mut self) {
        sleep(self.next_pause()).await;
    }

    /// Pauses and says yes, or says no at once if the deadline has passed.
    #[must_use]
    pub async fn again(&mut self) -> bool {
        let has_time = self.deadline.is_none_or(|deadline| Instant::now() < deadline);
        if has_time {
            self.pause().await;
        }
        has_time
    }

    /// Repeats `attempt` until it succeeds. Past the deadline, gives its last error.
    pub async fn run<T, E, F>(mut self, mut attempt: impl FnMut() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        loop {
            match attempt().await {
                Err(_) if self.again().await => {}
                outcome => return outcome,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The milliseconds at which an attempt that succeeds at its `lucky`th try is tried.
    async fn tries(retry: Retry, lucky: usize) -> (Vec<u128>, Result<(), usize>) {
        let (start, mut times) = (Instant::now(), Vec::new());
        let outcome = retry.run(|| {
            times.push(start.elapsed().as_millis());
            ready(if times.len() == lucky { Ok(()) } else { Err(times.len()) })
        });
        let outcome = outcome.await;
        assert_eq!(Some(&start.elapsed().as_millis()), times.last(), "a pause after the last try");
        (times, outcome)
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_double_up_to_the_longest() {
        let retry = Retry::doubling(10 * MS, 50 * MS);
        assert_eq!(tries(retry, 6).await, (vec![0, 10, 30, 70, 120, 170], Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_failure_past_the_deadline_is_the_last() {
        let within = |patience| Retry::every(10 * MS).within(patience);
        assert_eq!(tries(within(25 * MS), 0).await, (vec![0, 10, 20, 30], Err(4)));
        assert_eq!(tries(within(Duration::ZERO), 0).await, (vec![0], Err(1)));
        assert_eq!(tries(within(Duration::MAX), 2).await, (vec![0, 10], Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reset_starts_from_the_shortest_pause() {
        let mut retry = Retry::doubling(10 * MS, 50 * MS);
        retry.pause().await;
        retry.reset();
        assert_eq!(tries(retry, 3).await.0, [0, 10, 30]);
    }
}
