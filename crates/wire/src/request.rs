//! Reading a request. Refusals never repeat the caller's text.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use http::{StatusCode, Uri};
use hyper::body::Body as _;
use rootbook_protocol::Strict;
use serde::de::DeserializeOwned;

use crate::body::{ReadError, read_whole};
use crate::{Refusal, Request};

/// A body gets this long, and a microsecond more for each byte: 1 MB/s at the least.
const BODY_GRACE: Duration = Duration::from_secs(10);

/// The body's length, unless it comes in chunks.
pub fn declared_bytes(request: &Request) -> Option<u64> {
    request.body().size_hint().exact()
}

/// The whole body, or 413 if it is over `limit` bytes, or 408 if it trickles.
pub async fn read_body(request: Request, limit: usize) -> Result<Bytes, Refusal> {
    read_body_watching(request, limit, |_| {}).await
}

/// [`read_body`], which also shows `watch` the bytes as they arrive.
pub async fn read_body_watching(
    request: Request,
    limit: usize,
    watch: impl FnMut(&[u8]),
) -> Result<Bytes, Refusal> {
    let mut body = request.into_body();
    let expected_bytes = body.size_hint().exact().unwrap_or(u64::MAX).min(limit as u64);
    let patience = BODY_GRACE + Duration::from_micros(expected_bytes);
    match tokio::time::timeout(patience, read_whole(&mut body, limit, watch)).await {
        Ok(Ok(bytes)) => Ok(bytes),
        Ok(Err(ReadError::TooLarge)) => {
            let message = format!("the body is over the limit of {limit} bytes");
            Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message))
        }
        Ok(Err(ReadError::Broken(_))) => Err(Refusal::bad_request("the body was cut short")),
        Err(_) => Err(Refusal::new(StatusCode::REQUEST_TIMEOUT, "the body arrived too slowly")),
    }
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
