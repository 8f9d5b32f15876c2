//! How many connections a port holds, and who makes way when it is full.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use rootbook_io::reached;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::backlog::{Backlog, Waiting};
use crate::idle::{Activity, IdleList};
use crate::users::{Seat, User, Users};
use crate::{Refusal, StatusCode, Vitals};

/// Connections past the limit that are being told so. Any more are closed without a word.
const TURNED_AWAY_AT_ONCE: usize = 256;
/// Time for a handshake and a first request, so that callers in a crowd do not push each other out.
const GRACE: Duration = Duration::from_millis(500);
/// The same for a caller whose handshake has begun, and so been paid for. A slow phone needs this.
const HANDSHAKE_GRACE: Duration = Duration::from_secs(3);
/// For so long, users who find every connection busy wait for one. It is most likely about to be idle.
const BURST: Duration = Duration::from_secs(1);
const BURST_POLL: Duration = Duration::from_millis(2);
/// After so long with room for all, a new burst may begin.
const CALM: Duration = Duration::from_secs(5);

/// Connections that have shown no certificate or request yet, by the end of their grace and by arrival.
type Newcomers = Arc<Mutex<BTreeMap<(Instant, u64), AbortHandle>>>;

pub(crate) struct Slots {
    count: usize,
    slots: Arc<Semaphore>,
    refusing: Arc<Semaphore>,
    newcomers: Newcomers,
    /// Only on the users' port: members have limits by name, and many may share an address.
    users: Option<Users>,
    /// Empty but on the users' port.
    idle: IdleList,
    /// Only where users make handshakes. Those whom it turns away are counted in the vitals.
    backlog: Option<(Backlog, Vitals)>,
    crowding: Option<Crowding>,
    arrivals: u64,
}

/// The latest spell in which users found every connection busy.
#[derive(Clone, Copy)]
struct Crowding {
    since: Instant,
    until: Instant,
}

/// A connection's share of the port, which it must hold for as long as its stream is open.
pub(crate) struct Place {
    /// The connection must end at once when this is aborted.
    pub(crate) evicted: AbortRegistration,
    pub(crate) permit: OwnedSemaphorePermit,
    pub(crate) seat: Option<Seat>,
    /// To be dropped at the connection's first turn.
    pub(crate) waiting: Option<Waiting>,
}

/// A connection that is still silent. Until this is dropped, a full port may give its connection's slot to another.
pub(crate) struct Newcomer {
    newcomers: Newcomers,
    grace_end: Instant,
    arrival: u64,
    eviction: AbortHandle,
    /// Whether the port was over half full when it came.
    pub(crate) is_in_crowd: bool,
}

impl Newcomer {
    pub(crate) fn note_hello(&mut self) {
        let mut newcomers = self.newcomers.lock();
        if let Some(eviction) = newcomers.remove(&(self.grace_end, self.arrival)) {
            self.grace_end = Instant::now() + HANDSHAKE_GRACE;
            newcomers.insert((self.grace_end, self.arrival), eviction);
        }
    }

    /// Has the connection make way later too, whenever it is idle.
    pub(crate) fn watch_in(&self, idle: &IdleList) -> Arc<Activity> {
        idle.watch(self.arrival, self.eviction.clone())
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        self.newcomers.lock().remove(&(self.grace_end, self.arrival));
    }
}

impl Slots {
    /// Up to `wanted`, such that with those being turned away no more than `descriptors` are open.
    pub(crate) fn new(wanted: usize, descriptors: usize) -> Self {
        let refusing = TURNED_AWAY_AT_ONCE.min(descriptors / 8);
        let count = wanted.min(descriptors - refusing).min(Semaphore::MAX_PERMITS);
        let [slots, refusing] = [count, refusing].map(Semaphore::new).map(Arc::new);
        Self {
            count,
            slots,
            refusing,
            newcomers: Newcomers::default(),
            users: None,
            idle: IdleList::default(),
            backlog: None,
            crowding: None,
            arrivals: 0,
        }
    }

    /// When it is full, one of `idle` makes way, or a user with many connections for one with few.
    pub(crate) fn shared_among_users(self, idle: IdleList) -> Self {
        Self { users: Some(Users::default()), idle, ..self }
    }

    /// Closes new connections unheard while earlier ones wait too long for their turn.
    pub(crate) fn shedding_overload(self, vitals: Vitals) -> Self {
        Self { backlog: Some((Backlog::default(), vitals)), ..self }
    }

    pub(crate) fn count(&self) -> usize {
        self.count
    }

    /// A slot to be served in, or one to be refused in, or neither.
    pub(crate) async fn take(&mut self, user: User) -> Option<(Place, Result<Newcomer, Refusal>)> {
        let mut waiting = None;
        if let Some((backlog, vitals)) = &self.backlog {
            waiting = backlog.join(user);
            if waiting.is_none() {
                vitals.count_if_refusal("public", StatusCode::SERVICE_UNAVAILABLE);
                return None;
            }
        }
        let (eviction, evicted) = AbortHandle::new_pair();
        let Some(slot) = self.free_slot(user).await else {
            let permit = self.refusing.clone().try_acquire_owned().ok()?;
            let full = format!("the server is at its limit of {} connections", self.count);
            return Some((
                Place { evicted, permit, seat: None, waiting },
                Err(Refusal::unavailable(full)),
            ));
        };
        self.arrivals += 1;
        let seat = self.users.as_ref().map(|it| it.seat(user, self.arrivals, eviction.clone()));
        let grace_end = Instant::now() + GRACE;
        self.newcomers.lock().insert((grace_end, self.arrivals), eviction.clone());
        let newcomer = Newcomer {
            newcomers: self.newcomers.clone(),
            grace_end,
            arrival: self.arrivals,
            eviction,
            is_in_crowd: self.slots.available_permits() < self.count / 2,
        };
        Some((Place { evicted, permit: slot, seat, waiting }, Ok(newcomer)))
    }

    async fn free_slot(&mut self, user: User) -> Option<OwnedSemaphorePermit> {
        loop {
            if self.slots.available_permits() > 0 || self.make_way_for(user) {
                return self.slots.clone().acquire_owned().await.ok();
            }
            // Nobody is accepted during a wait, so a lasting overload is refused without one.
            if self.users.is_none() || self.note_crowding() >= BURST {
                return None;
            }
            sleep(BURST_POLL).await;
        }
    }

    /// Says how long it has lasted.
    fn note_crowding(&mut self) -> Duration {
        let now = Instant::now();
        let going_on = self.crowding.filter(|spell| now - spell.until < CALM);
        let since = going_on.map_or(now, |spell| spell.since);
        self.crowding = Some(Crowding { since, until: now });
        now - since
    }

    /// Ends the connection whose loss does least harm. One that was answered only just now may be
    /// about to ask again.
    fn make_way_for(&self, user: User) -> bool {
        self.idle.evict(GRACE)
            || self.evict_silent()
            || self.idle.evict(Duration::ZERO)
            || self.users.iter().any(|users| users.make_way_for(user))
    }

    /// Ends every connection that has no request under way.
    pub(crate) fn evict_unused(&self) {
        while self.idle.evict(Duration::ZERO) || self.evict_silent() {}
    }

    /// Ends the connection that has been silent for longest, if any has had its time.
    fn evict_silent(&self) -> bool {
        let mut newcomers = self.newcomers.lock();
        let oldest = newcomers.first_entry().filter(|oldest| oldest.key().0 <= Instant::now());
        let Some(eviction) = oldest.map(|oldest| oldest.remove()) else { return false };
        reached!("port: a silent connection makes way");
        eviction.abort();
        true
    }
}
