//! What ledger nodes ask of relays and proof servers, to check their own disks.

use rootbook_protocol::SignedHeader;
use rootbook_wire::{Method, Peer, Request, Response, Role, Transport, reply};

use crate::hub::{SEEN_PATH, joined};

/// The followers that can be called. Auditors only dial out.
pub fn followers(transport: &Transport) -> Vec<Peer> {
    [Role::Relay, Role::Prover].into_iter().flat_map(|role| transport.peers(role)).collect()
}

/// A follower's answer, if `request` asks for the `newest` header that it knows of.
pub fn testify(
    request: &Request,
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    let is_asked = (request.method(), request.uri().path()) == (&Method::GET, SEEN_PATH);
    is_asked.then(|| reply::bytes(joined(newest().as_slice())))
}
