//! The page on which a user checks a balance. `clients/typescript` builds it.

use bytes::Bytes;
use rootbook_wire::header::{self, HeaderValue};
use rootbook_wire::{Response, reply};

const PAGE: &str = include_str!("../page/index.html");

/// The file carries the rest of its security policy itself, so that a saved copy keeps it. A ban on
/// framing works only as a header.
pub fn response() -> Response {
    let mut response =
        reply::typed("text/html; charset=utf-8", Bytes::from_static(PAGE.as_bytes()));
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
