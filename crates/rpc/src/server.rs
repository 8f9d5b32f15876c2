//! The members' port.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use http::HeaderValue;
use http::header::CONNECTION;
use parking_lot::Mutex;
use rootbook_io::{Listener, Stream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::connection::{Http, accept_all, listen, speak_http, turn_away};
use crate::guarded::Guarded;
use crate::slots::{Newcomer, Slots};
use crate::traces;
use crate::{Limits, Member, PortKind, Probe, Refusal, Request, Response, Role, Route, Transport};

/// The member that sent a request, as the roster lists it.
pub type Caller = Arc<Member>;

const HTTP: Http = Http { buffer_bytes: 512 * 1024 };
/// Short, since a member's idle connections do not make way for others.
const IDLE_TIMEOUT_MS: u64 = 30_000;
/// The last quarter of a port is for members that hold fewer connections than this.
const FEW_CONNECTIONS: usize = 8;
/// How many callers that the roster lacks may be offering one. Any more are refused unheard.
const STRANGERS_AT_ONCE: usize = 4;
const MAX_KEY_REQUEST_BYTES: usize = 16 << 10;
const STRANGER_PATIENCE: Duration = Duration::from_secs(5);

/// A bound port, from [`Transport::listen`].
pub struct Server {
    listener: Box<dyn Listener>,
    transport: Transport,
    limits: Limits,
    kind: PortKind,
    copied: Option<Role>,
}

impl Transport {
    /// Binds this member's address.
    pub async fn listen(&self) -> io::Result<Server> {
        let listener = listen(&**self.network(), &self.own_address()?).await?;
        let limits = Limits { idle_timeout_ms: IDLE_TIMEOUT_MS, ..Limits::default() };
        Ok(Server {
            listener,
            transport: self.clone(),
            limits,
            kind: PortKind::Usual,
            copied: None,
        })
    }
}

impl Server {
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// A worker's port admits fewer callers to some routes.
    pub fn with_kind(self, kind: PortKind) -> Self {
        Self { kind, ..self }
    }

    /// A member of this role may hold half of the port, since its many copies share one key.
    pub fn with_room_for_copies_of(self, role: Role) -> Self {
        Self { copied: Some(role), ..self }
    }

    pub fn port(&self) -> io::Result<u16> {
        self.listener.port()
    }

    /// Serves until `shutdown`. The handler gets only the requests that [`Route`] allows.
    ///
    /// A handler's future is dropped if its caller hangs up or is revoked,
    /// so work that must finish belongs in a task of its own.
    pub async fn serve<H, F>(self, handler: H, shutdown: CancellationToken)
    where
        H: Fn(Caller, Request) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, Refusal>> + Send + 'static,
    {
        let Self { listener, transport, limits, kind, copied } = self;
        let mut slots = Slots::new(limits.connections, listener.room());
        let limits = Limits { connections: slots.count(), ..limits };
        let strangers = Semaphore::new(STRANGERS_AT_ONCE);
        let port = Arc::new(Port {
            transport,
            limits,
            kind,
            copied,
            handler,
            slots: Mutex::default(),
            strangers,
        });
        let serve = |stream, room| port.clone().serve_connection(stream, room);
        accept_all(&*listener, &mut slots, limits, &shutdown, serve).await.shutdown().await;
    }
}

struct Port<H> {
    transport: Transport,
    limits: Limits,
    kind: PortKind,
    copied: Option<Role>,
    handler: H,
    /// Each of a member's connections holds a clone of its entry.
    slots: Mutex<BTreeMap<String, Arc<()>>>,
    strangers: Semaphore,
}

impl<H, F> Port<H>
where
    H: Fn(Caller, Request) -> F,
    F: Future<Output = Result<Response, Refusal>>,
{
    async fn serve_connection(self: Arc<Self>, stream: Guarded, room: Result<Newcomer, Refusal>) {
        let handshake = timeout(self.limits.handshake_timeout(), self.transport.identify(stream));
        let (stream, member) = match handshake.await {
            Ok(Ok(identified)) => identified,
            Ok(Err(error)) => return tracing::debug!(%error, "a handshake failed"),
            Err(_) => return tracing::debug!("a handshake timed out"),
        };
        if member.is_none()
            && room.is_ok()
            && let Ok(_turn) = self.strangers.try_acquire()
        {
            return self.hear_stranger(stream).await;
        }
        let (caller, _slot) = match room.and_then(|_newcomer| self.admit(member)) {
            Ok(admitted) => admitted,
            Err(refusal) => return turn_away(stream, self.counted(refusal)).await,
        };
        let handler =
            |request| self.answer(&caller, request).map_err(|refusal| self.counted(refusal));
        tokio::select! {
            biased;
            () = self.transport.revoked(&caller) => {
                tracing::info!(member = caller.name, "closed a revoked member's connection");
            }
            () = speak_http(stream, self.limits, HTTP, handler) => {}
        }
    }

    /// This node's folder may have been put back to before the caller joined. So a roster is taken
    /// from anybody, as it counts only by its signature. The answer is a refusal all the same.
    /// Only a token gets a stranger anything else.
    async fn hear_stranger(&self, stream: impl Stream + 'static) {
        let handler = async |request: Request| {
            match Route::find(request.method(), request.uri().path()) {
                Ok((Route::OfferRoster, _)) => {
                    let _not_for_a_stranger_to_know =
                        self.transport.roster_sync().answer(request).await;
                }
                Ok((Route::Join, _)) => return self.answer_about_keys(Route::Join, request).await,
                _ => {}
            }
            let mut response = self.counted(not_listed()).into_response();
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            Ok(response)
        };
        let talk = speak_http(stream, self.limits, HTTP, handler);
        let _best_effort = timeout(STRANGER_PATIENCE, talk).await;
    }

    async fn answer(&self, caller: &Caller, request: Request) -> Result<Response, Refusal> {
        let (route, params) = Route::find(request.method(), request.uri().path())?;
        route.admit(params, self.kind, caller, &self.transport.roster())?;
        let vitals = self.transport.vitals();
        let tracer = self.transport.tracer();
        match route {
            Route::Roster | Route::OfferRoster => {
                self.transport.roster_sync().answer(request).await
            }
            Route::Records
            | Route::OfferRecords
            | Route::ProposeRecord
            | Route::ShutOuts
            | Route::OfferShutOut => {
                self.transport.record_sync().answer(route, caller.role, request).await
            }
            Route::NextKey | Route::Certificate | Route::NextSigningKey => {
                self.answer_about_keys(route, request).await
            }
            Route::Health => Ok(traces::with_clock(tracer, vitals.answer(Probe::Health).await?)),
            Route::Trace => traces::answer(tracer, &request),
            Route::Readiness => vitals.answer(Probe::Readiness).await,
            Route::Metrics => vitals.answer(Probe::Metrics).await,
            Route::Status => {
                let status = (self.handler)(caller.clone(), request).await?;
                Ok(self.transport.record_sync().with_refusal(status))
            }
            Route::Head | Route::Stream if caller.role == Role::Prover => {
                Box::pin(self.require_to_know_of_links(caller)).await?;
                (self.handler)(caller.clone(), request).await
            }
            _ => (self.handler)(caller.clone(), request).await,
        }
    }

    /// A proof server that follows no records would show new balances to links that have ended. With
    /// no head it never opens its users' port.
    async fn require_to_know_of_links(&self, prover: &Caller) -> Result<(), Refusal> {
        const PATIENCE: Duration = Duration::from_millis(500);
        if self.transport.record_sync().link_terms().is_some()
            && self.transport.peer(&prover.name).follows_no_records(PATIENCE).await
        {
            return Err(Refusal::unavailable(
                "links expire here, and this proof server's release knows nothing of that: upgrade it",
            ));
        }
        Ok(())
    }

    async fn answer_about_keys(&self, route: Route, request: Request) -> Result<Response, Refusal> {
        let body = crate::read_body(request, MAX_KEY_REQUEST_BYTES).await?;
        self.transport.key_requests().ask((route, body)).await
    }

    fn counted(&self, refusal: Refusal) -> Refusal {
        self.transport.vitals().count_if_refusal("members", refusal.status);
        refusal
    }

    fn admit(&self, member: Option<Member>) -> Result<(Caller, Arc<()>), Refusal> {
        let member = member.ok_or_else(not_listed)?;
        let mut limit = self.limits.connections_per_member;
        if self.copied == Some(member.role) {
            limit = limit.max(self.limits.connections / 2);
        }
        let mut slots = self.slots.lock();
        let held = |slot: &Arc<()>| Arc::strong_count(slot) - 1;
        let is_crowded = slots.values().map(held).sum::<usize>() >= self.limits.connections / 4 * 3;
        let limit = if is_crowded { limit.min(FEW_CONNECTIONS) } else { limit };
        let slot = slots.entry(member.name.clone()).or_default();
        if held(slot) >= limit {
            return Err(Refusal::unavailable(format!("a member may hold {limit} connections")));
        }
        Ok((Arc::new(member), slot.clone()))
    }
}

fn not_listed() -> Refusal {
    Refusal::forbidden("this key is not in the roster")
}
