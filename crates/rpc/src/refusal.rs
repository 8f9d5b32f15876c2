//! A server's "no": a status, and a body of `{"error": "..."}`.

use http::StatusCode;
use http::header::WWW_AUTHENTICATE;
use serde::{Deserialize, Serialize};

use crate::{Response, reply};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} (HTTP {})", status.as_u16())]
pub struct Refusal {
    pub status: StatusCode,
    pub message: String,
}

#[derive(Serialize, Deserialize)]
struct ErrorBody {
    error: String,
}

/// A refusal ends up in logs and terminals, so neither side can make it long: a parser's
/// complaint may quote a whole body.
const MESSAGE_CHARS: usize = 1000;

impl Refusal {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string().chars().take(MESSAGE_CHARS).collect() }
    }

    /// 400: the same request will never work.
    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// 401: the token or password is missing, false or expired.
    pub fn unauthorized(message: impl ToString) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }

    /// 403: not for this caller.
    pub fn forbidden(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, message)
    }

    /// 404: not here yet.
    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    /// 404, for a method and path that the server does not have.
    pub fn no_route() -> Self {
        Self::not_found("no such method and path")
    }

    /// 410: no longer kept.
    pub fn gone(message: impl ToString) -> Self {
        Self::new(StatusCode::GONE, message)
    }

    /// 503: try another server, or this one later.
    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// 503, from a server that has been told to stop.
    pub fn stopping() -> Self {
        Self::unavailable("the server is stopping")
    }

    pub fn into_response(self) -> Response {
        // HTTP demands it of a 401. A browser asks its user nothing for this scheme.
        let challenge =
            (self.status == StatusCode::UNAUTHORIZED).then_some((WWW_AUTHENTICATE, "Bearer"));
        let response = reply::json(&ErrorBody { error: self.message });
        reply::with_status(self.status, reply::with_headers(challenge, response))
    }

    /// The whole HTTP response, for a connection that is turned away unparsed.
    pub(crate) fn into_raw_response(self) -> String {
        let body = serde_json::json!(ErrorBody { error: self.message }).to_string();
        let headers = "connection: close\r\ncontent-type: application/json\r\ncontent-length";
        format!("HTTP/1.1 {}\r\n{headers}: {}\r\n\r\n{body}", self.status, body.len())
    }

    /// From a response's status and body.
    pub fn decode(status: StatusCode, body: &[u8]) -> Self {
        let text = serde_json::from_slice::<ErrorBody>(body)
            .map_or_else(|_| String::from_utf8_lossy(body).into_owned(), |body| body.error);
        let printable = |char: char| if char.is_control() { ' ' } else { char };
        Self { status, message: text.chars().take(MESSAGE_CHARS).map(printable).collect() }
    }
}
