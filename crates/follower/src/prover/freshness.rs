//! Whether an answer may be called fresh.
//!
//! A batch is published only after a majority of ledger nodes has logged its seal, and any two
//! majorities share a node. So if a majority, asked after a request arrived, names no seal past
//! some batch, nothing later had been published when the request arrived. That needs no leader and
//! no clock: timers here only decide when to give up and say `stale`, which is always safe.
//!
//! Machines that are resumed with their memory can be a majority of their own. So one node, as a rule
//! the leader, must also have looked at the anchor since the request arrived. While the anchor is slow,
//! rounds wait longer for that look, but never for so long, or with so many, that a proof would be lost.

mod lag;
mod rounds;

use std::mem::take;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use parking_lot::Mutex;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{Exposure, Role, Transport};
use thread_local::ThreadLocal;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until, timeout, timeout_at};

pub use self::lag::{ALLOWED_LAG, Freshness};
use self::rounds::Rounds;
use crate::prover::RoundSettings;

/// After this many failed rounds in a row, requests stop waiting to be told `stale`.
const FAILURES_BEFORE_GIVING_UP: u64 = 2;
/// So that each connection has its turn before it counts as idle.
pub const WARM_EVERY: Duration = Duration::from_secs(1);
const TIMER_TICK: Duration = Duration::from_millis(1);
/// The settings for load balancers give up a server after 2 s, since it answers within 1.5.
const LONGEST_WAIT_BEHIND_A_PROXY: Duration = Duration::from_millis(1_300);
/// Clients of every release give it up after 3 s.
const LONGEST_WAIT: Duration = Duration::from_millis(2_700);

/// Where requests wait for the next round.
pub struct FreshnessChecker {
    settings: RoundSettings,
    /// After this a request is told `stale`, even if its round goes on.
    longest_wait: Duration,
    /// How many rounds have begun. It changes only under the lock of `waiting`.
    begun: AtomicU64,
    waiting: Mutex<Waiting>,
    threads: ThreadLocal<Thread>,
    wanted: Notify,
    is_out_of_touch: AtomicBool,
    is_anchor_slow: AtomicBool,
    lowest_bound: watch::Sender<Option<BatchNumber>>,
}

#[derive(Default)]
struct Waiting {
    /// One for each thread that has requests for the next round.
    threads: Vec<oneshot::Sender<Freshness>>,
    /// When that round may begin.
    due: Option<Instant>,
}

/// A thread's requests share one wait, so that a round wakes each thread once. Each is on cache lines
/// of its own.
#[derive(Default)]
#[repr(align(128))]
struct Thread {
    wait: Mutex<Option<Wait>>,
    /// For the next round. Only the pace depends on it.
    requests: AtomicU32,
}

struct Wait {
    /// What `begun` was when it was made.
    begun: u64,
    /// When its round may begin, until a request has seen that time come.
    due: Option<Instant>,
    freshness: Shared<BoxFuture<'static, Freshness>>,
}

impl FreshnessChecker {
    pub fn new(settings: RoundSettings, exposure: &Exposure) -> Self {
        let longest_wait = match exposure {
            Exposure::BehindProxy => LONGEST_WAIT_BEHIND_A_PROXY,
            Exposure::Loopback | Exposure::Tls(_) => LONGEST_WAIT,
        };
        Self {
            settings,
            // A request may have to wait out one round before its own begins.
            longest_wait: longest_wait.max(2 * Duration::from_millis(settings.timeout_ms)),
            begun: AtomicU64::default(),
            waiting: Mutex::default(),
            threads: ThreadLocal::new(),
            wanted: Notify::new(),
            is_out_of_touch: AtomicBool::default(),
            is_anchor_slow: AtomicBool::default(),
            lowest_bound: watch::Sender::default(),
        }
    }

    /// The result of a round that begins after this call.
    pub async fn next_round(&self) -> Freshness {
        let thread = self.threads.get_or_default();
        thread.requests.fetch_add(1, Relaxed);
        let freshness = {
            let mut wait = thread.wait.lock();
            wait.take_if(|wait| wait.begun != self.begun.load(SeqCst));
            let wait = wait.get_or_insert_with(|| self.new_wait());
            // A timer fires up to 2 ms late, so a request that finds the round due starts it.
            if wait.due.take_if(|due| *due <= Instant::now()).is_some() {
                self.wanted.notify_one();
            }
            wait.freshness.clone()
        };
        freshness.await
    }

    fn new_wait(&self) -> Wait {
        let (sender, freshness) = oneshot::channel();
        let mut waiting = self.waiting.lock();
        if waiting.threads.is_empty() {
            self.wanted.notify_one();
        }
        waiting.threads.push(sender);
        // The round wakes this task, which wakes the requests from their own thread.
        let relayed = timeout(self.longest_wait, freshness);
        let relayed = tokio::spawn(async { relayed.await.ok()?.ok() });
        let freshness = async { relayed.await.ok().flatten().unwrap_or(Freshness::Stale) };
        Wait {
            begun: self.begun.load(SeqCst),
            due: waiting.due,
            freshness: freshness.boxed().shared(),
        }
    }

    /// Like [`Self::next_round`], but a server that is out of touch says so at once. Otherwise each
    /// answer would take a whole time-out for as long as the ledger is down.
    pub async fn check(&self) -> Freshness {
        if self.is_out_of_touch() { Freshness::Stale } else { self.next_round().await }
    }

    pub fn is_out_of_touch(&self) -> bool {
        self.is_out_of_touch.load(Relaxed)
    }

    /// Whether requests wait long for a look, and so keep their places for long.
    pub fn is_anchor_slow(&self) -> bool {
        self.is_anchor_slow.load(Relaxed)
    }

    /// The lowest batch that any round has found the ledger not to be past.
    pub fn lowest_bound(&self) -> watch::Receiver<Option<BatchNumber>> {
        self.lowest_bound.subscribe()
    }

    fn note_bound(&self, bound: Option<BatchNumber>) {
        let lowest = *self.lowest_bound.borrow();
        if bound.is_some_and(|bound| lowest.is_none_or(|lowest| bound < lowest)) {
            self.lowest_bound.send_replace(bound);
        }
    }

    /// Holds rounds for ever. `held` is the newest batch that the server can prove.
    pub async fn hold_rounds(
        &self,
        transport: Transport,
        held: watch::Receiver<Option<BatchNumber>>,
        warm_every: Duration,
    ) -> ! {
        let timeout = Duration::from_millis(self.settings.timeout_ms);
        let mut rounds = Rounds::new(transport.clone(), held, timeout, self.longest_wait);
        let (mut due, mut period) = (Instant::now(), Duration::ZERO);
        let mut last_took = Duration::ZERO;
        // Rounds that overlap fail together, and count once.
        let (mut failures, mut failed_at) = (0, Instant::now());
        let mut warming = interval_at(Instant::now() + warm_every, warm_every);
        warming.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // A server that is failing keeps asking unprompted, to learn at once when it is back.
            let (is_probing, has_room) = (failures > 0 && rounds.is_idle(), rounds.has_room());
            let slow_from = rounds.slow_from().filter(|_| !self.is_anchor_slow());
            let turn = async {
                while !is_probing && self.waiting.lock().threads.is_empty() {
                    self.wanted.notified().await;
                }
                // A timer cannot sleep for less than a tick. With a shorter period, rounds begin at once
                // while `due` runs ahead, until it is a whole tick away.
                if period >= TIMER_TICK || Instant::now() + TIMER_TICK < due {
                    while Instant::now() < due {
                        let _either = timeout_at(due, self.wanted.notified()).await;
                    }
                }
            };
            tokio::select! {
                biased;
                (round, freshness) = rounds.next_ended() => {
                    last_took = round.began.elapsed();
                    self.set_anchor_slow(rounds.slow_round().is_some_and(|slow| last_took >= slow));
                    if freshness.is_fresh() {
                        failures = 0;
                    } else if round.began >= failed_at {
                        (failures, failed_at) = (failures + 1, Instant::now());
                    }
                    self.set_out_of_touch(failures >= FAILURES_BEFORE_GIVING_UP);
                    self.note_bound(freshness.ledger_at_most());
                    round.waiting.into_iter().for_each(|thread| _ = thread.send(freshness));
                }
                Some(()) = OptionFuture::from(slow_from.map(sleep_until)) => self.set_anchor_slow(true),
                _ = warming.tick() => rounds.keep_warm(),
                () = turn, if has_room => {
                    let servers = transport.roster().with_role(Role::Prover).count();
                    let requests = self.threads.iter().map(|it| it.requests.swap(0, Relaxed));
                    period = self.settings.period(servers, requests.fold(0, u32::saturating_add));
                    due = (due + period).max(Instant::now() + rounds.spacing(last_took));
                    rounds.begin(self.take_waiting(due));
                }
            }
        }
    }

    /// Whoever arrives after this waits for the next round: answers to this one may be older than
    /// their request.
    fn take_waiting(&self, next_due: Instant) -> Vec<oneshot::Sender<Freshness>> {
        let mut waiting = self.waiting.lock();
        self.begun.fetch_add(1, SeqCst);
        waiting.due = Some(next_due);
        take(&mut waiting.threads)
    }

    /// Every core reads it, so it is written only when it changes.
    fn set_anchor_slow(&self, is_slow: bool) {
        if self.is_anchor_slow() != is_slow {
            self.is_anchor_slow.store(is_slow, Relaxed);
        }
    }

    fn set_out_of_touch(&self, is_out_of_touch: bool) {
        match (self.is_out_of_touch(), is_out_of_touch) {
            (false, true) => tracing::warn!("stale: behind the ledger, or cut off from most of it"),
            (true, false) => tracing::info!("fresh again"),
            _ => return,
        }
        self.is_out_of_touch.store(is_out_of_touch, Relaxed);
    }
}

#[cfg(test)]
mod tests;
