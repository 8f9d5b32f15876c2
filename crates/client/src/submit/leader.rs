//! Finds the leader, and notices when it has been replaced.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_protocol::SignedHeader;
use rootbook_wire::{CallError, Peer, Role, Transport};
use tokio::time::{Instant, sleep};

use super::SubmitterSettings;
use super::api::{SEEN_HEADER, TICKET_PATH, Ticket, TicketQuery};

/// Each round of asking waits this share of the outage so far, so a long one draws few calls.
const PAUSE_DIVISOR: u32 = 30;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct Leader {
    pub peer: Peer,
    pub ticket: Ticket,
}

pub(super) struct Finder {
    transport: Transport,
    settings: SubmitterSettings,
    last_seen: Mutex<Option<Leader>>,
    /// Shown to the ledger with each call, so that one which has lost its history halts.
    newest_header: Mutex<Option<SignedHeader>>,
    /// The newest failure, for the caller who gives up.
    trouble: Mutex<Option<String>>,
}

impl Finder {
    pub fn new(transport: Transport, settings: SubmitterSettings) -> Self {
        let (last_seen, newest_header, trouble) = Default::default();
        Self { transport, settings, last_seen, newest_header, trouble }
    }

    /// A leader, with a ticket for `id` that it issued during this call. Tries for ever.
    pub async fn find(&self, id: u64) -> Leader {
        let Some(known) = self.last_seen.lock().clone() else { return self.search(id, 0).await };
        let asked = async {
            match self.ask(&known.peer, id).await {
                Some(leader) => leader,
                None => self.search(id, 0).await,
            }
        };
        tokio::select! {
            biased;
            leader = asked => leader,
            leader = self.successor(&known, id) => leader,
        }
    }

    /// Ends when another term has a leader. A paused or cut-off leader closes no connection, so
    /// this is the only quick way to learn that its answer is not coming.
    pub async fn successor(&self, leader: &Leader, id: u64) -> Leader {
        sleep(self.settings.suspicion).await;
        self.search(id, leader.ticket.term + 1).await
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

    pub fn note_trouble(&self, peer: &Peer, error: &CallError) {
        *self.trouble.lock() = Some(format!("{}: {error}", peer.name()));
    }

    pub fn trouble(&self) -> String {
        self.trouble.lock().clone().unwrap_or_else(|| "no answer in time".into())
    }

    /// Asks every ledger node, each at its own pace, so that a silent one delays nobody.
    pub async fn search(&self, id: u64, least_term: u64) -> Leader {
        let began = Instant::now();
        let keep_asking = |peer: Peer| async move {
            loop {
                match self.ask(&peer, id).await {
                    Some(leader) if leader.ticket.term >= least_term => return leader,
                    _ => {
                        let pause = (began.elapsed() / PAUSE_DIVISOR).min(LONGEST_PAUSE);
                        sleep(pause.max(self.settings.retry_pause)).await;
                    }
                }
            }
        };
        let peers = self.transport.peers(Role::Ledger);
        let mut asking: FuturesUnordered<_> = peers.into_iter().map(keep_asking).collect();
        match asking.next().await {
            Some(leader) => leader,
            None => {
                *self.trouble.lock() = Some("the roster has no ledger node".into());
                std::future::pending().await
            }
        }
    }

    async fn ask(&self, peer: &Peer, id: u64) -> Option<Leader> {
        let term = self.last_seen.lock().as_ref().map(|leader| leader.ticket.term);
        let mut call = peer.post_json(TICKET_PATH, &TicketQuery { id, term }).repeatable();
        if let Some(seen) = self.newest_header() {
            call = call.header(SEEN_HEADER, seen.to_string());
        }
        let answer = call.timeout(self.settings.ticket_timeout).json::<Ticket>().await;
        let ticket = answer.inspect_err(|error| self.note_trouble(peer, error)).ok()?;
        let leader = Leader { peer: peer.clone(), ticket };
        let mut last_seen = self.last_seen.lock();
        if last_seen.as_ref().is_none_or(|seen| seen.ticket.term <= ticket.term) {
            *last_seen = Some(leader.clone());
        }
        Some(leader)
    }
}
