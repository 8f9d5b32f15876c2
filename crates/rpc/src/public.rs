//! The users' port, which asks for no certificate.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONNECTION;
use parking_lot::Mutex;
use rootbook_io::{Closed, Listener, Network, Stream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};
use tokio_util::sync::CancellationToken;

use crate::connection::{Http, accept_all, admit, speak_http, turn_away};
use crate::guarded::Guarded;
use crate::hang_up::Probing;
use crate::idle::{Activity, IdleList, Watched};
use crate::reply::LikelyLast;
use crate::slots::{Newcomer, Slots};
use crate::{CredentialError, Limits, Refusal, Request, Response, Vitals, reply, tls};

const HTTP: Http = Http { buffer_bytes: 32 * 1024 };
/// After a stop, time for a busy proxy to use up the connections that it keeps. Each is closed with
/// an answer, so none closes under a request that is on its way.
const LAST_REQUESTS: Duration = Duration::from_millis(500);
/// Then time for the requests under way, after which they are refused.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// Then time for those refusals to leave.
const LAST_BYTES: Duration = Duration::from_secs(1);
const SWEEP_PERIOD: Duration = Duration::from_millis(20);

/// What keeps users' tags and balances from others on the network.
#[derive(Clone, Default)]
pub enum Exposure {
    /// Plain HTTP, refused on any address but loopback.
    #[default]
    Loopback,
    /// Plain HTTP on any address, because the operator declared a proxy that ends TLS.
    BehindProxy,
    /// TLS with the operator's own certificate.
    Tls(PublicCertificate),
}

/// A chain and its key. Clones are one, so it can be renewed under a running server.
#[derive(Clone)]
pub struct PublicCertificate(Arc<Mutex<TlsAcceptor>>);

impl PublicCertificate {
    pub fn new(chain_pem: &str, key_pem: &str) -> Result<Self, CredentialError> {
        Ok(Self(Arc::new(Mutex::new(tls::public_server(chain_pem, key_pem)?))))
    }

    /// Connections under way go on.
    pub fn renew(&self, chain_pem: &str, key_pem: &str) -> Result<(), CredentialError> {
        *self.0.lock() = tls::public_server(chain_pem, key_pem)?;
        Ok(())
    }

    fn acceptor(&self) -> TlsAcceptor {
        self.0.lock().clone()
    }
}

pub struct PublicServer {
    listener: Box<dyn Listener>,
    tls: Option<PublicCertificate>,
    limits: Limits,
    vitals: Vitals,
}

impl PublicServer {
    pub async fn listen(
        network: &dyn Network,
        address: &str,
        exposure: &Exposure,
        limits: Limits,
    ) -> io::Result<Self> {
        let tls = match exposure {
            Exposure::Loopback if !is_loopback(address) => {
                return Err(io::Error::other(format!(
                    "{address} is not loopback, so it needs a certificate or a declared proxy"
                )));
            }
            Exposure::Loopback | Exposure::BehindProxy => None,
            Exposure::Tls(certificate) => Some(certificate.clone()),
        };
        let listener = crate::connection::listen(network, address).await?;
        Ok(Self { listener, tls, limits, vitals: Vitals::default() })
    }

    pub fn counting_refusals_in(self, vitals: &Vitals) -> Self {
        Self { vitals: vitals.clone(), ..self }
    }

    pub fn port(&self) -> io::Result<u16> {
        self.listener.port()
    }

    /// Where to run a task that every request waits on, for as long as this serves.
    pub fn side_runtime(&self) -> Handle {
        self.listener.side_runtime()
    }

    /// Serves until `shutdown`. It then refuses new connections, so that a proxy turns to another
    /// server, and takes up to 3.5 s to answer the requests that it has.
    ///
    /// A handler's future is dropped soon after its caller has left.
    pub async fn serve<H, F>(self, handler: H, shutdown: CancellationToken)
    where
        H: Fn(Request) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, Refusal>> + Send + 'static,
    {
        let Self { listener, tls, limits, vitals } = self;
        let handler = Arc::new(handler);
        let idle = IdleList::default();
        let overdue = CancellationToken::new();
        let serve_connection = |stream, room: Result<Newcomer, Refusal>| {
            let tls = tls.as_ref().map(PublicCertificate::acceptor);
            let mut room = room.map(|newcomer| (newcomer.watch_in(&idle), newcomer));
            let connection = Connection {
                handler: handler.clone(),
                limits,
                // A proxy that ends TLS has other users for its connection.
                is_wanted_back: tls.is_some() && room.as_ref().is_ok_and(|(_, it)| it.is_in_crowd),
                vitals: vitals.clone(),
                stopping: shutdown.child_token(),
                overdue: overdue.child_token(),
            };
            async move {
                let stream: Box<dyn Stream> = match tls {
                    None => Box::new(stream),
                    Some(tls) => {
                        let newcomer = room.as_mut().ok().map(|(_, newcomer)| newcomer);
                        match timeout(
                            limits.handshake_timeout(),
                            shake_hands(tls, stream, newcomer),
                        )
                        .await
                        {
                            Ok(Ok(stream)) => stream,
                            _ => return,
                        }
                    }
                };
                match room {
                    Ok((activity, newcomer)) => connection.serve(stream, activity, newcomer).await,
                    Err(refusal) => {
                        connection.vitals.count_if_refusal("public", refusal.status);
                        turn_away(stream, refusal).await
                    }
                }
            }
        };
        let mut slots =
            Slots::new(limits.connections, listener.room()).shared_among_users(idle.clone());
        if tls.is_some() {
            slots = slots.shedding_overload(vitals.clone());
        }
        let mut open =
            accept_all(&*listener, &mut slots, limits, &shutdown, &serve_connection).await;
        let Closed { queued, runtimes: _runtimes } = listener.close();
        for placed in queued {
            admit(placed, &mut slots, limits, &mut open, &serve_connection).await;
        }
        drain(open, &slots, &overdue).await;
    }
}

async fn shake_hands(
    tls: TlsAcceptor,
    stream: Guarded,
    newcomer: Option<&mut Newcomer>,
) -> io::Result<Box<dyn Stream>> {
    let hello = LazyConfigAcceptor::new(Default::default(), stream).await?;
    if let Some(newcomer) = newcomer {
        newcomer.note_hello();
    }
    Ok(Box::new(hello.into_stream(tls.config().clone()).await?))
}

/// One user's connection. Its tokens are its own, so that its requests take no shared lock.
struct Connection<H> {
    handler: Arc<H>,
    limits: Limits,
    /// It ends with its user's last answer. If it stayed, a slow user between two calls might have to
    /// make way in its place.
    is_wanted_back: bool,
    vitals: Vitals,
    stopping: CancellationToken,
    overdue: CancellationToken,
}

impl<H, F> Connection<H>
where
    H: Fn(Request) -> F,
    F: Future<Output = Result<Response, Refusal>>,
{
    async fn serve(&self, stream: Box<dyn Stream>, activity: Arc<Activity>, newcomer: Newcomer) {
        let stream = Probing::new(stream, activity.clone());
        let stream = Watched { stream, activity: activity.clone() };
        let newcomer = Mutex::new(Some(newcomer));
        let handler = |request| {
            newcomer.lock().take();
            let under_way = activity.begin_request();
            async move { Ok(self.answer(request).await.map(|body| body.ending(under_way.answered()))) }
        };
        speak_http(stream, self.limits, HTTP, handler).await
    }

    async fn answer(&self, request: Request) -> Response {
        let answer = tokio::select! {
            biased;
            answer = (self.handler)(request) => answer,
            () = self.overdue.cancelled() => Err(Refusal::stopping()),
        };
        let response = answer.unwrap_or_else(Refusal::into_response);
        self.vitals.count_if_refusal("public", response.status());
        let is_done = self.is_wanted_back && response.extensions().get::<LikelyLast>().is_some();
        let is_last = is_done || self.stopping.is_cancelled();
        reply::with_headers(is_last.then_some((CONNECTION, "close")), response)
    }
}

/// Ends each connection once it has had its answer.
async fn drain(mut open: JoinSet<()>, slots: &Slots, overdue: &CancellationToken) {
    let _may_stay_open = timeout(LAST_REQUESTS, until_closed(&mut open)).await;
    let _may_be_slow = timeout(LAST_ANSWERS, close_when_unused(&mut open, slots)).await;
    overdue.cancel();
    let _may_not_read = timeout(LAST_BYTES, close_when_unused(&mut open, slots)).await;
    open.shutdown().await;
}

async fn until_closed(open: &mut JoinSet<()>) {
    while open.join_next().await.is_some() {}
}

async fn close_when_unused(open: &mut JoinSet<()>, slots: &Slots) {
    while !open.is_empty() {
        slots.evict_unused();
        let _some_are_busy = timeout(SWEEP_PERIOD, until_closed(open)).await;
    }
}

fn is_loopback(address: &str) -> bool {
    match address.parse::<SocketAddr>() {
        Ok(address) => address.ip().is_loopback(),
        Err(_) => address.rsplit_once(':').is_some_and(|(host, _)| host == "localhost"),
    }
}
