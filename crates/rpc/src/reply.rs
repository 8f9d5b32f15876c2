//! Responses for handlers to return.

use std::io;

use bytes::Bytes;
use futures::Stream;
use http::header::CONTENT_TYPE;
use http::{HeaderName, HeaderValue, StatusCode};
use serde::Serialize;

use crate::{Body, Response};

pub const BINARY: &str = "application/octet-stream";
pub const JSON: &str = "application/json";

pub fn typed(content_type: &'static str, body: impl Into<Body>) -> Response {
    with_headers([(CONTENT_TYPE, content_type)], Response::new(body.into()))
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

pub fn with_headers(
    headers: impl IntoIterator<Item = (HeaderName, &'static str)>,
    mut response: Response,
) -> Response {
    for (name, value) in headers {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

pub fn with_status(status: StatusCode, mut response: Response) -> Response {
    *response.status_mut() = status;
    response
}

#[derive(Clone, Copy)]
pub(crate) struct LikelyLast;

/// Marks an answer after which a user needs no other. A crowded port closes the connection with it.
pub fn likely_last(mut response: Response) -> Response {
    response.extensions_mut().insert(LikelyLast);
    response
}
