//! Finds the leader, and hears at once when it has been replaced.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_protocol::{BatchId, SignedHeader};
use rootbook_rpc::{Call, CallError, Peer, Role, Route, Transport};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::api::{LONGEST_WAIT, MIN_TERM_HEADER, SEEN_HEADER, Ticket, TicketQuery};
use super::round_trips::RoundTripMeter;
use super::{HeaderKeeper, SubmitterSettings};

/// Each round of asking waits this share of the outage so far, so a long one draws few calls.
const PAUSE_DIVISOR: u32 = 30;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A first call to a far node takes five round trips, before any has been measured.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An answer takes a few round trips, and is not late before then.
const ROUND_TRIPS_FOR_ANSWER: u32 = 4;
/// A new leader is sent a closed batch, the next one, and a call for that one's ticket.
const WARM_CONNECTIONS: usize = 3;
/// For a call that only looks for the leader. No fence on it has to be dated.
pub(super) const NO_ID: BatchId = BatchId::MAX;

#[derive(Clone)]
pub(super) struct Leader {
    pub peer: Peer,
    pub ticket: Ticket,
    /// When the call that gave the ticket was sent, and how long it took.
    pub asked_at: Instant,
    pub took: Duration,
}

impl Leader {
    pub fn term(&self) -> u64 {
        self.ticket.term
    }

    fn is(&self, peer: &Peer) -> bool {
        self.peer.name() == peer.name()
    }
}

pub(super) struct LeaderFinder {
    transport: Transport,
    settings: SubmitterSettings,
    /// Forgotten when it fails to give a ticket.
    known: watch::Sender<Option<Leader>>,
    /// Shown to the ledger before it can save anything, so that one which has lost its history halts.
    newest_header: Mutex<Option<SignedHeader>>,
    pub keeper: OnceLock<Arc<dyn HeaderKeeper>>,
    pub round_trips: RoundTripMeter,
    /// The newest failure, for the caller who gives up.
    trouble: Mutex<Option<String>>,
}

impl LeaderFinder {
    pub fn new(transport: Transport, settings: SubmitterSettings) -> Self {
        let (known, newest_header, keeper, round_trips, trouble) = Default::default();
        Self { transport, settings, known, newest_header, keeper, round_trips, trouble }
    }

    /// A leader, with a ticket for `id` that it issued during this call. Tries for ever.
    pub async fn find(&self, id: BatchId) -> Leader {
        loop {
            let known = self.known.borrow().clone();
            let patiently = async {
                if let Some(known) = &known
                    && let Some(leader) = self.ask(&known.peer, id, FIRST_CALL_TIMEOUT).await
                {
                    return leader;
                }
                self.search(id, 0, FIRST_CALL_TIMEOUT).await
            };
            // A call that is lost must not hold us up for as long as a slow one may take.
            let afresh = async {
                sleep(self.settings.ticket_timeout).await;
                self.search(id, 0, self.settings.ticket_timeout).await
            };
            let replaced = async {
                match &known {
                    Some(known) => self.successor(known, async {}).await,
                    None => self.known_after(None).await,
                }
            };
            tokio::select! {
                biased;
                leader = patiently => return leader,
                leader = afresh => return leader,
                _ = replaced => {}
            }
        }
    }

    /// Whoever is known to lead a term after `term`, as soon as any call has shown one. Its ticket
    /// may be old, or for another id.
    pub async fn known_after(&self, term: Option<u64>) -> Leader {
        let mut known = self.known.subscribe();
        let found = known.wait_for(|known| known.as_ref().map(Leader::term) > term).await;
        found.ok().and_then(|known| known.clone()).expect("we hold the sender, and `None` is least")
    }

    /// The leader of a later term, which is how to learn that a paused or cut-off leader's answer is
    /// not coming. [`Self::watch`] hears first, unless its own connection is dead. So once an answer
    /// is `due`, and then late, every node is asked too.
    pub async fn successor(&self, leader: &Leader, due: impl Future<Output = ()>) -> Leader {
        let asking = async {
            due.await;
            sleep(self.settings.suspicion + ROUND_TRIPS_FOR_ANSWER * leader.took).await;
            self.search(NO_ID, leader.term() + 1, self.settings.ticket_timeout).await
        };
        tokio::select! {
            biased;
            successor = self.known_after(Some(leader.term())) => successor,
            successor = asking => successor,
        }
    }

    /// Keeps calls waiting at every node but the leader, which that node answers the moment it leads.
    /// The next requests to it then find their connections open. It also measures how far each is, and
    /// never ends.
    pub async fn watch(&self) {
        let mut roster = self.transport.watch_roster();
        loop {
            let peers = self.transport.peers(Role::Ledger);
            self.round_trips.forget();
            let attend =
                |peer| join(self.keep_waiting_at(peer), self.round_trips.keep_measuring(peer));
            let waiting = join_all(peers.iter().map(attend));
            tokio::select! {
                biased;
                _ = roster.changed() => {}
                _ = waiting, if !peers.is_empty() => {}
            }
        }
    }

    async fn keep_waiting_at(&self, peer: &Peer) {
        let mut known = self.known.subscribe();
        loop {
            let is_other = |known: &Option<Leader>| !known.as_ref().is_some_and(|it| it.is(peer));
            let term = known.wait_for(is_other).await.ok().and_then(|it| Some(it.as_ref()?.term()));
            let (began, timeout) = (Instant::now(), LONGEST_WAIT + self.settings.ticket_timeout);
            let wait = |_| {
                let call = ticket_call(peer, NO_ID, term).timeout(timeout);
                call.header(MIN_TERM_HEADER, term.map_or(0, |term| term + 1)).json()
            };
            let answers = join_all((0..WARM_CONNECTIONS).map(wait)).await;
            if let Some(ticket) = answers.into_iter().flatten().next() {
                // The time that it was held says nothing of the round trip.
                self.learn(peer, ticket, Instant::now());
            }
            sleep_until(began + LONGEST_PAUSE).await;
        }
    }

    pub fn note_saved(&self, saved: SignedHeader) {
        let mut newest = self.newest_header.lock();
        if newest.is_none_or(|newest| newest.header.batch < saved.header.batch) {
            *newest = Some(saved);
        }
    }

    pub fn newest_header(&self) -> Option<SignedHeader> {
        *self.newest_header.lock()
    }

    /// `None` if the call must not be made, since the newest header cannot be read.
    pub fn showing_header(&self, call: Call) -> Option<Call> {
        // Another process may have kept a later header since the last call.
        match self.keeper.get().map_or(Ok(None), |keeper| keeper.newest()) {
            Ok(kept) => kept.into_iter().for_each(|kept| self.note_saved(kept)),
            Err(error) => {
                *self.trouble.lock() = Some(format!("{error:#}"));
                return None;
            }
        }
        Some(match self.newest_header() {
            Some(seen) => call.header(SEEN_HEADER, seen.to_string()),
            None => call,
        })
    }

    pub fn note_trouble(&self, peer: &Peer, error: &CallError) {
        *self.trouble.lock() = Some(format!("{}: {error}", peer.name()));
    }

    pub fn trouble(&self) -> String {
        self.trouble.lock().clone().unwrap_or_else(|| "no answer in time".into())
    }

    /// Asks every ledger node, each at its own pace, so that a silent one delays nobody.
    async fn search(&self, id: BatchId, least_term: u64, timeout: Duration) -> Leader {
        let began = Instant::now();
        let keep_asking = |peer: Peer| async move {
            loop {
                match self.ask(&peer, id, timeout).await {
                    Some(leader) if leader.term() >= least_term => return leader,
                    _ => {
                        let pause = (began.elapsed() / PAUSE_DIVISOR).min(LONGEST_PAUSE);
                        sleep(pause.max(self.settings.retry_pause)).await;
                    }
                }
            }
        };
        let mut roster = self.transport.watch_roster();
        loop {
            let peers = self.transport.peers(Role::Ledger);
            if peers.is_empty() {
                *self.trouble.lock() = Some("the roster has no ledger node".into());
            }
            let mut asking: FuturesUnordered<_> = peers.into_iter().map(keep_asking).collect();
            tokio::select! {
                biased;
                Some(leader) = asking.next() => return leader,
                _ = roster.changed() => {}
            }
        }
    }

    async fn ask(&self, peer: &Peer, id: BatchId, timeout: Duration) -> Option<Leader> {
        let term = self.known.borrow().as_ref().map(Leader::term);
        let (call, asked_at) = (self.showing_header(ticket_call(peer, id, term))?, Instant::now());
        match call.timeout(timeout).json().await {
            Ok(ticket) => Some(self.learn(peer, ticket, asked_at)),
            Err(error) => {
                self.note_trouble(peer, &error);
                let was_asked = |known: &mut Leader| known.is(peer) && Some(known.term()) == term;
                self.known.send_if_modified(|known| known.take_if(was_asked).is_some());
                None
            }
        }
    }

    fn learn(&self, peer: &Peer, ticket: Ticket, asked_at: Instant) -> Leader {
        let leader = Leader { peer: peer.clone(), ticket, asked_at, took: asked_at.elapsed() };
        self.known.send_if_modified(|known| {
            let term = known.as_ref().map(Leader::term);
            // A node's own word counts even for a lower term, as after most disks were put back.
            let is_same_node = known.as_ref().is_some_and(|it| it.is(peer));
            if is_same_node || term <= Some(leader.term()) {
                *known = Some(leader.clone());
            }
            term < Some(leader.term())
        });
        leader
    }
}

fn ticket_call(peer: &Peer, id: BatchId, term: Option<u64>) -> Call {
    peer.post_json(Route::Ticket.path(), &TicketQuery { id, term }).repeatable()
}
