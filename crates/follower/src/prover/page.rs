//! The page on which a user checks a balance. `clients/typescript` builds it.

use bytes::Bytes;
use rootbook_rpc::{Response, StatusCode, header, reply};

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

/// A link whose `#` was escaped arrives as a path. The page explains that, and the key leaves the
/// address bar. The place is relative, since a proxy may serve the page under a prefix.
pub fn for_escaped_link(path: &str) -> Response {
    let place = format!("./{}#%23", "../".repeat(path.matches('/').count() - 1));
    let mut response = reply::with_status(StatusCode::SEE_OTHER, reply::empty());
    response.headers_mut().insert(header::LOCATION, place.parse().expect("it is plain ASCII"));
    response
}
