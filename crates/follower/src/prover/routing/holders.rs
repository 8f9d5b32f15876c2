//! The other proof servers: what each holds, and how it has been answering.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, SliceRange};
use rootbook_rpc::{Member, Peer, Refusal, Role, Roster, Transport};
use thread_local::ThreadLocal;
use tokio::time::Instant;

use super::link::Link;
use super::share::{Question, Share};
use crate::prover::RoutingSettings;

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
            let holder = |member: &Member| Holder {
                peer: self.transport.peer(&member.name),
                slices: member.slices(),
                links: ThreadLocal::new(),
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
    /// One for each thread, so that no answer has to wake another.
    links: ThreadLocal<Link>,
    silence: Duration,
    shun: Duration,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    shunned_until: Option<Instant>,
    /// Where it was when waiting for it was in vain. It is not asked to wait until it has moved on.
    stuck_at: Option<BatchNumber>,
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
        let link = self.links.get_or(|| Link::new(self.peer.clone(), self.silence));
        let mut stuck_at = self.health.lock().stuck_at;
        loop {
            let share =
                Share::decode(&link.ask(question, stuck_at.is_none()).await?, &question.tags)?;
            match (&share, stuck_at.take()) {
                // It has moved since, so it is worth waiting for again.
                (&Share::Behind { newest }, Some(at))
                    if newest != at && newest < question.at_least => {}
                _ => return Ok(share),
            }
        }
    }

    pub fn served(&self, batch: BatchNumber) {
        let mut health = self.health.lock();
        if Some(batch) > health.stuck_at && std::mem::take(&mut *health).has_been_logged {
            tracing::info!(holder = self.peer.name(), "a holder of a key range answers again");
        }
    }

    pub fn was_slow(&self) {
        self.health.lock().shunned_until = Some(Instant::now() + self.shun);
    }

    pub fn lagged(&self, newest: BatchNumber) {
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
