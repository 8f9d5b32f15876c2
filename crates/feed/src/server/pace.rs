//! Spreading a batch over a few tens of milliseconds.
//!
//! All of a relay's auditors want a batch at the same moment, and after an idle spell TCP sends each a
//! whole window at once. That overflows the first queue on the way, and a lost packet costs a distant
//! auditor a round trip, or a time-out. The link takes as long to carry the bytes either way.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tokio::time::{Instant, sleep_until};

/// A larger batch lasts round trips, and so is paced by its acknowledgements.
const LONGEST: Duration = Duration::from_millis(80);
/// Timers tick in milliseconds, so a shorter wait would take longer than was meant.
const SHORTEST: Duration = Duration::from_millis(1);
/// Slices that reach a relay late make up no more time than this, or they would leave in a burst.
const MOST_OVERDUE: Duration = Duration::from_millis(8);

/// When a reader is sent a batch, in shares of the time that the batch takes at the usual pace.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub(super) start: f64,
    pub(super) length: f64,
}

impl Turn {
    pub(super) const WHOLE: Self = Self { start: 0., length: 1. };
}

/// Lets `count` frames through within `turn`, or at once if the usual pace, `bytes_per_s`, is 0.
pub(super) fn paced(
    frames: impl Stream<Item = io::Result<[Bytes; 2]>>,
    count: usize,
    bytes_per_s: u64,
    turn: Turn,
) -> impl Stream<Item = io::Result<[Bytes; 2]>> {
    let (mut due, longest_each) = (Instant::now(), LONGEST / count as u32);
    let mut start = Some(turn.start);
    frames.and_then(move |frame| {
        let nanos = (frame[1].len() as u64 * 1_000_000_000).checked_div(bytes_per_s).unwrap_or(0);
        let usual = Duration::from_nanos(nanos).min(longest_each);
        // Paths are hashes, so the first slice tells the size of them all.
        due += start.take().map_or(Duration::ZERO, |start| usual.mul_f64(start * count as f64));
        due += Instant::now().saturating_duration_since(due + MOST_OVERDUE);
        let next = due + usual.mul_f64(turn.length);
        let due = std::mem::replace(&mut due, next);
        async move {
            if due > Instant::now() + SHORTEST {
                sleep_until(due).await;
            }
            Ok(frame)
        }
    })
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_usual_batch_is_spread_a_small_one_is_not_and_a_large_one_no_longer() {
        for (bytes, pace, ms) in [
            (32_000, 32e6, 61..=64),
            (400, 32e6, 0..=0),
            (900_000, 32e6, 77..=80),
            (32_000, 0., 0..=0),
        ] {
            let (frame, began) = ([Bytes::new(), vec![0; bytes].into()], Instant::now());
            let frames = stream::repeat(frame).take(64).map(Ok);
            assert_eq!(paced(frames, 64, pace as u64, Turn::WHOLE).count().await, 64);
            assert!(ms.contains(&began.elapsed().as_millis()), "{bytes}: {:?}", began.elapsed());
        }
    }

    /// A relay whose own source was slow once sent each auditor a whole batch at once.
    #[tokio::test(start_paused = true)]
    async fn slices_that_come_late_are_spread_all_the_same() {
        let frames = stream::repeat([Bytes::new(), vec![0; 32_000].into()]).take(64).map(Ok);
        let frames = paced(frames, 64, 32_000_000, Turn::WHOLE);
        tokio::time::sleep(Duration::from_millis(200)).await;
        let began = Instant::now();
        assert_eq!(frames.count().await, 64);
        assert!((53..=56).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }
}
