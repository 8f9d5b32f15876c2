//! How long a request may take, given the others that share its line and how thin that has proved.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::failure::Failure;

/// A request may take this long, and as long again as its bytes would at the line's least rate.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// That rate, in bytes a second, until a transfer proves slower.
const USUAL_RATE: u64 = 1 << 20;
const LOWEST_RATE: u64 = 16 << 10;

/// Of the whole process, since its buckets may well be behind one line.
static LINE: Line = Line::new();

struct Line {
    transfers: AtomicU64,
    bytes: AtomicU64,
    least_rate: AtomicU64,
    /// Since the rate last fell. An outage must not lower it again and again, since a transfer that
    /// hangs would then be awaited long after.
    answers: AtomicU64,
}

struct Transfer<'a> {
    line: &'a Line,
    bytes: u64,
}

pub async fn in_time<T>(
    bytes: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, Failure> {
    LINE.in_time(bytes, request).await
}

impl Line {
    const fn new() -> Self {
        Self {
            transfers: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
            least_rate: AtomicU64::new(USUAL_RATE),
            answers: AtomicU64::new(0),
        }
    }

    async fn in_time<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Failure> {
        let transfer = Transfer::of(self, bytes);
        let mut request = pin!(request);
        let start = Instant::now();
        let rate = self.least_rate.load(Relaxed);
        let mut allowed = transfer.allowance();
        while start.elapsed() < allowed {
            let next_look = (start + allowed).min(Instant::now() + PATIENCE / 4);
            if let Ok(answer) = timeout_at(next_look, &mut request).await {
                let answer = answer?;
                self.answers.fetch_add(1, Relaxed);
                if bytes >= rate && start.elapsed() < allowed / 4 {
                    self.least_rate.store(USUAL_RATE.min(2 * rate), Relaxed);
                }
                return Ok(answer);
            }
            allowed = allowed.max(transfer.allowance());
        }
        if bytes >= LOWEST_RATE && self.answers.swap(0, Relaxed) > 0 {
            self.least_rate.fetch_min(LOWEST_RATE.max(rate / 4), Relaxed);
        }
        Err(Failure::Silence)
    }
}

impl<'a> Transfer<'a> {
    fn of(line: &'a Line, bytes: u64) -> Self {
        line.transfers.fetch_add(1, Relaxed);
        line.bytes.fetch_add(bytes, Relaxed);
        Self { line, bytes }
    }

    /// Connections share a line evenly, so no other sends more than this one before it is done. A small
    /// write, as the anchor's is, therefore gains next to nothing from large ones.
    fn allowance(&self) -> Duration {
        let Line { transfers, bytes, least_rate, .. } = self.line;
        let bytes = (self.bytes * transfers.load(Relaxed)).min(bytes.load(Relaxed));
        PATIENCE + Duration::from_secs(bytes / least_rate.load(Relaxed))
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.line.transfers.fetch_sub(1, Relaxed);
        self.line.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_BYTES: u64 = 3 << 20;

    async fn passes(line: &Line, bytes: u64, seconds: u64) -> bool {
        let request = async {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            Ok(())
        };
        line.in_time(bytes, request).await.is_ok()
    }

    async fn seconds_spent_on_a_hang(line: &Line) -> u64 {
        let start = Instant::now();
        assert!(!passes(line, BATCH_BYTES, 100_000).await);
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_batch_soon_passes_a_thin_line_to_a_store_that_answers() {
        let line = Line::new();
        let mut failures = 0;
        while passes(&line, 0, 0).await && !passes(&line, BATCH_BYTES, 100).await {
            failures += 1;
            assert!(failures <= 3);
        }
        for _ in 0..6 {
            assert!(passes(&line, BATCH_BYTES, 0).await);
        }
        assert_eq!(seconds_spent_on_a_hang(&line).await, 7, "the line is quick again");
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_lengthens_the_wait_only_once() {
        let line = Line::new();
        assert!(passes(&line, 0, 0).await);
        for expected in [7, 16, 16, 16] {
            assert_eq!(seconds_spent_on_a_hang(&line).await, expected);
        }
    }
}
