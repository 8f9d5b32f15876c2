//! The store, read through whichever node answers.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use parking_lot::Mutex;
use rootbook_objects::{Creation, Objects, StoreError, StoreErrorKind, async_trait, check_name};
use rootbook_rpc::{Call, CallError, Peer, Reply, Role, Route, StatusCode, Transport};
use rootbook_store::Name;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use super::ranges::{self, MOST_ANSWER_BYTES, MOST_RANGE_BYTES, MOST_RANGES, Piece};
use super::{MOST_BYTES, MOST_NAMES, Page, UNREADABLE};

/// In order of preference. Roots wait for ledger nodes.
const SERVING_ROLES: [Role; 3] = [Role::Relay, Role::Prover, Role::Ledger];
/// Each takes a connection, of the 256 that all of a member's processes share at a node.
const CALLS_AT_ONCE: usize = 64;
const PIECES_AT_ONCE: usize = 4;
/// Most objects that are read whole are smaller, and a node sets room aside for all that is asked.
const FIRST_PIECE_BYTES: u64 = (1 << 20) - 1;
/// With no start of an answer for this long, the next node is asked too.
const HEDGE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(20);
/// For this long, a node that failed or was outrun is asked last.
const DISFAVOUR: Duration = Duration::from_secs(10);

/// It has only the history's objects, and cannot be written.
pub struct ServedStore {
    transport: Transport,
    roles: &'static [Role],
    calls: Semaphore,
    /// Small reads that have no call yet, by their tickets.
    waiting: Mutex<BTreeMap<u64, Waiting>>,
    next_ticket: AtomicU64,
    last_failures: Mutex<HashMap<String, Instant>>,
}

type Waiting = (Piece, oneshot::Sender<Option<Bytes>>);

impl ServedStore {
    pub fn new(transport: Transport) -> Self {
        Self {
            transport,
            roles: &SERVING_ROLES,
            calls: Semaphore::new(CALLS_AT_ONCE),
            waiting: Mutex::default(),
            next_ticket: AtomicU64::new(0),
            last_failures: Mutex::default(),
        }
    }

    pub fn only_ledger_nodes(self) -> Self {
        Self { roles: &[Role::Ledger], ..self }
    }

    /// An edition of the policy that exists, and is seldom far from the newest.
    pub async fn recent_edition(&self) -> Result<u64, StoreError> {
        self.ask(Route::StoredEdition.path(), Reply::json).await
    }

    fn servers(&self) -> Vec<Peer> {
        let mut servers =
            Vec::from_iter(self.roles.iter().flat_map(|&role| self.transport.peers(role)));
        let mut last_failures = self.last_failures.lock();
        last_failures.retain(|_, failed| failed.elapsed() < DISFAVOUR);
        servers.sort_by_key(|server| last_failures.contains_key(server.name()));
        servers
    }

    async fn ask<T, F>(&self, path: &str, read: impl Fn(Reply) -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        let _turn = self.calls.acquire().await;
        self.call(|server| server.get(path), read).await
    }

    /// The caller has a turn.
    async fn call<T, F>(
        &self,
        make: impl Fn(&Peer) -> Call,
        read: impl Fn(Reply) -> F,
    ) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        let servers = self.servers();
        let mut unasked = servers.iter().enumerate();
        let mut asked = FuturesUnordered::new();
        let mut causes = Vec::new();
        loop {
            if let Some((place, server)) = unasked.next() {
                let call = make(server).timeout(TIMEOUT);
                asked.push(async move { (place, call.send().await) });
            }
            let (place, answer) = match timeout(HEDGE, asked.next()).await {
                Ok(Some((place, Ok(reply)))) => (place, read(reply).await),
                Ok(Some((place, Err(error)))) => (place, Err(error)),
                Ok(None) => break,
                Err(_silence) => continue,
            };
            match answer {
                Ok(answer) => {
                    let passed = servers[..place].iter().map(|server| server.name().to_owned());
                    self.last_failures.lock().extend(passed.map(|name| (name, Instant::now())));
                    return Ok(answer);
                }
                Err(error) => causes.push((servers[place].name(), error)),
            }
        }
        if let Some((name, error)) = causes.iter().find(|it| it.1.status() == Some(UNREADABLE)) {
            return Err(StoreError::new(StoreErrorKind::Unreadable, format!("{name}: {error}")));
        }
        // One that tried its store knows most.
        causes.sort_by_key(|(_, error)| error.status() != Some(StatusCode::SERVICE_UNAVAILABLE));
        Err(StoreError::unreachable(match causes.first() {
            Some((name, error)) => format!("no node could read it: {name}: {error}"),
            None => "the roster has no node that offers it".to_owned(),
        }))
    }

    async fn piece(&self, name: &str, from: u64, count: u64) -> Result<Option<Bytes>, StoreError> {
        self.ask(&path_of(name, from, count), |reply| read_piece(reply, count as usize)).await
    }

    /// While every call is taken, the next to get one takes others' reads along. Nobody relies on
    /// that: a reader that is left without an answer makes its own call.
    async fn small_piece(&self, own: Piece) -> Result<Option<Bytes>, StoreError> {
        let (sender, answer) = oneshot::channel();
        let ticket = self.next_ticket.fetch_add(1, Relaxed);
        self.waiting.lock().insert(ticket, (own.clone(), sender));
        let turn = self.calls.acquire().await;
        let shared = self.take_waiting(ticket);
        if shared.len() == 1 {
            let path = path_of(&own.name, own.from, own.count);
            return self.call(|it| it.get(&path), |it| read_piece(it, own.count as usize)).await;
        }
        let (pieces, senders): (Vec<_>, Vec<_>) = shared.into_iter().unzip();
        let make =
            |server: &Peer| server.post_json(Route::StoredRanges.path(), &pieces).repeatable();
        let count = pieces.len();
        if count > 0
            && let Ok(found) = self.call(make, |reply| read_ranges(reply, count)).await
        {
            senders.into_iter().zip(found).for_each(|(sender, piece)| _ = sender.send(piece));
        } else {
            drop(senders);
        }
        drop(turn);
        match timeout(HEDGE, answer).await {
            Ok(Ok(found)) => Ok(found),
            _ => self.piece(&own.name, own.from, own.count).await,
        }
    }

    /// The read with this ticket and those that have waited longest, unless another call has taken it.
    fn take_waiting(&self, ticket: u64) -> Vec<Waiting> {
        let mut waiting = self.waiting.lock();
        let Some(own) = waiting.remove(&ticket) else { return Vec::new() };
        let others = std::iter::from_fn(|| waiting.pop_first()).map(|(_, other)| other);
        let wanted = others.filter(|(_, sender)| !sender.is_closed());
        [own].into_iter().chain(wanted).take(MOST_RANGES).collect()
    }

    async fn pieces(
        &self,
        name: &str,
        range: Range<u64>,
        at_once: usize,
    ) -> Result<Option<Bytes>, StoreError> {
        let end = range.end;
        let mut pieces = stream::iter(range.step_by(MOST_BYTES as usize))
            .map(|from| self.piece(name, from, MOST_BYTES.min(end - from)))
            .buffered(at_once);
        let mut joined = Vec::new();
        while let Some(piece) = pieces.next().await {
            let Some(piece) = piece? else { return Ok(None) };
            joined.extend_from_slice(&piece);
            if (piece.len() as u64) < MOST_BYTES {
                break;
            }
        }
        Ok(Some(joined.into()))
    }
}

fn path_of(name: &str, from: u64, count: u64) -> String {
    format!("{}?name={name}&from={from}&count={count}", Route::StoredObject.path())
}

async fn read_ranges(reply: Reply, count: usize) -> Result<Vec<Option<Bytes>>, CallError> {
    let answer = read_piece(reply, MOST_ANSWER_BYTES).await?.unwrap_or_default();
    ranges::decode(&answer, count).map_err(|error| CallError::Malformed(error.to_string()))
}

/// A far link may take long over a piece, so only silence ends it.
async fn read_piece(mut reply: Reply, count: usize) -> Result<Option<Bytes>, CallError> {
    if reply.status() == StatusCode::NO_CONTENT {
        return Ok(None);
    }
    let mut piece = Vec::new();
    while let Some(chunk) = reply.chunk(TIMEOUT).await? {
        piece.extend_from_slice(&chunk);
        if piece.len() > count {
            return Err(CallError::Malformed(format!("over {count} bytes")));
        }
    }
    Ok(Some(piece.into()))
}

fn read_only() -> StoreError {
    StoreError::new(StoreErrorKind::Denied, "nodes offer it only for reading")
}

#[async_trait]
impl Objects for ServedStore {
    async fn create(&self, _: &str, _: Bytes) -> Result<Creation, StoreError> {
        Err(read_only())
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        match self.read_range(name, 0..FIRST_PIECE_BYTES).await? {
            Some(first) if first.len() as u64 == FIRST_PIECE_BYTES => {
                let rest = self.pieces(name, FIRST_PIECE_BYTES..u64::MAX, 1).await?;
                Ok(rest.map(|rest| [first, rest].concat().into()))
            }
            whole => Ok(whole),
        }
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        check_name(name)?;
        match range.end.saturating_sub(range.start) {
            count if count <= MOST_RANGE_BYTES => {
                self.small_piece(Piece { name: name.into(), from: range.start, count }).await
            }
            count @ ..=MOST_BYTES => self.piece(name, range.start, count).await,
            _ => self.pieces(name, range, PIECES_AT_ONCE).await,
        }
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        let folders = if prefix.is_empty() { &Name::TOP_FOLDERS[..] } else { &[prefix] };
        let route = Route::StoredNames.path();
        let mut names = Vec::new();
        for folder in folders {
            let mut more_after = Some(after.unwrap_or(folder).to_owned());
            while let Some(after) = more_after.filter(|_| names.len() < limit) {
                let count = MOST_NAMES.min(limit - names.len());
                let path = format!("{route}?prefix={folder}&after={after}&count={count}");
                let page: Page = self.ask(&path, Reply::json).await?;
                names.extend(page.names);
                more_after = page.more_after;
            }
        }
        Ok(names)
    }

    async fn remove(&self, _: &str) -> Result<(), StoreError> {
        Err(read_only())
    }
}
