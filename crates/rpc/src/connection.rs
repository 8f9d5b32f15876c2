//! What the members' port and the public port share: accepting, limits and HTTP.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Abortable, BoxFuture, join, lazy};
use http::header::{CONNECTION, UPGRADE};
use http::{HeaderValue, Method, StatusCode};
use hyper::body::Body as _;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rootbook_io::{Listener, Network, Placed, Stream};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::guarded::Guarded;
use crate::slots::{Newcomer, Place, Slots};
use crate::{Refusal, Request, Response, User, reply};

pub(crate) const UPGRADE_PROTOCOL: HeaderValue = HeaderValue::from_static("rootbook");

const TURN_AWAY_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// Open connections on one port. Each carries one request at a time.
    pub connections: usize,
    /// Of those, how many one member may hold, so that it cannot shut the others out.
    pub connections_per_member: usize,
    pub handshake_timeout_ms: u64,
    /// From the end of one response to the end of the next request's headers. On the users' port it
    /// must outlast a proxy's own limit, or a request may be sent just as its connection closes.
    pub idle_timeout_ms: u64,
    /// How long a caller may read nothing while we have more to send.
    pub stall_timeout_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 32_768,
            connections_per_member: 256,
            handshake_timeout_ms: 5_000,
            idle_timeout_ms: 1_000_000,
            stall_timeout_ms: 10_000,
        }
    }
}

impl Limits {
    pub(crate) fn handshake_timeout(&self) -> Duration {
        Duration::from_millis(self.handshake_timeout_ms)
    }

    pub(crate) fn guard(&self, stream: Box<dyn Stream>) -> Guarded {
        Guarded::new(stream, Duration::from_millis(self.stall_timeout_ms))
    }
}

/// Until `shutdown`, runs `connection` for each stream, with a refusal for it to give if the port is
/// full. Gives those still open, which end when they or this future are dropped.
pub(crate) async fn accept_all<F: Future<Output = ()> + Send + 'static>(
    listener: &dyn Listener,
    slots: &mut Slots,
    limits: Limits,
    shutdown: &CancellationToken,
    connection: impl Fn(Guarded, Result<Newcomer, Refusal>) -> F,
) -> JoinSet<()> {
    let mut connections = JoinSet::new();
    let mut failing = false;
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept_placed()).await {
        let was_failing = std::mem::replace(&mut failing, accepted.is_err());
        let placed = match accepted {
            Ok(placed) => placed,
            Err(error) => {
                if !was_failing {
                    tracing::warn!(%error, "cannot accept connections");
                }
                sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        admit(placed, slots, limits, &mut connections, &connection).await;
    }
    connections
}

/// Adds a caller to `connections`, unless there is no room even to refuse them.
pub(crate) async fn admit<F: Future<Output = ()> + Send + 'static>(
    (stream, runtime, address): Placed,
    slots: &mut Slots,
    limits: Limits,
    connections: &mut JoinSet<()>,
    connection: impl Fn(Guarded, Result<Newcomer, Refusal>) -> F,
) {
    let user = User::at(address);
    let Some((Place { evicted, permit, seat, waiting }, room)) = slots.take(user).await else {
        return;
    };
    let served = Abortable::new(user.served_by(connection(limits.guard(stream), room)), evicted);
    let first_turn = lazy(|_| drop(waiting));
    connections.spawn_on(join(first_turn, served).map(|_| drop((seat, permit))), &runtime);
}

/// Gives `refusal` to a caller without parsing anything that it sends.
pub(crate) async fn turn_away(mut stream: impl Stream, refusal: Refusal) {
    let _best_effort = timeout(TURN_AWAY_TIMEOUT, async {
        // Clients discard a response that comes before their request.
        stream.read_u8().await?;
        stream.write_all(refusal.into_raw_response().as_bytes()).await?;
        stream.shutdown().await
    })
    .await;
}

/// How HTTP differs between the ports.
pub(crate) struct Http {
    /// Bounds a request's headers, and how far a response is produced ahead of its reader.
    pub(crate) buffer_bytes: usize,
}

/// Answers requests until the connection ends, which also ends the request under way.
pub(crate) async fn speak_http<F: Future<Output = Result<Response, Refusal>>>(
    stream: impl Stream + 'static,
    limits: Limits,
    Http { buffer_bytes }: Http,
    handler: impl Fn(Request) -> F,
) {
    let after_upgrade = AfterUpgrade::default();
    let service = service_fn(|mut request: Request| {
        if request.headers().contains_key(UPGRADE) {
            request.extensions_mut().insert(after_upgrade.clone());
        }
        // hyper remembers that it was HEAD, and leaves the body out.
        if request.method() == Method::HEAD {
            *request.method_mut() = Method::GET;
        }
        let has_body = !request.body().is_end_stream();
        handler(request).then(move |answer| respond(answer, has_body))
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(Duration::from_millis(limits.idle_timeout_ms))
        .max_buf_size(buffer_bytes)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.with_upgrades().await {
        return tracing::trace!(%error, "a connection ended");
    }
    let upgraded = after_upgrade.0.lock().take();
    if let Some(upgraded) = upgraded {
        upgraded.await;
    }
}

async fn respond(
    answer: Result<Response, Refusal>,
    request_has_body: bool,
) -> Result<Response, Infallible> {
    let response = answer.unwrap_or_else(Refusal::into_response);
    // hyper closes a connection rather than wait for a body that nobody reads. Given a turn to find
    // that out, it says so in the response, and the caller sends its next request elsewhere.
    if request_has_body && !response.status().is_success() {
        yield_now().await;
    }
    Ok(response)
}

/// What a connection's task does after HTTP. Running it there keeps an upgraded stream under the
/// same limits, revocation and shutdown as any other.
#[derive(Clone, Default)]
struct AfterUpgrade(Arc<Mutex<Option<BoxFuture<'static, ()>>>>);

/// Accepts [`Peer::upgrade`](crate::Peer::upgrade). Once the handler has returned the response,
/// `talk` gets the raw stream, whose writes must be flushed.
pub fn upgrade<F: Future<Output = ()> + Send + 'static>(
    mut request: Request,
    talk: impl FnOnce(Box<dyn Stream>) -> F + Send + 'static,
) -> Result<Response, Refusal> {
    let after_upgrade = request.extensions_mut().remove::<AfterUpgrade>();
    let after_upgrade =
        after_upgrade.ok_or_else(|| Refusal::bad_request("this path needs an Upgrade header"))?;
    let upgraded = hyper::upgrade::on(request);
    *after_upgrade.0.lock() = Some(Box::pin(async move {
        if let Ok(stream) = upgraded.await {
            talk(Box::new(TokioIo::new(stream))).await;
        }
    }));
    let mut response = reply::with_status(StatusCode::SWITCHING_PROTOCOLS, Response::default());
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("upgrade"));
    response.headers_mut().insert(UPGRADE, UPGRADE_PROTOCOL);
    Ok(response)
}

pub(crate) async fn listen(network: &dyn Network, address: &str) -> io::Result<Box<dyn Listener>> {
    let explain = |error: io::Error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    };
    network.listen(address).await.map_err(explain)
}
