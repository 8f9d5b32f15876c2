//! One request to a [`Peer`], and its reply.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::header::{CONNECTION, CONTENT_TYPE, HOST, UPGRADE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, request};
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::TokioIo;
use rootbook_io::Stream;
use rootbook_protocol::Strict;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};

use crate::SignedRecord;
use crate::body::{ReadError, next_chunk, read_whole};
use crate::connection::UPGRADE_PROTOCOL;
use crate::pool::{Connection, Pool};
use crate::record_sync::MAX_RECORDS_BYTES;
use crate::revocable::Revocable;
use crate::traces::clock_in;
use crate::{Body, Peer, Refusal, reply};
use crate::{MAX_ROSTER_BYTES, Route};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const JSON_LIMIT_BYTES: usize = 16 << 20;
const REFUSAL_LIMIT_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The request was never sent, so it is safe to send anywhere.
    #[error("cannot connect: {0}")]
    Unreachable(io::Error),
    /// The server may have acted on the request.
    #[error("the connection broke: {0}")]
    Broken(String),
    /// The server may have acted on the request, or may yet.
    #[error("no answer in time")]
    TimedOut,
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The answer is not what was asked for. Ask another server.
    #[error("a malformed answer: {0}")]
    Malformed(String),
}

impl CallError {
    /// The status, if the server refused.
    pub fn status(&self) -> Option<StatusCode> {
        match self {
            Self::Refused(refusal) => Some(refusal.status),
            _ => None,
        }
    }

    fn broken(error: hyper::Error) -> Self {
        Self::Broken(error.source().map_or(error.to_string(), |cause| format!("{error}: {cause}")))
    }
}

impl Peer {
    pub fn request(&self, method: Method, path: &str, body: impl Into<Body>) -> Call {
        Call::new(self.clone(), method, path, body.into())
    }

    pub fn get(&self, path: &str) -> Call {
        self.request(Method::GET, path, Body::default()).repeatable()
    }

    pub fn post(&self, path: &str, body: impl Into<Body>) -> Call {
        self.post_typed(path, reply::BINARY, body.into())
    }

    pub fn post_json(&self, path: &str, value: &impl Serialize) -> Call {
        self.post_typed(path, reply::JSON, Body::json(value))
    }

    fn post_typed(&self, path: &str, content_type: &'static str, body: Body) -> Call {
        self.request(Method::POST, path, body)
            .header(CONTENT_TYPE, HeaderValue::from_static(content_type))
    }

    /// Opens a raw stream to a handler that calls [`upgrade`](crate::upgrade). Writes to it must be
    /// flushed.
    pub async fn upgrade(
        &self,
        path: &str,
        timeout: Duration,
    ) -> Result<Box<dyn Stream>, CallError> {
        let call = self.dedicated().get(path).timeout(timeout);
        let call = call.header(CONNECTION, "upgrade").header(UPGRADE, UPGRADE_PROTOCOL);
        call.send().await?.into_upgraded().await
    }
}

#[must_use = "a call does nothing until it is sent"]
pub struct Call {
    peer: Peer,
    head: request::Builder,
    body: Body,
    timeout: Duration,
    repeatable: bool,
}

impl Call {
    fn new(peer: Peer, method: Method, path: &str, body: Body) -> Self {
        let (host, base_path) = peer.location();
        let head = request::Builder::new().method(method).uri([base_path, path].concat());
        let head = head.header(HOST, host);
        Self { peer, head, body, timeout: DEFAULT_TIMEOUT, repeatable: false }
    }

    /// Bounds the whole call, from dialling to the last byte of [`Reply::bytes`]. The default is
    /// 10 s. A stream is bound only until its headers arrive.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub fn header<N, V>(self, name: N, value: V) -> Self
    where
        N: TryInto<HeaderName, Error: Into<http::Error>>,
        V: TryInto<HeaderValue, Error: Into<http::Error>>,
    {
        Self { head: self.head.header(name, value), ..self }
    }

    /// Says that the request does no harm twice, so it is sent again if a connection that lay idle
    /// turns out to be dead. Every GET is.
    pub fn repeatable(self) -> Self {
        Self { repeatable: true, ..self }
    }

    /// Sends the request and reads a reply of up to `limit` bytes.
    pub async fn bytes(self, limit: usize) -> Result<Bytes, CallError> {
        self.send().await?.bytes(limit).await
    }

    pub async fn json<T: DeserializeOwned>(self) -> Result<T, CallError> {
        self.send().await?.json().await
    }

    /// Sends the request. Any status from 300 up is [`CallError::Refused`].
    pub async fn send(self) -> Result<Reply, CallError> {
        let reply = self.send_unchecked().await?;
        let status = reply.status();
        if status.as_u16() < 300 {
            return Ok(reply);
        }
        let body = reply.bytes(REFUSAL_LIMIT_BYTES).await.unwrap_or_default();
        Err(Refusal::decode(status, &body).into())
    }

    /// Sends the request, and returns the reply whatever its status.
    pub async fn send_unchecked(self) -> Result<Reply, CallError> {
        let Self { peer, head, body, timeout, repeatable } = self;
        let deadline = Instant::now() + timeout;
        let mut request =
            head.body(body).map_err(|error| CallError::Unreachable(io::Error::other(error)))?;
        loop {
            let (mut connection, reused) = timeout_at(deadline, ready_connection(&peer))
                .await
                .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
                .map_err(CallError::Unreachable)?;
            let spare = if reused && repeatable { try_clone(&request) } else { None };
            let sent = timeout_at(deadline, connection.sender.try_send_request(request)).await;
            let mut failure = match sent {
                Ok(Ok(response)) => {
                    let connection = Some(connection);
                    return Ok(Reply { response, connection, pool: peer.pool, deadline });
                }
                Ok(Err(failure)) => Some(failure),
                Err(_) => None,
            };
            // A server that lost power closed nothing, so its other connections would each cost a
            // call to find dead.
            peer.pool.clear();
            let unsent = failure.as_mut().and_then(|failure| failure.take_message());
            let failure = failure.ok_or(CallError::TimedOut)?.into_error();
            request = match (unsent, spare) {
                (Some(_), _) if !reused => {
                    return Err(CallError::Unreachable(io::Error::other(failure)));
                }
                (Some(request), _) | (None, Some(request)) => request,
                (None, None) => return Err(CallError::broken(failure)),
            };
        }
    }
}

/// A connection that can take a request, and whether it has carried one before.
async fn ready_connection(peer: &Peer) -> io::Result<(Connection, bool)> {
    while let Some(mut connection) = peer.pool.take() {
        if connection.sender.ready().await.is_ok() {
            return Ok((connection, true));
        }
    }
    // Boxed, because a handshake's state would make every call's future kilobytes long.
    Ok((Box::pin(peer.connect()).await?, false))
}

fn try_clone(request: &http::Request<Body>) -> Option<http::Request<Body>> {
    let mut clone = http::Request::new(request.body().try_clone()?);
    *clone.method_mut() = request.method().clone();
    *clone.uri_mut() = request.uri().clone();
    *clone.headers_mut() = request.headers().clone();
    Some(clone)
}

/// A response whose body is still to be read. Dropping it half read closes its connection.
pub struct Reply {
    response: http::Response<Incoming>,
    connection: Option<Connection>,
    pool: Arc<Pool>,
    deadline: Instant,
}

impl Reply {
    pub fn status(&self) -> StatusCode {
        self.response.status()
    }

    pub fn headers(&self) -> &HeaderMap {
        self.response.headers()
    }

    pub async fn bytes(mut self, limit: usize) -> Result<Bytes, CallError> {
        let read = timeout_at(self.deadline, read_whole(self.response.body_mut(), limit)).await;
        match read.map_err(|_| CallError::TimedOut)? {
            Ok(bytes) => {
                self.release();
                Ok(bytes)
            }
            Err(ReadError::TooLarge) => Err(CallError::Malformed(format!("over {limit} bytes"))),
            Err(ReadError::Broken(error)) => Err(CallError::broken(error)),
        }
    }

    /// The body as JSON, of up to 16 MiB.
    pub async fn json<T: DeserializeOwned>(self) -> Result<T, CallError> {
        serde_json::from_slice(&self.bytes(JSON_LIMIT_BYTES).await?)
            .map(|Strict(body)| body)
            .map_err(|error| CallError::Malformed(error.to_string()))
    }

    /// The next bytes of the body, or `None` at its end. Fails if none come for `silence`.
    pub async fn chunk(&mut self, silence: Duration) -> Result<Option<Bytes>, CallError> {
        let next = timeout(silence, next_chunk(self.response.body_mut())).await;
        let chunk = next.map_err(|_| CallError::TimedOut)?.map_err(CallError::broken)?;
        if chunk.is_none() {
            self.release();
        }
        Ok(chunk)
    }

    /// Every [`chunk`](Self::chunk), for `reply::stream` or `tokio_util::io::StreamReader`.
    pub fn into_stream(self, silence: Duration) -> BoxStream<'static, io::Result<Bytes>> {
        let next = move |mut reply: Self| async move {
            let chunk = reply.chunk(silence).await.map_err(io::Error::other)?;
            Ok(chunk.map(|chunk| (chunk, reply)))
        };
        stream::try_unfold(self, next).boxed()
    }

    async fn into_upgraded(mut self) -> Result<Box<dyn Stream>, CallError> {
        let driving = self.connection.take().expect("nothing has been read");
        let upgraded = timeout_at(self.deadline, hyper::upgrade::on(&mut self.response)).await;
        let stream = upgraded.map_err(|_| CallError::TimedOut)?.map_err(CallError::broken)?;
        Ok(Box::new(Revocable::new(Box::new(TokioIo::new(stream)), driving.revoked)))
    }

    fn release(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.pool.put(connection);
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if self.response.body().is_end_stream() {
            self.release();
        }
    }
}

impl Peer {
    /// Times a call that costs a member nothing. The first on a connection includes dialling.
    /// It also tells the tracer of the member's clock.
    pub async fn round_trip(&self) -> Result<Duration, CallError> {
        let began = Instant::now();
        let reply = self.get(Route::Health.path()).send().await?;
        if let Some((transport, theirs)) = self.transport().zip(clock_in(reply.headers())) {
            transport.tracer().hear_clock(self.name(), began, theirs);
        }
        reply.bytes(REFUSAL_LIMIT_BYTES).await?;
        Ok(began.elapsed())
    }

    /// A page of them. Only their signatures are checked, and not whose those are.
    pub async fn records_from(
        &self,
        first: u64,
        patience: Duration,
    ) -> Result<Vec<SignedRecord>, CallError> {
        let path = format!("{}?from={first}", Route::Records.path());
        self.records_at(&path, MAX_RECORDS_BYTES, patience).await
    }

    /// Whether it says so, as a release from before there were any does.
    pub async fn follows_no_records(&self, patience: Duration) -> bool {
        let answer = self.records_from(u64::MAX, patience).await;
        answer.is_err_and(|refusal| refusal.status() == Some(StatusCode::NOT_FOUND))
    }

    /// Those that the anchor has yet to order. They are checked as little.
    pub async fn shut_outs(&self, patience: Duration) -> Result<Vec<SignedRecord>, CallError> {
        self.records_at(Route::ShutOuts.path(), JSON_LIMIT_BYTES, patience).await
    }

    pub async fn offer_shut_out(
        &self,
        record: &SignedRecord,
        patience: Duration,
    ) -> Result<(), CallError> {
        let call = self.post_json(Route::OfferShutOut.path(), record).repeatable();
        call.timeout(patience).send().await.map(drop)
    }

    async fn records_at(
        &self,
        path: &str,
        limit: usize,
        patience: Duration,
    ) -> Result<Vec<SignedRecord>, CallError> {
        let page = self.get(path).timeout(patience).bytes(limit).await?;
        serde_json::from_slice(&page).map_err(|error| CallError::Malformed(error.to_string()))
    }

    /// What it gives is not checked.
    pub async fn later_roster(
        &self,
        edition: u64,
        patience: Duration,
    ) -> Result<Option<Bytes>, CallError> {
        let call = self.get(&format!("{}?after={edition}", Route::Roster.path())).timeout(patience);
        Ok(Some(call.bytes(MAX_ROSTER_BYTES).await?).filter(|text| !text.is_empty()))
    }
}
