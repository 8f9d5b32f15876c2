//! How many batches a node uploads at once, and when it leaves them to another.
//!
//! Ledger nodes may share one line to the store. If all send every batch, or one sends too many at
//! once, each upload slows the others until none is in time.

use std::time::Duration;

use rootbook_objects::Creation;
use tokio::time::Instant;

/// An upload that is this quick, or [quick for its size](time_to_send), or twice as slow as the quickest,
/// shows that the line has room.
const PROMPT: Duration = Duration::from_secs(1);
/// After this a node tries its luck again, since the other writer may be the slower.
const GIVES_WAY_FOR: Duration = Duration::from_secs(30);
const LONGEST_UPLOAD_AWAITED: Duration = Duration::from_secs(2);
/// What one connection to a busy bucket has carried at the least.
const BYTES_PER_S: f64 = 11e6;

pub fn time_to_send(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)
}

pub struct Turns {
    most_at_once: u64,
    at_once: u64,
    under_way: u64,
    /// Since the last upload that had the line to itself, which shows what the store now takes at best.
    quickest: Duration,
    /// When this node last sent what another had sent, and how long that took.
    in_vain: Option<(Instant, Duration)>,
    /// When it last found a batch that it had not written.
    found_at: Instant,
}

pub struct Upload {
    pub began: Instant,
    is_alone: bool,
}

impl Turns {
    /// It begins with one at a time, since on a thin line many at once might all time out.
    pub fn new(most_at_once: u64) -> Self {
        let (quickest, found_at) = (Duration::MAX, Instant::now());
        Self { most_at_once, at_once: 1, under_way: 0, quickest, in_vain: None, found_at }
    }

    pub fn at_once(&self) -> u64 {
        self.at_once
    }

    /// Whether another node, whose work this one has lately doubled, is still getting on.
    pub fn gives_way(&self, turn: usize) -> bool {
        self.in_vain.is_some_and(|(at, took)| {
            let patience = 2 * took.min(LONGEST_UPLOAD_AWAITED) * (turn as u32 + 1);
            at.elapsed() < GIVES_WAY_FOR && self.found_at.elapsed() < patience
        })
    }

    pub fn found(&mut self) {
        self.found_at = Instant::now();
    }

    pub fn begin(&mut self) -> Upload {
        self.under_way += 1;
        Upload { began: Instant::now(), is_alone: self.under_way == 1 && self.at_once == 1 }
    }

    pub fn wrote(&mut self, upload: &Upload, bytes: u64, creation: Creation) {
        let took = upload.began.elapsed();
        self.under_way -= 1;
        self.quickest = if upload.is_alone { took } else { self.quickest.min(took) };
        if creation == Creation::Taken {
            self.found();
            self.in_vain = Some((Instant::now(), took));
            self.at_once = 1;
        } else if took <= PROMPT.max(time_to_send(bytes)).max(2 * self.quickest) {
            self.at_once = self.most_at_once.min(self.at_once + 1);
        } else {
            self.at_once = (self.at_once * 3 / 4).max(1);
        }
    }

    pub fn failed(&mut self) {
        self.under_way -= 1;
        self.at_once = self.at_once.div_ceil(2);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Two batches of 25 MB a second took 0.7 to 2.2 s each, which needs five at once.
    #[tokio::test(start_paused = true)]
    async fn large_uploads_may_be_uneven_and_many_until_they_slow_each_other() {
        let mut turns = Turns::new(32);
        let mut upload = async |ms| {
            let upload = turns.begin();
            sleep(Duration::from_millis(ms)).await;
            turns.wrote(&upload, 25_000_000, Creation::Created);
            turns.at_once()
        };
        for ms in [700, 700, 2200, 1500, 2000] {
            upload(ms).await;
        }
        assert_eq!(upload(1800).await, 7);
        assert_eq!(upload(4000).await, 5);
    }
}
