//! The other proof servers: what each holds, and how it has been answering.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::Either;
use parking_lot::Mutex;
use rootbook_protocol::SliceRange;
use rootbook_wire::{CallError, Member, Peer, Refusal, Role, Roster, StatusCode, Transport};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::share::{Question, Share, after_heartbeats};
use crate::RoutingSettings;
use crate::gate::Gate;

/// How many fit in the time that a holder may be silent.
const HEARTBEATS: u32 = 4;

pub struct Holders {
    pub(super) settings: RoutingSettings,
    transport: Transport,
    /// Made anew whenever the roster is not the one beside it.
    known: Mutex<(Arc<Roster>, Arc<[Holder]>)>,
    turn: AtomicUsize,
}

impl Holders {
    pub fn new(transport: Transport, settings: RoutingSettings) -> Self {
        Self { settings, transport, known: Mutex::default(), turn: AtomicUsize::new(0) }
    }

    pub(super) fn now(&self) -> Arc<[Holder]> {
        let (roster, mut known) = (self.transport.roster(), self.known.lock());
        if !Arc::ptr_eq(&roster, &known.0) {
            let others =
                roster.with_role(Role::Prover).filter(|it| it.name != self.transport.name());
            let calls_at_once = self.settings.calls_at_once.get().into();
            let holder = |member: &Member| Holder {
                peer: self.transport.peer(&member.name),
                slices: member.slices(),
                calls: Arc::new(Semaphore::new(calls_at_once)),
                long_calls: Gate::new(calls_at_once, "calls that wait for a holder's disk"),
                silence: Duration::from_millis(self.settings.timeout_ms),
                shun: Duration::from_millis(self.settings.shun_ms),
                health: Mutex::default(),
            };
            let holders = others.map(holder).collect();
            *known = (roster, holders);
        }
        known.1.clone()
    }

    /// The order in which to ask. Sound holders share the load, and shunned ones are a last resort.
    pub(super) fn in_turn<'a>(&self, able: impl Iterator<Item = &'a Holder>) -> Vec<&'a Holder> {
        let mut holders: Vec<_> = able.collect();
        // Scrambled, or a request that asks for two ranges would always pick the same of two holders.
        let turn = self.turn.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9) >> 16;
        let first = turn.checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(first);
        let now = Instant::now();
        holders.sort_by_cached_key(|holder| holder.standing(now));
        holders
    }
}

pub(super) struct Holder {
    peer: Peer,
    slices: Option<SliceRange>,
    calls: Arc<Semaphore>,
    /// Counted apart, so that roots on disk never keep those in memory waiting.
    long_calls: Gate,
    silence: Duration,
    shun: Duration,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    shunned_until: Option<Instant>,
    /// Where it was when waiting for it was in vain. It is not asked to wait until it has moved on.
    stuck_at: Option<u64>,
    has_been_logged: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// One request in each period of shunning finds out whether it is back.
    OnTrial,
    Sound,
    Shunned,
}

impl Holder {
    pub fn holds(&self, slice: usize) -> bool {
        self.slices.is_none_or(|range| range.contains(slice))
    }

    /// Nothing in the share is checked.
    pub async fn ask(&self, question: &Question) -> Result<Share, Refusal> {
        let deadline = Instant::now() + self.silence;
        let place = timeout_at(deadline, self.calls.clone().acquire_owned()).await;
        let place = place.map_err(|_| Refusal::unavailable("too many calls to it are waiting"))?;
        let may_wait = self.health.lock().stuck_at.is_none();
        let call = question.call(&self.peer, may_wait, self.silence / HEARTBEATS);
        let call = call.timeout(deadline.saturating_duration_since(Instant::now()));
        // A call that is dropped closes its connection. On a task of its own it outlives a faster
        // rival, so that a slow moment does not turn into a storm of handshakes.
        let answer = tokio::spawn(async move {
            let _place = place;
            match call.send().await? {
                reply if reply.status() == StatusCode::ACCEPTED => Ok(Either::Right(reply)),
                reply => reply.bytes(Share::LIMIT_BYTES).await.map(Either::Left),
            }
        });
        let failed = |error| match error {
            CallError::Refused(refusal) => refusal,
            error => Refusal::unavailable(error),
        };
        let bytes = match answer.await.map_err(Refusal::unavailable)?.map_err(failed)? {
            Either::Left(bytes) => bytes,
            // Not on that task, so that the holder drops work that nobody waits for any more.
            Either::Right(reply) => {
                let _place = self.long_calls.enter()?;
                after_heartbeats(reply, self.silence).await.map_err(failed)?
            }
        };
        Share::decode(&bytes, &question.tags).map_err(Refusal::unavailable)
    }

    pub fn served(&self, batch: u64) {
        let mut health = self.health.lock();
        if Some(batch) > health.stuck_at && std::mem::take(&mut *health).has_been_logged {
            tracing::info!(holder = self.peer.name(), "a holder of a key range answers again");
        }
    }

    pub fn was_slow(&self) {
        self.health.lock().shunned_until = Some(Instant::now() + self.shun);
    }

    pub fn lagged(&self, newest: u64) {
        self.was_slow();
        self.health.lock().stuck_at = Some(newest);
    }

    pub fn failed(&self, cause: &Refusal) {
        self.was_slow();
        if !std::mem::replace(&mut self.health.lock().has_been_logged, true) {
            tracing::warn!(holder = self.peer.name(), %cause, "a holder of a key range fails");
        }
    }

    fn standing(&self, now: Instant) -> Standing {
        match &mut self.health.lock().shunned_until {
            None => Standing::Sound,
            Some(until) if now < *until => Standing::Shunned,
            Some(until) => {
                *until = now + self.shun;
                Standing::OnTrial
            }
        }
    }
}
