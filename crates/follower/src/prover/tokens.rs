//! Where links expire, a user's tags are answered only with a token that covers them.
//!
//! The keys that check tokens come from the ledger nodes, and are kept for a start while those are down.
//! A server that has none then asks the other proof servers.
//! They open no token, so this server still learns no account. `journal/expiring-links.md` has the design.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rootbook_io::{Clock, Host, Retry};
use rootbook_protocol::{DayKey, Tag, Token, TokenAnswer, TokenRequest};
use rootbook_rpc::{Call, CallError, LinkTerms, Peer, Refusal, Request, Response, Role, Route};
use rootbook_rpc::{StatusCode, Transport, declared_bytes, read_json, reply};
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::prover::checked_file;
use crate::prover::gate::Gate;
use crate::prover::link_ages::{GET_ANOTHER, LinkAges};
use crate::prover::link_lease::{LEDGER_PATIENCE, LinkLease};

const KEYS_FILE: &str = "link-keys";
const RENEW_EVERY: Duration = Duration::from_secs(3600);
/// The first requests after links begin to expire wait so long for the keys.
const KEYS_WAIT: Duration = Duration::from_secs(1);

/// A question to a ledger node holds up this server's next for so long, so that no crowd takes the
/// processors that roots need.
const A_QUESTION: Duration = Duration::from_millis(1);
const AN_ASSET: Duration = Duration::from_micros(10);
/// Timers are coarser than those, so a turn that comes late is made up for.
const SLACK: Duration = Duration::from_millis(5);
const QUESTIONS_AT_ONCE: usize = 128;
const SMALL_BODY_BYTES: u64 = 2048;

type Keys = BTreeMap<u64, DayKey>;

pub struct Tokens {
    pub ages: LinkAges,
    pub lease: LinkLease,
    transport: Transport,
    clock: Arc<dyn Clock>,
    keys: watch::Sender<Keys>,
    questions: Gate,
    /// Apart from those, since anybody can begin one.
    large_bodies: Gate,
    next_turn: Mutex<Instant>,
    /// Counts the ledger nodes that have failed, so that the next call begins with another.
    failures: AtomicUsize,
}

impl Tokens {
    pub fn new(host: &Host, transport: Transport) -> Self {
        Self {
            ages: LinkAges::new(host),
            lease: LinkLease::new(transport.clone()),
            transport,
            clock: host.clock.clone(),
            keys: watch::Sender::default(),
            questions: Gate::new(QUESTIONS_AT_ONCE, "requests for tokens"),
            large_bodies: Gate::new(QUESTIONS_AT_ONCE, "large requests for tokens"),
            next_turn: Mutex::new(Instant::now()),
            failures: AtomicUsize::new(0),
        }
    }

    /// Every route that takes tags calls this before it uses them.
    pub async fn require(&self, token: Option<&Token>, tags: &[Tag]) -> Result<(), Refusal> {
        let Some(terms) = self.transport.record_sync().link_terms() else { return Ok(()) };
        let token = token.ok_or_else(|| {
            Refusal::unauthorized(format!(
                "links now expire, and this one came with no token: {GET_ANOTHER}. A saved page or a \
                 program from before links could expire needs upgrading too"
            ))
        })?;
        let key = self.key_if_current(token, terms).await?;
        match token.covers(&key, tags) {
            true => Ok(()),
            false if token.is_genuine(&key) => {
                Err(Refusal::forbidden("the token is for other assets, or for another account"))
            }
            false => Err(not_issued()),
        }
    }

    /// `POST /v1/tokens`: a token for other assets of the same account, which ends no later.
    pub async fn answer(&self, request: Request) -> Result<Response, Refusal> {
        let is_large = declared_bytes(&request).is_none_or(|bytes| bytes > SMALL_BODY_BYTES);
        let _unread = is_large.then(|| self.large_bodies.enter()).transpose()?;
        let asked: TokenRequest = read_json(request, TokenRequest::MAX_BYTES).await?;
        asked.validate().map_err(Refusal::bad_request)?;
        let Some(terms) = self.transport.record_sync().link_terms() else {
            return Ok(reply::json(&TokenAnswer { token: asked.token }));
        };
        if !asked.token.is_genuine(&self.key_if_current(&asked.token, terms).await?) {
            return Err(not_issued());
        }
        let _under_way = self.questions.enter()?;
        self.await_turn(A_QUESTION + AN_ASSET * asked.assets.len() as u32).await;
        match self.ask::<TokenAnswer>(|node| node.post_json(Route::Token.path(), &asked)).await {
            Ok(answer) => Ok(reply::json(&answer)),
            Err(error) if error.status() == Some(StatusCode::UNAUTHORIZED) => Err(not_issued()),
            Err(_) => Err(Refusal::unavailable(
                "no ledger node answers, so for now a link shows only the assets that it names",
            )),
        }
    }

    async fn await_turn(&self, cost: Duration) {
        let mut next = self.next_turn.lock().await;
        sleep_until(*next).await;
        *next = (*next + SLACK).max(Instant::now()) + cost - SLACK;
    }

    async fn key_if_current(&self, token: &Token, terms: LinkTerms) -> Result<DayKey, Refusal> {
        let held = || self.keys.borrow().get(&token.day()).copied();
        let key = async {
            self.lease.require_for(self.ages.of_current(token.issued_ms(), terms).await?)?;
            if held().is_none() {
                drop(self.keys.subscribe().wait_for(|keys| keys.contains_key(&token.day())).await);
            }
            Ok::<_, Refusal>(held())
        };
        Box::pin(timeout(KEYS_WAIT, key)).await.unwrap_or(Ok(None))?.ok_or_else(no_key)
    }

    /// For the server's status.
    pub fn trouble(&self) -> Option<String> {
        let terms = self.transport.record_sync().link_terms()?;
        self.ages.trouble(terms).or_else(|| self.lease.trouble())
    }

    async fn ask<T: DeserializeOwned>(&self, call: impl Fn(&Peer) -> Call) -> Result<T, CallError> {
        let nodes = self.transport.peers(Role::Ledger);
        let first = self.failures.load(Relaxed);
        let mut failure = Refusal::unavailable("there is no ledger node").into();
        for turn in first..first + nodes.len() {
            let call = call(&nodes[turn % nodes.len()]).repeatable().timeout(LEDGER_PATIENCE);
            match call.json().await {
                Err(error) if error.status() != Some(StatusCode::UNAUTHORIZED) => failure = error,
                answer => return answer,
            }
            self.failures.fetch_max(turn + 1, Relaxed);
        }
        Err(failure)
    }

    /// For the other proof servers.
    pub fn keys(&self) -> Response {
        reply::json(&*self.keys.borrow())
    }

    /// Whether a balancer should send users here.
    pub fn require_keys(&self) -> Result<(), Refusal> {
        let do_expire = self.transport.record_sync().link_terms().is_some();
        if do_expire && self.keys.borrow().is_empty() { Err(no_key()) } else { Ok(()) }
    }

    /// They are not saved, and a ledger node's replace them.
    async fn borrow_keys(&self) {
        let today = self.clock.unix_ms() / Token::DAY_MS;
        let others = self.transport.peers(Role::Prover).into_iter();
        for other in others.filter(|other| other.name() != self.transport.name()) {
            if self.keys.borrow().contains_key(&today) {
                return;
            }
            let call = other.get(Route::LinkKeys.path()).timeout(LEDGER_PATIENCE);
            let mut theirs: Keys = call.json().await.unwrap_or_default();
            theirs.extend(self.keys.borrow().clone());
            self.keys.send_replace(theirs);
        }
    }

    /// A server holds no key until links expire.
    pub async fn keep_keys(&self, host: &Host) -> Infallible {
        self.transport.record_sync().until_links_expire().await;
        // A damaged key would have every link of its day called false.
        let mut saved: Keys = checked_file::read(host, KEYS_FILE).await.unwrap_or_default();
        self.keys.send_replace(saved.clone());
        let mut retry = Retry::doubling(Duration::from_millis(100), Duration::from_secs(2));
        loop {
            let Ok(given) = self.ask::<Keys>(|node| node.get(Route::LinkKeys.path())).await else {
                self.borrow_keys().await;
                retry.pause().await;
                continue;
            };
            let today = self.clock.unix_ms() / Token::DAY_MS;
            let is_current = given.contains_key(&today) && given.contains_key(&(today + 1));
            let mut keys = self.keys.borrow().clone();
            keys.retain(|day, _| day + Token::LONGEST_DAYS >= today);
            keys.extend(given);
            self.keys.send_replace(keys.clone());
            if saved != keys {
                match checked_file::write(host, KEYS_FILE, &keys).await {
                    Ok(()) => saved = keys,
                    Err(error) => tracing::warn!(%error, "cannot save the keys that check links"),
                }
            }
            if is_current {
                retry.reset();
                sleep(RENEW_EVERY).await;
            } else {
                // That node's clock is wrong, and the next one's may be right.
                self.failures.fetch_add(1, Relaxed);
                retry.pause().await;
            }
        }
    }
}

fn no_key() -> Refusal {
    Refusal::unavailable("no ledger node has given this server the key to check that link")
}

fn not_issued() -> Refusal {
    Refusal::unauthorized(format!("this link is damaged, or is not this exchange's: {GET_ANOTHER}"))
}
