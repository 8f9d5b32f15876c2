//! The relay: takes each batch from a ledger node or another relay, and passes it to many
//! followers.
//!
//! Each slice is passed on as soon as it has been checked. A relay that is empty, or behind all that its
//! sources cache, starts at the newest batch.
//!
//! If the ledger signs a contradiction, the relay passes the header on, keeps the
//! evidence for its auditors to fetch, and follows no further while that file is there, restarts
//! included.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, pending, ready};
use parking_lot::Mutex;
use rootbook_io::{Host, Lane, Retry, reached};
use rootbook_protocol::{BatchNumber, Evidence, Form, Header, SignedHeader};
use rootbook_rpc::{Caller, Method, NodeStatus, Refusal, Request, Response, Role, Route, State};
use rootbook_rpc::{Peer, Transport, reply};
use rootbook_store::History;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub use crate::Settings;
use crate::seen::{NewestFence, answer_rollback_check};
use crate::{
    Beside, Chunks, CosignatureStore, DeltaCache, FeedClient, FeedError, FeedServer, LiveTrust,
    Pieces,
};
use crate::{Sources, WriteError, newest_headers, seen_header};

/// A relay that has heard of a batch more than this far past its own calls itself stale.
const FRESH_BATCHES: u64 = 2;
const EVIDENCE_PAUSE: Duration = Duration::from_secs(1);
const LED_ASTRAY: &str = "it holds batches that a key signed after it was retired: empty its data/";
/// The routes that show the archive's headers.
const WITH_HEADERS: [Route; 7] = [
    Route::Head,
    Route::Heads,
    Route::Newest,
    Route::Headers,
    Route::Handovers,
    Route::Batch,
    Route::Stream,
];

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("the relay cannot start: {0}")]
    Start(#[from] io::Error),
    #[error(transparent)]
    Archive(#[from] WriteError),
}

/// Runs until `shutdown`, or until its disk fails a sync.
pub async fn run(
    host: Host,
    transport: Transport,
    history: History,
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), RelayError> {
    let archive = DeltaCache::open_over(&host, settings.archive, history.clone()).await?;
    archive.require_ledger(trust.borrow().ledger)?;
    archive.set_floor(BatchNumber::MAX);
    host.metrics.start().lap("archive");
    reached!("start: the relay's archive is open");

    let beside =
        Beside { archive: archive.clone(), history: history.clone(), transport: transport.clone() };
    let cosignature_store =
        CosignatureStore::open_beside(beside, &host, trust.clone(), settings.cosignature_store)
            .await?;
    let ledgers =
        FeedClient::new(&host, transport.clone(), trust.clone(), Sources::Ledgers, settings.client);
    // A crash may have taken the files of batches that it had passed on, and left their headers.
    let data = host.disk.clone();
    match host.workers.run(Lane::Disk, move || newest_headers(&*data)).await {
        Ok(kept) => kept.iter().for_each(|signed| _ = ledgers.remember(signed)),
        Err(error) => tracing::warn!(%error, "cannot read its newest headers"),
    }
    let pieces = Arc::new(Proxy { ledgers: ledgers.clone(), requests: AtomicUsize::new(0) });
    let server = FeedServer::relaying(
        &host,
        archive.clone(),
        ledgers.clone(),
        cosignature_store.clone(),
        pieces,
        settings.server,
    );
    let has_halted = server.has_evidence_from(transport.name()).await.map_err(io::Error::other)?;
    let upstream = Mutex::new(if has_halted { Upstream::Halted } else { Upstream::OutOfTouch });
    let name = transport.name().into();
    let stale_source = Mutex::default();
    let relay = Arc::new(Relay {
        host: host.clone(),
        name,
        archive,
        ledgers,
        server,
        trust: trust.clone(),
        settings,
        upstream,
        stale_source,
        newest_fence: NewestFence::read(&host).await,
    });
    let port = transport.listen().await?;
    host.metrics.start().lap("cosignatures");
    host.metrics.start().end();
    reached!("start: the relay listens");

    let watched = relay.clone();
    let _answering = transport.vitals().answer_from(move || ready(watched.status()));

    let stop = shutdown.child_token();
    let answering = relay.clone();
    let answer = move |caller, request| answering.clone().answer(caller, request);
    let (written, ..) = tokio::join!(
        biased;
        relay.archive.run(stop.clone()).inspect(|_| stop.cancel()),
        stop.run_until_cancelled(relay.follow()),
        stop.run_until_cancelled(relay.spare_the_leader(&transport)),
        stop.run_until_cancelled(relay.watch_source(&transport)),
        stop.run_until_cancelled(relay.newest_fence.keep(&host)),
        port.serve(crate::StoreRoutes::before(history.clone(), Role::Relay, answer), stop.clone()),
        cosignature_store.run(stop.clone()),
        stop.run_until_cancelled(relay.archive.mend(&relay.ledgers)),
    );
    Ok(written?)
}

struct Relay {
    host: Host,
    name: String,
    archive: DeltaCache,
    ledgers: FeedClient,
    server: FeedServer,
    trust: LiveTrust,
    settings: Settings,
    upstream: Mutex<Upstream>,
    /// The relay that feeds this one, if it calls itself stale.
    stale_source: Mutex<Option<String>>,
    newest_fence: NewestFence,
}

/// How the relay stands with the node that feeds it.
#[derive(Clone)]
enum Upstream {
    OutOfTouch,
    Following(String),
    Halted,
    /// Its archive holds batches that a retired key signed past its last.
    LedAstray,
}

#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error(transparent)]
    Feed(#[from] FeedError),
    #[error(transparent)]
    Archive(#[from] WriteError),
}

impl Relay {
    /// Keeps the archive level with the ledger. After a contradiction it only serves what it has.
    async fn follow(&self) {
        if matches!(*self.upstream.lock(), Upstream::Halted) {
            return tracing::error!("halted for as long as its own evidence is in data/evidence");
        }
        let evidence = tokio::select! {
            biased;
            () = self.is_led_astray() => {
                *self.upstream.lock() = Upstream::LedAstray;
                self.server.end_streams();
                return tracing::error!("halted: {LED_ASTRAY}");
            }
            evidence = self.server.contradicted() => evidence,
            ended = self.follow_until_contradicted() => match ended {
                Some(evidence) => evidence,
                None => return,
            },
        };
        *self.upstream.lock() = Upstream::Halted;
        tracing::error!("halted: the ledger has signed a contradiction");
        let keep = || self.server.keep_evidence(&self.name, &evidence);
        if let Err(error) = keep().await {
            tracing::error!(%error, "cannot keep the evidence; will keep trying");
            let _only_success_ends_it = Retry::every(EVIDENCE_PAUSE).run(keep).await;
        }
    }

    /// Returns once the trust file has retired a key before a batch that it signed in this archive.
    async fn is_led_astray(&self) {
        let mut trust = self.trust.clone();
        loop {
            let keyring = trust.borrow_and_update().keyring();
            // A thief may have handed over to a key of their own.
            let handovers = self.archive.handovers().await.unwrap_or_default();
            let is_disowned = |signed: SignedHeader| {
                keyring.is_retired(signed.header.key_id) && keyring.check(&signed).is_err()
            };
            if handovers.into_iter().chain(self.archive.head().map(|it| it.signed)).any(is_disowned)
            {
                return;
            }
            if trust.changed().await.is_err() {
                return pending().await;
            }
        }
    }

    /// `None` if the archive has stopped.
    async fn follow_until_contradicted(&self) -> Option<Evidence> {
        let mut last = self.archive.head().map(|head| head.signed);
        loop {
            let interruption = match last {
                Some(last) => self.forward(last).await,
                None => match self.join().await {
                    Ok(joined) => self.forward(joined).await,
                    Err(interruption) => interruption,
                },
            };
            last = None;
            match interruption {
                Interruption::Feed(FeedError::Contradiction(evidence)) => return Some(evidence),
                Interruption::Archive(WriteError::Fork(headers)) => {
                    return Some(Evidence::Fork(headers));
                }
                Interruption::Archive(WriteError::Stopped(_)) => return None,
                Interruption::Feed(error) => tracing::debug!(%error, "joining at the newest batch"),
            }
            *self.upstream.lock() = Upstream::OutOfTouch;
            sleep(Duration::from_millis(self.settings.client.retry_ms)).await;
        }
    }

    /// Starts at the ledger's newest batch. Readers get the older ones from the store.
    async fn join(&self) -> Result<SignedHeader, Interruption> {
        let head = self.ledgers.head().await?;
        self.archive.append(self.ledgers.batch(head.batch(), Form::Open, None).await?).await?;
        tracing::info!(batch = head.batch().0, "joined the feed");
        Ok(head.signed)
    }

    /// Copies each batch after `last` into this relay's archive. It sends nothing itself: followers
    /// read the archive through `server/streams.rs`, even while a batch is still arriving.
    async fn forward(&self, last: SignedHeader) -> Interruption {
        let mut follower = self.ledgers.reading(Sources::Upstream).follow(last, Form::Open, None);
        let look_up = Duration::from_millis(self.settings.client.retry_ms.max(1));
        loop {
            let next = timeout(look_up, follower.next_so_far()).await;
            *self.upstream.lock() =
                follower.source().map_or(Upstream::OutOfTouch, Upstream::Following);
            match next {
                // A preview that forks is refused again, and reported, when it is appended.
                Ok(Ok(partial)) if !partial.has_arrived() => _ = self.archive.preview(&partial),
                Ok(Ok(batch)) => {
                    if let Err(error) = self.archive.append(batch).await {
                        return error.into();
                    }
                }
                Ok(Err(error)) => return error.into(),
                Err(_idle) => {}
            }
        }
    }

    /// The leader's link carries the exchange's answer, and the next batch's rows, just when a
    /// delta would fill it. The other nodes have the delta as well, and idle links.
    async fn spare_the_leader(&self, transport: &Transport) {
        let period = Duration::from_millis(self.settings.client.probe_ms.max(1)) * 2;
        let if_leading =
            async |node: Peer| match node.get(Route::Status.path()).timeout(period).json().await {
                Ok(NodeStatus { leader: true, .. }) => Ok(node.name().to_owned()),
                _ => Err(()),
            };
        loop {
            let nodes = transport.peers(Role::Ledger);
            if nodes.len() > 1 && Sources::is_ledger_fed(&transport.roster(), &self.name) {
                let answers = join_all(nodes.into_iter().map(if_leading)).await;
                // For a moment, one that is deposed may not know it.
                if let [leader] = &Vec::from_iter(answers.into_iter().flatten())[..] {
                    self.ledgers.spare(leader.clone());
                }
            }
            sleep(period).await;
        }
    }

    /// A relay goes on sending heartbeats when it has lost the ledger, so only its status tells.
    async fn watch_source(&self, transport: &Transport) {
        let period = Duration::from_millis(self.settings.client.probe_ms.max(1)) * 2;
        loop {
            let (upstream, mut stale) = (self.upstream.lock().clone(), None);
            if let Upstream::Following(source) = upstream
                && transport.roster().named(&source).is_some_and(|it| it.role == Role::Relay)
                && let Ok(NodeStatus { state: State::Stale, .. }) =
                    transport.peer(&source).get(Route::Status.path()).timeout(period).json().await
            {
                stale = Some(source);
            }
            *self.stale_source.lock() = stale;
            sleep(period).await;
        }
    }

    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        if request.method() == Method::GET && request.uri().path() == Route::Status.path() {
            return Ok(reply::json(&self.status()));
        }
        // A command may only be showing what it has just read from a ledger node's old disk.
        if let Some(seen) = seen_header(&request).filter(|_| caller.role != Role::Exchange) {
            self.pass_on(seen);
        }
        // A disk with a damaged batch is not an emptied one, and only the ledger can mend it.
        let damaged = || self.archive.header_of_damaged();
        let newest = || {
            let head = self.archive.head().map(|head| head.signed).or_else(damaged);
            head.into_iter().chain(self.ledgers.newest_seen()).max_by_key(|it| it.header.batch)
        };
        let has_stored = || self.archive.durable().borrow().is_some() || damaged().is_some();
        if let Some(answer) = answer_rollback_check(&request, has_stored, || false, newest) {
            return Ok(self.newest_fence.swap(caller.role, &request, answer));
        }
        let route = Route::find(request.method(), request.uri().path());
        if matches!(route, Ok((Route::Standby, _))) {
            return crate::Standby::answer(&self.host, &self.server, Vec::new(), ready(None)).await;
        } else if route.is_ok_and(|(route, _)| WITH_HEADERS.contains(&route))
            && self.may_be_misled()
        {
            return Err(Refusal::unavailable("this relay's batches may be a thief's"));
        }
        self.server.handle(caller, request).await
    }

    /// A stolen key's headers are trusted up to its last batch, so a caller cannot tell a thief's.
    /// Only a chain that goes on to the next key is known to be the ledger's.
    fn may_be_misled(&self) -> bool {
        let upstream = self.upstream.lock().clone();
        let is_unconfirmed = |head: &Header| {
            (matches!(upstream, Upstream::Halted) || !head.hands_over())
                && self.trust.borrow().keyring().is_stolen(head.key_id)
        };
        matches!(upstream, Upstream::LedAstray)
            || self.archive.head().is_some_and(|head| is_unconfirmed(head.header()))
    }

    /// Auditors never call ledger nodes, so a relay shows the ledger what they have seen.
    fn pass_on(&self, seen: SignedHeader) {
        let newest = self.ledgers.newest_seen().map(|newest| newest.header.batch);
        if newest < Some(seen.header.batch) && self.ledgers.keyring().check(&seen).is_ok() {
            let _its_auditor_finds_a_fork_too = self.ledgers.remember(&seen);
        }
    }

    fn status(&self) -> NodeStatus {
        let head = self.archive.head().map(|head| head.signed.header);
        let heard =
            self.ledgers.newest_seen().map_or(BatchNumber::GENESIS, |signed| signed.header.batch);
        let upstream = self.upstream.lock().clone();
        let source = match &upstream {
            Upstream::Following(source) => Some(source.to_string()),
            _ => None,
        };
        let (state, detail) = match (upstream, head) {
            (Upstream::Halted, _) => {
                (State::Halted, "the ledger signed a contradiction: see data/evidence".into())
            }
            (Upstream::LedAstray, _) => (State::Halted, LED_ASTRAY.into()),
            (_, None) => (State::Joining, "waiting for a ledger node".into()),
            _ if self.archive.is_full() => (State::Stale, "its disk does not keep up".into()),
            (Upstream::OutOfTouch, _) => (State::Stale, "no ledger node answers".into()),
            (Upstream::Following(_), Some(head)) if heard > head.batch + FRESH_BATCHES => {
                (State::Stale, format!("catching up to batch {heard}"))
            }
            (Upstream::Following(source), _)
                if self.stale_source.lock().as_ref() == Some(&source) =>
            {
                (State::Stale, format!("following {source}, which is stale"))
            }
            (Upstream::Following(source), _) => (State::Ready, format!("following {source}")),
        };
        let accusation = self.server.accusation().filter(|_| state == State::Ready);
        NodeStatus {
            batch: head.map(|head| head.batch),
            root: head.map(|head| head.post_root.to_hex()),
            id: head.map(|head| head.id),
            time_ms: head.map(|head| head.time_ms),
            source,
            detail: self.archive.trouble().or(accusation).or(Some(detail)),
            ..NodeStatus::new(&self.name, Role::Relay, state)
        }
    }
}

/// Passes pieces through from the ledger nodes in turn, so that a follower that was sent a bad one
/// has only to ask again.
struct Proxy {
    ledgers: FeedClient,
    requests: AtomicUsize,
}

impl Pieces for Proxy {
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        let turn = self.requests.fetch_add(1, Ordering::Relaxed);
        async move { Ok(self.ledgers.piece(form, slice, turn).await?.chunks) }.boxed()
    }
}
