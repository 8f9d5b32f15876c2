//! What ledger nodes ask of relays and proof servers, to check their own disks and clocks.

use rootbook_host::Clock;
use rootbook_protocol::SignedHeader;
use rootbook_wire::{Method, Peer, Request, Response, Role, Transport, reply};

use crate::hub::{SEEN_PATH, joined};

/// Gives a node's time, in milliseconds since 1970.
pub const CLOCK_PATH: &str = "/v1/clock";

/// The followers that can be called. Auditors only dial out.
pub fn followers(transport: &Transport) -> Vec<Peer> {
    [Role::Relay, Role::Prover].into_iter().flat_map(|role| transport.peers(role)).collect()
}

/// A follower's answer, if `request` asks for its time or for the `newest` header that it knows of.
pub fn testify(
    request: &Request,
    clock: &dyn Clock,
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    match (request.method(), request.uri().path()) {
        (&Method::GET, SEEN_PATH) => Some(reply::bytes(joined(newest().as_slice()))),
        (&Method::GET, CLOCK_PATH) => Some(reply::json(&clock.unix_ms())),
        _ => None,
    }
}
