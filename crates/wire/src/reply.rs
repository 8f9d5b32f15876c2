//! Responses for handlers to return.

use std::io;

use bytes::Bytes;
use futures::Stream;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use serde::Serialize;

use crate::{Body, Response};

pub const BINARY: &str = "application/octet-stream";
pub const JSON: &str = "application/json";

pub fn typed(content_type: &'static str, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn bytes(body: impl Into<Body>) -> Response {
    typed(BINARY, body)
}

pub fn json(value: &impl Serialize) -> Response {
    typed(JSON, Body::json(value))
}

/// Sends `chunks` only as fast as the caller reads them. An error cuts the connection, so the
/// caller cannot take a part for the whole.
pub fn stream(chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static) -> Response {
    bytes(Body::stream(chunks))
}

/// 204.
pub fn empty() -> Response {
    with_status(StatusCode::NO_CONTENT, Response::default())
}

pub fn with_status(status: StatusCode, mut response: Response) -> Response {
    *response.status_mut() = status;
    response
}
