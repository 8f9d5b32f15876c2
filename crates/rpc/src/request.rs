//! Reading a request. Refusals never repeat the caller's text.

use std::str::FromStr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::{StatusCode, Uri};
use hyper::body::{Body as _, Incoming};
use rootbook_protocol::Strict;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::body::next_chunk;
use crate::{Refusal, Request};

/// A body gets this long, and a microsecond more for each byte: 1 MB/s at the least.
const BODY_GRACE: Duration = Duration::from_secs(10);

/// The body's length, unless it comes in chunks.
pub fn declared_bytes(request: &Request) -> Option<u64> {
    request.body().size_hint().exact()
}

/// The whole body, or 413 if it is over `limit` bytes, or 408 if it trickles.
pub async fn read_body(request: Request, limit: usize) -> Result<Bytes, Refusal> {
    let mut whole = BytesMut::new();
    let mut reader = BodyReader::new(request, limit)?;
    while let Some(bytes) = reader.next().await? {
        whole.reserve(bytes.len() + reader.body.size_hint().lower() as usize);
        whole.extend_from_slice(&bytes);
    }
    Ok(whole.freeze())
}

/// Gives a request's body as it arrives.
pub struct BodyReader {
    body: Incoming,
    read_bytes: usize,
    limit: usize,
    deadline: Instant,
    /// If it has one, each arrival moves the deadline.
    silence: Option<Duration>,
    /// Whether each byte adds its time as it comes, since the length was not known beforehand.
    earns_time: bool,
}

impl BodyReader {
    /// With the limits of [`read_body`]. A declared length past `limit` is refused at once.
    pub fn new(request: Request, limit: usize) -> Result<Self, Refusal> {
        let declared = declared_bytes(&request);
        if declared > Some(limit as u64) {
            return Err(too_large(limit));
        }
        let patience = BODY_GRACE + Duration::from_micros(declared.unwrap_or(0));
        let (deadline, earns_time) = (Instant::now() + patience, declared.is_none());
        let body = request.into_body();
        Ok(Self { body, read_bytes: 0, limit, deadline, silence: None, earns_time })
    }

    /// For a body that may go on for as long as it is never silent for `silence`.
    pub fn endless(request: Request, silence: Duration) -> Self {
        let (body, deadline) = (request.into_body(), Instant::now() + silence);
        Self {
            body,
            read_bytes: 0,
            limit: usize::MAX,
            deadline,
            silence: Some(silence),
            earns_time: false,
        }
    }

    /// The next bytes, or `None` at the end. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        let slow = |_| Refusal::new(StatusCode::REQUEST_TIMEOUT, "the body arrived too slowly");
        let next = timeout_at(self.deadline, next_chunk(&mut self.body)).await.map_err(slow)?;
        let bytes = next.map_err(|_| Refusal::bad_request("the body was cut short"))?;
        let length = bytes.as_ref().map_or(0, Bytes::len);
        self.read_bytes = self.read_bytes.saturating_add(length);
        if self.earns_time {
            self.deadline += Duration::from_micros(length as u64);
        }
        self.deadline = self.silence.map_or(self.deadline, |silence| Instant::now() + silence);
        if self.read_bytes > self.limit { Err(too_large(self.limit)) } else { Ok(bytes) }
    }

    /// Reads to the end, within the same limits, so that the connection can carry another request.
    pub async fn discard(mut self) {
        while let Ok(Some(_)) = self.next().await {}
    }
}

fn too_large(limit: usize) -> Refusal {
    let message = format!("the body is over the limit of {limit} bytes");
    Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}

pub async fn read_json<T: DeserializeOwned>(request: Request, limit: usize) -> Result<T, Refusal> {
    serde_json::from_slice(&read_body(request, limit).await?)
        .map(|Strict(body)| body)
        .map_err(|error| Refusal::bad_request(format!("the body is not the JSON wanted: {error}")))
}

/// The path's parts, to match on: `/v1/batches/7` gives `["v1", "batches", "7"]`.
pub fn segments(uri: &Uri) -> Vec<&str> {
    uri.path().split('/').skip(1).collect()
}

/// Parses a part of the path, or refuses with 400, calling it `what`.
pub fn parse<T: FromStr>(text: &str, what: &str) -> Result<T, Refusal> {
    text.parse().map_err(|_| Refusal::bad_request(format!("{what} is not valid")))
}

/// The query parameter `name`, if it is there. Values are not percent-decoded.
pub fn query<T: FromStr>(uri: &Uri, name: &str) -> Result<Option<T>, Refusal> {
    let mut pairs = uri.query().unwrap_or("").split('&').filter_map(|pair| pair.split_once('='));
    pairs.find(|(key, _)| *key == name).map(|(_, value)| parse(value, name)).transpose()
}
