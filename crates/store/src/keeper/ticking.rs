//! Counting the ledger's running time into the policy.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Chore, Keeper, LOOK};
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::Name;
use crate::retention::{Command, Policy};

/// How often it asks for editions that others have written.
const POLL: Duration = Duration::from_secs(2);
const PATIENCE_MS: u64 = 5000;
const LONGEST_LAP: Duration = Duration::from_secs(1);

/// Counts only time that it saw pass. A jump of the clock looks like a pause, so neither counts.
struct Stopwatch(Mutex<(Instant, Duration)>);

impl Stopwatch {
    fn now_ms(&self) -> u64 {
        let (read_at, counted) = &mut *self.0.lock();
        let now = Instant::now();
        let lap = now - std::mem::replace(read_at, now);
        if lap <= LONGEST_LAP {
            *counted += lap;
        }
        counted.as_millis() as u64
    }
}

fn ends_a_hold(policy: &Policy, tick: &Command) -> bool {
    let mut after = policy.clone();
    after.apply(tick).is_ok() && after.holds().count() < policy.holds().count()
}

struct Ticker<'a> {
    keeper: &'a Keeper,
    stopwatch: &'a Stopwatch,
    next_poll: Instant,
    /// The policy's running time, and the stopwatch's when that was first seen.
    seen: Option<(u64, u64)>,
}

impl Ticker<'_> {
    /// The tick that is due after `kept`, and what [`Self::seen`] becomes if it takes effect.
    fn due(&mut self, kept: &Kept) -> Option<(Command, (u64, u64))> {
        let stored = self.keeper.owner.stored();
        let now_ms = self.stopwatch.now_ms();
        let last_ms = kept.policy.running_ms();
        self.seen.take_if(|&mut (seen_ms, _)| seen_ms != last_ms);
        let passed_ms = now_ms - self.seen.get_or_insert((last_ms, now_ms)).1;
        let stored = stored?;
        let patience_ms = PATIENCE_MS * u64::from(self.keeper.owner.rank());
        let running_ms = last_ms + passed_ms.min(Policy::LONGEST_TICK_MS);
        (passed_ms >= kept.policy.tick_every_ms(stored)? + patience_ms)
            .then_some((Command::Tick { running_ms, stored }, (running_ms, now_ms)))
    }

    async fn look(&mut self) -> Result<(), HistoryError> {
        let history = &self.keeper.history;
        if let Some(kept) = history.last_known().filter(|kept| self.due(kept).is_none()) {
            if Instant::now() < self.next_poll {
                return Ok(());
            } else if !kept.store.has(Name::Policy(kept.edition + 1)).await? {
                self.next_poll = Instant::now() + POLL;
                return Ok(());
            }
        }
        let kept = self.keeper.owner.policy_in(history).await?;
        if let Some((tick, seen)) = self.due(&kept) {
            if ends_a_hold(&kept.policy, &tick) {
                // If this brings a command back, the tick's number is taken.
                self.keeper.owner.gather_promises().await?;
            }
            // Otherwise hourly ticks would use up the reserve before anybody needs it.
            let stored = self.keeper.owner.stored().unwrap_or_default();
            let _spending = kept.policy.expires_soon(stored).then(|| history.spending());
            if let Some(Ok(_)) = history.change_after(&kept, &tick).await? {
                self.seen = Some(seen);
            }
        }
        self.next_poll = Instant::now() + POLL;
        Ok(())
    }
}

impl Keeper {
    pub(super) async fn keep_time(&self) -> Infallible {
        let stopwatch = &Stopwatch(Mutex::new((Instant::now(), Duration::ZERO)));
        let counting = async {
            loop {
                stopwatch.now_ms();
                if let Some((kept, stored)) = self.history.last_known().zip(self.owner.stored()) {
                    self.delays.note_stored(stored, kept.policy.merged());
                }
                self.delays.show();
                sleep(LOOK).await;
            }
        };
        let mut ticker = Ticker { keeper: self, stopwatch, next_poll: Instant::now(), seen: None };
        let ticking = async {
            loop {
                match ticker.look().await {
                    Ok(()) => self.delays.clear(Chore::Ticks),
                    Err(failure) => sleep(self.pause_after(Chore::Ticks, &failure)).await,
                }
                sleep(LOOK).await;
            }
        };
        let (never, _): (Infallible, Infallible) = join(counting, ticking).await;
        never
    }
}
