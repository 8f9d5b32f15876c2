//! How members show the newest header that they have seen, so that a ledger node whose disk was
//! rolled back finds out before it signs a fork.

use rootbook_protocol::SignedHeader;
use rootbook_rpc::{Method, Request, Response, Route, reply};

use crate::calls::joined;

/// The request header in which a caller shows the newest signed header that it has seen.
pub const SEEN: &str = "rootbook-seen";

/// What the caller shows in [`SEEN`], with its signature not yet checked.
pub fn seen_header(request: &Request) -> Option<SignedHeader> {
    request.headers().get(SEEN)?.to_str().ok()?.parse().ok()
}

/// A follower's answer, if `request` asks for the `newest` header that it knows of.
///
/// Genesis contradicts no history, so it is shown only if the follower `has_stored` a header. The
/// ledger takes one that had a header, and has none after a power cut, for one that lost its disk.
pub fn answer_rollback_check(
    request: &Request,
    has_stored: impl FnOnce() -> bool,
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    let is_asked = (request.method(), request.uri().path()) == (&Method::GET, Route::Seen.path());
    let shown = || newest().filter(|signed| signed.header.batch > 0 || has_stored());
    is_asked.then(|| reply::bytes(joined(shown().as_slice())))
}
