//! The page on which a user checks a balance. `clients/typescript` builds it.

use std::io::Read;
use std::sync::LazyLock;

use flate2::Compression;
use flate2::read::GzEncoder;
use rootbook_protocol::Digest;
use rootbook_rpc::header::HeaderName;
use rootbook_rpc::{Request, Response, StatusCode, header, reply};

const PAGE: &str = include_str!("../../page/index.html");

static GZIPPED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut packed = Vec::new();
    GzEncoder::new(PAGE.as_bytes(), Compression::best())
        .read_to_end(&mut packed)
        .expect("it reads memory");
    packed
});
/// Weak, since it stands for both encodings.
static ETAG: LazyLock<String> =
    LazyLock::new(|| format!("W/\"{:.32}\"", Digest::of(PAGE.as_bytes())));

/// The file carries the rest of its security policy itself, so that a saved copy keeps it. A ban on
/// framing works only as a header.
pub fn response(request: &Request) -> Response {
    let html = |bytes: &'static [u8]| reply::typed("text/html; charset=utf-8", bytes);
    let is_ours = |tag: &str| tag.trim_start_matches("W/") == ETAG.trim_start_matches("W/");
    let page = if listed(request, header::IF_NONE_MATCH).any(is_ours) {
        reply::with_status(StatusCode::NOT_MODIFIED, reply::empty())
    } else if listed(request, header::ACCEPT_ENCODING).any(allows_gzip) {
        reply::with_headers([(header::CONTENT_ENCODING, "gzip")], html(&GZIPPED))
    } else {
        html(PAGE.as_bytes())
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // A browser asks each time. A shared cache shows an upgrade within five minutes.
        (header::CACHE_CONTROL, "public, max-age=0, s-maxage=300"),
        (header::ETAG, ETAG.as_str()),
        (header::VARY, "accept-encoding"),
    ];
    reply::with_headers(headers, page)
}

fn listed(request: &Request, name: HeaderName) -> impl Iterator<Item = &str> {
    let lines = request.headers().get_all(name).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).map(str::trim)
}

fn allows_gzip(coding: &str) -> bool {
    let (name, weight) = coding.split_once(';').unwrap_or((coding, "q=1"));
    name.trim().eq_ignore_ascii_case("gzip") && weight.contains(|digit| matches!(digit, '1'..='9'))
}

/// A link whose `#` was escaped arrives as a path. The page explains that, and the key leaves the
/// address bar. The place is relative, since a proxy may serve the page under a prefix.
pub fn for_escaped_link(path: &str) -> Response {
    let place = format!("./{}#%23", "../".repeat(path.matches('/').count() - 1));
    let mut response = reply::with_status(StatusCode::SEE_OTHER, reply::empty());
    response.headers_mut().insert(header::LOCATION, place.parse().expect("it is plain ASCII"));
    response
}
