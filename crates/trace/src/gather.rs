//! Fetches every server's notes, and moves them to the caller's own clock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use rootbook_io::trace::{Micros, Note, Page, Stage};
use rootbook_rpc::{Member, Role, Route, Transport};
use tokio::time::timeout;

/// All servers are asked at once, so this bounds the whole.
const TIMEOUT: Duration = Duration::from_secs(2);
const MOST_PAGE_BYTES: usize = 32 << 20;
/// The first may include dialling, which takes longer one way than the other.
const CLOCK_READINGS: usize = 3;

/// Whose notes to fetch from the feed servers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Auditors {
    /// Of the one whose cosignature made them enough.
    Decider,
    All,
}

pub struct Gathered {
    pub batches: BTreeMap<u64, Notes>,
    /// The servers that gave no notes.
    pub silent: Vec<String>,
    /// The newest batch that any feed server saw cosigned.
    pub newest_cosigned: Option<u64>,
    /// When the asking began, by the caller's clock.
    pub asked_us: Micros,
}

/// All that is known of one batch, by server.
#[derive(Clone, Debug, Default)]
pub struct Notes {
    pub servers: BTreeMap<String, Noted>,
    /// How many ledger nodes there are, whether or not they have a note.
    pub ledger_nodes: usize,
}

#[derive(Clone, Debug)]
pub struct Noted {
    pub role: Role,
    /// Whether auditors give it their cosignatures.
    pub is_feed_server: bool,
    pub note: Note,
}

/// Each server gives its newest [`rootbook_rpc::MOST_NOTES`] within `range`.
pub async fn gather(
    transport: &Transport,
    range: RangeInclusive<u64>,
    auditors: Auditors,
) -> Gathered {
    let roster = transport.roster();
    let asked_us = transport.tracer().now();
    let (from, to) = range.into_inner();
    let all_auditors = auditors == Auditors::All;
    let path = format!("{}?from={from}&to={to}&all_auditors={all_auditors}", Route::Trace.path());
    let roles = [Role::Ledger, Role::Relay, Role::Prover];
    let servers = Vec::from_iter(roles.into_iter().flat_map(|role| roster.with_role(role)));
    let pages =
        join_all(servers.iter().map(|server| timeout(TIMEOUT, ask(transport, server, &path))));

    let mut gathered =
        Gathered { batches: BTreeMap::new(), silent: Vec::new(), newest_cosigned: None, asked_us };
    let mut ahead_now = BTreeMap::new();
    for (server, page) in servers.iter().zip(pages.await) {
        let Ok(Some((page, ahead))) = page else {
            gathered.silent.push(server.name.clone());
            continue;
        };
        ahead_now.insert(server.name.clone(), ahead);
        gathered.newest_cosigned = gathered.newest_cosigned.max(page.newest_cosigned);
        let is_feed_server = roster.feed_servers().any(|it| it.name == server.name);
        for note in page.notes {
            let notes = gathered.batches.entry(note.batch).or_default();
            notes
                .servers
                .insert(server.name.clone(), Noted { role: server.role, is_feed_server, note });
        }
    }
    for notes in gathered.batches.values_mut() {
        notes.ledger_nodes = roster.with_role(Role::Ledger).count();
        // A caller that has been asking for a while knows the clocks as they were at the time.
        let ahead_then = |(name, noted): (&String, &Noted)| {
            let last = noted.note.marks.values().map(|mark| mark.at_us - ahead_now[name]).max();
            let reading = last.and_then(|at| transport.tracer().clock_at(name, at));
            (name.clone(), reading.map_or(ahead_now[name], |reading| reading.ahead))
        };
        notes.move_to_one_clock(&notes.servers.iter().map(ahead_then).collect());
    }
    gathered
}

/// Also gives how far the server's clock is ahead.
async fn ask(transport: &Transport, server: &Member, path: &str) -> Option<(Page, Micros)> {
    let peer = transport.peer(&server.name);
    for _ in 0..CLOCK_READINGS {
        peer.round_trip().await.ok()?;
    }
    let page = serde_json::from_slice(&peer.get(path).bytes(MOST_PAGE_BYTES).await.ok()?).ok()?;
    Some((page, transport.tracer().clock_of(&server.name)?.ahead))
}

impl Notes {
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (&str, &Note)> + Clone {
        let servers = self.servers.iter().filter(move |(_, noted)| noted.role == role);
        servers.map(|(name, noted)| (name.as_str(), &noted.note))
    }

    /// The ledger node that took the close from the exchange.
    pub fn leader(&self) -> Option<(&str, &Note)> {
        let led =
            self.with_role(Role::Ledger).filter(|(_, note)| note.at(Stage::Received).is_some());
        led.max_by_key(|(_, note)| note.at(Stage::Received))
    }

    /// Clocks drift, by tens of milliseconds an hour if nothing sets them, so what the caller `measured` may
    /// not fit an old batch. It places the leader. The others go by what followers measured at the time.
    pub(crate) fn move_to_one_clock(&mut self, measured: &BTreeMap<String, Micros>) {
        let mut ahead = BTreeMap::new();
        if let Some((name, _)) = self.leader().or(self.with_role(Role::Ledger).next()) {
            ahead.insert(name.to_owned(), measured[name]);
        }
        let mut followers = Vec::from_iter(self.with_role(Role::Relay));
        // The nearest has measured best.
        followers.sort_by_key(|(_, note)| note.round_trip_us.unwrap_or(Micros::MAX));
        for (name, note) in followers.into_iter().chain(self.with_role(Role::Prover)) {
            let through = |(peer, theirs): (&String, &Micros)| Some(ahead.get(peer)? - theirs);
            let Some(own) = note.ahead_us.iter().find_map(through) else { continue };
            ahead.insert(name.to_owned(), own);
            for (peer, theirs) in &note.ahead_us {
                ahead.entry(peer.clone()).or_insert(own + theirs);
            }
        }
        for (name, noted) in &mut self.servers {
            noted.note.shift(-ahead.get(name).unwrap_or(&measured[name]));
        }
    }
}
