//! The slices that the store did not give soundly. Each try may read hundreds of megabytes, so they
//! come ever more seldom.

use std::collections::BTreeMap;
use std::time::Duration;

use rootbook_io::Retry;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Failures(BTreeMap<usize, Failure>);

struct Failure {
    pauses: Retry,
    due: Instant,
    reason: String,
}

impl Failures {
    pub fn note(&mut self, slice: usize, reason: String) {
        let earlier = self.0.remove(&slice).map(|failure| failure.pauses);
        let mut pauses = earlier.unwrap_or(Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE));
        let due = Instant::now() + pauses.next_pause();
        self.0.insert(slice, Failure { pauses, due, reason });
    }

    pub fn forget(&mut self, slice: usize) {
        self.0.remove(&slice);
    }

    /// The first of `lacking` that may be tried now, from `first` on and then from the start. If all
    /// must wait, it says why.
    pub fn next(&self, lacking: &[usize], first: usize) -> Result<Option<usize>, String> {
        let waiting = |slice| self.0.get(slice).filter(|failure| Instant::now() < failure.due);
        let due = lacking.iter().filter(|slice| waiting(slice).is_none());
        match due.min_by_key(|&&slice| slice < first) {
            None if let Some(failure) = lacking.iter().find_map(waiting) => {
                Err(failure.reason.clone())
            }
            slice => Ok(slice.copied()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It was once read again every 2 s, for as long as the pin stood.
    #[tokio::test(start_paused = true)]
    async fn a_wrong_slice_is_tried_ever_more_seldom_and_holds_up_no_other() {
        let mut failures = Failures::default();
        let mut tries = 0;
        for _ in 0..1800 {
            if failures.next(&[3], 4) == Ok(Some(3)) {
                failures.note(3, "wrong".into());
                tries += 1;
            }
            assert_eq!(failures.next(&[3], 0), Err("wrong".into()));
            assert_eq!(failures.next(&[1, 3, 5], 2), Ok(Some(5)));
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        assert!((12..30).contains(&tries), "{tries} in an hour");
        failures.forget(3);
        assert_eq!(failures.next(&[1, 3], 2), Ok(Some(3)));
        assert_eq!(failures.next(&[], 2), Ok(None));
    }
}
