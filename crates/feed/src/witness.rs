//! What ledger nodes ask of relays and proof servers, to check their own disks.

use rootbook_protocol::SignedHeader;
use rootbook_rpc::{Method, Request, Response, reply};

use crate::feed_server::{SEEN_PATH, joined};

/// A follower's answer, if `request` asks for the `newest` header that it knows of.
pub fn answer_rollback_check(
    request: &Request,
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    let is_asked = (request.method(), request.uri().path()) == (&Method::GET, SEEN_PATH);
    is_asked.then(|| reply::bytes(joined(newest().as_slice())))
}
