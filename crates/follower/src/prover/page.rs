//! The page on which a user checks a balance. `clients/typescript` builds it.

use bytes::Bytes;
use rootbook_rpc::{Response, header, reply};

const PAGE: &str = include_str!("../../page/index.html");

/// The file carries the rest of its security policy itself, so that a saved copy keeps it. A ban on
/// framing works only as a header.
pub fn response() -> Response {
    let page = reply::typed("text/html; charset=utf-8", Bytes::from_static(PAGE.as_bytes()));
    let headers = [
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    reply::with_headers(headers, page)
}
